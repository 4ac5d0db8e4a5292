package compatibility

import (
	"archive/tar"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

// The greatest versions that the releases in testdata open. They cannot decode all that this build stores.
const (
	releasedDirectoryVersion = 2
	releasedBackupVersion    = 3
)

func readFormatVersion(t *testing.T, reader io.Reader) int {
	var file struct{ FormatVersion int }
	require.NoError(t, json.NewDecoder(reader).Decode(&file))
	return file.FormatVersion
}

func openFile(t *testing.T, path string) *os.File {
	file, err := os.Open(path)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, file.Close()) })
	return file
}

// checkVersionsAreRaised requires that those releases refuse each data directory of cluster, and a new backup.
func checkVersionsAreRaised(t *testing.T, cluster *devnettest.Devnet) {
	for _, node := range cluster.ReadManifest().Nodes {
		identity := openFile(t, filepath.Join(node.DataDirectory, "identity.json"))
		assert.Greater(t, readFormatVersion(t, identity), releasedDirectoryVersion, node.Name)
	}
	backupPath := filepath.Join(t.TempDir(), backupName)
	runCommand(t, cluster, "backup", "--config", cluster.GetNode("producer-0").ConfigFile, backupPath)
	backup := tar.NewReader(openFile(t, backupPath))
	_, err := backup.Next()
	require.NoError(t, err)
	assert.Greater(t, readFormatVersion(t, backup), releasedBackupVersion)
}
