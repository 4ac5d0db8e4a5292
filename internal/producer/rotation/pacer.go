package rotation

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

// pacedHeightCount is the number of consecutive heights whose times a pacer remembers. It bounds the seals
// that follow each other at once when a shorter chain replaces a longer one.
const pacedHeightCount = 4

// pacer estimates when the next seal is due: one interval after the earliest seal of the head's height, on any
// chain. So sealing a height again does not postpone the next. The estimate may be wrong in either direction,
// which makes a block short or long. Promise 1 rests on the watchdog, and not on it.
type pacer struct {
	timing *Timing
	// height is that of the newest seal in the chain of the head, which the producer wrote or adopted at adoptedAt.
	height    uint64
	adoptedAt monotime.Time
	// expectedAt is when that seal was due, or adoptedAt if it came early.
	expectedAt monotime.Time
	// assumedAt stands in for the time of that seal until heights has one.
	assumedAt monotime.Time
	// heights is indexed by height modulo its length.
	heights [pacedHeightCount]heightTime
}

// heightTime is the earliest known time of a seal of one height. The zero value means "unknown".
type heightTime struct {
	height uint64
	// sealedAt is late by the transit of a report, so passing it on cannot make the schedule drift. transit estimates that error.
	sealedAt monotime.Time
	transit  time.Duration
}

func (p *pacer) findTime(height uint64) *heightTime {
	if known := &p.heights[height%pacedHeightCount]; known.height == height && known.sealedAt != 0 {
		return known
	}
	return nil
}

// isTimed reports whether getSealedTime comes from a sealer, and is no assumption.
func (p *pacer) isTimed() bool { return p.findTime(p.height) != nil }

// getSealedTime returns the time of the head's height. The next seal is not late before this one was adopted.
func (p *pacer) getSealedTime() monotime.Time {
	if known := p.findTime(p.height); known != nil {
		return max(known.sealedAt, p.adoptedAt-p.timing.Interval)
	}
	return p.assumedAt
}

// getDueTime returns when the next seal is due.
func (p *pacer) getDueTime() monotime.Time {
	dueAt := p.getSealedTime() + p.timing.Interval
	if known := p.findTime(p.height); known != nil {
		dueAt -= known.transit
	}
	return dueAt
}

// adoptSeal records that the head has a new last seal. Until a report times it, it is assumed to have been on schedule.
func (p *pacer) adoptSeal(now monotime.Time, height uint64) {
	p.expectedAt = min(now, p.getDueTime())
	blockCount := height - min(height, p.height)
	p.assumedAt = min(now, p.getSealedTime()+time.Duration(blockCount)*p.timing.Interval)
	p.height, p.adoptedAt = height, now
}

// recordOwnSeal adopts a seal that this producer wrote. One that is nearly on time counts from when it was due, so blocks do not drift.
func (p *pacer) recordOwnSeal(now monotime.Time, height uint64) {
	sealedAt := min(now, p.getDueTime())
	if now-sealedAt > p.timing.MaxScheduleSlip {
		sealedAt = now
	}
	p.adoptSeal(now, height)
	p.recordReport(height, sealedAt, 0)
}

// recordReport records that a seal of height existed at sealedAt, according to a report that took about transit.
func (p *pacer) recordReport(height uint64, sealedAt monotime.Time, transit time.Duration) {
	known := p.findTime(height)
	switch {
	case height != p.height && height != p.height+1:
	case known == nil || sealedAt < known.sealedAt-p.timing.MaxScheduleSlip:
		// A smaller difference is an error of measurement, which two producers would pass back and forth.
		p.heights[height%pacedHeightCount] = heightTime{height, sealedAt, transit}
	default:
		known.transit = min(known.transit, transit)
	}
}

// recordAssumption records a peer's assumption. Producers that know no time agree on the one that has waited longest.
func (p *pacer) recordAssumption(height uint64, assumedAt monotime.Time) {
	if height == p.height && assumedAt < p.assumedAt-p.timing.MaxScheduleSlip {
		p.assumedAt = assumedAt
	}
}
