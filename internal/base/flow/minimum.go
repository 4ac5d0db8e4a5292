package flow

import (
	"cmp"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

// RecentMinimum is the least sample of the current and the previous period. The zero value has no sample.
type RecentMinimum[Sample cmp.Ordered] struct {
	current, previous Sample
	startedAt         monotime.Time
}

// Record adds a sample. period must be the same in each call.
func (m *RecentMinimum[Sample]) Record(now monotime.Time, period time.Duration, sample Sample) {
	switch {
	case m.startedAt == 0:
		*m = RecentMinimum[Sample]{current: sample, previous: sample, startedAt: now}
	case now-m.startedAt > period:
		*m = RecentMinimum[Sample]{current: sample, previous: m.current, startedAt: now}
	default:
		m.current = min(m.current, sample)
	}
}

// Get returns the minimum, or the zero value before the first sample.
func (m *RecentMinimum[Sample]) Get() Sample { return min(m.current, m.previous) }
