package entrytree

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

type blockRequests []uint64

func (r *blockRequests) RequestBlock(number uint64) { *r = append(*r, number) }

// A producer has fetched 8 solo blocks when the others finalize 10.
func TestCatchUpDownloadsOneOfTheBlocksThatTheTreeHolds(t *testing.T) {
	const heldHeight, finalHeight = 8, 10
	network := chainfixture.NewNetwork(1)
	buildChain := func(soloEpochCount int) *chainfixture.Branch {
		branch := network.NewBranch()
		for range soloEpochCount {
			branch.OpenSoloEpoch()
		}
		for range finalHeight {
			branch.Seal()
		}
		return branch
	}
	final, allBlocks := buildChain(1), []uint64{1, 2, 3, 4, 5, 6, 7, 8, 9, 10}
	for name, test := range map[string]struct {
		held         *chainfixture.Branch
		failureCount int
		expected     []uint64
	}{
		"same chain":   {final, 0, []uint64{8, 9, 10}},
		"late archive": {final, 2, []uint64{8, 8, 8, 9, 10}},
		"other fork":   {buildChain(2), 0, append([]uint64{8}, allBlocks...)},
		"no archive": {
			final, maxSkipFailureCount, append(slices.Repeat([]uint64{8}, maxSkipFailureCount), allBlocks...),
		},
	} {
		tree, head := NewRooted(network.Genesis.BuildSeal()), test.held.Blocks[heldHeight].SealEntry()
		insertEntry := func(entry *chain.Entry) int { return len(tree.Insert(entry)) }
		for _, entry := range test.held.Entries[1 : head.Sequence+1] {
			insertEntry(entry)
		}
		var requests blockRequests
		catchUp := CatchUp{Source: &requests}
		for now := monotime.Origin; tree.Final().Block < finalHeight && len(requests) < 100; now += 2 * maxFetchWait {
			requestCount := len(requests)
			catchUp.Step(now, tree, finalHeight, head)
			if len(requests) == requestCount {
				continue
			}
			var block *chain.Block
			if len(requests) > test.failureCount {
				block = final.Blocks[requests[requestCount]]
			}
			if seal := catchUp.HandleBlock(now, tree, block, insertEntry); seal != nil {
				tree.Finalize(seal)
				head = seal
			}
			if tree.Get(test.held.Blocks[heldHeight].SealEntry().Hash) != nil && tree.Final().Block < heldHeight {
				head = test.held.Blocks[heldHeight].SealEntry()
			}
		}
		require.EqualValues(t, test.expected, requests, name)
	}
}
