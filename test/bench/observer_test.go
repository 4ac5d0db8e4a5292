package bench

import (
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/tools/bench/report"
)

const (
	stopDuration = 2 * time.Second
	exitTimeout  = 10 * time.Second
)

func (c cluster) testStoppedGenerator(t *testing.T) {
	process := c.startBench(t, "--duration=4s")
	require.NoError(t, process.Process.Signal(syscall.SIGSTOP))
	time.Sleep(stopDuration)
	require.NoError(t, process.Process.Signal(syscall.SIGCONT))
	_, err := process.waitForExit(t)
	summary := process.parseReport(t)
	require.NoError(t, err)
	assert.Greater(t, summary.SchedulingLag.Max, summary.Blocks.GapLimit, "the stall must show as scheduling lag")
	assert.GreaterOrEqual(t, len(summary.Blocks.Gaps), 4)
}

func (c cluster) testStoppedProducers(t *testing.T) {
	process := c.startBench(t, "--duration=4s")
	c.Fault("pause", "producers")
	time.Sleep(stopDuration)
	c.Fault("resume", "producers")
	log, err := process.waitForExit(t)
	summary := process.parseReport(t)
	require.Error(t, err)
	assert.Contains(t, log, "check failed: Promise 1")
	// A block that was sealed just before the pause may be seen during it.
	assert.Greater(t, summary.Blocks.WorstGap, report.ToMilliseconds(stopDuration*9/10))
	c.WaitUntilPreconfirming()
}

func (p *benchProcess) findObserver(t *testing.T) procfs.Proc {
	if runtime.GOOS != "linux" {
		t.Skip("needs procfs")
	}
	processes, err := procfs.AllProcs()
	require.NoError(t, err)
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && stat.PPID == p.Process.Pid {
			return process
		}
	}
	require.FailNow(t, "the bench has no child process")
	return procfs.Proc{}
}

func (c cluster) testKilledObserver(t *testing.T) {
	process := c.startBench(t, "--duration=10m")
	require.NoError(t, syscall.Kill(process.findObserver(t).PID, syscall.SIGKILL))
	log, err := process.waitForExit(t)
	require.Error(t, err)
	assert.Contains(t, log, "the process that times the blocks failed: signal: killed")
	assert.Empty(t, process.reportJSON.String(), "a run without an observer must judge no promise")
}

func (c cluster) testKilledGenerator(t *testing.T) {
	process := c.startBench(t, "--duration=10m")
	observer := process.findObserver(t)
	commandLine, err := observer.CmdLine()
	require.NoError(t, err)
	assert.Len(t, commandLine, 1, "an argument could show a token")
	require.NoError(t, process.Process.Kill())
	_, _ = process.waitForExit(t)
	assert.Eventually(t, func() bool {
		stat, err := observer.Stat()
		return err != nil || stat.State == "Z"
	}, exitTimeout, 10*time.Millisecond)
}
