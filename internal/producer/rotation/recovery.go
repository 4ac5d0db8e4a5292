package rotation

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/watchdog"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// firstStartIntervalCount is how long the producers of a new chain wait for each other, in intervals.
const firstStartIntervalCount = 10

// recovery is the state of a producer that may not vote yet. A disk cannot tell that it is old, so every
// start compares it with what the peers hold and with what they have seen from this producer.
type recovery struct {
	isVoter bool
	// disk decides whether one answer can end the recovery. One peer, or the log, can expose a rollback, but never rule one out.
	disk diskProof
	// lacksAnswer is set while a peer has not answered by oneAnswerAt.
	lacksAnswer bool
	// neededRecoveryAtStart is the recovery flag as it was loaded.
	neededRecoveryAtStart bool
	// requiredFinalBlock is described at Options.
	requiredFinalBlock uint64
	// listenUntil ends the wait for both peers after a start or a long pause.
	listenUntil monotime.Time
	// oneAnswerAt ends the wait for the second answer, which may expose a rollback. A slow load does not shorten it.
	// A second answer that is lost again, as when its peer restarts, is awaited for as long.
	oneAnswerAt monotime.Time
	// isNewChain is set during the first such wait of a chain, after which the first block is timed.
	isNewChain bool
	// resumedAt is the end of the last long pause. Statuses from before it say nothing about the present.
	resumedAt monotime.Time
	// hasLostVote is set once anybody has shown a vote of this producer that its disk lacks.
	hasLostVote bool
	// hasNewDiskVersion is set once this recovery has raised the disk version, at diskVersionAt.
	// otherDiskVersion is the greatest that a peer has shown of another disk.
	hasNewDiskVersion bool
	otherDiskVersion  uint64
	diskVersionAt     monotime.Time
	// target is a past value of the answers, kept so that catching up does not chase a moving tip.
	target recoveryTarget
}

// recoveryTarget is the greatest of each value in the answers of the peers. The local tip counts too.
type recoveryTarget struct {
	promised uint64
	accepted chain.Position
	isSet    bool
	setAt    monotime.Time
}

// isListening reports whether the producer still waits to hear from both peers before it leads or promises.
func (m *Machine) isListening(now monotime.Time) bool { return now < m.recovery.listenUntil }

// updateListening ends the wait for the peers once both have answered.
func (m *Machine) updateListening(now monotime.Time) {
	r := &m.recovery
	if m.isListening(now) && m.findPeer(func(p *peer) bool {
		return !p.hasAnswered() || monotime.Time(p.status.EchoClock) < r.resumedAt
	}) == nil {
		r.listenUntil = now
	}
	if !r.isNewChain {
		return
	}
	// The first block is timed from the end of the wait. An entry shows that the chain has begun without this producer.
	m.pacer.SetAssumedTime(now)
	if m.tree.Best().Sequence > 0 || m.head.Sequence > 0 || m.known.Final.Block > 0 {
		r.listenUntil = min(r.listenUntil, now+m.timing.MinListenDuration)
		r.isNewChain = false
	}
	r.isNewChain = r.isNewChain && m.isListening(now)
}

// detectPause handles a step that comes long after the last. After an interval, the other producers have
// sealed without this one, so it must not resume its epoch or form a quorum before it has heard them.
func (m *Machine) detectPause(now monotime.Time) {
	duration := now - m.steppedAt
	if m.steppedAt = now; duration > m.timing.MinPauseDuration {
		m.watchdog.RecordPause(now)
	}
	if duration > m.timing.Interval {
		m.logger.Warn("process was paused", "duration", duration)
		m.setRole(RoleFollower, "the process was paused")
		m.election.proposal = 0
		m.recovery.resumedAt = now
		m.recovery.listenUntil = max(m.recovery.listenUntil, now+m.timing.MaxSealLateness)
	}
}

