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

const (
	// ownPeriod is the window of the process's own use. It bounds the delay of a sudden load.
	ownPeriod = 25 * time.Millisecond
	// totalPeriod is the window of the use by all processes, which the kernel reports in steps of 10 ms.
	totalPeriod = 500 * time.Millisecond
)

// placement is a set of CPUs and the GOMAXPROCS that goes with it.
type placement struct {
	cpus        unix.CPUSet
	threadCount int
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
	confined := placement{threadCount: min(len(preferredCPUs)+1, released.threadCount)}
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
	var own, idle meter
	for startedAt, wasConfined := time.Now(), false; err == nil; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		now, totalShare := time.Since(startedAt), 0.0
		if now-idle.readAt >= totalPeriod || idle.readAt == 0 {
			isFirst := idle.readAt == 0
			idleTime, err := readIdleTime(preferredCPUs)
			if err != nil {
				return err
			}
			if share := 1 - idle.advance(now, idleTime)/float64(len(preferredCPUs)); !isFirst {
				totalShare = share
			}
		}
		isConfined := decider.observe(now, own.advance(now, readOwnTime())/float64(len(preferredCPUs)), totalShare)
		if isConfined && !wasConfined {
			err = confined.apply()
		} else if wasConfined && !isConfined {
			err = released.apply()
		}
		wasConfined = isConfined
	}
	return err
}

// meter turns readings of a CPU time into a number of CPUs.
type meter struct{ readAt, reading time.Duration }

func (m *meter) advance(now, reading time.Duration) float64 {
	previous := *m
	*m = meter{now, reading}
	return float64(reading-previous.reading) / float64(now-previous.readAt)
}

func readOwnTime() time.Duration {
	var reading unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &reading) // This clock always exists.
	return time.Duration(reading.Nano())
}

// readIdleTime returns the time in which no process of this machine ran on cpus.
func readIdleTime(cpus []int) (time.Duration, error) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	statistics, err := files.Stat()
	var seconds float64
	for _, cpu := range cpus {
		times := statistics.CPU[int64(cpu)]
		seconds += times.Idle + times.Iowait + times.Steal
	}
	return time.Duration(seconds * float64(time.Second)), err
}
