package rotation

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/gate"
	"github.com/zamora-pay/zanzibar/internal/producer/watchdog"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// ActionKind is the kind of entry that the owner must write.
type ActionKind uint8

// The action kinds.
const (
	ActionNone ActionKind = iota
	ActionOpen
	ActionSeal
	// ActionFollowerSeal is a solo open and a seal with no payment between them. The producer stays a follower.
	ActionFollowerSeal
)

// Action tells the owner to write an entry, pass it to HandleOwnEntry, and call Step again.
type Action struct {
	Kind ActionKind
	// Parent, Epoch and IsSolo describe an open.
	Parent *chain.Entry
	Epoch  uint64
	IsSolo bool
	// Voided holds the accepted entries that the open abandons in favor of a solo chain.
	Voided []*chain.Entry
	// ContestedBlock is the newest block that a previous leader may seal too, or 0. No block up to it may get a preconfirmation.
	ContestedBlock uint64
	// MinHeight is the least height at which ActionFollowerSeal may stop sealing.
	MinHeight uint64
}

// LogEvidence is what the background reader of the log knows. The zero value means "nothing".
type LogEvidence struct {
	// IsFresh is set if a majority of the brokers signed a recent nonce.
	IsFresh bool
	// Heartbeats holds each producer's newest heartbeat in the log, or nil, and SentAt its local date.
	Heartbeats [chain.ProducerCount]*wire.Heartbeat
	SentAt     [chain.ProducerCount]monotime.Time
	// Tip is the greatest quorum entry that a broker has reported recently, or the zero position.
	Tip chain.Position
	// Proofs holds the newest proof of a published seal in each producer's heartbeats.
	Proofs [chain.ProducerCount]watchdog.Proof
}

// Step advances the machine to now. The owner calls it after it has passed in all pending input.
func (m *Machine) Step(now monotime.Time, diskLatency time.Duration, evidence *LogEvidence) Action {
	m.diskLatency = diskLatency
	m.detectPause(now)
	m.updateListening(now)
	for _, proof := range evidence.Proofs {
		m.recordProof(now, proof)
	}
	m.observeLogTip(now, evidence.Tip)
	if !m.isUp() {
		m.watchdog.Restart(now)
	}
	if m.watchdog.IsExpired(now) {
		return m.sealAtDeadline(now)
	}

	m.detector.ExpireBackoff(now)
	if !m.recovery.isVoter {
		m.stepRecovery(now)
	}
	if m.recovery.isVoter && !m.isListening(now) {
		m.answerProposals(now)
	}
	if m.role == RoleLeader {
		m.observeGreatestHeights()
		m.observeSealTimes(now)
		if action := m.stepLeader(now, evidence); m.role != RoleFollower {
			return action
		}
	}
	hasLiveLeader := m.observeLeaders(now)
	if m.role == RoleFollower {
		m.followHead(now, hasLiveLeader)
	}
	m.observeSealTimes(now)
	if m.mustSealNewHeight(now) {
		greatestHeight, _ := m.pacer.GetGreatestHeight(now)
		return m.sealAsFollower(m.head, greatestHeight+1, "the deadline for a new height passed")
	}
	if m.isListening(now) {
		// The peers get their time to answer a proposal, which this producer has not made yet.
		m.election.leaderSeenAt = max(m.election.leaderSeenAt, now-m.timing.TakeoverTimeout)
		return Action{}
	}
	if hasLiveLeader {
		return Action{}
	}
	return m.stepWithoutLeader(now, evidence)
}

// observeGreatestHeights passes the greatest height in each peer's last status, of any age, to the pacer. Only a quorum leader
// calls it, because a solo leader that matched a peer's longer chain would not yield to it.
func (m *Machine) observeGreatestHeights() {
	for index := range m.peers {
		if p := &m.peers[index]; p.status != nil {
			m.pacer.RecordHeight(p.status.GreatestHeight, p.getStatusTime()-monotime.FromMicroseconds(p.status.GreatestAge))
		}
	}
}

// observeSealTimes passes the peers' times of their last seals to the pacer.
func (m *Machine) observeSealTimes(now monotime.Time) {
	for index := range m.peers {
		p := &m.peers[index]
		if !m.isReachable(now, p) || !p.hasAnswered() {
			continue
		}
		if sealedAt := p.getStatusTime() - monotime.FromMicroseconds(p.status.SealAge); p.status.IsSealTimed {
			m.pacer.RecordReport(p.status.HeadSeal.Block, sealedAt, m.detector.EstimateTransit(&p.link))
		} else {
			m.pacer.RecordAssumption(p.status.HeadSeal.Block, sealedAt)
		}
	}
}

// stepWithoutLeader is the step of a solo leader, or of a follower that hears no live leader.
func (m *Machine) stepWithoutLeader(now monotime.Time, evidence *LogEvidence) Action {
	if m.isProposalDue(now) {
		m.propose(now)
	}
	if action, isElected := m.tryOpen(now); isElected {
		return action
	}
	if m.role == RoleSolo {
		return m.sealIfDue(now, evidence)
	}
	if m.isSoloDue(now) && m.evaluateGate(now, evidence) != gate.Yield && !m.isYielding(now) {
		return m.openSolo(now, "no quorum in time")
	}
	return Action{}
}

