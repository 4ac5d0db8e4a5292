package rotation

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/gate"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/ranking"
)

// stepLeader is the step of a quorum leader.
func (m *Machine) stepLeader(now monotime.Time, evidence *LogEvidence) Action {
	m.SealTimer.ObserveGreatestHeights()
	m.SealTimer.ObserveSealTimes(now)
	successor := m.Ranker.FindSuccessor(now, m.getLeaderTip(), m.index)
	switch {
	case successor != nil:
		m.handOver(now, successor.Index, m.Ranker.DescribeEarlyHandover(now))
	case m.IsLive(now) && m.election.HasLockedOutFollower(now):
		m.handOver(now, m.Ranker.SelectNextLeader(now, m.getLeaderTip()), "a follower has promised a greater epoch")
	case now-m.lease.GetAckTime() > m.peers.Detector.GetTimeout()+m.timeouts.StepDownGrace:
		m.election.StepDownAfterSilence("no peer ack")
	case !m.head.HasUncommittedSeal(m.acceptor.Promised()) || m.CanPipelineSeal(now):
		return m.sealIfDue(now, evidence)
	case now-m.SealTimer.GetAdoptionTime() >= m.timeouts.Interval:
		return m.openSolo(now, "the previous seal is uncommitted")
	}
	return Action{}
}

// sealIfDue returns the seal of a quorum leader or a solo leader, if its time has come.
func (m *Machine) sealIfDue(now monotime.Time, evidence *LogEvidence) Action {
	isDue := m.SealTimer.IsLeaderSealDue(now)
	if m.Role() == RoleSolo {
		isDue = m.SealTimer.IsSoloSealDue(now)
	}
	if !isDue {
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

// CanPipelineSeal reports whether this leader repeats the heights of another chain without waiting for each commit.
// It waits while a configuration change is pending, because other nodes learn keys from final blocks.
func (m *Machine) CanPipelineSeal(now monotime.Time) bool {
	return m.hasRecentQuorumAck(now) && m.SealTimer.IsNewHeightOverdue(now) && !m.ledger.HasPendingChange()
}

// handOverAtTurnEnd passes the lead, after a seal, to the first fit producer from the next turn's owner on. A leader
// that repeats heights keeps the lead, as each handover would interrupt the gateways' streams and the preconfirmations.
func (m *Machine) handOverAtTurnEnd(now monotime.Time) {
	if m.Role() != RoleLeader || m.SealTimer.IsNewHeightOverdue(now) {
		return
	}
	if successor := m.Ranker.FindSuccessor(now, m.getLeaderTip(), m.getNextTurnOwner()); successor != nil {
		m.handOver(now, successor.Index, "the turn ended")
	}
}

func (m *Machine) handOver(now monotime.Time, successor uint8, reason string) {
	m.finality.RecordVote(m.election.HandOver(now, successor, m.getKnownEpoch(), reason))
}

// getNextTurnOwner returns the producer whose turn includes the block after the last seal.
func (m *Machine) getNextTurnOwner() uint8 {
	return m.members.GetTurnOwner(m.head.LastSeal().Block+1, m.genesis.TurnLength)
}

// getLeaderTip returns what a successor of this leader must have caught up with.
func (m *Machine) getLeaderTip() ranking.Tip {
	return ranking.Tip{Epoch: m.acceptor.Promised(), Block: m.head.Tip().Block}
}
