//go:build !linux

package bench

import "time"

// preciseTimer is a Go timer. Unlike epoll, kqueue does not round a timeout up to a millisecond.
type preciseTimer struct{}

func newPreciseTimer() *preciseTimer { return new(preciseTimer) }

func (*preciseTimer) sleep(duration time.Duration) { time.Sleep(duration) }

func (*preciseTimer) close() {}