// ObserveHeartbeat records a heartbeat with a verified author, from any source and of any age.
func (m *Machine) ObserveHeartbeat(now monotime.Time, heartbeat *wire.Heartbeat) {
	m.recordProof(now, watchdog.Proof{Height: heartbeat.Proof.Height, At: monotime.Time(heartbeat.Proof.ProducerClocks[m.index])})
	m.ObservePositions(heartbeat.Committed, heartbeat.Final)
	if !m.recovery.isVoter && heartbeat.Producer == m.index && heartbeat.Live &&
		m.acceptor.current.lacksVotes(Votes{heartbeat.Epoch, heartbeat.Committed}) {
		m.recordLostVote()
	}
}

// recordLostVote makes the recovery need both answers. It sets the recovery flag, unless an operator has accepted the loss.
func (m *Machine) recordLostVote() {
	m.recovery.hasLostVote = true
	m.acceptor.current.NeedsRecovery = m.acceptor.current.NeedsRecovery || !m.acceptor.current.Cleared
}

func (m *Machine) stepRecovery(now monotime.Time) {
	r := &m.recovery
	latest := recoveryTarget{isSet: true, setAt: now}
	answerCount, unflaggedCount := 0, 0
	for index := range m.peers {
		p := &m.peers[index]
		if !p.hasAnswered() {
			continue
		}
		latest.promised = max(latest.promised, p.status.HighestEpoch, p.status.SeenPromise)
		if now-p.link.GetLastArrival() > m.timing.Interval && m.tree.Lacks(p.status.Accepted) {
			// The peer fell silent before its tip was copied, so its answer counts as lost.
			continue
		}
		answerCount++
		if !p.status.NeedsRecovery {
			unflaggedCount++
		}
		latest.accepted = chain.MaxPosition(latest.accepted, p.status.Accepted)
	}
	hasBothAnswers := answerCount == len(m.peers)
	if hasBothAnswers {
		r.oneAnswerAt = min(m.peers[0].link.GetLastArrival(), m.peers[1].link.GetLastArrival()) + m.timing.Interval
	}
	// A peer that has not stored the disk version by then counts as silent, so that an operator is asked.
	r.lacksAnswer = !hasBothAnswers && now >= r.oneAnswerAt || r.hasNewDiskVersion && now-r.diskVersionAt >= m.timing.Interval && !m.isDiskRegistered()
	isOneAnswerEnough := answerCount > 0 && !m.acceptor.current.NeedsRecovery && !r.hasLostVote && !m.isListening(now) && (hasBothAnswers || r.lacksAnswer && r.disk.isCurrent)
	if unflaggedCount < len(m.peers) && !isOneAnswerEnough || m.tree.Final().Block < r.requiredFinalBlock || hasBothAnswers && !m.registerDisk(now, latest.promised) {
		r.target = recoveryTarget{}
		return
	}
	if !m.tree.Lacks(m.acceptor.current.Accepted) {
		// A lesser tip would not change Accepted, and nobody can supply it if a final block has abandoned it.
		latest.accepted = chain.MaxPosition(latest.accepted, m.acceptor.current.Accepted)
	}
	if !r.target.isSet || !m.tree.Lacks(latest.accepted) || m.tree.Lacks(r.target.accepted) && now-r.target.setAt > m.timing.Interval {
		r.target = latest
	}
	if m.tree.Lacks(r.target.accepted) {
		return
	}
	m.leaveEpochsBelow(r.target.promised)
	m.acceptor.raiseAccepted(r.target.accepted)
	m.acceptor.current.NeedsRecovery, m.acceptor.current.Cleared, r.isVoter = false, false, true
	m.logger.Info("recovery finished", "answer_count", answerCount, "promised", m.acceptor.current.Promised, "accepted", m.acceptor.current.Accepted)
}

// hasChain reports whether the producer may seal alone. A disk that was known to be lost at the start first needs a chain from somebody.
// Learning of a loss later changes nothing, or it would restart the watchdog of a producer that is up.
func (m *Machine) hasChain() bool {
	isLost := m.recovery.neededRecoveryAtStart && m.acceptor.current.NeedsRecovery || m.acceptor.current.isAtGenerationStart() && m.IsBehind()
	return !isLost || m.head.Sequence > 0
}
