package pacer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

func toTime(milliseconds int) monotime.Time {
	return monotime.Origin + time.Duration(milliseconds)*time.Millisecond
}

// newPacer returns a pacer whose own seal of block 1 was at time 0.
func newPacer() *Pacer {
	p := new(New(Config{Interval: time.Second, MaxScheduleSlip: 50 * time.Millisecond}, 0, 0))
	p.RecordOwnSeal(toTime(0), 1)
	return p
}

func TestOnlyALateSealMovesTheSchedule(t *testing.T) {
	p := newPacer()
	p.RecordOwnSeal(toTime(1040), 2)
	require.Equal(t, toTime(2000), p.GetDueTime())
	p.RecordOwnSeal(toTime(2200), 3)
	require.Equal(t, toTime(3200), p.GetDueTime())
}

func TestAdoptedSealIsAssumedPunctualUntilAReportTimesIt(t *testing.T) {
	p := newPacer()
	p.AdoptSeal(toTime(2400), 3)
	require.Equal(t, toTime(3000), p.GetDueTime())
	require.False(t, p.IsTimed())

	p.RecordReport(3, toTime(2300), 100*time.Millisecond)
	require.Equal(t, toTime(3200), p.GetDueTime())
	require.Equal(t, toTime(2300), p.GetSealedTime(), "the estimate of the transit is not passed on")
	p.RecordReport(3, toTime(2700), 100*time.Millisecond)
	require.Equal(t, toTime(3200), p.GetDueTime(), "the earliest report counts")
}

func TestFirstSealOfAHeightTimesTheNext(t *testing.T) {
	p := newPacer()
	p.RecordReport(2, toTime(600), 0)
	require.Equal(t, toTime(1000), p.GetDueTime())
	p.RecordOwnSeal(toTime(1000), 2)
	require.Equal(t, toTime(1600), p.GetDueTime())

	p.AdoptSeal(toTime(1100), 1)
	p.RecordOwnSeal(toTime(5000), 2)
	require.Equal(t, toTime(5000), p.GetDueTime(), "a seal is not late before its parent exists")
}

func TestNewHeightIsOverdueBehindAnotherChain(t *testing.T) {
	p := newPacer()
	p.RecordOwnSeal(toTime(1000), 2)
	require.False(t, p.IsNewHeightOverdue(toTime(2000)))

	p.RecordHeight(4, toTime(1200))
	p.RecordHeight(4, toTime(1300))
	p.RecordOwnSeal(toTime(1400), 3)
	require.True(t, p.IsNewHeightOverdue(toTime(1400)))
	p.RecordOwnSeal(toTime(1410), 4)
	require.False(t, p.IsNewHeightOverdue(toTime(2200)))
	require.True(t, p.IsNewHeightOverdue(toTime(2260)), "the first seal of height 4 times the next")

	p.RecordHeight(4+MaxRepeatedHeightCount, toTime(2300))
	require.True(t, p.IsNewHeightOverdue(toTime(2300)))
	p.RecordHeight(5+MaxRepeatedHeightCount, toTime(2300))
	require.False(t, p.IsNewHeightOverdue(toTime(2300)))
}

func TestRepeatedSealsAreSpreadOverTheRemainingTime(t *testing.T) {
	for _, expected := range []struct {
		greatestHeight    uint64
		sealedMillisecond int
		spacing           time.Duration
	}{
		{2 + 9*repeatGroupSize, 1950, time.Second / minGroupsPerInterval},
		{2 + 9*repeatGroupSize, 950, 20 * time.Millisecond},
		{2 + 9*repeatGroupSize, 700, 0},
		{1 + 9*repeatGroupSize, 1950, 0},
		{2, 1950, 0},
	} {
		p := newPacer()
		p.RecordHeight(expected.greatestHeight, toTime(expected.sealedMillisecond))
		p.RecordOwnSeal(toTime(2000), 2)
		require.Equal(t, expected.spacing, p.GetRepeatTime()-toTime(2000), "%+v", expected)
	}
}