func (m *Machine) stepLeader(now monotime.Time, evidence *LogEvidence) Action {
	if successor, reason := m.findEarlySuccessor(now); successor != nil {
		m.handOver(now, successor, reason)
		return Action{}
	}
	if successor := m.findReachableSuccessor(now); successor != nil {
		m.reachability.isUnreachable = true
		m.handOver(now, successor, "the gateways reach only a peer")
		return Action{}
	}
	if timeout := m.detector.GetTimeout(); now-m.election.peerAckAt > timeout+m.timing.SoloTimeout {
		m.stepDownAfterSilence("no peer ack")
		return Action{}
	}
	if !m.hasUncommittedSeal() || m.CanPipelineSeal(now) {
		return m.sealIfDue(now, evidence)
	}
	if now-m.pacer.GetAdoptionTime() >= m.timing.Interval {
		return m.openSolo(now, "the previous seal is uncommitted")
	}
	return Action{}
}

// stepDownAfterSilence ends a quorum epoch. The peers have had their timeouts already, so this producer waits no further.
func (m *Machine) stepDownAfterSilence(reason string) {
	m.setRole(RoleFollower, reason)
	m.election.leaderSeenAt = 0
}

// hasUncommittedSeal reports whether the last seal is of this leader's epoch and not final. The next one must wait, or be solo, unless CanPipelineSeal holds.
func (m *Machine) hasUncommittedSeal() bool {
	return m.lastSeal != m.tree.Final() && !m.lastSeal.Solo && m.lastSeal.Epoch == m.acceptor.current.Promised
}

// isNewHeightOverdue reports whether another chain is ahead, so that the next seal is due at once.
// A chain that lacks a final block is abandoned already, however fast it grows.
func (m *Machine) isNewHeightOverdue(now monotime.Time) bool {
	return m.pacer.IsNewHeightOverdue(now) && !m.IsBehind()
}

// CanPipelineSeal reports whether this leader repeats the heights of another chain without waiting for a commit of each.
// It waits while a configuration change is pending, because other nodes learn keys from final blocks.
func (m *Machine) CanPipelineSeal(now monotime.Time) bool {
	return m.hasRecentPeerAck(now) && m.isNewHeightOverdue(now) && !m.ledger.HasPendingChange()
}

// hasSlowOwnDisk reports whether a responsive peer has a much faster disk.
func (m *Machine) hasSlowOwnDisk(now monotime.Time) bool {
	return m.findPeer(func(p *peer) bool {
		return m.isResponsiveVoter(now, p) && m.isMuchSlower(m.diskLatency, monotime.FromMicroseconds(p.status.DiskLatency))
	}) != nil
}

// mustSealAtOnce reports whether this leader's open height is contested, or a follower has published it, so that clients wait for its final block.
// getEarliestSealTime must predict each such cause.
func (m *Machine) mustSealAtOnce() bool {
	openHeight := m.lastSeal.Block + 1
	return m.role == RoleLeader && (m.watchdog.GetProof().Height == openHeight || m.election.contestedBlock == openHeight)
}

func (m *Machine) sealIfDue(now monotime.Time, evidence *LogEvidence) Action {
	isRepeatDue := m.isNewHeightOverdue(now) && (m.role == RoleSolo || now >= m.GetRepeatTime())
	if now < m.GetSealTime() && !isRepeatDue && !m.mustSealAtOnce() {
		return Action{}
	}
	if m.isLeaseExpired(now) {
		m.stepDownAfterSilence("no peer has reported a recent status of this leader")
		return Action{}
	}
	if m.evaluateGate(now, evidence) == gate.Yield {
		m.setRole(RoleFollower, "the log shows another producer advancing a preferred chain")
		return Action{}
	}
	return Action{Kind: ActionSeal}
}

