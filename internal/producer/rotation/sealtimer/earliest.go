package sealtimer

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/watchdog"
)

// GetEarliestSealTime returns a time before which, as this quorum leader knows, no producer writes the next seal.
// Until then a gateway serves `latest` without a barrier, and it cannot be told of a change in time. So the result
// covers each cause of an early seal before that cause is known:
//
//   - A peer that does not follow this leader may hold a longer abandoned chain, whose heights are due when it rejoins.
//   - A successor seals a contested block at once. It takes over only after TakeoverTimeout without a status of this
//     leader.
//   - A producer whose watchdog expires seals, and the leader then seals that height at once. An old proof puts that
//     before the due time.
func (t *Timer) GetEarliestSealTime(now monotime.Time) monotime.Time {
	if t.IsNewHeightOverdue(now) || t.mustSealAtOnce() {
		return now
	}
	dueAt := t.GetSealTime()
	if greatestHeight, greatestAge := t.pacer.GetGreatestHeight(now); greatestHeight == t.pacer.GetHeight() {
		// The next seal follows an earlier one of this height on another chain.
		dueAt = min(dueAt, now-greatestAge+t.timeouts.Interval)
	}
	// The successor of a handover waits HandoverTimeout for the entries of a leader that it has lost.
	takeoverAt := now + t.timeouts.HandoverTimeout
	// The sum of the round trips bounds that between the peers.
	var roundTripSum time.Duration
	deadline := t.watchdog.GetDeadline()
	for _, p := range t.peers.List() {
		if !t.peers.IsResponsiveVoter(now, p) || p.Status.Leader != t.peers.Self() || p.Status.ProvenClock == 0 {
			return now
		}
		takeoverAt = min(takeoverAt, monotime.Time(p.Status.EchoClock)+t.timeouts.TakeoverTimeout)
		// ProvenClock is a reading of the local clock that precedes the peer's newest proof.
		deadline = min(deadline, watchdog.GetEarliestDeadline(t.genesis, monotime.Time(p.Status.ProvenClock)))
		roundTripSum += p.Link.GetRoundTrip()
	}
	contestedAt := dueAt - t.timeouts.MaxScheduleSlip - t.timeouts.MaxStepDownDelay - roundTripSum
	return min(dueAt, deadline, max(takeoverAt, contestedAt))
}
