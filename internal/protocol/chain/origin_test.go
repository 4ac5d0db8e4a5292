package chain

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBatchRecordsTheOriginOfEachPayment(t *testing.T) {
	first, second := Origin{Role: 3, Index: 300, Incarnation: 1 << 31}, Origin{Role: 1, Incarnation: 7}
	for format, header := range map[byte]EntryHeader{
		originEntryFormat:    {Kind: KindBatch},
		sectionedEntryFormat: {Kind: KindBatch, ProtocolVersion: ProtocolVersion2, Members: 0b111},
	} {
		header.FirstIndex, header.Count = 10, 10
		payments := newTestBlock(t).payments
		withoutOrigins := NewBatch(header, payments, new(Accumulator), NullSigner{})
		require.Len(t, slices.Collect(withoutOrigins.Runs()), 1)
		for index, origin := range []Origin{first, first, {}, second, second} {
			payments[index].Origin = origin
		}
		built := NewBatch(header, payments, new(Accumulator), NullSigner{})
		require.Equal(t, format, built.Encoded[0])
		require.Equal(t, withoutOrigins.EntryHeader, built.EntryHeader, "origins change no root")

		batch, err := DecodeEntry(built.Encoded)
		require.NoError(t, err)
		runs := slices.Collect(batch.Runs())
		require.Len(t, runs, 3)
		require.Equal(t, Run{Origin: second, FirstIndex: 13, Count: 2, Records: runs[2].Records}, runs[2])
		require.Equal(t, built.Payments(), batch.Payments())
		selected, err := SelectPayments(built.Encoded, []uint32{11, 12, 13})
		require.NoError(t, err)
		require.Equal(t, batch.Payments()[1:4], selected)

		originsEnd := len(built.Encoded) - len(Signature{})
		for name, offset := range map[string]int{
			"bytes of a run":    originsEnd - 1,
			"count of a run":    originsEnd - 5,
			"length of section": originsEnd - 3*RunBytes - 1,
			"type of section":   originsEnd - 3*RunBytes - sectionHeaderBytes,
		} {
			corrupt := slices.Clone(built.Encoded)
			corrupt[offset]++
			entry, err := DecodeEntry(corrupt)
			require.NoError(t, err, name)
			require.ErrorIs(t, entry.DecodeBody(), ErrMalformedEntry, name)
			require.Empty(t, slices.Collect(entry.Runs()), name)
		}
	}
}
