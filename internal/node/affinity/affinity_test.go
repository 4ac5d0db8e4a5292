//go:build linux

package affinity

import (
	"context"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func countCPUs() int {
	var cpus unix.CPUSet
	_ = unix.SchedGetaffinity(0, &cpus)
	return cpus.Count()
}

func TestLoadReleasesAConfinedProcess(t *testing.T) {
	var allowed unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	if allowed.Count() < 2 {
		t.Skip("confinement has no visible effect on one CPU")
	}
	cpu, threadCount := 0, runtime.GOMAXPROCS(0)
	for !allowed.IsSet(cpu) {
		cpu++
	}
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- Run(ctx, []int{cpu}) }()
	require.Eventually(t, func() bool { return countCPUs() == 1 }, time.Minute, 10*time.Millisecond)

	var isDone atomic.Bool
	go func() {
		for !isDone.Load() {
			runtime.Gosched()
		}
	}()
	require.Eventually(t, func() bool { return countCPUs() == allowed.Count() }, time.Minute, 10*time.Millisecond)
	isDone.Store(true)

	cancel()
	require.NoError(t, <-result)
	require.Equal(t, allowed.Count(), countCPUs())
	require.Equal(t, threadCount, runtime.GOMAXPROCS(0))
}

func TestUnavailableCPUIsAnError(t *testing.T) {
	require.EqualError(t, Run(t.Context(), []int{1 << 20}), "CPU 1048576 is not available to this process")
}
