package backup

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

func encodeBackup(t testing.TB, fileName string) []byte {
	var stream bytes.Buffer
	writer, err := NewWriter(&stream, common.Hash{}, 0)
	require.NoError(t, err)
	require.NoError(t, writer.AddContents(fileName, 1, bytes.NewReader([]byte{1})))
	require.NoError(t, writer.Finish())
	return stream.Bytes()
}

func TestRestoreRefusesUnexpectedNames(t *testing.T) {
	for _, name := range []string{"../identity.json", "blocks/../../initialized", "blocks/..", "blocks/a/b", "blocks", "entries/1"} {
		_, err := Restore(bytes.NewReader(encodeBackup(t, name)), filepath.Join(t.TempDir(), "data"), wire.Producer(0), common.Hash{})
		require.ErrorIs(t, err, ErrInvalid, name)
	}
}

func FuzzRestoreBackup(f *testing.F) {
	f.Add(encodeBackup(f, "blocks/file"))
	f.Fuzz(func(t *testing.T, stream []byte) {
		path := t.TempDir()
		_, err := Restore(bytes.NewReader(stream), path, wire.Producer(0), common.Hash{})
		archives, _ := filepath.Glob(filepath.Join(path, "archive*"))
		require.Equal(t, err == nil, len(archives) == 1)
	})
}
