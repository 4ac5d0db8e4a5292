package history

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
)

// Block 1 has the items that earlier releases wrote, and shares a pruned file with block 2.
func TestOtherHashIsExcludedFromABlockThatAnEarlierReleaseIndexed(t *testing.T) {
	t.Parallel()
	blocks := buildBlocks(2)
	index, err := OpenIndex(t.TempDir(), IndexOptions{Logger: discardLogger})
	require.NoError(t, err)
	defer index.Close()
	pruned, err := OpenPrunedIndex(t.TempDir(), IndexOptions{Logger: discardLogger})
	require.NoError(t, err)
	defer pruned.Close()
	index.addRun(1, slices.DeleteFunc(buildItems(blocks[1]), func(next item) bool { return next.key > VoidKey }))
	index.Add(blocks[2])
	require.NoError(t, pruned.TakeRuns(t.Context(), index, 3))

	// isOtherHashExcluded requires that the payment's own hash is not.
	isOtherHashExcluded := func(number uint64) (isExcluded bool) {
		require.NotZero(t, blocks[number].SealEntry().Count)
		for position, payment := range blocks[number].Payments() {
			slot, hash := chain.Slot{Block: number, Index: position}, payment.Hash
			isExcluded, err = pruned.ExcludesPayment(hash, slot)
			require.NoError(t, err)
			require.False(t, isExcluded)
			hash[len(hash)-1]++
			isExcluded, err = pruned.ExcludesPayment(hash, slot)
			require.NoError(t, err)
		}
		return isExcluded
	}
	require.True(t, isOtherHashExcluded(2))
	knownbug.ExpectFailure(t, "security-11", func() error {
		if !isOtherHashExcluded(1) {
			return errors.New("another hash with the prefix of a payment in block 1 matches it")
		}
		return nil
	})
}
