package rotation

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/monotime"
	"github.com/zamora-pay/zanzibar/internal/wire"
)

// echoSlackPeriodCount is the number of status periods after its echo within which a status counts as prompt.
const echoSlackPeriodCount = 2

// schedule times the next seal from the newest seal in the chain of the head.
type schedule struct {
	seal *chain.Entry
	// sealedAt is when seal was due, if it was on time, and otherwise when it was written.
	sealedAt monotime.Time
	// dueAt is one interval after the time of the schedule's previous seal.
	dueAt monotime.Time
	// isTimed is set if this producer wrote seal, or has its time from one that knows it. The arrival of
	// a seal says nothing about its age, so until then sealedAt is an estimate, or the time of the start.
	isTimed bool
	// timedBlock is the block that sealedAt belongs to, or math.MaxUint64 after a start.
	timedBlock uint64
	// undatedSeal is a seal that only a report of unknown delay has timed, with no earlier time to bound it. The peers must not rely on that.
	undatedSeal *chain.Entry
	// isEstimated is set if sealedAt was extrapolated to seal along its chain.
	isEstimated bool
	// isDetached is set if seal does not descend from the seal that sealedAt belongs to.
	isDetached bool
	// isRival is set if seal is another chain's, of a height that was reached already. It cannot postpone the schedule.
	isRival bool
	// laterSealAt is the latest time of a seal of any chain that this producer wrote, or that a peer has reported
	// and dated by an echo, or that lies past seal. A producer that is behind, or has one slow link, is not late.
	laterSealAt monotime.Time
	// reachedBlock is the greatest height that any producer has sealed recently, first at reachedAt.
	reachedBlock uint64
	reachedAt    monotime.Time
	// firstSealAt is when a seal is due if nobody has timed one since the start. It is 0 for a new chain.
	firstSealAt monotime.Time
	own         ownSeal
}

// ownSeal describes the newest seal that this producer wrote, which may have been abandoned since.
type ownSeal struct {
	seal      chain.Position
	writtenAt monotime.Time
	// previous is the seal before it in its chain, or nil if the time of that one was unknown.
	previous *chain.Entry
	// isShown is set once the embedded gateway has shown it.
	isShown bool
}

// scheduleFirstSeal times the first seal after a start, for as long as no report has.
func (m *Machine) scheduleFirstSeal(now monotime.Time) {
	switch s := &m.schedule; {
	case m.recovery.isNewChain && !s.isTimed:
		s.sealedAt, s.timedBlock, s.isEstimated = now, s.seal.Block, true
	case s.firstSealAt != 0 && now >= s.firstSealAt && s.timedBlock == math.MaxUint64:
		s.sealedAt = min(s.sealedAt, s.firstSealAt-m.timing.Interval)
	}
}

// adoptSeal makes seal the schedule's. Until a report times it, a descendant of the previous seal is dated
// as early as the schedule permits. The height of another chain says nothing about the time.
func (m *Machine) adoptSeal(now monotime.Time, seal *chain.Entry) {
	s := &m.schedule
	if seal == s.seal {
		return
	}
	if m.isOwnSealUnseen(now) && !m.tree.Contains(seal, s.seal.Position()) {
		// No client will see that seal, so the one before it times the next.
		s.seal, s.sealedAt, s.timedBlock = cmp.Or(s.own.previous, s.seal), s.dueAt-m.timing.Interval, s.timedBlock-1
		s.laterSealAt = min(s.laterSealAt, s.sealedAt)
	}
	s.dueAt = s.sealedAt + m.timing.Interval
	s.isRival = s.timedBlock != math.MaxUint64 && seal.Block <= s.timedBlock
	s.isDetached = s.isDetached && !s.isTimed || !m.tree.Contains(seal, s.seal.Position())
	if s.isEstimated = (s.isTimed || s.isEstimated) && m.continuesSchedule(now, seal); s.isEstimated {
		s.sealedAt, s.timedBlock = min(now, s.sealedAt+time.Duration(seal.Block-s.timedBlock)*m.timing.Interval), seal.Block
	}
	s.seal, s.isTimed = seal, false
}

// continuesSchedule reports whether seal can be taken for on time. One that follows a solo open, or arrives long
// before it was due, may be as old as the previous seal: a producer that has just started knows no schedule.
func (m *Machine) continuesSchedule(now monotime.Time, seal *chain.Entry) bool {
	s := &m.schedule
	if !m.tree.Contains(seal, s.seal.Position()) || s.sealedAt+time.Duration(seal.Block-s.timedBlock)*m.timing.Interval >= now+m.timing.MaxSealLateness {
		return false
	}
	return !slices.ContainsFunc(m.tree.GetPath(s.seal.Sequence, seal), func(entry *chain.Entry) bool { return entry.Kind == chain.KindOpen && entry.Solo })
}

