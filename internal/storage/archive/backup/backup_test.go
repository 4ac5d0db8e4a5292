package backup

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

var genesis = chainfixture.NewNetwork(1).Genesis

func encodeBackup(t testing.TB, fileName string) []byte {
	var stream bytes.Buffer
	writer, err := NewWriter(&stream, genesis.ComputeHash(), 0)
	require.NoError(t, err)
	require.NoError(t, writer.addJSON(fileName, 1))
	require.NoError(t, writer.Finish())
	return stream.Bytes()
}

func listArchives(path string) []string {
	archives, _ := filepath.Glob(filepath.Join(path, "archive*"))
	return archives
}

func TestRestoreRefusesUnexpectedNames(t *testing.T) {
	for _, name := range []string{"../identity.json", "blocks/../../initialized", "blocks/..", "blocks/a/b", "blocks", "entries/1"} {
		_, err := Restore(t.Context(), bytes.NewReader(encodeBackup(t, name)), filepath.Join(t.TempDir(), "data"), wire.Producer(0), genesis)
		require.ErrorIs(t, err, ErrInvalid, name)
	}
}

func TestCanceledRestoreLeavesNoArchive(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	path := t.TempDir()
	reader := io.TeeReader(bytes.NewReader(encodeBackup(t, "blocks/file")), diskio.WriterFunc(func(data []byte) (int, error) {
		cancel()
		return len(data), nil
	}))
	_, err := Restore(ctx, reader, path, wire.Producer(0), genesis)
	require.ErrorIs(t, err, context.Canceled)
	require.Empty(t, listArchives(path))
}

func TestStartDeletesTheFilesOfAKilledRestore(t *testing.T) {
	path := t.TempDir()
	require.NoError(t, os.MkdirAll(filepath.Join(path, "archive.restoring", datadir.BlocksName), diskio.DirectoryMode))
	directory, err := datadir.Open(path, wire.Producer(0), genesis.ComputeHash())
	require.NoError(t, err)
	require.NoError(t, directory.Close())
	require.Empty(t, listArchives(path))
}

func FuzzRestoreBackup(f *testing.F) {
	f.Add(encodeBackup(f, "blocks/file"))
	f.Fuzz(func(t *testing.T, stream []byte) {
		path := t.TempDir()
		_, err := Restore(t.Context(), bytes.NewReader(stream), path, wire.Producer(0), genesis)
		require.Equal(t, err == nil, len(listArchives(path)) == 1)
	})
}
