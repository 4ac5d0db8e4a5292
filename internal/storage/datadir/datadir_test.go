package datadir

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

var (
	node        = wire.Producer(1)
	genesisHash = common.Hash{1}
)

func readInitialized(t *testing.T, path string) bool {
	directory, err := Open(path, node, genesisHash)
	require.NoError(t, err)
	defer directory.Close()
	return directory.IsInitialized()
}

func TestOpenCreatesAPrivateUninitializedDirectory(t *testing.T) {
	path := filepath.Join(t.TempDir(), "nodes", "producer-1")
	require.False(t, readInitialized(t, path))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o700), info.Mode().Perm())
}

func TestInitializedUntilInvalidated(t *testing.T) {
	path := t.TempDir()
	require.NoError(t, Initialize(path, node, genesisHash))
	require.True(t, readInitialized(t, path))

	directory, err := Open(path, node, genesisHash)
	require.NoError(t, err)
	require.NoError(t, directory.Invalidate())
	require.NoError(t, directory.Invalidate())
	require.NoError(t, os.Mkdir(directory.EntriesPath(), 0o700))
	require.NoError(t, directory.Close())
	require.False(t, readInitialized(t, path))

	require.ErrorIs(t, Initialize(path, node, genesisHash), ErrNotEmpty)
	require.False(t, readInitialized(t, path))
}

func TestOpenRefuses(t *testing.T) {
	path := t.TempDir()
	directory, err := Open(path, node, genesisHash)
	require.NoError(t, err)
	_, err = Open(path, node, genesisHash)
	require.ErrorIs(t, err, ErrInUse)
	require.NoError(t, directory.Close())

	_, err = Open(path, wire.Broker(1), genesisHash)
	require.ErrorIs(t, err, ErrOtherNode)
	require.ErrorContains(t, err, "producer-1, expected broker-1")
	_, err = Open(path, node, common.Hash{2})
	require.ErrorIs(t, err, ErrOtherChain)

	identityPath := filepath.Join(path, identityName)
	require.NoError(t, os.WriteFile(identityPath, []byte(`{"formatVersion": 4, "node": 7}`), 0o600))
	_, err = Open(path, node, genesisHash)
	require.ErrorIs(t, err, ErrNewerFormat)

	require.NoError(t, os.WriteFile(identityPath, []byte(`{"formatVer`), 0o600))
	_, err = Open(path, node, genesisHash)
	require.ErrorContains(t, err, "identity.json is corrupt")
}

func TestDirectoryOfAnUpgradedNodeHasAVersionThatEarlierReleasesRefuse(t *testing.T) {
	for upgraded, releasedVersion := range map[wire.NodeID]uint64{node: 2, wire.Broker(1): 1, wire.Gateway(1): 1} {
		path := t.TempDir()
		require.NoError(t, Initialize(path, upgraded, genesisHash))
		identityPath := filepath.Join(path, identityName)
		released, err := json.Marshal(identity{releasedVersion, upgraded.String(), genesisHash})
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(identityPath, released, 0o600))
		directory, err := Open(path, upgraded, genesisHash)
		require.NoError(t, err)
		contents, err := os.ReadFile(identityPath)
		require.NoError(t, err)
		require.Equal(t, released, contents, "a command that refuses must change nothing")
		require.NoError(t, directory.RaiseVersion())
		require.True(t, directory.IsInitialized())
		require.NoError(t, directory.Close())
		contents, err = os.ReadFile(identityPath)
		require.NoError(t, err)
		require.Contains(t, string(contents), `"formatVersion":3`)
	}
}

func TestOpenLeavesAnEmptyDirectoryToEarlierReleases(t *testing.T) {
	path := t.TempDir()
	identityPath := filepath.Join(path, identityName)
	requireVersion := func(expected string) {
		t.Helper()
		contents, err := os.ReadFile(identityPath)
		require.NoError(t, err)
		require.Contains(t, string(contents), `"formatVersion":`+expected)
	}
	directory, err := Open(path, node, genesisHash)
	require.NoError(t, err)
	requireVersion("1")
	require.NoError(t, directory.RaiseVersion())
	requireVersion("3")
	require.NoError(t, os.Mkdir(directory.ArchivePath(), 0o700))
	require.NoError(t, directory.Close())

	// An archive whose identity was deleted may have files of this release.
	require.NoError(t, os.Remove(identityPath))
	directory, err = Open(path, node, genesisHash)
	require.NoError(t, err)
	requireVersion("3")
	require.NoError(t, directory.Close())
}
