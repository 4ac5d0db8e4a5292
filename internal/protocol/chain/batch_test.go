package chain

import (
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"
)

const testFirstIndex = 7

// buildMixedBatch returns a batch that is not the first of its block, and whose payments differ in gas.
func buildMixedBatch(tb testing.TB, paymentCount int) *Entry {
	tb.Helper()
	payments := make([]*Payment, paymentCount)
	for index := range payments {
		payments[index] = new(Payment)
		require.NoError(tb, payments[index].Decode(signTransfer(tb, func(fields *types.DynamicFeeTx) { fields.Data = make([]byte, index%3*index) })))
		payments[index].Sender[0] = byte(index)
	}
	header := EntryHeader{Kind: KindBatch, FirstIndex: testFirstIndex, Count: testFirstIndex, GasUsed: 200_000}
	return NewBatch(header, payments, new(Accumulator), NullSigner{})
}

func TestDecodedBatchEqualsItsPayments(t *testing.T) {
	// The count passes one chunk of setHashes.
	batch := buildMixedBatch(t, 70)
	decoded, err := DecodeEntry(batch.Encoded)
	require.NoError(t, err)
	require.Equal(t, batch.Payments(), decoded.Payments())
}

// FuzzSelectPayments compares the payments that mask selects with those of DecodeBody.
func FuzzSelectPayments(f *testing.F) {
	batch := buildMixedBatch(f, 6)
	for mask := range uint8(1 << 7) {
		f.Add(batch.Encoded, mask)
	}
	f.Fuzz(func(t *testing.T, encoded []byte, mask uint8) {
		var indexes []uint32
		for offset := range uint32(8) {
			if mask>>offset&1 == 1 {
				indexes = append(indexes, testFirstIndex+offset)
			}
		}
		selected, selectErr := SelectPayments(encoded, indexes)
		entry, err := DecodeEntry(encoded)
		if err != nil || entry.DecodeBody() != nil {
			return
		}
		expected := []Payment{}
		for _, index := range indexes {
			if payment := FindPayment([]*Entry{entry}, Slot{Block: entry.Block, Index: index}); payment != nil {
				expected = append(expected, *payment)
			}
		}
		if require.Equal(t, len(expected) < len(indexes), selectErr != nil, "%v", selectErr); selectErr == nil {
			require.Equal(t, expected, selected)
		}
	})
}
