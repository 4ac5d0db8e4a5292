//go:build linux

package affinity

import (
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

// meter turns readings of a CPU time into a number of CPUs.
type meter struct {
	readAt  time.Duration
	seconds float64
}

func (m *meter) advance(now time.Duration, seconds float64) float64 {
	previous := *m
	*m = meter{now, seconds}
	return (seconds - previous.seconds) / (now - previous.readAt).Seconds()
}

// usageGauge measures the use of some CPUs.
type usageGauge struct {
	cpus             []int
	own, idle, steal meter
}

// measure returns the use since the previous call, which is none at the first.
func (g *usageGauge) measure(now time.Duration) (usage, error) {
	var ownTime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &ownTime) // This clock always exists.
	cpuCount, isFirst := float64(len(g.cpus)), g.own.readAt == 0
	shares := usage{own: g.own.advance(now, time.Duration(ownTime.Nano()).Seconds()) / cpuCount}
	if !isFirst && now-g.idle.readAt < totalPeriod {
		return shares, nil
	}
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return usage{}, err
	}
	statistics, err := files.Stat()
	var idle, steal float64
	for _, cpu := range g.cpus {
		times := statistics.CPU[int64(cpu)]
		idle, steal = idle+times.Idle+times.Iowait, steal+times.Steal
	}
	shares.total, shares.steal = 1-g.idle.advance(now, idle)/cpuCount, g.steal.advance(now, steal)/cpuCount
	if isFirst {
		return usage{}, err
	}
	return shares, err
}
