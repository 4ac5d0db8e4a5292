package chain

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDecodeBodiesReachesEveryTask(t *testing.T) {
	batch := newTestBlock(t).Entries[1]
	entries := make([]*Entry, 3*decodeTaskBytes/len(batch.Encoded))
	for _, malformedIndex := range []int{-1, 0, len(entries) / 2, len(entries) - 1} {
		for index := range entries {
			var err error
			entries[index], err = DecodeEntry(slices.Clone(batch.Encoded))
			require.NoError(t, err)
		}
		if malformedIndex >= 0 {
			entries[malformedIndex].Count++
			require.ErrorIs(t, DecodeBodies(entries), ErrMalformedEntry, "entry %d", malformedIndex)
			continue
		}
		require.NoError(t, DecodeBodies(entries))
		require.False(t, slices.ContainsFunc(entries, func(entry *Entry) bool { return len(entry.payments) != 2 }))
	}
}
