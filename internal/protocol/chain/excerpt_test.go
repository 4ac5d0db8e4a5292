package chain

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/protostruct"
)

func TestExcerptHasExactlyThePaymentsOfItsNode(t *testing.T) {
	batch := newBatchOfAllTypes(t)
	for nodeIndex := range uint16(4) {
		var received Excerpt
		require.NoError(t, protostruct.Decode(protostruct.Append(nil, NewExcerpt(batch, 1, nodeIndex)), &received))
		excerpt, err := received.BuildEntry()
		require.NoError(t, err)
		require.True(t, excerpt.IsExcerpt())
		require.Equal(t, batch.Prefix(), excerpt.Prefix())
		require.Empty(t, excerpt.Payments())
		for index, expected := range IteratePayments([]*Entry{batch}) {
			if expected.Origin.Role != 1 || expected.Origin.Index != nodeIndex {
				expected = nil
			}
			require.Equal(t, expected, FindPayment([]*Entry{excerpt}, Slot{Block: batch.Block, Index: index}))
		}
		encoded, _ := excerpt.MarshalBinary()
		_, err = DecodeEntry(encoded)
		require.ErrorIs(t, err, ErrMalformedEntry, "an excerpt must not pass as its batch")
	}
}

func FuzzExcerpt(f *testing.F) {
	block := newSectionedBlock(f)
	for _, entry := range block.Entries {
		f.Add(protostruct.Append(nil, NewExcerpt(entry, 0, 0)))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var excerpt Excerpt
		if protostruct.Decode(encoded, &excerpt) != nil {
			return
		}
		entry, err := excerpt.BuildEntry()
		if err != nil {
			return
		}
		table := entry.Records()
		for row := range table.Len() {
			foundRow, isFound := table.FindRow(table.GetIndex(row))
			require.True(t, isFound)
			require.Equal(t, row, foundRow)
		}
	})
}
