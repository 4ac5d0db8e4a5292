package notefile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func readRecord(t *testing.T, path string) []byte {
	file, record, err := Open(path)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	return record
}

func TestNewestWholeRecordIsRead(t *testing.T) {
	path := filepath.Join(t.TempDir(), "note")
	file, record, err := Open(path)
	require.NoError(t, err)
	require.Nil(t, record)
	require.NoError(t, file.Write([]byte("a longer record")))
	require.NoError(t, file.Write([]byte("short")))
	require.NoError(t, file.Close())
	require.Equal(t, "short", string(readRecord(t, path)))

	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	for index := range headerBytes + len("short") + checksumBytes {
		contents[index] ^= 1
		require.NoError(t, os.WriteFile(path, contents, 0o600))
		require.Nil(t, readRecord(t, path), "byte %d is corrupt", index)
		contents[index] ^= 1
	}
}

func TestFileThatOthersCanWriteIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "note")
	require.Nil(t, readRecord(t, path))
	require.NoError(t, os.Symlink(path, path+".link"))
	_, _, err := Open(path + ".link")
	require.Error(t, err)
	require.NoError(t, os.Chmod(path, 0o666))
	_, _, err = Open(path)
	require.ErrorContains(t, err, "mode")
}

func FuzzDecodeRecord(f *testing.F) {
	f.Add([]byte{FormatVersion, 255, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, contents []byte) {
		if record := decodeRecord(contents); record != nil {
			require.Len(t, record, int(contents[1]))
		}
	})
}
