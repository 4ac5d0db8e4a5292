package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/node/monitoring"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/changefile"
)

// restartChain recovers from a backup alone, with an empty change list. All nodes must be stopped.
func (c *cluster) restartChain(backupPath string) {
	c.runCommand("restore", "--config", getConfigurationPath(producers[0]), backupPath)
	require.NoError(c.t, os.RemoveAll(filepath.Join(c.directory, evidenceDirectory)))
	c.writeFile("changes.json", "[]")
	lost := slices.Concat(producers, brokers, gateways)
	c.fenceNodes(lost)
	c.runCommand(formatPlanCommand(lost)...)
	c.applyPlan()
}

// The key of broker-0 changes so late that the restored chain can record the same change again. That of broker-1 does not.
func TestRestoredChainRegainsItsKeyChangesOrSaysSo(t *testing.T) {
	c := createCluster(t)
	c.startAllNodes()
	c.runCommand("backup", "--config", getConfigurationPath("producer-0"), "chain.backup")
	c.replaceKey("broker-0", 10_000)
	c.recordChange("fee.json", 10_000, "--base-fee", "7")
	require.Contains(t, c.runCommand("change", "submit", "fee.json", "--dir", "cluster"), "had that change already")
	listChanges := func() string { return c.runCommand("change", "list", "--json", "--dir", "cluster") }
	publishedChanges := listChanges()
	loseProducers := func(changeCount int) {
		require.Eventually(t, func() bool {
			changes, _ := changefile.Read(filepath.Join(c.getDataPath("gateway-0"), "config-changes.json"))
			return len(changes) == changeCount
		}, waitTimeout, pollPeriod)
		for _, name := range slices.Concat(producers, brokers, gateways[1:]) {
			c.destroyMachine(name)
		}
		c.stopNode("gateway-0")
	}
	loseProducers(2)
	c.restartChain("chain.backup")
	c.waitUntilReady("gateway-0")
	assert.Contains(t, listChanges(), string(chain.SettingBrokerKey), "the gateway is ready only with the key change")
	require.Eventually(t, func() bool { return listChanges() == publishedChanges }, waitTimeout, pollPeriod)

	c.runCommand("backup", "--config", getConfigurationPath("producer-0"), "second.backup")
	height := c.getFinalHeight("gateway-0") + chain.MinNoticeBlockCount + 12
	c.replaceKey("broker-1", height)
	loseProducers(3)
	// Without gateway-0, the chain passes the last block that could record that change.
	require.NoError(t, os.Rename(c.getDataPath("gateway-0"), filepath.Join(c.directory, "gateway-data")))
	c.restartChain("second.backup")
	c.waitUntilFinal(height - chain.MinNoticeBlockCount)
	c.destroyMachine("gateway-0")
	require.NoError(t, os.Rename(filepath.Join(c.directory, "gateway-data"), c.getDataPath("gateway-0")))
	c.startNode("gateway-0")
	c.waitForReport("gateway-0", "reporting the retired key", func(report *monitoring.Report) bool {
		return strings.Contains(report.NotReadyReason, "the chain uses the retired key")
	})
	require.NoError(t, os.Remove(filepath.Join(c.directory, "broker-1.json")))
	c.replaceKey("broker-1", 10_000)
	c.waitUntilReady("gateway-0")
}

func TestSubmitRecordsNoCancelledChangeWithoutItsCancellation(t *testing.T) {
	c := createCluster(t)
	c.startAllNodes()
	c.runCommand("backup", "--config", getConfigurationPath("producer-0"), "chain.backup")
	c.recordChange("mistaken.json", 10_000, "--base-fee", "7")
	height := c.getFinalHeight("gateway-0") + chain.MinNoticeBlockCount + 12
	c.recordChange("cancellation.json", height, "--base-fee", "8")
	c.writeFile("published.json", c.runCommand("change", "list", "--json", "--dir", "cluster"))
	for _, name := range slices.Concat(producers, brokers, gateways) {
		c.destroyMachine(name)
	}
	c.restartChain("chain.backup")
	c.waitUntilFinal(height - chain.MinNoticeBlockCount)
	c.requireRefusal("was cancelled by change 2", "change", "submit", "published.json", "--dir", "cluster")
	assert.Contains(t, c.runCommand("change", "list", "--dir", "cluster"), "the configuration of its genesis")
}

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

	// Neither command needs the node's certificate, which may have expired.
	for _, name := range producers[:2] {
		c.writeFile(filepath.Join("cluster/nodes", name, "node.crt"), "unusable")
	}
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
