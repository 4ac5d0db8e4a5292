package watchdog

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

const (
	// A ClockMap keeps sampleCount samples, at least one sampleSpacingDivisor-th of an interval apart.
	sampleCount          = 64
	sampleSpacingDivisor = 128
)

// clockSample says that the reading source of one clock happened before the reading target of another.
type clockSample struct{ source, target monotime.Time }

// ClockMap translates a proof from one node's clock to another's, by the order of messages alone.
type ClockMap struct {
	interval time.Duration
	// samples is a ring, whose newest element is at newestIndex.
	samples     [sampleCount]clockSample
	newestIndex int
}

// NewClockMap returns an empty map for a chain with that block interval.
func NewClockMap(interval time.Duration) ClockMap { return ClockMap{interval: interval} }

// Record adds the fact that the reading source of the first clock happened before the reading target of the
// second, because a message went from one to the other.
func (c *ClockMap) Record(source, target monotime.Time) {
	if (target - c.samples[c.newestIndex].target).Abs() >= c.interval/sampleSpacingDivisor {
		c.newestIndex = (c.newestIndex + 1) % sampleCount
		c.samples[c.newestIndex] = clockSample{source, target}
	}
}

// FindEarlierReading returns a reading of the first clock that happened before the reading target of the second, or 0.
// It ignores samples from more than an interval earlier. Each start of a node draws a random origin for its clock, so
// that also excludes the samples of another start.
func (c *ClockMap) FindEarlierReading(target monotime.Time) monotime.Time {
	for age := range sampleCount {
		if sample := c.samples[(c.newestIndex+sampleCount-age)%sampleCount]; sample.target <= target && target-sample.target <= c.interval {
			return sample.source
		}
	}
	return 0
}
