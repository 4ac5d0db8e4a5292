package archiveserver

import (
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
)

func TestFloodOfFiltersEndsOnlyIdleOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewFilterCursorTable()
		merge := func(number int, nextBlock uint64) (uint64, error) {
			offer := archiveapi.FilterCursorOffer{Cursor: chainview.FilterCursor{NextBlock: nextBlock}}
			binary.BigEndian.PutUint64(offer.Key[:], uint64(number))
			held, err := table.Merge(offer)
			return held.NextBlock, err
		}
		requireMerge := func(number int, nextBlock, expected uint64) {
			actual, err := merge(number, nextBlock)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
		for number := range MaxFilterCount {
			_, _ = merge(number, 5)
		}
		_, err := merge(MaxFilterCount, 5)
		require.ErrorIs(t, err, chainview.ErrUnavailable)

		time.Sleep(minFilterIdleTime)
		requireMerge(0, 3, 5)
		requireMerge(MaxFilterCount, 5, 5)
		requireMerge(0, 0, 5)
		requireMerge(1, 0, 0)
	})
}
