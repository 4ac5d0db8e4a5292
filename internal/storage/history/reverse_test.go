package history

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

func TestLookupBackwardMirrorsLookup(t *testing.T) {
	const lastBlock = 21
	index, random := openIndex(t, t.TempDir()), rand.New(rand.NewPCG(1, 0))
	index.maxMemoryRuns = 8
	addBlocks(t, index, 1, lastBlock)
	matchCount := 0
	for range 2000 {
		key, first, limit := drawKey(random), random.Uint64N(lastBlock/2), 1+random.IntN(600)
		end := chain.Slot{Block: random.Uint64N(lastBlock + 3), Index: random.Uint32N(400)}
		expected, _, err := index.Lookup(key, chain.Slot{Block: first}, end.Block, math.MaxInt)
		require.NoError(t, err)
		expected = slices.DeleteFunc(expected, func(slot chain.Slot) bool { return slot.Compare(end) >= 0 })
		slices.Reverse(expected)
		actual, _, err := index.LookupBackward(key, first, end, limit)
		require.NoError(t, err)
		require.True(t, slices.Equal(expected[:min(limit, len(expected))], actual), "key %d, blocks from %d, before %v", key, first, end)
		matchCount += len(actual)
	}
	require.Greater(t, matchCount, 10_000)
}
