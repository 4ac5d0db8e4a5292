package rotation

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/gate"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/election"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/tracker"
)

// stepLeader is the step of a quorum leader.
func (m *Machine) stepLeader(now monotime.Time, evidence *LogEvidence) Action {
	m.observeGreatestHeights()
	m.observeSealTimes(now)
	successor := m.findSuccessor(now, m.index)
	switch {
	case successor != nil:
		m.handOver(now, successor.Index, m.describeEarlyHandover(now))
	case m.IsLive(now) && m.election.HasLockedOutFollower(now):
		m.handOver(now, m.selectNextLeader(now), "a follower has promised a greater epoch")
	case now-m.lease.GetAckTime() > m.peers.Detector.GetTimeout()+m.timeouts.StepDownGrace:
		m.election.StepDownAfterSilence("no peer ack")
	case !m.hasUncommittedSeal() || m.CanPipelineSeal(now):
		return m.sealIfDue(now, evidence)
	case now-m.pacer.GetAdoptionTime() >= m.timeouts.Interval:
		return m.openSolo(now, "the previous seal is uncommitted")
	}
	return Action{}
}

// sealIfDue returns the seal of a quorum leader or a solo leader, if its time has come.
func (m *Machine) sealIfDue(now monotime.Time, evidence *LogEvidence) Action {
	isRepeatDue := m.isNewHeightOverdue(now) && (m.Role() == RoleSolo || now >= m.GetRepeatTime())
	if now < m.GetSealTime() && !isRepeatDue && !m.mustSealAtOnce() {
		return Action{}
	}
	if m.isLeaseExpired(now) {
		m.election.StepDownAfterSilence("no peer has reported a recent status of this leader")
		return Action{}
	}
	if m.evaluateGate(now, evidence) == gate.Yield {
		m.election.StepDown("the log shows another producer advancing a preferred chain")
		return Action{}
	}
	return Action{Kind: ActionSeal}
}

// hasRecentQuorumAck reports whether this producer is a quorum leader that a quorum follows.
func (m *Machine) hasRecentQuorumAck(now monotime.Time) bool {
	return m.Role() == RoleLeader && now-m.lease.GetAckTime() < m.timeouts.PeerAckTimeout+m.peers.Detector.GetBackoff()
}

// isLeaseExpired reports whether this is a quorum leader whose peers may have taken over more than MaxStepDownDelay
// ago. Its successor may then have issued preconfirmations that a seal without a void mark would lack.
func (m *Machine) isLeaseExpired(now monotime.Time) bool {
	return m.Role() == RoleLeader && now-m.lease.GetHeardTime() > m.peers.Detector.GetTimeout()+m.timeouts.LeaseGrace
}

// IsLive reports whether this producer is a quorum leader with a committed open and the recent acks of a quorum.
func (m *Machine) IsLive(now monotime.Time) bool {
	return m.hasRecentQuorumAck(now) && m.finality.Committed().Epoch == m.acceptor.Promised()
}

// RequestBarrier returns the round that IsConfirmed needs for a request that has just arrived.
func (m *Machine) RequestBarrier() (round uint64) { return m.barrier.Request() }

// IsConfirmed reports whether this live leader knows that no later epoch existed when RequestBarrier returned round.
func (m *Machine) IsConfirmed(now monotime.Time, round uint64) bool {
	return m.IsLive(now) && m.barrier.IsConfirmed(round)
}

// hasUncommittedSeal reports whether the last seal is of this leader's epoch and not final.
// The next one must wait, or be solo, unless CanPipelineSeal holds.
func (m *Machine) hasUncommittedSeal() bool {
	return m.lastSeal != m.tree.Final() && !m.lastSeal.Solo && m.lastSeal.Epoch == m.acceptor.Promised()
}

// isNewHeightOverdue reports whether another chain is ahead, so that the next seal is due at once.
// A chain that lacks a final block is abandoned already, however fast it grows.
func (m *Machine) isNewHeightOverdue(now monotime.Time) bool {
	return m.pacer.IsNewHeightOverdue(now) && !m.IsBehind()
}

// CanPipelineSeal reports whether this leader repeats the heights of another chain without waiting for each commit.
// It waits while a configuration change is pending, because other nodes learn keys from final blocks.
func (m *Machine) CanPipelineSeal(now monotime.Time) bool {
	return m.hasRecentQuorumAck(now) && m.isNewHeightOverdue(now) && !m.ledger.HasPendingChange()
}

// mustSealAtOnce reports whether this leader's open height is contested, or a follower has published it, so that
// clients wait for its final block. getEarliestSealTime must predict each such cause.
func (m *Machine) mustSealAtOnce() bool {
	openHeight := m.lastSeal.Block + 1
	return m.Role() == RoleLeader && (m.watchdog.GetProof().Height == openHeight || m.contestedBlock == openHeight)
}

// handOverAtTurnEnd passes the lead, after a seal, to the first fit producer from the next turn's owner on. A leader
// that repeats heights keeps the lead, as each handover would interrupt the gateways' streams and the preconfirmations.
func (m *Machine) handOverAtTurnEnd(now monotime.Time) {
	if m.Role() != RoleLeader || m.isNewHeightOverdue(now) {
		return
	}
	if successor := m.findSuccessor(now, m.getNextTurnOwner()); successor != nil {
		m.handOver(now, successor.Index, "the turn ended")
	}
}

func (m *Machine) handOver(now monotime.Time, successor uint8, reason string) {
	m.finality.RecordVote(m.election.HandOver(now, successor, m.getKnownEpoch(), reason))
}

// selectNextLeader returns the producer for a new epoch that this leader needs anyway. That is itself, unless its links
// have just become slow, which is a likely reason for the followers' election.
func (m *Machine) selectNextLeader(now monotime.Time) uint8 {
	if !m.isDistant(now, m.getQuorumRoundTrip(now)) {
		return m.index
	}
	successor := m.findSuccessorBelow(now, m.index, tracker.RankLastResort)
	if successor == nil {
		return m.index
	}
	return successor.Index
}

func (m *Machine) findSuccessor(now monotime.Time, first uint8) *tracker.Peer {
	return m.findSuccessorBelow(now, first, m.getRank(now))
}

func (m *Machine) findSuccessorBelow(now monotime.Time, first uint8, ownRank tracker.Rank) *tracker.Peer {
	tip := election.Tip{Epoch: m.acceptor.Promised(), Block: m.head.Block}
	getRank := func(p *tracker.Peer) tracker.Rank { return m.rankSuccessor(now, p) }
	return m.election.FindSuccessor(now, tip, first, ownRank, getRank)
}

// getNextTurnOwner returns the producer whose turn includes the block after the last seal.
func (m *Machine) getNextTurnOwner() uint8 {
	return m.members.GetTurnOwner(m.lastSeal.Block+1, m.genesis.TurnLength)
}
