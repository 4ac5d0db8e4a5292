package chain

import (
	"crypto/sha256"
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"lukechampine.com/blake3"
)

func TestBatchesOfAnyLengthHaveTheReferenceRootsAndHash(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	template := newTestBlock(t).payments[0]
	var accumulator Accumulator
	var leaves, subtreeRoots []common.Hash
	header := EntryHeader{Kind: KindBatch}
	for range 40 {
		payments := make([]*Payment, 1+random.IntN(1<<random.IntN(12)))
		for index := range payments {
			payments[index] = new(*template)
			payments[index].Hash = common.Hash{byte(len(leaves)), byte(len(leaves) >> 8)}
			leaves = append(leaves, payments[index].Hash)
		}
		built := NewBatch(header, payments, &accumulator, NullSigner{})
		require.Equal(t, computeReferenceRoot(leaves), built.PaymentsRoot)
		batch, err := DecodeEntry(built.Encoded)
		require.NoError(t, err)
		require.NoError(t, batch.ScanBody())
		subtreeRoots = append(subtreeRoots, batch.GetSubtreeRoots()...)

		unsigned := built.Encoded[:len(built.Encoded)-len(Signature{})]
		expectedHash := blake3.Sum256(unsigned)
		if unsigned[0] == plainEntryFormat {
			expectedHash = sha256.Sum256(unsigned)
		}
		require.EqualValues(t, expectedHash, built.Hash)
		require.EqualValues(t, expectedHash, batch.Hash)
		header = NewChildHeader(batch, KindBatch)
	}
	require.Len(t, subtreeRoots, len(leaves)/SubtreeLeafCount)
	for index, root := range subtreeRoots {
		require.Equal(t, computeReferenceRoot(leaves[index*SubtreeLeafCount:][:SubtreeLeafCount]), root)
	}
}
