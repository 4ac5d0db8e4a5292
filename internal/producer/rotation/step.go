package rotation

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/gate"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/tracker"
	"github.com/zamora-pay/zanzibar/internal/producer/watchdog"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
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
	// ContestedBlock is the newest block that a previous leader may seal too, or 0.
	// No block up to it may get a preconfirmation.
	ContestedBlock uint64
	// MinHeight is the least height at which ActionFollowerSeal may stop sealing.
	MinHeight uint64
}

// LogEvidence is what the background reader of the log knows. The zero value means "nothing".
type LogEvidence struct {
	// IsFresh is set if a majority of the brokers signed a recent nonce.
	IsFresh bool
	// Heartbeats holds each producer's newest heartbeat in the log, or nil, and SentAt its local date.
	Heartbeats [membership.IndexLimit]*wire.Heartbeat
	SentAt     [membership.IndexLimit]monotime.Time
	// Tip is the greatest quorum entry that a broker has reported recently, or the zero position.
	Tip chain.Position
	// Proofs holds the newest proof of a published seal in each producer's heartbeats.
	Proofs [membership.IndexLimit]watchdog.Proof
}

// Step advances the machine to now. The owner calls it after it has passed in all pending input.
func (m *Machine) Step(now monotime.Time, diskLatency time.Duration, evidence *LogEvidence) Action {
	m.diskLatency = diskLatency
	m.peers.ObserveOwnDisk(diskLatency)
	m.detectPause(now)
	m.updateStartup(now)
	for producer := range m.members.All() {
		m.recordProof(now, evidence.Proofs[producer])
	}
	m.catchUp.ObserveLogTip(now, evidence.Tip)
	if !m.isUp() {
		m.watchdog.Restart(now)
	}
	if m.watchdog.IsExpired(now) {
		return m.sealAtDeadline(now)
	}

	m.peers.Detector.ExpireBackoff(now)
	if !m.IsVoter() {
		m.stepRecovery(now)
	}
	if m.IsVoter() && !m.startup.isListening(now) {
		m.finality.RecordVote(m.election.AnswerProposals(now, m.isCopying(now)))
	}
	if m.Role() == RoleLeader {
		action := m.stepLeader(now, evidence)
		if m.Role() != RoleFollower {
			return action
		}
	}
	return m.stepWithoutQuorumEpoch(now, evidence)
}

// stepWithoutQuorumEpoch is the step of a follower or a solo leader.
func (m *Machine) stepWithoutQuorumEpoch(now monotime.Time, evidence *LogEvidence) Action {
	hasLiveLeader := m.election.FollowLiveLeader(now)
	if !hasLiveLeader {
		m.deferToBetterLeader(now)
	}
	if m.Role() == RoleFollower {
		m.followHead(now, hasLiveLeader)
	}
	m.observeSealTimes(now)
	if m.mustSealNewHeight(now) {
		greatestHeight, _ := m.pacer.GetGreatestHeight(now)
		return m.sealAsFollower(m.head, greatestHeight+1, "the deadline for a new height passed")
	}
	if m.startup.isListening(now) {
		// The peers get their time to answer a proposal, which this producer has not made yet.
		m.election.PostponeTakeover(now - m.timeouts.TakeoverTimeout)
		return Action{}
	}
	if hasLiveLeader {
		return Action{}
	}
	if m.isProposalDue(now) {
		m.election.Propose(now, m.getKnownEpoch())
	}
	action, isElected := m.tryOpen(now)
	switch {
	case isElected:
		return action
	case m.Role() == RoleSolo:
		return m.sealIfDue(now, evidence)
	case !m.isSoloDue(now):
		return Action{}
	}
	verdict := m.evaluateGate(now, evidence)
	if verdict == gate.Yield || now-m.yieldedAt < m.timeouts.YieldDuration {
		return Action{}
	}
	return m.openSolo(now, "no quorum in time")
}

// detectPause handles a step that comes long after the last. After an interval, the other producers have
// sealed without this one, so it must not resume its epoch or form a quorum before it has heard them.
func (m *Machine) detectPause(now monotime.Time) {
	duration := now - m.steppedAt
	m.steppedAt = now
	if duration > m.timeouts.MinPauseDuration {
		m.watchdog.RecordPause(now)
	}
	if duration > m.timeouts.Interval {
		m.logger.Warn("process was paused", "duration", duration)
		m.election.Withdraw("the process was paused")
		m.startup.resume(now)
	}
}

func (m *Machine) updateStartup(now monotime.Time) {
	hasAnsweredSinceResume := func(p *tracker.Peer) bool {
		return p.HasAnswered() && monotime.Time(p.Status.EchoClock) >= m.startup.resumedAt
	}
	if m.startup.isListening(now) && m.peers.HasAll(hasAnsweredSinceResume) {
		m.startup.stopListening(now)
	}
	if m.startup.isNewChain {
		// The first block is timed from the end of the wait.
		m.pacer.SetAssumedTime(now)
		m.startup.updateNewChain(now, m.tree.Best().Sequence > 0 || m.head.Sequence > 0 || m.finality.Final().Block > 0)
	}
}

// observeGreatestHeights passes the greatest height in each peer's last status, of any age, to the pacer. Only a quorum
// leader calls it, because a solo leader that matched a peer's longer chain would not yield to it.
func (m *Machine) observeGreatestHeights() {
	for _, p := range m.peers.List() {
		if p.Status != nil {
			sealedAt := p.GetStatusTime() - monotime.FromMicroseconds(p.Status.GreatestAge)
			m.pacer.RecordHeight(p.Status.GreatestHeight, sealedAt)
		}
	}
}

// observeSealTimes passes the peers' times of their last seals to the pacer.
func (m *Machine) observeSealTimes(now monotime.Time) {
	for _, p := range m.peers.List() {
		if !m.peers.IsReachable(now, p) || !p.HasAnswered() {
			continue
		}
		sealedAt := p.GetStatusTime() - monotime.FromMicroseconds(p.Status.SealAge)
		if p.Status.IsSealTimed {
			m.pacer.RecordReport(p.Status.HeadSeal.Block, sealedAt, m.peers.Detector.EstimateTransit(&p.Link))
		} else {
			m.pacer.RecordAssumption(p.Status.HeadSeal.Block, sealedAt)
		}
	}
}

// evaluateGate asks whether the log shows another producer to which this one must yield.
func (m *Machine) evaluateGate(now monotime.Time, evidence *LogEvidence) gate.Verdict {
	view := gate.View{IsFresh: evidence.IsFresh}
	for producer := range m.members.Peers(m.index) {
		heartbeat := evidence.Heartbeats[producer]
		if heartbeat == nil || (!heartbeat.Live && !heartbeat.Solo) {
			continue
		}
		view.HasClaim = true
		age := now - evidence.SentAt[producer]
		isOnSchedule := m.timeouts.IsOnSchedule(monotime.FromMicroseconds(heartbeat.SealAge) + age)
		if heartbeat.Preconfirming && age < m.timeouts.TakeoverTimeout && isOnSchedule {
			leadsCurrentEpoch := heartbeat.Live && heartbeat.Epoch >= m.acceptor.Accepted().Epoch
			view.IsAdvancing = true
			view.IsPreferred = view.IsPreferred || leadsCurrentEpoch || m.isSoloChainPreferred(now, producer)
		}
	}
	verdict := gate.Evaluate(gate.Input{HasRecentPeerAck: m.hasRecentQuorumAck(now), View: view})
	m.verdictCounts[verdict]++
	if verdict == gate.Yield {
		m.yieldedAt = now
	}
	return verdict
}
