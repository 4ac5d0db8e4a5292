package wallclock

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
)

const (
	chainTime = 1_000_000
	fast      = 2 * chainTime
	late      = chainTime / 2
)

// newClocks takes this producer's clock first, and then those of its peers.
func newClocks(memberCount int, logTime uint64, times ...uint64) *Clocks {
	clocks := New(membership.MustNew(memberCount), monotime.Origin, chainTime)
	clocks.Observe(times[0], logTime)
	for offset, unixTime := range times[1:] {
		clocks.ObservePeer(monotime.Origin, uint8(offset+1), unixTime)
	}
	return &clocks
}

func TestSelectBlockTime(t *testing.T) {
	const right = chainTime + 5
	for name, clocks := range map[string]*Clocks{
		"the median of three":                newClocks(3, 0, fast, right, late),
		"the earlier of two":                 newClocks(3, 0, fast, right),
		"the later of two if one is late":    newClocks(3, 0, late, right),
		"the log replaces a missing clock":   newClocks(3, right, fast, late),
		"the log does not outvote producers": newClocks(3, late, right, fast, chainTime),
		"the lower median of four":           newClocks(5, 0, fast, fast, right, chainTime),
		"one plausible clock":                newClocks(3, 0, right),
	} {
		require.EqualValues(t, right, clocks.SelectBlockTime(monotime.Origin, chainTime, false), name)
	}
}

func TestOneClockShowsALongOutageOnlyToDatePayments(t *testing.T) {
	clocks, now := newClocks(3, 0, fast), monotime.Origin+3*time.Second
	require.EqualValues(t, chainTime+3, clocks.SelectBlockTime(now, chainTime, false))
	require.EqualValues(t, fast, clocks.SelectBlockTime(now, chainTime, true))
}

func TestClockOfASilentPeerAdvances(t *testing.T) {
	clocks := newClocks(3, 0, fast, chainTime)
	require.EqualValues(t, chainTime+60, clocks.SelectBlockTime(monotime.Origin+time.Minute, chainTime, true))
}

func TestMaxSoloTime(t *testing.T) {
	getLimit := func(times ...uint64) uint64 {
		return newClocks(3, 0, times...).GetMaxSoloTime(monotime.Origin, chainTime)
	}
	require.EqualValues(t, uint64(math.MaxUint64), getLimit(chainTime), "one clock judges no chain")
	require.EqualValues(t, chainTime+5+30, getLimit(fast, chainTime+5))
	require.EqualValues(t, chainTime+100+30, getLimit(late, chainTime+100), "a late clock does not count")
	require.EqualValues(t, chainTime+30, getLimit(late, late, late), "the quorum chain is ahead of all clocks")
}
