package operations

import (
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/node/monitoring"
)

func TestGracefulStopOfTheLeaderAndOfAGateway(t *testing.T) {
	c, load := startClusterUnderLoad(t)
	leader := c.waitForNextLeader()
	c.stopNode(leader)
	assert.Regexp(t, `msg="role changed".* role=follower reason="shutting down`, c.readFile(leader+".log"))
	c.stopNode("gateway-2")
	load.finish()
	assert.Zero(t, c.waitForReport("gateway-0", "running", func(*monitoring.Report) bool { return true }).Gateway.VoidCount)
}

func TestBlockedStandardErrorStallsNoNode(t *testing.T) {
	c := createCluster(t)
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	require.NoError(t, writer.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
	_, err = writer.Write(make([]byte, 16<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded, "the pipe must be full")

	for _, node := range c.topology.ListNodes() {
		c.startProcessWithLog(node.String(), writer, node.Role.String(), "--config", getConfigurationPath(node.String()))
	}
	for _, name := range gateways {
		c.waitUntilReady(name)
	}
	load := c.startLoad(gateways...)
	c.stopNode(c.waitForNextLeader())
	load.finish()
}

func TestRollingRestart(t *testing.T) {
	c, load := startClusterUnderLoad(t)
	for _, name := range slices.Concat(brokers, gateways, producers) {
		c.restartNode(name)
	}
	// The restart has finished the first block file, which no request reads any more.
	c.requireRepairOfAFlippedByte("producer-0")
	load.finish()
}

func TestAddAndRemoveAGateway(t *testing.T) {
	c, load := startClusterUnderLoad(t)
	port := c.allocatePorts()
	c.runCommand("init", "add-gateway", "--host", "127.0.0.1", "--listen-host", "127.0.0.1",
		"--rpc-port", strconv.Itoa(port), "--metrics-port", strconv.Itoa(port+1), "--admin-port", strconv.Itoa(port+2))
	c.reloadTopology()
	c.startNode("gateway-3")
	c.waitUntilReady("gateway-3")
	assert.Equal(t, c.getBlockHash("gateway-0", "", 1), c.getBlockHash("gateway-3", "", 1))

	// With two gateways left, the added one must carry the log.
	c.stopNode("gateway-1")
	c.stopNode("gateway-2")
	c.waitForReport("producer-0", "appending through gateway-3", func(report *monitoring.Report) bool {
		return slices.ContainsFunc(report.Producer.LogGateways, func(active monitoring.LogGateway) bool {
			return active.Name == "gateway-3" && active.IsClosed
		})
	})

	for _, name := range slices.Concat(brokers, producers) {
		c.addConfigurationLine(name, `allowed_gateways = ["gateway-0", "gateway-3"]`)
		c.restartNode(name)
	}
	c.startNode("gateway-2")
	require.Eventually(t, func() bool {
		return regexp.MustCompile(`refused a connection.*gateway-2`).MatchString(c.readFile("producer-0.log"))
	}, waitTimeout, pollPeriod, "producer-0 must refuse the removed gateway")
	c.stopNode("gateway-2")
	c.runCommand("init", "remove-gateway", "gateway-1")
	c.runCommand("init", "remove-gateway", "gateway-2")
	assert.Contains(t, c.runCommand("status", "--dir", "cluster"), " of 10 nodes are ready")
	load.finish()
}

func TestReplaceTheMachinesOfABrokerAndAProducer(t *testing.T) {
	c, load := startClusterUnderLoad(t)
	leader := c.waitForNextLeader()
	c.destroyMachine("broker-0")
	c.destroyMachine(leader)
	c.waitForFinalBlocks("gateway-0", 2)
	for _, name := range []string{"broker-0", leader} {
		c.startNode(name)
		c.waitUntilReady(name)
	}
	require.Zero(t, c.getMetric(leader, "zanzibar_producer_missing_blocks"), "a ready producer holds the history")

	// Both quorums now need the replacements.
	c.stopNode("broker-1")
	c.stopNode("broker-2")
	c.stopNode(producers[(slices.Index(producers, leader)+1)%len(producers)])
	c.waitForFinalBlocks(leader, 2)
	load.waitForConfirmations("gateway-0")
	assert.Equal(t, c.getBlockHash("gateway-0", "", 1), c.getBlockHash(leader, "", 1))
	load.finish()
}

func (c *cluster) getCertificateExpiry(name string) float64 {
	return c.getMetric(name, "zanzibar_transport_certificate_expiry_timestamp_seconds")
}

func (c *cluster) getMetric(name, metricName string) float64 {
	response, err := httpClient.Get(c.getMonitoringURL(name) + "/metrics")
	require.NoError(c.t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	match := regexp.MustCompile(`(?m)^` + metricName + ` (.*)$`).FindSubmatch(metrics)
	require.NotNil(c.t, match)
	value, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(c.t, err)
	return value
}

func TestRenewCertificates(t *testing.T) {
	c, load := startClusterUnderLoad(t)
	expiries := map[string]float64{}
	for _, name := range slices.Concat(producers, brokers, gateways) {
		expiries[name] = c.getCertificateExpiry(name)
	}
	c.writeFile("cluster/topology.toml", strings.Replace(c.readFile("cluster/topology.toml"), "validity_days = 365", "validity_days = 730", 1))
	c.runCommand("init", "renew")
	for name, expiry := range expiries {
		assert.GreaterOrEqual(t, c.getCertificateExpiry(name), expiry+(365*24*time.Hour).Seconds(), name)
	}
	// The new connections of these nodes use the renewed certificates at both ends.
	for _, name := range []string{"broker-0", "gateway-1", "producer-1"} {
		c.restartNode(name)
	}
	load.finish()
}

func TestOnlineBackupAndRestore(t *testing.T) {
	c, load := startClusterUnderLoad(t)
	c.waitForFinalBlocks("producer-0", 2)
	backup := []string{"backup", "--config", getConfigurationPath(c.waitForNextLeader()), "chain.backup"}
	c.runCommand(backup...)
	c.requireRefusal("already exists", backup...)

	restore := func(path string) []string {
		return []string{"restore", "--config", getConfigurationPath("producer-2"), path}
	}
	c.requireRefusal("in use by another process", restore("chain.backup")...)
	c.stopNode("producer-2")
	c.requireRefusal("already holds data", restore("chain.backup")...)
	c.requireRefusal("not running", "backup", "--config", getConfigurationPath("producer-2"), "stopped.backup")
	assert.NoFileExists(t, filepath.Join(c.directory, "stopped.backup"))
	require.NoError(t, os.RemoveAll(c.getDataPath("producer-2")))
	contents := c.readFile("chain.backup")
	c.writeFile("truncated.backup", contents[:len(contents)/2])
	c.requireRefusal("invalid backup", restore("truncated.backup")...)

	restoredHeight := regexp.MustCompile(`at block ([1-9]\d*)`).FindStringSubmatch(c.runCommand(restore("chain.backup")...))
	require.NotNil(t, restoredHeight)
	c.startNode("producer-2")
	c.waitUntilReady("producer-2")
	assert.Regexp(t, `msg="restored state".* snapshot=`+restoredHeight[1]+" ", c.readFile("producer-2.log"))

	// The quorum now needs the restored producer.
	c.stopNode("producer-0")
	c.waitForFinalBlocks("producer-2", 2)
	load.finish()
}

func TestRetentionDeletesBlocksAndALateProducerReturns(t *testing.T) {
	const retentionBlocks = 5
	c := createCluster(t)
	for _, name := range producers {
		c.addConfigurationLine(name, "retention_blocks = "+strconv.Itoa(retentionBlocks))
	}
	c.startAllNodes()
	load := c.startLoad(gateways...)
	listFirstBlockFiles := func() []string {
		paths, err := filepath.Glob(filepath.Join(c.getDataPath("producer-0"), "archive/blocks/000000000001-*"))
		require.NoError(t, err)
		return paths
	}
	pruned := c.getRecentPayment("producer-0")
	// A block file ends after 1,024 blocks or at a stop.
	c.restartNode("producer-0")
	require.NotEmpty(t, listFirstBlockFiles())
	stoppedHeight := c.getFinalHeight("producer-2")
	c.stopNode("producer-2")

	// A block stays on disk until two snapshots are newer. Each backup saves one.
	for _, path := range []string{"first.backup", "second.backup"} {
		c.waitForFinalBlocks("producer-0", retentionBlocks-1)
		c.runCommand("backup", "--config", getConfigurationPath("producer-0"), path)
	}
	require.Eventually(t, func() bool { return len(listFirstBlockFiles()) == 0 }, waitTimeout, pollPeriod, "the first block file must be deleted")

	c.startNode("producer-2")
	c.waitUntilReady("producer-2")
	assert.Contains(t, c.readFile("producer-2.log"), "downloaded snapshot")
	_, err := c.fetchBlockHash("producer-2", "", stoppedHeight+1)
	require.ErrorContains(t, err, "pruned")
	// A restart empties the gateway's own cache of payments.
	c.restartNode("gateway-2")
	for _, name := range []string{"producer-2", "gateway-2"} {
		c.requirePrunedAnswers(name, pruned)
	}
	statement := []string{"statement", c.topology.Genesis.FeeAccount.Hex(), "--url", c.getRPCURL("gateway-2")}
	c.requireRefusal("needs pruned history", statement...)
	assert.Contains(t, c.runCommand(append(statement, "--from-block", strconv.FormatUint(c.getFinalHeight("gateway-2"), 10))...), "\nclosing,")

	// The quorum now needs the late producer.
	c.stopNode("producer-1")
	c.waitForFinalBlocks("producer-2", 2)
	load.finish()
}
