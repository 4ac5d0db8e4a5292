package bench

import (
	"runtime"
	"time"
)

// clock measures monotonic time from the start of the load.
type clock struct {
	origin time.Time
}

func (c *clock) getTime() time.Duration { return time.Since(c.origin) }

// pacer waits for the scheduled times of one goroutine.
type pacer struct {
	*clock
	timer      *preciseTimer
	isSpinning bool
}

func newPacer(clock *clock, isSpinning bool) *pacer {
	return &pacer{clock: clock, timer: newPreciseTimer(), isSpinning: isSpinning}
}

func (p *pacer) waitUntil(target time.Duration) {
	if p.isSpinning {
		// The writers that the caller has just woken run on this thread, and wait for no other to wake.
		runtime.Gosched()
		for p.getTime() < target {
		}
	} else if remaining := target - p.getTime(); remaining > 0 {
		p.timer.sleep(remaining)
	}
}

func (p *pacer) close() { p.timer.close() }