func (s *schedule) recordOwnSeal(now monotime.Time, seal *chain.Entry, timing *Timing) {
	s.own = ownSeal{seal: seal.Position(), writtenAt: now}
	if s.isTimed || s.isEstimated {
		s.own.previous = s.seal
	}
	s.dueAt = s.sealedAt + timing.Interval
	s.seal, s.sealedAt, s.isTimed, s.timedBlock = seal, s.dueAt, true, seal.Block
	if now-s.sealedAt > timing.MaxScheduleSlip {
		s.sealedAt = now
	}
	if s.recordHeight(seal.Block, s.sealedAt, timing); seal.Block == s.reachedBlock {
		// Sealing a height again is no progress to a client, so it does not postpone the next height.
		s.sealedAt = min(s.sealedAt, s.reachedAt)
	}
	s.laterSealAt = max(s.laterSealAt, s.sealedAt)
}

func (s *schedule) recordHeight(block uint64, sealedAt monotime.Time, timing *Timing) {
	if block > s.reachedBlock || sealedAt-s.reachedAt > timing.Interval+timing.SealDeadline {
		s.reachedBlock, s.reachedAt = block, sealedAt
	}
}

// GetSealAge returns the time since the newest seal in the chain of Head.
func (m *Machine) GetSealAge(now monotime.Time) time.Duration { return now - m.schedule.sealedAt }

// GetSealTime returns when the next seal is due.
func (m *Machine) GetSealTime() monotime.Time { return m.schedule.sealedAt + m.timing.Interval }

// observeSealTime records a report of the time of the schedule's seal. The report may have been long in
// transit, so it cannot postpone that time beyond limit.
func (m *Machine) observeSealTime(sealedAt, limit monotime.Time) {
	if s := &m.schedule; !s.isTimed {
		if s.isRival {
			limit = min(limit, s.sealedAt-time.Duration(s.timedBlock-s.seal.Block)*m.timing.Interval)
		}
		s.sealedAt, s.isTimed, s.timedBlock = min(sealedAt, limit), true, s.seal.Block
	} else if m.role == RoleFollower {
		// Each report is late by its time in transit, so the earliest is the best.
		s.sealedAt = min(s.sealedAt, sealedAt)
	}
}

// observePeerSchedules times the schedule from the peers' statuses. Producers that do not know when the
// last seal was written agree on the one that has waited longest.
func (m *Machine) observePeerSchedules(now monotime.Time) {
	for index := range m.peers {
		p := &m.peers[index]
		if !m.isHeard(now, p) || !p.hasAnswered() {
			continue
		}
		age := monotime.FromMicroseconds(p.status.SealAge)
		sealedAt, limit := p.getStatusTime()-age, m.extrapolateSealTime()
		if p.status.HearsReceiver {
			// The status was sent soon after the one that it echoes, however slow the link is.
			limit = monotime.Time(p.status.EchoClock) + echoSlackPeriodCount*m.timing.StatusPeriod - age
		}
		s := &m.schedule
		if p.status.IsSealTimed && m.role == RoleFollower && (p.status.HeadSeal.Block > s.seal.Block ||
			p.status.HeadSeal.Hash == s.seal.Hash && p.status.HearsReceiver && (!s.isTimed || s.seal.Producer != m.index)) {
			seenAt := min(sealedAt, limit)
			s.recordHeight(p.status.HeadSeal.Block, seenAt, &m.timing)
			if p.status.HeadSeal.Hash != s.seal.Hash && !m.hasPeerShownSeal(p) {
				// If the peer stops now, nobody else can show that seal.
				seenAt -= m.timing.Interval
			}
			s.laterSealAt = max(s.laterSealAt, seenAt)
		}
		switch isSameSeal := p.status.IsSealTimed && p.status.HeadSeal.Hash == s.seal.Hash; {
		case isSameSeal && s.seal.Solo && s.timedBlock == math.MaxUint64 && !m.hasPeerShownSeal(p):
			// If that seal is abandoned unseen, no earlier time remains to bound the next one.
		case isSameSeal && p.status.HearsReceiver:
			m.observeSealTime(sealedAt, limit)
		case isSameSeal:
			m.observeUndatedReport(sealedAt)
		case !p.status.IsSealTimed && !s.isTimed && (s.timedBlock == math.MaxUint64 || p.status.HeadSeal.Block >= s.seal.Block):
			s.sealedAt = min(s.sealedAt, max(sealedAt, now-m.timing.Interval))
		}
	}
}

// advanceScheduleToRivalSeal makes a leader time its next seal from the earliest seal of the final height, on any chain. A
// producer that was cut off may have shown that height early, and clients wait for the next one from then on.
func (m *Machine) advanceScheduleToRivalSeal(now monotime.Time) {
	s := &m.schedule
	if s.seal != m.tree.Final() || s.seal.Block == 0 {
		return
	}
	earliestAt := now
	if s.own.seal.Block == s.seal.Block {
		earliestAt = s.own.writtenAt
	}
	for index := range m.peers {
		if p := &m.peers[index]; p.status != nil && p.status.OwnSealBlock == s.seal.Block {
			earliestAt = min(earliestAt, p.getStatusTime()-monotime.FromMicroseconds(p.status.OwnSealAge))
		}
	}
	if s.sealedAt-earliestAt > m.timing.MaxScheduleSlip {
		s.sealedAt = min(s.sealedAt, max(earliestAt, now-m.timing.Interval))
	}
}

