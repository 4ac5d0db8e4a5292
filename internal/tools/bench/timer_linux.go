package bench

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// preciseTimer sleeps on a timerfd through the network poller. A Go timer in an idle process rounds
// its sleep up to a millisecond. See journal/load-generator.md.
type preciseTimer struct {
	descriptor int
	// file is nil if there is no timerfd.
	file *os.File
}

func newPreciseTimer() *preciseTimer {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return new(preciseTimer)
	}
	return &preciseTimer{descriptor, os.NewFile(uintptr(descriptor), "timerfd")}
}

// sleep needs a positive duration: zero would disarm the timer.
func (t *preciseTimer) sleep(duration time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(duration.Nanoseconds())}
	if t.file == nil || unix.TimerfdSettime(t.descriptor, 0, &setting, nil) != nil {
		time.Sleep(duration)
		return
	}
	var expirationCount [8]byte
	_, _ = t.file.Read(expirationCount[:])
}

func (t *preciseTimer) close() { _ = t.file.Close() }
