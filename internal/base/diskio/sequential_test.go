package diskio

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadAheadReturnsFilesOfAnySize(t *testing.T) {
	contents := make([]byte, (sequentialChunkCount+1)*BulkChunkBytes+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(contents)
	for _, size := range []int{0, 1, BulkChunkBytes, len(contents) - 1, len(contents)} {
		path := filepath.Join(t.TempDir(), "file")
		require.NoError(t, os.WriteFile(path, contents[:size], FileMode))
		reader, err := openReadAhead(path, int64(size))
		require.NoError(t, err)
		actual, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.True(t, bytes.Equal(contents[:size], actual), "size %d", size)
		require.NoError(t, reader.Close())
	}
}
