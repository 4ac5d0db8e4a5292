package history

import (
	"bytes"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

func openIndex(t testing.TB, directory string) *Index {
	index, err := OpenIndex(directory, discardLogger)
	require.NoError(t, err)
	index.maxMemoryRuns = 2
	t.Cleanup(func() { require.NoError(t, index.Close()) })
	return index
}

// buildRandomItems returns the same items for the same block. Low keys are frequent and span pages.
func buildRandomItems(number uint64) []item {
	random := rand.New(rand.NewPCG(number, 0))
	items := make([]item, 1+random.IntN(400))
	for index := range items {
		items[index] = item{drawKey(random), packSlot(chain.Slot{Block: number, Index: uint32(index)})}
	}
	slices.SortFunc(items, compareItems)
	return items
}

func drawKey(random *rand.Rand) Key { return Key(random.Uint64N(1 << random.IntN(14))) }

func addBlocks(t testing.TB, index *Index, first, last uint64) {
	for number := first; number <= last; number++ {
		index.addRun(number, buildRandomItems(number))
		require.NoError(t, index.Flush(t.Context()))
	}
}

func compactFully(t testing.TB, index *Index) {
	for isMoreDue := true; isMoreDue; {
		var err error
		isMoreDue, err = index.Compact(t.Context())
		require.NoError(t, err)
	}
}

// checkLookups compares random lookups with a scan of the blocks that the index says it covers.
func checkLookups(t *testing.T, random *rand.Rand, index *Index) {
	slotsByKey := map[Key][]chain.Slot{}
	for _, blocks := range index.GetCoverage() {
		for number := blocks.First; number <= blocks.Last; number++ {
			for _, next := range buildRandomItems(number) {
				slotsByKey[next.key] = append(slotsByKey[next.key], next.getSlot())
			}
		}
	}
	for range 200 {
		key, from := drawKey(random), chain.Slot{Block: random.Uint64N(200), Index: random.Uint32N(400)}
		last, limit := from.Block+random.Uint64N(400), 1<<random.IntN(12)
		var expected []chain.Slot
		for _, slot := range slotsByKey[key] {
			if packSlot(slot) >= packSlot(from) && slot.Block <= last && len(expected) < limit {
				expected = append(expected, slot)
			}
		}
		actual, _, err := index.Lookup(key, from, last, limit)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestIndexMatchesAScan(t *testing.T) {
	for seed := range uint64(3) {
		random, directory := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
		index := openIndex(t, directory)
		for range 10 {
			first := 1 + random.Uint64N(200)
			addBlocks(t, index, first, first+random.Uint64N(60))
			checkLookups(t, random, index)
			coverage := index.GetCoverage()
			compactFully(t, index)
			require.Equal(t, coverage, index.GetCoverage())
			if random.IntN(3) == 0 {
				require.NoError(t, index.Close())
				index = openIndex(t, directory)
			}
			checkLookups(t, random, index)
		}
	}
}

func TestMergesBoundTheFileCount(t *testing.T) {
	directory := t.TempDir()
	index := openIndex(t, directory)
	for first := uint64(1); first < 600; first += 10 {
		addBlocks(t, index, first, first+9)
		compactFully(t, index)
	}
	require.Equal(t, Coverage{{1, 600}}, index.GetCoverage())
	require.Less(t, len(listFiles(t, directory)), 4*mergeGrowth)
}

func TestCrashAfterAMergeLeavesNoDuplicates(t *testing.T) {
	directory, inputs := t.TempDir(), t.TempDir()
	index := openIndex(t, directory)
	addBlocks(t, index, 1, 60)
	require.NoError(t, os.CopyFS(inputs, os.DirFS(directory)))
	compactFully(t, index)
	require.NoError(t, index.Close())
	mergedFiles := listFiles(t, directory)
	for _, path := range listFiles(t, inputs) {
		require.NoError(t, os.Rename(path, filepath.Join(directory, filepath.Base(path))))
	}
	require.Greater(t, len(listFiles(t, directory)), len(mergedFiles))

	index = openIndex(t, directory)
	require.Equal(t, mergedFiles, listFiles(t, directory))
	checkLookups(t, rand.New(rand.NewPCG(1, 0)), index)
}

func TestCorruptIndexFileBecomesAGap(t *testing.T) {
	for name, discover := range map[string]func(*testing.T, *Index){
		"lookup": func(t *testing.T, index *Index) {
			_, _, err := index.Lookup(0, chain.Slot{}, math.MaxUint64, math.MaxInt)
			require.ErrorIs(t, err, ErrMissing)
		},
		"merge": func(t *testing.T, index *Index) { compactFully(t, index) },
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			index := openIndex(t, directory)
			addBlocks(t, index, 1, 60)
			require.NoError(t, index.Close())
			paths := listFiles(t, directory)
			require.NoError(t, os.Truncate(paths[len(paths)-1], diskio.PageBytes))
			flipByte(t, paths[10], 100)

			index = openIndex(t, directory)
			discover(t, index)
			require.Equal(t, Coverage{{1, 20}, {23, 58}}, index.GetCoverage())
			addBlocks(t, index, 1, 60)
			require.Equal(t, Coverage{{1, 60}}, index.GetCoverage())
			checkLookups(t, rand.New(rand.NewPCG(1, 0)), index)
		})
	}
}

func FuzzRunFile(f *testing.F) {
	blocks, items := Range{1, 1}, buildRandomItems(1)
	var valid bytes.Buffer
	require.NoError(f, mergeRuns(&valid, []*run{{items: items}}, blocks))
	f.Add(valid.Bytes(), uint64(0))
	path := filepath.Join(f.TempDir(), "run")
	f.Fuzz(func(t *testing.T, data []byte, key uint64) {
		require.NoError(t, os.WriteFile(path, data, diskio.FileMode))
		opened, err := openRun(path, blocks)
		if err != nil {
			require.ErrorIs(t, err, errCorrupt)
			return
		}
		defer opened.file.Close()
		_ = opened.scan(item{key: Key(key)}, make(page, diskio.PageBytes), func(next item) bool {
			require.Contains(t, items, next)
			return next.key == Key(key)
		})
	})
}
