// Package pacer estimates when the next seal is due: one interval after the earliest seal of the head's height, on any chain.
//
//  1. AdoptSeal moves to a new height and assumes that its seal was on schedule.
//  2. RecordReport replaces that assumption with a time measured by a sealer. RecordOwnSeal does both steps.
//  3. GetDueTime adds one interval and subtracts the transit of the report.
//
// The recorded time of a height only decreases, so sealing a height again does not postpone the next. The estimate may be
// wrong in either direction, which makes a block short or long. Promise 1 rests on the watchdog, and not on it.
package pacer

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

// pacedHeightCount is the number of consecutive heights whose times a pacer remembers.
const pacedHeightCount = 4

// Config holds the durations of a Pacer.
type Config struct {
	Interval time.Duration
	// MaxScheduleSlip is the difference between two times of a seal up to which the schedule does not move.
	MaxScheduleSlip time.Duration
}

// Pacer is the seal schedule of one producer.
type Pacer struct {
	config Config
	// height is that of the newest seal in the chain of the head, which the producer wrote or adopted at adoptedAt.
	height    uint64
	adoptedAt monotime.Time
	// expectedAt is when that seal was due, or adoptedAt if it came early.
	expectedAt monotime.Time
	// assumedAt stands in for the time of that seal until heights has one.
	assumedAt monotime.Time
	// heights is indexed by height modulo its length.
	heights [pacedHeightCount]heightTime
	// greatest is the greatest height on any chain.
	greatest heightTime
}

// heightTime is the earliest known time of a seal of one height. The zero value means "unknown".
type heightTime struct {
	height uint64
	// sealedAt is late by the transit of a report, so passing it on cannot make the schedule drift. transit estimates that error.
	sealedAt monotime.Time
	transit  time.Duration
}

// New returns a pacer whose newest seal has that height, and is assumed to date from assumedAt.
func New(config Config, height uint64, assumedAt monotime.Time) Pacer {
	return Pacer{config: config, height: height, assumedAt: assumedAt}
}

// GetHeight returns the height of the newest seal in the chain of the head.
func (p *Pacer) GetHeight() uint64 { return p.height }

// GetAdoptionTime returns when the producer wrote or adopted the newest seal.
func (p *Pacer) GetAdoptionTime() monotime.Time { return p.adoptedAt }

// GetExpectedTime returns when the newest seal was due, or its adoption time if that is earlier.
func (p *Pacer) GetExpectedTime() monotime.Time { return p.expectedAt }

// SetAssumedTime replaces the assumed time of the newest seal.
func (p *Pacer) SetAssumedTime(assumedAt monotime.Time) { p.assumedAt = assumedAt }

func (p *Pacer) findTime(height uint64) *heightTime {
	if known := &p.heights[height%pacedHeightCount]; known.height == height && known.sealedAt != 0 {
		return known
	}
	return nil
}

// IsTimed reports whether GetSealedTime comes from a sealer, and is no assumption.
func (p *Pacer) IsTimed() bool { return p.findTime(p.height) != nil }

// GetSealedTime returns the time of the head's height. The next seal is not late before this one was adopted.
func (p *Pacer) GetSealedTime() monotime.Time {
	if known := p.findTime(p.height); known != nil {
		return max(known.sealedAt, p.adoptedAt-p.config.Interval)
	}
	return p.assumedAt
}

// GetDueTime returns when the next seal is due.
func (p *Pacer) GetDueTime() monotime.Time {
	dueAt := p.GetSealedTime() + p.config.Interval
	if known := p.findTime(p.height); known != nil {
		dueAt -= known.transit
	}
	return dueAt
}

// AdoptSeal records that the head has a new last seal. Until a report times it, it is assumed to have been on schedule.
func (p *Pacer) AdoptSeal(now monotime.Time, height uint64) {
	p.expectedAt = min(now, p.GetDueTime())
	blockCount := height - min(height, p.height)
	p.assumedAt = min(now, p.GetSealedTime()+time.Duration(blockCount)*p.config.Interval)
	p.height, p.adoptedAt = height, now
}

// RecordOwnSeal adopts a seal that this producer wrote. One that is nearly on time counts from when it was due, so blocks do not drift.
func (p *Pacer) RecordOwnSeal(now monotime.Time, height uint64) {
	sealedAt := min(now, p.GetDueTime())
	if now-sealedAt > p.config.MaxScheduleSlip {
		sealedAt = now
	}
	p.AdoptSeal(now, height)
	p.RecordHeight(height, now)
	p.RecordReport(height, sealedAt, 0)
}

// RecordReport records that a seal of height existed at sealedAt, according to a report that took about transit.
func (p *Pacer) RecordReport(height uint64, sealedAt monotime.Time, transit time.Duration) {
	known := p.findTime(height)
	switch {
	case height != p.height && height != p.height+1:
	case known == nil || sealedAt < known.sealedAt-p.config.MaxScheduleSlip:
		// A smaller difference is an error of measurement, which two producers would pass back and forth.
		p.heights[height%pacedHeightCount] = heightTime{height, sealedAt, transit}
	default:
		known.transit = min(known.transit, transit)
	}
}

// RecordAssumption records a peer's assumption. Producers that know no time agree on the one that has waited longest.
func (p *Pacer) RecordAssumption(height uint64, assumedAt monotime.Time) {
	if height == p.height && assumedAt < p.assumedAt-p.config.MaxScheduleSlip {
		p.assumedAt = assumedAt
	}
}
