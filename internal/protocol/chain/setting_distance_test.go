package chain

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFreshnessBoundFollowsTheMaxRoundTrip(t *testing.T) {
	schedule := Schedule{Genesis: newTestGenesis()}
	for _, change := range [][2]uint64{{20, 200}, {30, 10}} {
		var err error
		schedule, err = extendSchedule(schedule, change[0], SettingMaxRoundTrip, EncodeInteger(change[1]))
		require.NoError(t, err)
	}
	require.Equal(t, 250*time.Millisecond, schedule.GetFreshnessBound(19))
	require.Equal(t, 600*time.Millisecond, schedule.GetFreshnessBound(20))
	require.Equal(t, 250*time.Millisecond, schedule.GetFreshnessBound(30), "no value shortens the default")
	_, err := extendSchedule(schedule, 40, SettingMaxRoundTrip, EncodeInteger(301))
	require.ErrorContains(t, err, "is 301 ms, expected at most 300 ms")

	schedule.Genesis.BlockIntervalMilliseconds = 2000
	require.Equal(t, 500*time.Millisecond, schedule.GetFreshnessBound(0))
	require.NoError(t, schedule.Genesis.CheckMaxRoundTrip(600))
}

func TestLeaderPriorityHasOneValueForEachProducer(t *testing.T) {
	genesis := newTestGenesis()
	genesis.LeaderPriorities = []uint64{2, 0, 1}
	schedule, err := extendSchedule(Schedule{Genesis: genesis}, 20, SettingLeaderPriority, []byte{0, 0, 9})
	require.NoError(t, err)
	require.EqualValues(t, 1, schedule.GetLeaderPriority(2, 19))
	require.EqualValues(t, 9, schedule.GetLeaderPriority(2, 20))
	_, err = extendSchedule(schedule, 30, SettingLeaderPriority, []byte{1, 1})
	require.ErrorContains(t, err, "value has 2 bytes, expected 3")

	for _, invalid := range [][]uint64{{}, {1, 1}, {1, 1, 256}} {
		genesis.LeaderPriorities = invalid
		require.ErrorContains(t, genesis.Validate(), "genesis field leaderPriorities")
	}
}

func TestGenesisHasTheDistanceFieldsOnlyIfTheyAreSet(t *testing.T) {
	plain := newTestGenesis()
	contents, err := json.Marshal(plain)
	require.NoError(t, err)
	require.NotRegexp(t, "maxRoundTrip|leaderPriorities", string(contents))

	distant, prioritized := newTestGenesis(), newTestGenesis()
	distant.MaxRoundTripMilliseconds = 150
	prioritized.LeaderPriorities = []uint64{1, 0, 0}
	for _, genesis := range []*Genesis{distant, prioritized} {
		contents, err := json.Marshal(genesis)
		require.NoError(t, err)
		parsed, err := ParseGenesis(contents)
		require.NoError(t, err)
		require.Equal(t, genesis.ComputeHash(), parsed.ComputeHash())
		require.NotEqual(t, plain.ComputeHash(), parsed.ComputeHash())
	}
}
