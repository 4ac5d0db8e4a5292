package archiveserver

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
)

func TestFiltersOutlastAFloodAndARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "filters")
		table, err := OpenFilterCursorTable(path)
		require.NoError(t, err)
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
		_, err = merge(MaxFilterCount, 5)
		require.ErrorIs(t, err, chainview.ErrUnavailable)

		time.Sleep(minFilterIdleTime)
		requireMerge(0, 3, 5)
		requireMerge(MaxFilterCount, 5, 5)
		requireMerge(0, 0, 5)
		requireMerge(1, 0, 0)
		requireMerge(2, 7, 7)

		// The process is killed, and the record of filter 0 is corrupt.
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte{0xff}, 20)
		require.NoError(t, errors.Join(err, file.Close()))
		for range 2 {
			killed := table
			table, err = OpenFilterCursorTable(path)
			require.NoError(t, errors.Join(err, killed.Close()))
			requireMerge(0, 0, 0)
			requireMerge(1, 0, 0)
			requireMerge(2, 0, 7)
			requireMerge(MaxFilterCount, 0, 5)
			requireMerge(MaxFilterCount+1, 9, 9)
			requireMerge(MaxFilterCount-1, 0, 5)
		}
		require.NoError(t, table.Close())
	})
}
