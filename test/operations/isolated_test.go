package operations

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// startIsolatedClusterUnderLoad is startClusterUnderLoad for a test that bounds a pause. Each node has a disk of its own
// in a deployment, but here all share one with other tests, whose writes can delay every fsync at once by over 600 ms.
// So the nodes keep their data and their logs in memory.
func startIsolatedClusterUnderLoad(t *testing.T) (*cluster, *load) {
	memoryDirectory, err := os.MkdirTemp("/dev/shm", "zanzibar-test-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(memoryDirectory)) })
	c := createCluster(t)
	for _, node := range c.topology.ListNodes() {
		name := node.String()
		dataPath := filepath.Join(memoryDirectory, name)
		require.NoError(t, os.CopyFS(dataPath, os.DirFS(c.getDataPath(name))))
		require.NoError(t, os.RemoveAll(c.getDataPath(name)))
		require.NoError(t, os.Symlink(dataPath, c.getDataPath(name)))
		require.NoError(t, os.Symlink(dataPath+".log", filepath.Join(c.directory, name+".log")))
	}
	c.startAllNodes()
	return c, c.startLoad(gateways...)
}
