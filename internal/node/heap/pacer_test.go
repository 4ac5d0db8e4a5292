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
