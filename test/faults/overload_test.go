package faults

import (
	"bytes"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/bench"
	"github.com/zamora-pay/zanzibar/internal/bench/report"
	"github.com/zamora-pay/zanzibar/internal/devnet/devnettest"
)

// overloadRatePerCPU is more than a CPU can verify and serve while it also runs the load generator.
const overloadRatePerCPU = 7000

// TestOverloadBreaksNoPromise takes every CPU, so it does not run in parallel with other tests.
func TestOverloadBreaksNoPromise(t *testing.T) {
	if testing.Short() {
		t.Skip("starts 20 processes")
	}
	directory := devnettest.Start(t, devnettest.Options{WalletCount: walletCount}).Directory
	cluster, err := bench.LoadDevnet(directory)
	require.NoError(t, err)
	runLoad := func(rate float64) *report.Report {
		workload := bench.NewWorkload()
		workload.Rate, workload.Duration, workload.DrainTimeout, workload.ReadRate = rate, 5*time.Second, time.Second, rate/50
		var log bytes.Buffer
		history, err := bench.Run(t.Context(), cluster, *workload, bench.Options{Log: &log})
		require.NoError(t, err, log.String())
		summary := report.Build(history)
		require.NoError(t, summary.WriteText(&log))
		t.Log("\n" + log.String())
		require.NoError(t, summary.Judge())
		return summary
	}
	overloaded := runLoad(float64(overloadRatePerCPU * runtime.NumCPU()))
	assert.Positive(t, overloaded.Latency.MissCount, "the load must exceed the capacity")
	assert.Zero(t, runLoad(100).StrandedCount, "the cluster must recover")
}
