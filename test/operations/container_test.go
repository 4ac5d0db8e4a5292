package operations

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// convertToSecretMount lays out a bundle as Kubernetes mounts a secret: links to group-readable files, and no data.
func (c *cluster) convertToSecretMount(name string) {
	bundle := filepath.Dir(c.getDataPath(name))
	require.NoError(c.t, os.RemoveAll(c.getDataPath(name)))
	entries, err := os.ReadDir(bundle)
	require.NoError(c.t, err)
	require.NoError(c.t, os.Mkdir(filepath.Join(bundle, "..data"), 0o750))
	for _, entry := range entries {
		path, target := filepath.Join(bundle, entry.Name()), filepath.Join("..data", entry.Name())
		require.NoError(c.t, os.Rename(path, filepath.Join(bundle, target)))
		require.NoError(c.t, os.Symlink(target, path))
		require.NoError(c.t, os.Chmod(path, 0o440))
	}
}

func TestFirstStartOnEmptyVolumesWithSecretMounts(t *testing.T) {
	c := createCluster(t)
	for _, name := range slices.Concat(producers, brokers, gateways) {
		c.convertToSecretMount(name)
	}
	for _, name := range producers {
		c.runCommand("prepare-first-start", "--config", getConfigurationPath(name))
	}
	c.startAllNodes()
	const receiver = "0x52908400098527886E0F7030069857D2E4169EE7"
	c.runCommand("send", "--dir", "cluster", "--key-file", "funding.key", "--to", receiver, "--value", "1", "--memo", "pays a higher fee")
	// The generated fee account spends what it has just collected.
	c.runCommand("send", "--dir", "cluster", "--key-file", "cluster/fee-account.key", "--to", receiver, "--value", "1")

	c.destroyMachine(producers[0])
	c.requireRefusal("after a lost disk", "prepare-first-start", "--config", getConfigurationPath(producers[0]))

	// With no producer running, only the vote note shows that the chain has run.
	c.stopNode(producers[1])
	c.stopNode(producers[2])
	require.NoError(t, os.RemoveAll(c.getDataPath(producers[1])))
	c.requireRefusal("has voted on this chain", "prepare-first-start", "--config", getConfigurationPath(producers[1]))
	require.NoDirExists(t, c.getDataPath(producers[1]))
}
