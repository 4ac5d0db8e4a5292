package bench

import (
	"time"

	"golang.org/x/sys/unix"
)

// clock measures monotonic time from the start of the load.
type clock struct {
	origin time.Time
}

func (c *clock) getTime() time.Duration { return time.Since(c.origin) }

// sleepUntil blocks the calling thread until target, or until a signal arrives. It overshoots by
// about 60 µs, where a Go timer in an idle process overshoots by up to 1 ms.
func (c *clock) sleepUntil(target time.Duration) {
	if remaining := target - c.getTime(); remaining > 0 {
		timeout := unix.NsecToTimeval(remaining.Nanoseconds())
		_, _ = unix.Select(0, nil, nil, nil, &timeout)
	}
}
