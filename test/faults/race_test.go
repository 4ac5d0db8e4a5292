package faults

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/tools/bench/scenario"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

// TestNodesHaveNoDataRace wipes, kills and restarts nodes that are built with the race detector,
// under payments, reads and readers. devnettest fails the test if a node has logged a race.
func TestNodesHaveNoDataRace(t *testing.T) {
	acquireDevnetSlot(t)
	selected, err := scenario.Load("producer-wipe")
	require.NoError(t, err)
	workload := buildWorkload(t, selected, true)
	workload.ReadRate, workload.ReaderCount, workload.MerchantCount = 20, 2, 2
	options := devnettest.Options{GatewayCount: 2, HasRaceDetector: true}
	if isSmallMachine {
		// Ten instrumented nodes saturate two cores, and then the log never counts as fresh.
		options.BrokerCount, workload.Rate = 3, 20
	}
	cluster := devnettest.Start(t, options)
	summary := runScenario(t, cluster, selected, workload)
	// The race detector slows a node about tenfold, so block gaps are left to TestScenario, which runs the same steps.
	require.Contains(t, summary.Verdicts[0].Name, "Promise 1")
	summary.Verdicts = summary.Verdicts[1:]
	require.NoError(t, summary.Judge())
}
