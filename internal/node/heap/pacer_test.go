package heap

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeadroomFollowsTheAllocationRate(t *testing.T) {
	for name, testCase := range map[string]struct{ periodMiB, liveMiB, scannedMiB, expectedPercent uint64 }{
		"full caches at a low rate":  {16, 160, 30, 20},
		"full caches at a high rate": {2000, 160, 30, 50},
		"pointers at a low rate":     {16, 1000, 800, 40},
		"pointers at a high rate":    {2000, 200, 150, 150},
	} {
		require.Equal(t, testCase.expectedPercent, computeHeadroomPercent(testCase.periodMiB<<20, testCase.liveMiB<<20, testCase.scannedMiB<<20), name)
	}
}

func TestHeapGoalFillsTheMappedPeak(t *testing.T) {
	for name, testCase := range map[string]struct{ peakMiB, liveMiB, rootMiB, expectedPercent uint64 }{
		"no peak":              {0, 100, 0, 0},
		"a small heap":         {800, 100, 0, 600},
		"large stacks":         {800, 100, 100, 300},
		"a heap past the peak": {800, 900, 0, 0},
		"before a collection":  {800, 0, 0, 17500},
	} {
		actual := computePeakPercent(testCase.peakMiB<<20, testCase.liveMiB<<20, testCase.rootMiB<<20)
		require.Equal(t, testCase.expectedPercent, actual, name)
	}
}
