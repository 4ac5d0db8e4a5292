package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/node/monitoring"
)

func TestBackupOfAProducerWithoutAQuorumNeedsForce(t *testing.T) {
	c := createCluster(t)
	for _, name := range producers {
		c.startNode(name)
	}
	c.waitForFinalBlocks("producer-0", 2)
	c.stopNode("producer-1")
	c.stopNode("producer-2")
	solo := c.waitForReport("producer-0", "sealing solo", func(report *monitoring.Report) bool {
		return report.Gateway.SealedHeight >= report.Gateway.FinalHeight+2
	})
	backup := []string{"backup", "--config", getConfigurationPath("producer-0"), "chain.backup"}
	c.requireRefusal("may lack the newest final blocks", backup...)
	assert.NoFileExists(t, filepath.Join(c.directory, "chain.backup"))

	output := c.runCommand(append(backup, "--force")...)
	assert.Contains(t, output, "Warning: the producer may lack the newest final blocks")
	heightText := fmt.Sprintf("at block %d.", solo.Gateway.FinalHeight)
	assert.Contains(t, output, heightText)
	require.NoError(t, os.RemoveAll(c.getDataPath("producer-1")))
	assert.Contains(t, c.runCommand("restore", "--config", getConfigurationPath("producer-1"), "chain.backup"), heightText)
}

func TestRestoreEndsAtItsFirstInterrupt(t *testing.T) {
	c := createCluster(t)
	path := filepath.Join(c.directory, "chain.backup")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	c.startProcess("restore", "restore", "--config", getConfigurationPath("producer-0"), path)
	// This returns once the command has opened the pipe, which then stays empty.
	pipe, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer pipe.Close()
	require.EqualError(t, c.signalProcess("restore", os.Interrupt), "exit status 1")
	assert.Contains(t, c.readFile("restore.log"), "interrupt")
}
