package chain

import (
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
)

// computeReferenceRoot is the recursive definition of the tree in RFC 9162, without its prefix bytes.
func computeReferenceRoot(leaves []common.Hash) common.Hash {
	if len(leaves) == 1 {
		return leaves[0]
	}
	leftCount := 1
	for 2*leftCount < len(leaves) {
		leftCount *= 2
	}
	return sha256.Sum256(slices.Concat(computeReferenceRoot(leaves[:leftCount]).Bytes(), computeReferenceRoot(leaves[leftCount:]).Bytes()))
}

func TestAccumulatorMatchesRecursiveDefinition(t *testing.T) {
	var accumulator Accumulator
	require.Zero(t, accumulator.Root())
	var leaves []common.Hash
	for index := range 260 {
		leaves = append(leaves, common.Hash{1, byte(index), byte(index >> 8)})
		accumulator.Add(leaves[index])
		require.Equal(t, computeReferenceRoot(leaves), accumulator.Root(), "%d leaves", len(leaves))
	}
}
