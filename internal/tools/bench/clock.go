package bench

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// maxClockError bounds the difference between the clocks of the generator and the observer, for each of the two.
const maxClockError = 100 * time.Microsecond

// clock measures monotonic time from the start of the load.
type clock struct {
	origin time.Time
}

func (c *clock) getTime() time.Duration { return time.Since(c.origin) }

// getSystemOrigin returns the origin on the system's monotonic clock, which all processes of a machine share.
func (c *clock) getSystemOrigin() time.Duration {
	now, systemNow := readClocks()
	return systemNow + c.origin.Sub(now)
}

// newClockAt takes a result of getSystemOrigin.
func newClockAt(systemOrigin time.Duration) clock {
	now, systemNow := readClocks()
	return clock{origin: now.Add(systemOrigin - systemNow)}
}

// readClocks reads Go's clock and the system's at one instant. It repeats a reading that was preempted.
func readClocks() (now time.Time, systemNow time.Duration) {
	for {
		var reading unix.Timespec
		now = time.Now()
		_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &reading) // It fails only for an unknown clock.
		if time.Since(now) <= maxClockError {
			return now, time.Duration(reading.Nano())
		}
	}
}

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
