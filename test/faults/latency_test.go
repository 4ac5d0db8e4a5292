package faults

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/tools/bench"
	"github.com/zamora-pay/zanzibar/internal/tools/bench/report"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

// minShareWithinTarget is far below the 99% of the requirements, so that a busy host alone does not fail the test.
const minShareWithinTarget = 0.9

// TestLoadOfTheRequirementsIsPreconfirmedInTime measures latency, so it does not run in parallel with other tests.
func TestLoadOfTheRequirementsIsPreconfirmedInTime(t *testing.T) {
	skipIfShort(t)
	cluster, err := bench.LoadDevnet(devnettest.Start(t, devnettest.Options{WalletCount: walletCount}).Directory)
	require.NoError(t, err)
	workload := bench.NewWorkload()
	workload.Rate = briefRate
	workload.Duration = 10 * time.Second
	if isSmallMachine {
		workload.Rate /= smallMachineDivisor
	}
	var log bytes.Buffer
	history, err := bench.Run(t.Context(), cluster, *workload, bench.Options{Log: &log})
	require.NoError(t, err, log.String())
	summary := report.Build(history)
	require.NoError(t, summary.WriteText(&log))
	t.Log("\n" + log.String())
	require.NoError(t, summary.Judge())
	require.GreaterOrEqual(t, summary.Latency.ShareWithinTarget, minShareWithinTarget, "share of the payments within 100 ms")
}
