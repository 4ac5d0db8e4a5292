package history

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

func TestSortItemsMatchesComparisonSort(t *testing.T) {
	// Few bits are set, so many keys are equal or share their high bits.
	itemGenerator := rapid.Custom(func(t *rapid.T) item {
		return item{Key(rapid.Uint64Range(0, 3).Draw(t, "bits") << rapid.IntRange(0, 62).Draw(t, "shift")), rapid.Uint64Range(0, 3).Draw(t, "slot")}
	})
	rapid.Check(t, func(t *rapid.T) {
		items := rapid.SliceOfN(itemGenerator, 1, 300).Draw(t, "items")
		require.Equal(t, slices.SortedFunc(slices.Values(items), compareItems), sortItems(items))
	})
	items := drawBlockItems(1, 20_000)
	require.Equal(t, slices.SortedFunc(slices.Values(items), compareItems), sortItems(items))
}

func sortItems(items []item) []item {
	sorted := make([]item, len(items))
	new(itemSorter).sortInto(sorted, items)
	return sorted
}

func TestItemsOfALargeBlockAreSortedAndDistinct(t *testing.T) {
	const paymentCount = 20_000
	block := drawBlock(t, paymentCount)
	blockSlot := packSlot(chain.Slot{Block: 1})
	expected := []item{{GetBlockKey(block.SealEntry().Seal().BlockHash), blockSlot}, {hasSuffixesKey, blockSlot}}
	for index, payment := range block.Payments() {
		for _, key := range []Key{
			GetPaymentKey(payment.Hash), getSuffixKey(payment.Hash), GetAddressKey(payment.Sender), GetAddressKey(payment.To),
		} {
			expected = append(expected, item{key, blockSlot + uint64(index)})
		}
	}
	slices.SortFunc(expected, compareItems)
	expected = slices.Compact(expected)
	require.Greater(t, len(expected), 3*paymentCount)
	require.True(t, slices.Equal(expected, buildItems(block)))
}
