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

	"github.com/zamora-pay/zanzibar/internal/broker"
	"github.com/zamora-pay/zanzibar/internal/gateway"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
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
	monitor := newTestMonitor(new(bytes.Buffer))
	call := func(goal chainview.Goal, latency time.Duration, err error) {
		monitor.ObserveSubmission(&chainview.Submission{Goal: goal, SubmittedAt: time.Hour}, time.Hour+latency, err)
	}
	call(chainview.GoalConfirmed, 4*time.Millisecond, nil)
	call(chainview.GoalConfirmed, time.Second, chainview.ErrUnavailable)
	call(chainview.GoalAccepted, time.Second, nil)
	monitor.latencies.finishSecond()
	monitor.latencies.finishSecond()
	seconds, _ := monitor.latencies.getRecentSeconds()
	assert.Zero(t, seconds[0].Sum())
	assert.EqualValues(t, 1, seconds[1].Sum())
	assert.InDelta(t, 0.004, seconds[1].EstimateQuantile(0.5), 1e-9)
}

// branchVoids reads the void marks of a branch.
type branchVoids struct{ *chainfixture.Branch }

func (b branchVoids) GetVoids(_ context.Context, view *chainview.View, fromBlock, toBlock uint64) (voids []chainview.Void, _ error) {
	for number := fromBlock; number <= toBlock; number++ {
		if mark, isMarked := chain.GetVoidMark(b.Blocks[number].SealEntry().Seal().Header); isMarked {
			voids = append(voids, chainview.Void{Mark: mark, Final: number <= view.Final.Block})
		}
	}
	return voids, nil
}

func TestLongSoloRunIsOneRangeThatKeepsItsFirstMark(t *testing.T) {
	const soloBlockCount = maxVoidRangeCount + 10
	observer, branch := &newTestMonitor(new(bytes.Buffer)).voids, chainfixture.NewNetwork(1).NewBranch()
	observeHead := func() (report BlockReport) {
		observer.observe(t.Context(), branchVoids{branch}, branch.BuildView(branch.Head()))
		report.Voids, report.VoidCount = observer.getVoids()
		return report
	}
	branch.Seal()
	observeHead()
	branch.AddTransfers(chainfixture.Transfer{Sender: 0, Receiver: 1, Value: 1}, chainfixture.Transfer{Sender: 1, Receiver: 2, Value: 1})
	branch.OpenSoloEpoch()
	for range soloBlockCount {
		branch.Seal()
		observeHead()
	}
	report, expected := observeHead(), Void{Block: 2, FirstIndex: 2, LastBlock: 1 + soloBlockCount}
	assert.Equal(t, []Void{expected}, report.Voids)

	branch.OpenQuorumEpoch()
	branch.Seal()
	report, expected.IsFinal = observeHead(), true
	assert.Equal(t, []Void{expected}, report.Voids)
	assert.EqualValues(t, soloBlockCount, report.VoidCount)
}

func TestMergeVoids(t *testing.T) {
	assert.Equal(t, []Void{
		{Block: 41, LastBlock: 45},
		{Block: 31, FirstIndex: 7, LastBlock: 31, IsFinal: true},
		{Block: 10, FirstIndex: 4, LastBlock: 30, IsFinal: true},
	}, MergeVoids([]Void{
		// One node stopped during the run, one started during it, and one is cut off with replaced blocks.
		{Block: 10, FirstIndex: 4, LastBlock: 20, IsFinal: true},
		{Block: 15, LastBlock: 30, IsFinal: true},
		{Block: 31, FirstIndex: 7, LastBlock: 31, IsFinal: true},
		{Block: 33, FirstIndex: 1, LastBlock: 34},
		{Block: 38, FirstIndex: 2, LastBlock: 45},
	}, 40))
}

// fixedView is a Chain with one view.
type fixedView struct {
	branchVoids
	view *chainview.View
}

func (f fixedView) GetView() (*chainview.View, <-chan struct{}) { return f.view, nil }

func (fixedView) GetFreshness() chainview.Freshness { return chainview.Freshness{} }

func TestPendingActivationIsRequiredUntilItsCancellationIsFinal(t *testing.T) {
	const current, later = chain.MaxProtocolVersion, chain.MaxProtocolVersion + 1
	monitor := newTestMonitor(new(bytes.Buffer))
	schedule := chain.Schedule{Genesis: monitor.options.Genesis}
	for _, version := range []chain.ProtocolVersion{later, current} {
		change := schedule.NewChange(100, chain.SettingProtocolVersion, 0, chain.EncodeInteger(uint64(version)))
		schedule.Changes = append(schedule.Changes, *change)
	}
	for name, test := range map[string]struct {
		changeCount, finalCount int
		expected                chain.ProtocolVersion
	}{
		"no change":                {0, 0, current},
		"a sequenced activation":   {1, 0, later},
		"a final activation":       {1, 1, later},
		"a sequenced cancellation": {2, 1, later},
		"a final cancellation":     {2, 2, current},
	} {
		view := &chainview.View{
			Final: &chain.Entry{}, ConfigChanges: schedule.Changes[:test.changeCount],
			FinalConfigChangeCount: test.finalCount,
		}
		report := monitor.buildGatewayReport(&gateway.Status{}, 0, fixedView{view: view})
		assert.Equal(t, current, report.ProtocolVersion, name)
		assert.Equal(t, test.expected, report.RequiredProtocolVersion, name)
	}
}