// extrapolateSealTime is the limit for a report of unknown delay: one interval for each block after timedBlock, along one chain.
func (m *Machine) extrapolateSealTime() monotime.Time {
	s := &m.schedule
	if s.isDetached && !s.isTimed {
		return s.sealedAt + m.timing.MaxScheduleSlip
	}
	return s.sealedAt + time.Duration(s.seal.Block-min(s.timedBlock, s.seal.Block))*m.timing.Interval + m.timing.MaxScheduleSlip
}

// observeUndatedReport records a report of unknown delay. After a start or a move to a longer chain, the limit is no
// time of that chain, and extrapolating from it would postpone the next seal, so a later report is ignored.
func (m *Machine) observeUndatedReport(sealedAt monotime.Time) {
	s := &m.schedule
	if limit := m.extrapolateSealTime(); sealedAt <= limit || s.timedBlock != math.MaxUint64 && (!s.isDetached || s.isRival) {
		if s.timedBlock == math.MaxUint64 {
			s.undatedSeal = s.seal
		}
		m.observeSealTime(sealedAt, limit)
	}
}

// isSealTimeReliable reports whether the peers may take the seal's time from this producer.
func (s *schedule) isSealTimeReliable() bool { return s.isTimed && s.seal != s.undatedSeal }

// observeLogSchedules times the schedule from the log. A heartbeat may have been withheld on its way to the brokers.
func (m *Machine) observeLogSchedules(evidence *LogEvidence) {
	s := &m.schedule
	for producer, heartbeat := range evidence.Heartbeats {
		if !isTimely(heartbeat) || uint8(producer) == m.index {
			continue
		}
		if tip := m.tree.Get(heartbeat.Tip.Hash); tip != nil && m.tree.GetLastSeal(tip) == s.seal {
			m.observeUndatedReport(evidence.SentAt[producer] - monotime.FromMicroseconds(heartbeat.SealAge))
		}
	}
}

// isTimely reports whether the author of a heartbeat in the log knew its schedule and had a fast path to the brokers.
func isTimely(heartbeat *wire.Heartbeat) bool {
	return heartbeat != nil && heartbeat.IsSealTimed && heartbeat.Preconfirming
}

// followHead moves the head of a follower to the chain that the parent rules would keep. Until the tree holds a live leader's
// open, that may be the solo chain on which the leader built: leaving it would mean executing all of it again in one step.
func (m *Machine) followHead(now monotime.Time, hasLiveLeader bool) {
	best := m.tree.Best()
	if hasLiveLeader && m.findPeer(func(p *peer) bool { return m.isHeard(now, p) && p.status.LeadingEpoch > best.Epoch }) == nil {
		m.head = best
		if committed := m.tree.Get(m.committed.Hash); committed != nil && committed.Epoch == best.Epoch && committed.Count > 0 {
			// A working quorum has issued preconfirmations, which an older solo chain must not void.
			m.soloTips = slices.DeleteFunc(m.soloTips, func(tip *chain.Entry) bool { return !m.tree.Contains(tip, committed.Position()) })
		}
	} else {
		m.head = SelectParent(m.tree, best, m.soloTips)
	}
	m.adoptSeal(now, m.tree.GetLastSeal(m.head))
}

// isOnSchedule reports whether a leader whose newest seal has that age is not yet late.
func (m *Machine) isOnSchedule(sealAge time.Duration) bool {
	return sealAge < m.timing.Interval+m.timing.MaxSealLateness
}

// getLateness returns for how long no producer is known to have written a seal that was due.
func (m *Machine) getLateness(now monotime.Time) time.Duration {
	return now - max(m.schedule.sealedAt, m.schedule.laterSealAt) - m.timing.Interval
}

func (m *Machine) isPastDeadline(now monotime.Time) bool {
	return m.getLateness(now) >= m.timing.SealDeadline+time.Duration(min(m.getOrder(), 1))*m.timing.DeadlineStagger
}

// isLeaderOverdue reports whether the last deadline has passed. Then no claim of a live leader counts,
// because a slow link delivers such claims long after the leader has stopped.
func (m *Machine) isLeaderOverdue(now monotime.Time) bool {
	return m.getLateness(now) >= m.timing.SealDeadline+m.timing.DeadlineStagger
}

// getOrder returns the number of producers that have the right to replace the leader before this one.
// The order starts at the owner of the open block's turn, and the last leader comes last.
func (m *Machine) getOrder() int {
	if m.role != RoleFollower {
		// A producer that opened at its deadline must still be past it when it seals.
		return 0
	}
	if m.election.lastLeader == m.index {
		return chain.ProducerCount - 1
	}
	order := 0
	for producer := m.genesis.GetTurnOwner(m.schedule.seal.Block + 1); producer != m.index; producer = (producer + 1) % chain.ProducerCount {
		if producer != m.election.lastLeader {
			order++
		}
	}
	return order
}
