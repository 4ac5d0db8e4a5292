package faults

import (
	"bytes"
	"context"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/tools/bench"
	"github.com/zamora-pay/zanzibar/internal/tools/bench/report"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

// overloadRatePerCPU is about twice what a CPU can verify and serve while it also runs the load generator.
const overloadRatePerCPU = 18_000

// recoveryTimeout bounds the time from the end of an overload until every new payment is confirmed.
const recoveryTimeout = 2 * time.Second

// TestOverloadBreaksNoPromise takes every CPU, so it does not run in parallel with other tests.
func TestOverloadBreaksNoPromise(t *testing.T) {
	if testing.Short() {
		t.Skip("starts 20 processes")
	}
	directory := devnettest.Start(t, devnettest.Options{WalletCount: walletCount}).Directory
	cluster, err := bench.LoadDevnet(directory)
	require.NoError(t, err)
	overload, steady := bench.NewWorkload(), bench.NewWorkload()
	overload.Rate, overload.Duration, overload.DrainTimeout = float64(overloadRatePerCPU*runtime.NumCPU()), 5*time.Second, time.Second
	overload.ReadRate, overload.ShardCount = overload.Rate/50, 2
	steady.Rate, steady.Duration, steady.ShardCount, steady.ShardIndex = 20, 3*time.Minute, 2, 1
	runScript(t, cluster, steady, func(session *bench.Session) {
		var log bytes.Buffer
		var droppedAt time.Duration
		history, err := bench.Run(t.Context(), cluster, *overload, bench.Options{Log: &log, Script: func(ctx context.Context, own *bench.Session) error {
			droppedAt = session.GetTime() + overload.Duration + overload.DrainTimeout
			own.Sleep(ctx, overload.Duration)
			return nil
		}})
		require.NoError(t, err, log.String())
		summary := report.Build(history)
		require.NoError(t, summary.WriteText(&log))
		t.Log("\n" + log.String())
		require.NoError(t, summary.Judge())
		assert.Positive(t, summary.Latency.MissCount, "the load must exceed the capacity")

		// These payments are sent in the second after recoveryTimeout, and have 1.5 s more for a confirmation.
		start := droppedAt + recoveryTimeout
		session.Sleep(t.Context(), start+2500*time.Millisecond-session.GetTime())
		payments := slices.DeleteFunc(session.GetPaymentsSince(start), func(payment checker.Payment) bool { return payment.ScheduledAt > start+time.Second })
		require.NotEmpty(t, payments)
		for _, payment := range payments {
			require.True(t, payment.Outcome.IsConfirmed() && payment.Latency.Duration() < 1500*time.Millisecond,
				"%s after the overload, a payment had outcome %v after %s", payment.ScheduledAt-droppedAt, payment.Outcome, payment.Latency.Duration())
		}
	})
}

// TestOverloadOfSpreadSendersAndWalletsBreaksNoPromise takes every CPU too. It asserts no rate and no latency.
func TestOverloadOfSpreadSendersAndWalletsBreaksNoPromise(t *testing.T) {
	skipIfShort(t)
	cluster, err := bench.LoadDevnet(devnettest.Start(t, devnettest.Options{WalletCount: walletCount}).Directory)
	require.NoError(t, err)
	spread, wallets := bench.NewWorkload(), bench.NewWorkload()
	spread.BatchSize = 20
	wallets.ZipfExponent = 0
	wallets.ShardIndex = 1
	var running sync.WaitGroup
	for name, workload := range map[string]*bench.Workload{"spread": spread, "wallets": wallets} {
		workload.Rate = float64(overloadRatePerCPU * runtime.NumCPU() / 2)
		workload.Duration = 4 * time.Second
		workload.DrainTimeout = time.Second
		workload.ShardCount = 2
		running.Go(func() {
			t.Run(name, func(t *testing.T) {
				var log bytes.Buffer
				history, err := bench.Run(t.Context(), cluster, *workload, bench.Options{Log: &log})
				require.NoError(t, err, log.String())
				summary := report.Build(history)
				require.NoError(t, summary.WriteText(&log))
				t.Log("\n" + log.String())
				require.NoError(t, summary.Judge())
			})
		})
	}
	running.Wait()
}
