package monitoring

import (
	"bytes"
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/broker"
	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/chainview"
	"github.com/zamora-pay/zanzibar/internal/wire"
)

func newTestMonitor(log *bytes.Buffer) *Monitor {
	return New(Options{
		Node: wire.Broker(0), Genesis: chain.NewDefaultGenesis(), Logger: slog.New(slog.NewTextHandler(log, nil)), CheckReady: func() error { return nil },
	})
}

func TestStalledEventLoopAgesItsSnapshotAndIsLoggedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		monitor := newTestMonitor(&log)
		ctx, cancel := context.WithCancel(t.Context())
		go monitor.Run(ctx)
		time.Sleep(1500 * time.Millisecond)
		monitor.Broker.Store(&broker.Status{ProgressAge: 20 * time.Millisecond})
		time.Sleep(5 * time.Second)
		report := monitor.BuildReport()
		assert.Equal(t, map[string]float64{"broker": 5}, report.LoopAges)
		assert.InDelta(t, 5.02, report.Broker.ProgressAge, 1e-9)
		monitor.Broker.Store(&broker.Status{})
		time.Sleep(time.Second)
		cancel()
		synctest.Wait()
		assert.Equal(t, 1, strings.Count(log.String(), "event loop stalled"))
		assert.Equal(t, 1, strings.Count(log.String(), "event loop resumed"))
	})
}

func TestWorstGapSkipsTheStartAndExpires(t *testing.T) {
	var log bytes.Buffer
	observer, now := newTestMonitor(&log).blocks, time.Now()
	observeAfter := func(delay time.Duration, height uint64) {
		now = now.Add(delay)
		observer.observe(now, &chainview.View{Final: &chain.Entry{EntryHeader: chain.EntryHeader{Block: height}}})
	}
	observeAfter(0, 100)
	observeAfter(9*time.Second, 101)
	observeAfter(time.Second, 102)
	assert.Equal(t, 1.0, observer.buildReport(now).WorstGap)
	observeAfter(time.Second, 102)
	observeAfter(time.Second, 103)
	assert.Equal(t, 2.0, observer.buildReport(now).WorstGap)
	assert.Contains(t, log.String(), "gap=2s previous_height=102 height=103")
	for offset := range uint64(HistorySeconds + 1) {
		observeAfter(time.Second, 104+offset)
	}
	assert.Equal(t, 1.0, observer.buildReport(now).WorstGap)
}

func TestLatencyCountsOnlyConfirmations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		monitor, doneCount := newTestMonitor(new(bytes.Buffer)), 0
		call := func(goal chainview.Goal, latency time.Duration, err error) {
			submission := &chainview.Submission{Goal: goal, Done: func(chainview.PaymentRecord, error) { doneCount++ }}
			monitor.TimeSubmission(submission)
			time.Sleep(latency)
			submission.Done(chainview.PaymentRecord{}, err)
		}
		call(chainview.GoalConfirmed, 4*time.Millisecond, nil)
		call(chainview.GoalConfirmed, time.Second, chainview.ErrUnavailable)
		call(chainview.GoalAccepted, time.Second, nil)
		monitor.latencies.finishSecond()
		monitor.latencies.finishSecond()
		seconds := monitor.latencies.getRecentSeconds()
		require.Equal(t, 3, doneCount)
		assert.Zero(t, seconds[0].Sum())
		assert.EqualValues(t, 1, seconds[1].Sum())
		assert.InDelta(t, 0.004, seconds[1].EstimateQuantile(0.5), 1e-9)
	})
}
