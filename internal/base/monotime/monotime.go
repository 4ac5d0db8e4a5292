// Package monotime defines the time that state machines are told.
package monotime

import "time"

// Time is a reading of one node's monotonic clock. Readings are at least Origin, so the zero value
// is a time in the distant past.
type Time = time.Duration

// Origin is the least reading of any clock.
const Origin Time = 1000 * time.Hour

// ToMicroseconds converts a duration for the wire. A negative duration becomes 0.
func ToMicroseconds(duration time.Duration) uint64 { return uint64(max(duration, 0).Microseconds()) }

// FromMicroseconds converts a duration from the wire, capped at Origin.
func FromMicroseconds(microseconds uint64) time.Duration {
	return time.Duration(min(microseconds, ToMicroseconds(Origin))) * time.Microsecond
}
