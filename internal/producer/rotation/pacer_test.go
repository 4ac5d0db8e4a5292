package rotation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

func at(milliseconds int) monotime.Time {
	return monotime.Origin + time.Duration(milliseconds)*time.Millisecond
}

// newPacer returns a pacer whose own seal of block 1 was at time 0.
func newPacer() *pacer {
	p := &pacer{timing: new(NewTiming(chain.NewDefaultGenesis()))}
	p.recordOwnSeal(at(0), 1)
	return p
}

func TestOnlyALateSealMovesTheSchedule(t *testing.T) {
	p := newPacer()
	p.recordOwnSeal(at(1040), 2)
	require.Equal(t, at(2000), p.getDueTime())
	p.recordOwnSeal(at(2200), 3)
	require.Equal(t, at(3200), p.getDueTime())
}

func TestAdoptedSealIsAssumedPunctualUntilAReportTimesIt(t *testing.T) {
	p := newPacer()
	p.adoptSeal(at(2400), 3)
	require.Equal(t, at(3000), p.getDueTime())
	require.False(t, p.isTimed())

	p.recordReport(3, at(2300), 100*time.Millisecond)
	require.Equal(t, at(3200), p.getDueTime())
	require.Equal(t, at(2300), p.getSealedTime(), "the estimate of the transit is not passed on")
	p.recordReport(3, at(2700), 100*time.Millisecond)
	require.Equal(t, at(3200), p.getDueTime(), "the earliest report counts")
}

func TestFirstSealOfAHeightTimesTheNext(t *testing.T) {
	p := newPacer()
	p.recordReport(2, at(600), 0)
	require.Equal(t, at(1000), p.getDueTime())
	p.recordOwnSeal(at(1000), 2)
	require.Equal(t, at(1600), p.getDueTime())

	p.adoptSeal(at(1100), 1)
	p.recordOwnSeal(at(5000), 2)
	require.Equal(t, at(5000), p.getDueTime(), "a seal is not late before its parent exists")
}