// observeLeaders notes any producer that leads or is about to, steps back for it if the rules say so,
// and reports whether it is a live quorum leader.
func (m *Machine) observeLeaders(now monotime.Time) bool {
	e := &m.election
	leader, seenAt := uint8(wire.NoProducer), now
	if p := m.findLiveLeader(now); p != nil {
		leader, seenAt = p.index, p.link.GetLastArrival()
	} else if p := m.findRelay(now); p != nil {
		leader, seenAt = p.status.Leader, p.link.GetLastArrival()
	}
	if leader != wire.NoProducer && (!e.isHandover || e.proposal == 0 || leader != e.lastLeader) {
		m.withdrawProposal(now, leader)
		m.setRole(RoleFollower, "another producer is a live leader")
		e.leaderSeenAt, e.lastLeader = seenAt, leader
		return true
	}
	if p := m.findCandidate(now); p != nil {
		e.leaderSeenAt = max(e.leaderSeenAt, p.link.GetLastArrival())
	}
	if p := m.findSoloLeader(now); p != nil {
		if isCopyWorthwhile := m.hasLongerSoloChain(p) && p.status.Final.Block >= m.tree.Final().Block && m.isCopying(now); m.role == RoleSolo && (isCopyWorthwhile || m.isSoloChainPreferred(now, p.index)) {
			m.setRole(RoleFollower, "another solo chain is preferred")
		}
		// A solo leader that can vote is the candidate, because its open loses none of its blocks.
		if m.role == RoleFollower && (m.isResponsiveVoter(now, p) && e.proposal != m.acceptor.current.Promised || !m.hasResponsiveVoter(now)) {
			e.proposal, e.leaderSeenAt, e.lastLeader = 0, max(e.leaderSeenAt, p.link.GetLastArrival()), p.index
		}
	}
	if m.hasSlowOwnDisk(now) {
		m.setRole(RoleFollower, "the disk is slow")
		e.proposal, e.leaderSeenAt = 0, now
	}
	return false
}

func (m *Machine) hasResponsiveVoter(now monotime.Time) bool {
	return m.findPeer(func(p *peer) bool { return m.isResponsiveVoter(now, p) }) != nil
}

func (m *Machine) isSoloChainPreferred(now monotime.Time, producer uint8) bool {
	preferred := m.selectParent(now, m.tree.Best())
	return preferred.Solo && preferred.Producer == producer && preferred != m.tree.Final()
}

// getTakeoverTime returns when this producer stops waiting for another to lead.
func (m *Machine) getTakeoverTime(now monotime.Time) monotime.Time {
	return m.election.leaderSeenAt + m.detector.GetTimeout() + time.Duration(m.getOrder(now))*m.timing.TakeoverStagger
}

// isProposalDue reports whether to ask for promises. A follower that could not open at once would only hold up the other candidates.
func (m *Machine) isProposalDue(now monotime.Time) bool {
	return m.recovery.isVoter && !m.isResigned && m.findCandidate(now) == nil && !m.isCopying(now) &&
		(m.role == RoleSolo || m.election.proposal != 0 || now >= m.getTakeoverTime(now) && m.ledger.IsPrepared(m.head))
}

// isSoloDue reports whether a follower without a leader should stop waiting for a quorum.
func (m *Machine) isSoloDue(now monotime.Time) bool {
	isTimedOut := now >= m.getTakeoverTime(now)+m.timing.SoloTimeout
	// The backoff and the stagger would otherwise leave a late seal to the watchdog.
	isSealLate := now-m.GetSealTime() >= m.timing.MaxSealLateness && now-m.election.leaderSeenAt >= m.timing.TakeoverTimeout
	return (isTimedOut || isSealLate || m.isFirstSealLate(now)) && m.isUp() && !m.hasResponsiveVoter(now) && !m.isCopying(now) && !m.isCopyingLog(now) && m.ledger.IsPrepared(m.head)
}

// isFirstSealLate reports whether a slow load has left no time for the timeouts of an election, and no peer has been heard since the start.
func (m *Machine) isFirstSealLate(now monotime.Time) bool {
	return now-m.startedAt >= m.timing.MaxFirstSealDelay && m.findPeer(func(p *peer) bool { return p.status != nil }) == nil
}

func (m *Machine) openSolo(now monotime.Time, reason string) Action {
	m.election.takeover = m.random.Uint64()
	m.beginEpoch(now, RoleSolo, m.head, reason)
	return Action{Kind: ActionOpen, Parent: m.head, Epoch: m.head.Epoch, IsSolo: true}
}

func (m *Machine) evaluateGate(now monotime.Time, evidence *LogEvidence) gate.Verdict {
	view := gate.View{IsFresh: evidence.IsFresh}
	for producer, heartbeat := range evidence.Heartbeats {
		if heartbeat == nil || uint8(producer) == m.index || !heartbeat.Live && !heartbeat.Solo || view.IsPreferred {
			continue
		}
		view.HasClaim = true
		age := now - evidence.SentAt[producer]
		if heartbeat.Preconfirming && age < m.timing.TakeoverTimeout && m.isOnSchedule(monotime.FromMicroseconds(heartbeat.SealAge)+age) {
			view.IsAdvancing = true
			view.IsPreferred = heartbeat.Live && heartbeat.Epoch >= m.acceptor.current.Accepted.Epoch || m.isSoloChainPreferred(now, uint8(producer))
		}
	}
	verdict := gate.Evaluate(gate.Input{HasRecentPeerAck: m.hasRecentPeerAck(now), View: view})
	m.verdictCounts[verdict]++
	if verdict == gate.Yield {
		m.election.yieldedAt = now
	}
	return verdict
}

// isYielding bridges the moment of a handover between the other two producers, in which the log shows no leader.
func (m *Machine) isYielding(now monotime.Time) bool {
	return now-m.election.yieldedAt < m.timing.SoloTimeout
}
