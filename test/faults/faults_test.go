// Package faults runs the fault scenarios against devnets of real processes, under load, and checks
// the five promises from what the clients recorded.
package faults

import (
	"bytes"
	"cmp"
	"flag"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/tools/bench"
	"github.com/zamora-pay/zanzibar/internal/tools/bench/report"
	"github.com/zamora-pay/zanzibar/internal/tools/bench/scenario"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

const (
	// A machine with cpusPerDevnet CPUs runs one devnet at the full rate.
	cpusPerDevnet = 8
	// cpusPerSlot leaves slack for a virtual machine whose host takes part of its CPU time.
	cpusPerSlot = 10
	// briefRate is the rate of payments in the requirements, and the default of a scenario.
	briefRate = 3000
	// A smaller machine divides the rate and the number of readers by smallMachineDivisor.
	smallMachineDivisor = 15
	// A scenario above maxSharedRate needs the whole machine, so it is reduced on any machine.
	maxSharedRate = 20_000
	// defaultMaxOutage applies to the scenarios that maxOutages does not list.
	defaultMaxOutage = 8 * time.Second
	walletCount      = 100_000
)

var (
	isSmallMachine = runtime.NumCPU() < cpusPerDevnet
	runsAll        = flag.Bool("all-scenarios", !isSmallMachine, "run every scenario, not only the essential ones")
	runsInFull     = flag.Bool("full-outages", false, "do not shorten long outages")
	producerCount  = flag.Int("producers", membership.DefaultSize, "number of producers in the scenarios that name none")
	devnetSlots    = make(chan struct{}, max(1, runtime.NumCPU()/cpusPerSlot))
)

// essentialScenarios run on a machine of any size.
var essentialScenarios = []string{
	"frozen-tail", "poison-record", "catch-up-herd", "leader-kill", "leader-pause", "leader-cut",
	"two-producers-lost", "two-producers-lost-log-down", "survivor-voids", "restart-all", "producer-wipe", "broker-wipes",
	"five-two-lost",
}

// maxOutages keeps the frozen tail and the partition before the catch-up herd at their full length, and two outages above the 30 s of promise 4.
var maxOutages = map[string]time.Duration{
	"frozen-tail": 13 * time.Second, "catch-up-herd": 90 * time.Second, "log-outage": 35 * time.Second, "two-producers-lost": 35 * time.Second,
}

func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("starts 20 processes")
	}
}

// acquireDevnetSlot lets the test run beside as many others as the machine has room for.
func acquireDevnetSlot(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	devnetSlots <- struct{}{}
	t.Cleanup(func() { <-devnetSlots })
}

func buildWorkload(t *testing.T, selected *scenario.Scenario, isReduced bool) bench.Workload {
	var workload bench.Workload
	flags := pflag.NewFlagSet("workload", pflag.ContinueOnError)
	workload.RegisterFlags(flags)
	require.NoError(t, selected.ApplyWorkload(flags))
	// A full flood would starve the devnets of other scenarios.
	workload.CopyFloodCount /= smallMachineDivisor
	workload.UnfundedFloodCount /= smallMachineDivisor
	if isReduced || workload.Rate > maxSharedRate {
		workload.OldReadRate /= smallMachineDivisor
		workload.MerchantCount = (workload.MerchantCount + smallMachineDivisor - 1) / smallMachineDivisor
		workload.Rate = max(workload.Rate/smallMachineDivisor, min(workload.Rate, 1))
		workload.ReadRate /= smallMachineDivisor
		workload.ReaderCount = (workload.ReaderCount + smallMachineDivisor - 1) / smallMachineDivisor
		workload.ProofRate /= smallMachineDivisor
	}
	return workload
}

func runScenario(t *testing.T, cluster *devnettest.Devnet, selected *scenario.Scenario, workload bench.Workload) *report.Report {
	var log bytes.Buffer
	_, summary, err := selected.Run(t.Context(), cluster.Directory, workload, bench.Options{Log: &log})
	if summary != nil {
		require.NoError(t, summary.WriteText(&log))
	}
	t.Log("\n" + log.String())
	require.NoError(t, err)
	if maxVoidCount := selected.Targets.VoidCount; maxVoidCount != nil {
		assert.LessOrEqual(t, summary.VoidedCount, *maxVoidCount, "voided preconfirmations")
	}
	for _, finding := range summary.Findings {
		if finding.Name == scenario.LongestPauseName {
			assert.True(t, finding.IsMet, "preconfirmations paused for %s, limit %s", finding.Measured, finding.Target)
		}
	}
	return summary
}

