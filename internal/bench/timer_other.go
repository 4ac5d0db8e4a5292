//go:build !linux

package bench

import "time"

// preciseTimer is a Go timer where there is no timerfd. The report shows its error as scheduling lag.
type preciseTimer struct{}

func newPreciseTimer() *preciseTimer { return new(preciseTimer) }

func (*preciseTimer) sleep(duration time.Duration) { time.Sleep(duration) }

func (*preciseTimer) close() {}
