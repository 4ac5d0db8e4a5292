package history

import (
	"bytes"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

func openIndex(t testing.TB, directory string) *Index {
	index, err := OpenIndex(directory, IndexOptions{Logger: discardLogger})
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
	compactor := Compactor{Main: index, Pruned: openPrunedIndex(t)}
	for isMoreDue := true; isMoreDue; {
		var err error
		isMoreDue, err = compactor.Compact(t.Context(), MergeLanes[0], 0)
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
	require.LessOrEqual(t, len(listFiles(t, directory)), MergeLanes[0].idlePageCount)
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
	require.NoError(f, mergeRuns(&valid, []*run{{items: items, itemCount: int64(len(items))}}, blocks))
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
		_ = opened.scan(item{key: Key(key)}, func(next item) bool {
			require.Contains(t, items, next)
			return next.key == Key(key)
		})
	})
}

func TestMergeOfLargeFilesKeepsEveryItem(t *testing.T) {
	index := openIndex(t, t.TempDir())
	var expected, actual []item
	// The sizes are around those of a page and of a group.
	for number, itemCount := range []int{itemsPerGroup, 1, itemsPerGroup - 1, itemsPerPage, 2*itemsPerGroup + 1} {
		items := sortItems(drawBlockItems(uint64(number+1), itemCount))
		items = slices.Compact(items)[:itemCount]
		expected = append(expected, items...)
		index.addRun(uint64(number+1), items)
		require.NoError(t, index.FlushAll(t.Context()))
	}
	_, err := index.mergeFiles(t.Context(), index.listRuns())
	require.NoError(t, err)
	require.Len(t, index.listRuns(), 1)
	slices.SortFunc(expected, compareItems)
	collect := func(next item) bool {
		actual = append(actual, next)
		return true
	}
	require.NoError(t, index.listRuns()[0].scan(item{}, collect))
	require.True(t, slices.Equal(expected, actual))
	actual = nil
	require.NoError(t, index.listRuns()[0].scanBackward(item{math.MaxUint64, math.MaxUint64}, collect))
	slices.Reverse(actual)
	require.True(t, slices.Equal(expected, actual))
}

func TestAssetsAndEventAddressesAreIndexed(t *testing.T) {
	payment := &chain.Payment{Sender: common.Address{1}, Effects: &effects.Effects{
		FeePayer:  common.Address{2},
		Transfers: []effects.Transfer{{From: common.Address{1}, To: common.Address{3}, Asset: common.Address{4}}},
		Events:    []effects.Event{{Address: common.Address{5}}},
	}}
	for first := range byte(7) {
		require.Equal(t, first >= 1 && first <= 5, IsIndexedUnder(payment, common.Address{first}), first)
	}
}

func TestIntentIDIsIndexedLikeAHash(t *testing.T) {
	payment := &chain.Payment{Hash: common.Hash{1, 31: 9}, Effects: &effects.Effects{IntentID: common.Hash{2, 31: 8}}}
	var builder itemBuilder
	builder.addPayment(payment, 7)
	for _, hash := range []common.Hash{payment.Hash, payment.Effects.IntentID} {
		require.Contains(t, builder.starts, item{GetPaymentKey(hash), 7})
		require.Contains(t, builder.ends, item{getSuffixKey(hash), 7})
	}
	require.Len(t, builder.addresses, 1, "the sender and the fee payer are one address")
}

// A gateway of df36867a reads the logs of a hold from the index of its ID.
func TestHoldIsIndexedButNotListedUnderItsID(t *testing.T) {
	id := common.Address{19: 7}
	event := effects.Event{Address: contract.HoldsAddress, Topics: []common.Hash{{1}, {}, common.BytesToHash(id[:])}}
	payment := &chain.Payment{Effects: &effects.Effects{Events: []effects.Event{event}}}
	require.True(t, IsIndexedUnder(payment, id))
	require.False(t, payment.IsListedUnder(id))
	require.True(t, payment.IsListedUnder(contract.HoldsAddress))
}
