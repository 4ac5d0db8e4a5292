//go:build linux

// Package affinity keeps a lightly loaded process on a few preferred CPUs, and lets a busy one use them all.
//
// When many nodes share a machine, the kernel tends to wake a receiver on its sender's CPU, where it waits
// for the sender and then runs with cold caches. CPUs of its own avoid both, but fixed ones would cap a
// node's throughput. journal/cpu-affinity.md has the measurements.
package affinity

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// confinedTimeSlice bounds how long a woken thread waits behind a busy one, such as a garbage collector's.
// Linux honors it from 6.12 on. On a saturated machine, such short slices raise the tail latency.
const confinedTimeSlice = 300 * time.Microsecond

// placement is a set of CPUs, and the GOMAXPROCS and time slice that go with it.
type placement struct {
	cpus        unix.CPUSet
	threadCount int
	// timeSlice is 0 for the kernel's default.
	timeSlice time.Duration
}

// apply moves every thread of the process. A new thread inherits its creator's CPUs, so the passes end only when one finds none.
func (p *placement) apply() error {
	runtime.GOMAXPROCS(p.threadCount)
	isMoved := map[int]bool{}
	for movedCount := -1; movedCount != len(isMoved); {
		movedCount = len(isMoved)
		threads, err := procfs.AllThreads(os.Getpid())
		if err != nil {
			return err
		}
		for _, thread := range threads {
			if isMoved[thread.PID] {
				continue
			}
			isMoved[thread.PID] = true
			if err := unix.SchedSetaffinity(thread.PID, &p.cpus); err != nil && !errors.Is(err, unix.ESRCH) {
				return os.NewSyscallError("sched_setaffinity", err)
			}
			// A thread that has chosen a shorter slice keeps it, and so do all if a sandbox forbids the change.
			if attributes, err := unix.SchedGetAttr(thread.PID, 0); err == nil && attributes.Runtime >= uint64(confinedTimeSlice) {
				attributes.Runtime = uint64(p.timeSlice)
				_ = unix.SchedSetAttr(thread.PID, attributes, 0)
			}
		}
	}
	return nil
}

// Run confines the process to preferredCPUs whenever they suffice. When ctx ends, it restores the CPUs and GOMAXPROCS.
func Run(ctx context.Context, preferredCPUs []int) (err error) {
	released := placement{threadCount: runtime.GOMAXPROCS(0)}
	if err := unix.SchedGetaffinity(0, &released.cpus); err != nil {
		return os.NewSyscallError("sched_getaffinity", err)
	}
	// The extra thread runs while another is in an fsync.
	confined := placement{threadCount: min(len(preferredCPUs)+1, released.threadCount), timeSlice: confinedTimeSlice}
	for _, cpu := range preferredCPUs {
		if cpu < 0 || !released.cpus.IsSet(cpu) {
			return fmt.Errorf("CPU %d is not available to this process", cpu)
		}
		confined.cpus.Set(cpu)
	}
	defer func() { err = errors.Join(err, released.apply()) }()

	ticker := time.NewTicker(ownPeriod)
	defer ticker.Stop()
	var decider policy
	gauge := usageGauge{cpus: preferredCPUs}
	for startedAt, wasConfined := time.Now(), false; err == nil; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		now := time.Since(startedAt)
		var shares usage
		if shares, err = gauge.measure(now); err != nil {
			return err
		}
		isConfined := decider.observe(now, shares)
		if isConfined && !wasConfined {
			err = confined.apply()
		} else if wasConfined && !isConfined {
			err = released.apply()
		}
		wasConfined = isConfined
	}
	return err
}
