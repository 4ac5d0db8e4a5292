package entrystore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

func TestRecordsInUnzeroedSegmentsAreRecovered(t *testing.T) {
	directory := t.TempDir()
	store, _ := openStore(t, directory, getTestOptions())
	var written []*chain.Entry
	for len(listSegments(t, directory)) < 4*minSpareCount {
		entry := newEntry(1, 1000)
		require.NoError(t, store.Write([]*chain.Entry{entry}, nil))
		// Segments of this size fill too slowly by themselves.
		store.isWriteRateHigh.Store(true)
		written = append(written, entry)
		waitForSpares(t, store)
	}
	require.NoError(t, store.Close())
	contents := readContents(t, directory)
	require.False(t, contents.IsDamaged)
	require.Equal(t, getSequences(written), getSequences(contents.Entries))
}

func TestSlowWriterGetsZeroedSegments(t *testing.T) {
	store, _ := openStore(t, t.TempDir(), getTestOptions())
	waitForSpares(t, store)
	store.isWriteRateHigh.Store(true)
	store.writer.advancedAt = time.Now().Add(-time.Hour)
	require.True(t, store.advanceSegment())
	require.False(t, store.isWriteRateHigh.Load())
}

func TestBusyStoreKeepsMoreTrimmedSegments(t *testing.T) {
	for isWriteRateHigh, expectedCount := range map[bool]int{false: maxSpareCount, true: maxBusySpareCount} {
		directory := t.TempDir()
		store, _ := openStore(t, directory, getTestOptions())
		for len(listSegments(t, directory)) < maxBusySpareCount+2*minSpareCount {
			require.NoError(t, store.Write([]*chain.Entry{newEntry(1, 7000)}, nil))
			waitForSpares(t, store)
		}
		store.isWriteRateHigh.Store(isWriteRateHigh)
		store.releaseSegments(len(store.writer.completed))
		waitForSpares(t, store)
		require.NoError(t, store.Close())
		require.Len(t, listSegments(t, directory), expectedCount+1, "the spares and the segment in use")
	}
}
