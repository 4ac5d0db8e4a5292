package rotation

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/gate"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/loggate"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/ranking"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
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
	// IsForced is set on an ActionSeal of the watchdog, before which the owner executes no payment.
	IsForced bool
}

// Step advances the machine to now. The owner calls it after it has passed in all pending input.
func (m *Machine) Step(now monotime.Time, diskLatency time.Duration, evidence *LogEvidence) Action {
	m.diskLatency = diskLatency
	m.peers.ObserveOwnDisk(diskLatency)
	m.updateStartup(now)
	for producer := range m.members.All() {
		m.SealTimer.RecordProof(now, evidence.Proofs[producer])
	}
	m.catchUp.ObserveLogTip(now, evidence.Tip)
	m.catchUp.ObserveLogRead(evidence.ProvenAt)
	if !m.isUp() {
		m.SealTimer.RestartDeadline(now)
	}
	m.postponeDeadlineForCatchUp(now)
	if m.SealTimer.IsExpired(now) {
		return m.sealAtDeadline(now)
	}

	m.peers.Detector.ExpireBackoff(now)
	if !m.IsVoter() {
		m.stepRecovery(now)
	}
	if m.IsVoter() && !m.startup.IsListening(now) {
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
	m.SealTimer.ObserveSealTimes(now)
	if m.mustSealNewHeight(now) {
		greatestHeight, _ := m.SealTimer.FindExpiredHeight(now)
		return m.sealAsFollower(m.head.Tip(), greatestHeight+1, "the deadline for a new height passed")
	}
	if m.startup.IsListening(now) {
		// The peers get their time to answer a proposal, which this producer has not made yet.
		m.election.PostponeTakeover(now - m.timeouts.TakeoverTimeout)
		return Action{}
	}
	if hasLiveLeader {
		return Action{}
	}
	m.election.DropHopelessProposal(now)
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
	if m.evaluateGate(now, evidence) == gate.Yield || m.Gate.HasRecentlyYielded(now) {
		return Action{}
	}
	return m.openSolo(now, "no quorum in time")
}

// RecordStepDuration records for how long the owner has worked since it called Step. That time is no pause.
func (m *Machine) RecordStepDuration(duration time.Duration) { m.stepDuration = duration }

// updateStartup also handles a step that comes long after the last. After an interval, the other producers have
// sealed without this one, so it must not resume its epoch or form a quorum before it has heard them.
func (m *Machine) updateStartup(now monotime.Time) {
	elapsed, isResumed := m.startup.RecordStep(now)
	pauseDuration := elapsed - m.stepDuration
	if pauseDuration > m.timeouts.MinPauseDuration {
		m.SealTimer.RecordPause(now)
		m.catchUp.RecordPause(now)
		m.SealTimer.PostponeDeadline(m.startup.GetEndTime())
		m.wasPauseLong = pauseDuration > m.timeouts.Interval
	}
	m.stepDuration = 0
	m.SealTimer.ApplyStatuses()
	if isResumed {
		m.logger.Warn("process was paused", "duration", elapsed)
		m.election.Withdraw("the process was paused")
	}
	if m.startup.IsNewChain() {
		// The first block is timed from the end of the wait.
		m.SealTimer.SetAssumedTime(now)
		hasEntry := m.tree.Best().Sequence > 0 || m.head.Tip().Sequence > 0 || m.finality.Final().Block > 0
		m.startup.UpdateNewChain(now, hasEntry)
	}
}

func (m *Machine) evaluateGate(now monotime.Time, evidence *LogEvidence) gate.Verdict {
	return m.Gate.Evaluate(now, evidence, loggate.Producer{
		HasRecentQuorumAck: m.hasRecentQuorumAck(now), AcceptedEpoch: m.acceptor.Accepted().Epoch,
		IsSoloChainPreferred: m.head.IsSoloChainPreferred,
	})
}

// ObserveDelay updates the producer's fitness to lead. delay is the age of the owner's oldest unfinished work.
// The owner calls it before Step.
func (m *Machine) ObserveDelay(now monotime.Time, delay time.Duration, isLinkFull bool) {
	m.Ranker.Observe(now, &ranking.Sample{
		Delay: delay, Role: m.Role(), IsVoter: m.IsVoter(), IsLinkFull: isLinkFull, Promised: m.acceptor.Promised(),
		PaymentCount: uint64(max(m.tree.Final().Count, m.head.Tip().Count)),
		Committed:    m.finality.Committed(), Stored: m.acceptor.Durable().Accepted,
	})
}

// ApplySchedule takes the maximum round trip and this producer's leader priority from the settings of block.
func (m *Machine) ApplySchedule(schedule chain.Schedule, block uint64) {
	m.timeouts.ApplySchedule(schedule, block)
	m.Ranker.SetLeaderPriority(schedule.GetLeaderPriority(m.index, block))
}
