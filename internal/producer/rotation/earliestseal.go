package rotation

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/watchdog"
)

// getEarliestSealTime returns a time before which no producer writes the next seal. Until then a gateway serves `latest` without a
// barrier, and it cannot be told of a change in time. So the result covers each cause of an early seal before that cause is known:
//
//   - A peer that does not follow this leader may hold a longer abandoned chain, whose heights become due when it rejoins.
//   - A successor seals a contested block at once. It takes over only after TakeoverTimeout without a status of this leader.
//   - A producer whose watchdog expires seals, and the leader then seals that height at once. An old proof puts that before the due time.
func (m *Machine) getEarliestSealTime(now monotime.Time) monotime.Time {
	if m.role != RoleLeader || m.isNewHeightOverdue(now) || m.mustSealAtOnce() {
		return now
	}
	dueAt := m.GetSealTime()
	if greatestHeight, greatestAge := m.pacer.GetGreatestHeight(now); greatestHeight == m.lastSeal.Block {
		// The next seal follows an earlier one of this height on another chain.
		dueAt = min(dueAt, now-greatestAge+m.timing.Interval)
	}
	// The successor of a handover waits SoloTimeout for the entries of a leader that it has lost.
	takeoverAt := now + m.timing.SoloTimeout
	// The sum of the round trips bounds that between the peers.
	var roundTripSum time.Duration
	deadline := m.watchdog.GetDeadline()
	for index := range m.peers {
		p := &m.peers[index]
		if !m.isResponsiveVoter(now, p) || p.status.Leader != m.index || p.status.ProvenClock == 0 {
			return now
		}
		takeoverAt = min(takeoverAt, monotime.Time(p.status.EchoClock)+m.timing.TakeoverTimeout)
		// ProvenClock is a reading of the local clock that precedes the peer's newest proof.
		deadline = min(deadline, watchdog.GetEarliestDeadline(m.genesis, monotime.Time(p.status.ProvenClock)))
		roundTripSum += p.link.GetRoundTrip()
	}
	contestedAt := dueAt - m.timing.MaxScheduleSlip - m.timing.MaxStepDownDelay - roundTripSum
	return min(dueAt, deadline, max(takeoverAt, contestedAt))
}
