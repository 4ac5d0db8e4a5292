package entrystore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

func TestReadReturnsWhatOpenDoesAndCreatesNothing(t *testing.T) {
	directory, options := filepath.Join(t.TempDir(), "entries"), getTestOptions()
	contents, err := Read(directory, options.Logger)
	require.NoError(t, err)
	require.Equal(t, &Contents{}, contents)
	require.NoDirExists(t, directory)

	store, _ := openStore(t, directory, options)
	for block := range uint64(40) {
		waitForSpares(t, store)
		require.NoError(t, store.Write([]*chain.Entry{newEntry(block, 5000)}, []byte{byte(block)}))
	}
	contents, err = Read(directory, options.Logger)
	require.NoError(t, err)
	require.NoError(t, store.Close())
	require.Len(t, contents.Entries, 40)
	require.Equal(t, readContents(t, directory), contents)

	require.NoError(t, os.Remove(store.getSegmentPath(2)))
	segments := listSegments(t, directory)
	contents, err = Read(directory, options.Logger)
	require.NoError(t, err)
	require.True(t, contents.IsDamaged)
	require.Equal(t, segments, listSegments(t, directory))
}
