package proof

import (
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// The batches end inside and between subtrees, and the acks of each certificate name several of them.
func TestPathsGiveTheProofsOfTheWholeBlock(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	branch := network.NewBranch()
	branch.OpenQuorumEpoch()
	var batches []*chain.Entry
	for _, paymentCount := range []int{1, 63, 64, 10, 200, 46, 3} {
		batches = append(batches, branch.AddTransfers(make([]chainfixture.Transfer, paymentCount)...))
	}
	seal := branch.Seal()
	block, err := chain.SplitBlock(chain.MustEncodeRLP(branch.Blocks[1]))
	require.NoError(t, err)
	upperTree, err := NewUpperTree(block)
	require.NoError(t, err)
	var leaves []common.Hash
	for _, payment := range branch.Blocks[1].Payments() {
		leaves = append(leaves, payment.ComputeLeaf())
	}
	readLeaves := func(first, end uint32) ([]common.Hash, error) {
		require.LessOrEqual(t, end-first, uint32(chain.SubtreeLeafCount))
		return leaves[first:end], nil
	}

	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		first := random.IntN(len(batches))
		drawLaterBatch := func() *chain.Entry { return batches[first+random.IntN(len(batches)-first)] }
		certificate := network.Certify(batches[first], batches[first], drawLaterBatch(), drawLaterBatch())
		index := random.Uint32N(batches[first].Count)
		paths, err := upperTree.BuildPaths(index, append(ListLeafCounts(certificate), seal.Count), readLeaves)
		require.NoError(t, err)

		expected, err := Build(block.Entries, certificate, index)
		require.NoError(t, err)
		actual, err := BuildFromPaths(paths, certificate)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		expectedFinality, err := new(Cache).BuildHeldFinality(block, nil, index)
		require.NoError(t, err)
		actualFinality, err := BuildFinalityFromPaths(paths, seal, nil)
		require.NoError(t, err)
		require.Equal(t, expectedFinality, actualFinality)

		paths.Leaf[0]++
		_, err = BuildFromPaths(paths, certificate)
		require.ErrorIs(t, err, ErrNotCovered)
		_, err = BuildFinalityFromPaths(paths, seal, nil)
		require.ErrorIs(t, err, ErrNotCovered)
	}
	for _, leafCounts := range [][]uint32{nil, {0}, {5}, {seal.Count + 1}} {
		_, err := upperTree.BuildPaths(5, leafCounts, readLeaves)
		require.Error(t, err, "leafCounts %v", leafCounts)
	}
}
