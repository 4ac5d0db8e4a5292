package pacer

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

// MaxRepeatedHeightCount bounds the seals that follow each other at once when a shorter chain has replaced a longer one.
// More could not be committed within an interval, and would shorten the notice of a configuration change.
const MaxRepeatedHeightCount = 256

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
