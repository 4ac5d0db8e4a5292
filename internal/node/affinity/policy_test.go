package affinity

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// measureConfinedShare returns the share of a minute in which a process with that use is confined.
func measureConfinedShare(getShares func(now time.Duration) usage) float64 {
	var decider policy
	var confined time.Duration
	for now := ownPeriod; now <= time.Minute; now += ownPeriod {
		if decider.observe(now, getShares(now)) {
			confined += ownPeriod
		}
	}
	return float64(confined) / float64(time.Minute)
}

func useWithBursts(share float64, burstPeriod time.Duration) func(time.Duration) usage {
	return func(now time.Duration) usage {
		if now%burstPeriod == 0 {
			return usage{own: 1}
		}
		return usage{own: share}
	}
}

func TestRareBurstsKeepTheProcessConfined(t *testing.T) {
	share := measureConfinedShare(useWithBursts(0.25, 8*time.Second))
	require.Greater(t, share, 0.95)
	require.Less(t, share, 1.0)
}

func TestFrequentBurstsReleaseTheProcess(t *testing.T) {
	require.Less(t, measureConfinedShare(useWithBursts(0.25, time.Second)), 0.05)
}

func TestOtherProcessesReleaseTheProcess(t *testing.T) {
	require.Less(t, measureConfinedShare(func(now time.Duration) usage {
		if now%totalPeriod == 0 {
			return usage{own: 0.25, total: 1}
		}
		return usage{own: 0.25}
	}), 0.1)
}

func TestStealTimeReleasesTheProcess(t *testing.T) {
	require.Zero(t, measureConfinedShare(func(time.Duration) usage { return usage{own: 0.25, steal: 0.1} }))
}

func TestModerateUseKeepsTheProcessReleased(t *testing.T) {
	require.Less(t, measureConfinedShare(useWithBursts(0.4, 8*time.Second)), 0.15)
}
