package logclient

import (
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

// sendTimeResolution is the number of elements of sendTimes that cover the progress bound.
const sendTimeResolution = 32

// sendTimes dates the unacknowledged entries, never later than they were sent. It ascends in both fields.
// Timing only one entry at a time would show an age of up to two round trips.
type sendTimes []sendTime

// sendTime covers the entries after those of the previous element, up to sequence.
type sendTime struct {
	sequence uint64
	sentAt   monotime.Time
}

// record covers the entries up to the tip. It keeps one element that is older than bound at most.
func (s *sendTimes) record(now monotime.Time, tipSequence uint64, bound time.Duration) {
	times := *s
	switch last := len(times) - 1; {
	case last >= 0 && tipSequence < times[last].sequence:
		// The producer has moved to a shorter chain.
		times = append(times[:0], sendTime{tipSequence, times[0].sentAt})
	case last >= 0 && (tipSequence == times[last].sequence || now-times[last].sentAt < bound/sendTimeResolution):
		times[last].sequence = tipSequence
	default:
		times = append(times, sendTime{tipSequence, now})
	}
	for len(times) > 1 && now-times[1].sentAt > bound {
		times = slices.Delete(times, 0, 1)
	}
	*s = times
}

// dropAcknowledged returns the time of the entry after ackedSequence, which must be below the recorded tip.
func (s *sendTimes) dropAcknowledged(ackedSequence uint64) monotime.Time {
	*s = slices.DeleteFunc(*s, func(sent sendTime) bool { return sent.sequence <= ackedSequence })
	return (*s)[0].sentAt
}
