package eventloop

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

const (
	pauseTickPeriod = 50 * time.Millisecond
	// minPauseDuration is the time between two ticks from which the whole process counts as paused.
	minPauseDuration = 200 * time.Millisecond
)

// PauseDetector tells a long step from a pause of the process during a step. Only the pause stops its goroutine.
type PauseDetector struct {
	// tickedAt is the last tick, and resumedAt the last one that followed a pause.
	tickedAt, resumedAt atomic.Int64
}

// Run reads clock periodically until ctx ends.
func (d *PauseDetector) Run(ctx context.Context, clock Clock) {
	ticker := time.NewTicker(pauseTickPeriod)
	defer ticker.Stop()
	for {
		d.recordTick(clock.Now())
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

func (d *PauseDetector) recordTick(now monotime.Time) {
	if d.isTickOverdue(now) {
		d.resumedAt.Store(int64(now))
	}
	d.tickedAt.Store(int64(now))
}

func (d *PauseDetector) isTickOverdue(now monotime.Time) bool {
	return now-monotime.Time(d.tickedAt.Load()) > minPauseDuration
}

// MeasureRunDuration returns the time from startedAt until now, or 0 if the process was paused meanwhile.
func (d *PauseDetector) MeasureRunDuration(startedAt, now monotime.Time) time.Duration {
	if d.isTickOverdue(now) || monotime.Time(d.resumedAt.Load()) > startedAt {
		return 0
	}
	return now - startedAt
}
