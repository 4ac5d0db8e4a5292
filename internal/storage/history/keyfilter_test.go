package history

import (
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
)

// addRandomFile adds a file of one block with itemCount keys of all kinds, and returns its items.
func addRandomFile(t *testing.T, index *Index, random *rand.Rand, number uint64, itemCount int) []item {
	items := make([]item, itemCount)
	for position := range items {
		items[position] = item{Key(random.Uint64()), number << slotIndexBits}
	}
	slices.SortFunc(items, compareItems)
	blocks := Range{number, number}
	inputs := []*run{{blocks: blocks, items: items, itemCount: int64(itemCount)}}
	require.NoError(t, index.writeRun(t.Context(), blocks, inputs, index.load.flushLimiter, func(output io.Writer) error {
		return mergeRuns(output, inputs, blocks)
	}))
	return items
}

func TestKeyFiltersExcludeMostAbsentKeysAndNoPresentOne(t *testing.T) {
	t.Parallel()
	const queryCount = 20_000
	index, err := OpenIndex(t.TempDir(), IndexOptions{Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer index.Close()
	random := rand.New(rand.NewPCG(1, 0))
	var files [][]item
	for offset, itemCount := range []int{1, itemsPerPage, 4 * itemsPerGroup, 5*itemsPerGroup + 7} {
		files = append(files, addRandomFile(t, index, random, uint64(offset+1), itemCount))
	}
	directory := t.TempDir()
	filters := NewKeyFilters(index, directory, diskio.Disk{}, 1<<30)
	defer filters.Close()
	require.NoError(t, filters.Update(t.Context()))
	for offset, items := range files {
		for _, present := range items {
			if filters.CountSearchedFiles(present.key, Range{uint64(offset + 1), uint64(offset + 1)}) != 1 {
				t.Fatalf("the filter of file %d excludes the key %x", offset, present.key)
			}
		}
	}
	searchedCount := 0
	for query := range queryCount {
		key := filteredKinds[query%len(filteredKinds)] | Key(random.Uint64()>>keyKindBits)
		searchedCount += filters.CountSearchedFiles(key, Range{3, 3})
	}
	require.Less(t, searchedCount, queryCount/500)

	bounded := NewKeyFilters(index, directory, diskio.Disk{}, 600<<10)
	defer bounded.Close()
	require.NoError(t, bounded.Update(t.Context()))
	require.Zero(t, bounded.CountSearchedFiles(paymentKind|1<<60, Range{1, 3}))
	require.Equal(t, 1, bounded.CountSearchedFiles(paymentKind|1<<60, Range{4, 4}), "the largest file has no filter")
}
