package pacer

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

// MaxRepeatedHeightCount bounds the seals that follow each other at once when a shorter chain has replaced a longer one.
// More would load every node for over an interval, and would shorten the notice of a configuration change.
const MaxRepeatedHeightCount = 256

// MaxPacedHeightCount bounds the heights that a quorum leader repeats at MaxRepeatedHeightCount per interval. More
// would use up a retention, which counts blocks.
const MaxPacedHeightCount = 4096

const (
	// repeatGroupSize is the number of repeated seals that follow each other at once, and so share their writes and acks.
	repeatGroupSize = 16
	// minGroupsPerInterval is the least rate of such groups.
	minGroupsPerInterval = 12
)

// RecordHeight records that some chain, which may be abandoned, had a seal of height at sealedAt.
func (p *Pacer) RecordHeight(height uint64, sealedAt monotime.Time) {
	if g := &p.greatest; height > g.height || height == g.height && sealedAt < g.sealedAt-p.config.MaxScheduleSlip {
		*g = heightTime{height: height, sealedAt: sealedAt}
	}
}

// GetGreatestHeight returns the greatest argument of RecordHeight, and the time since its first seal.
func (p *Pacer) GetGreatestHeight(now monotime.Time) (height uint64, age time.Duration) {
	return p.greatest.height, max(0, now-p.greatest.sealedAt)
}

// IsNewHeightOverdue reports whether another chain is ahead of the head's: it has sealed the next height already, or sealed the
// head's height over an interval ago. The next seal is then due at once, because the greatest height that clients see stands still.
func (p *Pacer) IsNewHeightOverdue(now monotime.Time) bool {
	if p.height == p.greatest.height {
		return p.height > 0 && now-p.greatest.sealedAt > p.config.Interval+p.config.MaxScheduleSlip
	}
	return p.height < p.greatest.height && p.greatest.height-p.height <= MaxRepeatedHeightCount
}

// IsFarBehind reports whether another chain is too far ahead for IsNewHeightOverdue, but within MaxPacedHeightCount.
func (p *Pacer) IsFarBehind() bool {
	return p.greatest.height > p.height+MaxRepeatedHeightCount && p.greatest.height <= p.height+MaxPacedHeightCount
}

// GetRepeatTime returns the earliest time of the next seal while IsNewHeightOverdue holds. Every node spends CPU time on each block, so
// the missing heights are spread over the time that is left until 1.25 intervals after the first seal of the greatest one.
func (p *Pacer) GetRepeatTime() monotime.Time {
	missingCount := p.greatest.height - min(p.greatest.height, p.height)
	if missingCount == 0 || missingCount%repeatGroupSize != 0 {
		return p.adoptedAt
	}
	if missingCount > MaxRepeatedHeightCount {
		return p.adoptedAt + p.config.Interval*repeatGroupSize/MaxRepeatedHeightCount
	}
	remaining := max(0, p.greatest.sealedAt+p.config.Interval*5/4-p.adoptedAt)
	return p.adoptedAt + min(remaining/time.Duration(missingCount/repeatGroupSize+1), p.config.Interval/minGroupsPerInterval)
}
