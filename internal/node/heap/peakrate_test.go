package heap

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPeakRateGivesTheHeapSize(t *testing.T) {
	for text, expectedBytes := range map[string]uint64{"": 0, "0": 0, "300000": 600_000_000} {
		t.Setenv(peakRateVariable, text)
		peakBytes, err := GetPeakBytes(2000)
		require.NoError(t, err)
		require.Equal(t, expectedBytes, peakBytes, "%q", text)
	}
}

func TestMalformedPeakRateIsRefused(t *testing.T) {
	for _, text := range []string{"300k", "-1", "3e5", "99999999999"} {
		t.Setenv(peakRateVariable, text)
		_, err := GetPeakBytes(2000)
		require.ErrorContains(t, err, peakRateVariable, "%q", text)
	}
}
