package floor

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMeasureLeavesNoFiles(t *testing.T) {
	directory := t.TempDir()
	floor, err := Measure(t.Context(), directory)
	require.NoError(t, err)
	require.Positive(t, floor.FsyncMedian)
	require.Positive(t, floor.RoundTripMedian)
	require.GreaterOrEqual(t, floor.QuorumWriteP99, floor.QuorumWriteMedian)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}