func TestScenario(t *testing.T) {
	scenarios, err := scenario.List()
	require.NoError(t, err)
	// The longest outages start first, so that they overlap the other scenarios.
	slices.SortStableFunc(scenarios, func(first, second *scenario.Scenario) int {
		return cmp.Compare(maxOutages[second.Name], maxOutages[first.Name])
	})
	// t.Parallel would resume the subtests in any order.
	var running sync.WaitGroup
	var exclusive []*scenario.Scenario
	for _, selected := range scenarios {
		if isBoundByCPU(buildWorkload(t, selected, isSmallMachine)) {
			exclusive = append(exclusive, selected)
			continue
		}
		devnetSlots <- struct{}{}
		running.Go(func() {
			defer func() { <-devnetSlots }()
			t.Run(selected.Name, func(t *testing.T) { testScenario(t, selected) })
		})
	}
	running.Wait()
	for _, selected := range exclusive {
		t.Run(selected.Name, func(t *testing.T) { testScenario(t, selected) })
	}
}

// isBoundByCPU reports whether workload builds up a backlog, which drains within its timeout only on spare CPUs.
func isBoundByCPU(workload bench.Workload) bool {
	return workload.Rate > briefRate || workload.BurstCount > 0 || workload.HotSenderShare > 0
}

func testScenario(t *testing.T, selected *scenario.Scenario) {
	skipIfShort(t)
	if !*runsAll && !slices.Contains(essentialScenarios, selected.Name) {
		t.Skip("pass -all-scenarios to run it on a small machine")
	}
	workload, fullOutage := buildWorkload(t, selected, isSmallMachine), selected.Outage.Duration
	if !*runsInFull {
		selected.Outage.Duration = min(selected.Outage.Duration, cmp.Or(maxOutages[selected.Name], defaultMaxOutage))
	}
	if selected.Name == "two-producers-lost" {
		// Its drain timeout includes the time that the bench needs to resend the payments of the full outage.
		workload.DrainTimeout -= (fullOutage - selected.Outage.Duration) / 2
	}
	cluster := devnettest.Start(t, devnettest.Options{
		WalletCount: walletCount, ProducerCount: cmp.Or(selected.ProducerCount, *producerCount),
		HasLinkFaults: selected.NeedsLinkFaults(), LightGatewayCount: selected.LightGatewayCount,
		MaxRoundTrip: selected.MaxRoundTrip.Duration,
	})
	summary := runScenario(t, cluster, selected, workload)
	require.NoError(t, summary.Judge())
	assert.Zero(t, summary.StrandedCount, "a healthy cluster must take every resent payment")
	if selected.Name == "survivor-voids" {
		assert.Positive(t, summary.VoidedCount, "the scenario must exercise a void")
	}
}

func TestRequiredFailuresRunAtFullSize(t *testing.T) {
	scenarios, err := scenario.List()
	require.NoError(t, err)
	checkedCount := 0
	for _, selected := range scenarios {
		if !slices.Contains([]string{"frozen-tail", "poison-record", "catch-up-herd"}, selected.Name) {
			continue
		}
		checkedCount++
		workload := buildWorkload(t, selected, false)
		assert.EqualValues(t, briefRate, workload.Rate, selected.Name)
		assert.LessOrEqual(t, selected.Outage.Duration, maxOutages[selected.Name], selected.Name)
		assert.Equal(t, new(0), selected.Targets.VoidCount, selected.Name)
		switch selected.Name {
		case "frozen-tail":
			assert.Equal(t, 13*time.Second, selected.Outage.Duration)
		case "poison-record":
			assert.Equal(t, 64, workload.BurstCount)
			assert.Equal(t, 120<<10, workload.BurstMemoBytes)
		case "catch-up-herd":
			assert.EqualValues(t, 400, workload.ReaderCount)
			assert.Equal(t, 90*time.Second, selected.Outage.Duration)
		}
	}
	assert.Equal(t, 3, checkedCount)
}
