package record

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRecordOfAKilledProcessIsReadable(t *testing.T) {
	directory := t.TempDir()
	writer, err := CreateWriter(filepath.Join(directory, "shard-0"))
	require.NoError(t, err)
	AppendRows(writer, CallsFile, Call{ID: 1, Outcome: OutcomeFinal}, Call{ID: 2})
	// One append, because a flush between two would leave only the first line to truncate.
	writer.appendBytes(StallsFile, []byte("{\"From\":1}\n{\"From\":2}\n"), nil)
	for _, name := range []string{CallsFile, StallsFile} {
		path := filepath.Join(directory, "shard-0", name)
		require.Eventually(t, func() bool {
			info, err := os.Stat(path)
			return err == nil && info.Size() > 0 && os.Truncate(path, info.Size()-3) == nil
		}, time.Minute, 10*time.Millisecond, "%s was not flushed before Close", name)
	}
	var calls []Call
	require.NoError(t, ScanRows(directory, CallsFile, func(call *Call) { calls = append(calls, *call) }))
	require.Equal(t, []Call{{ID: 1, Outcome: OutcomeFinal}}, calls)
	stalls, err := ReadLines[Stall](directory, StallsFile)
	require.NoError(t, err)
	require.Equal(t, Stall{From: 1}, stalls[0])
	require.NoError(t, writer.Close())

	_, err = CreateWriter(filepath.Join(directory, "shard-0"))
	require.ErrorIs(t, err, os.ErrExist)
}
