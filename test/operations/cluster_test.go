// Package operations runs the procedures of docs/operations.md on clusters that "zanzibar init" wrote,
// under load, and checks each run's history against the five promises.
package operations

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/node/monitoring"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
	"github.com/zamora-pay/zanzibar/internal/tools/provision"
)

const (
	waitTimeout = time.Minute
	pollPeriod  = 50 * time.Millisecond
	// portsPerNode are the cluster, RPC, metrics and admin ports.
	portsPerNode = 4
	// cpusPerCluster keeps parallel tests from disturbing each other's block gaps.
	cpusPerCluster = 8
)

var (
	producers    = []string{"producer-0", "producer-1", "producer-2"}
	brokers      = []string{"broker-0", "broker-1", "broker-2", "broker-3", "broker-4"}
	gateways     = []string{"gateway-0", "gateway-1", "gateway-2"}
	clusterSlots = make(chan struct{}, max(1, runtime.NumCPU()/cpusPerCluster))
	httpClient   = &http.Client{Timeout: 5 * time.Second}
)

// cluster is a deployment on loopback, whose nodes run from their bundles.
type cluster struct {
	t          *testing.T
	executable string
	// directory is the working directory of all commands. The deployment is in its subdirectory "cluster".
	directory string
	nextPort  int
	topology  *provision.Topology
	producers []string
	processes map[string]*exec.Cmd
}

// createCluster runs "zanzibar init". It starts no node. genesisLines are added to the topology's [genesis] table.
func createCluster(t *testing.T, genesisLines ...string) *cluster {
	return createClusterWith(t, devnettest.BuildExecutable(t), genesisLines...)
}

// createClusterWith is createCluster with the program at the path executable.
func createClusterWith(t *testing.T, executable string, genesisLines ...string) *cluster {
	return createClusterOfSize(t, executable, len(producers), genesisLines...)
}

// createClusterOfSize is createClusterWith for producerCount producers.
func createClusterOfSize(t *testing.T, executable string, producerCount int, genesisLines ...string) *cluster {
	t.Parallel()
	clusterSlots <- struct{}{}
	t.Cleanup(func() { <-clusterSlots })
	c := &cluster{
		t: t, executable: executable, directory: t.TempDir(),
		nextPort: devnettest.ReservePortRange(t), processes: map[string]*exec.Cmd{},
	}
	for index := range producerCount {
		c.producers = append(c.producers, fmt.Sprint("producer-", index))
	}
	devnettest.RemoveVoteNotesAtCleanup(t, filepath.Join(c.directory, "cluster"))
	t.Cleanup(c.tearDown)
	topology := "[genesis]\nchain_id = 7701\n" + strings.Join(genesisLines, "\n") + "\n"
	for _, names := range [][]string{c.producers, brokers, gateways} {
		for _, name := range names {
			port := c.allocatePorts()
			topology += fmt.Sprintf("[[%s]]\nhost = '127.0.0.1'\nlisten_host = '127.0.0.1'\nports = { cluster = %d, rpc = %d, metrics = %d, admin = %d }\n",
				c.parseName(name).Role, port, port+1, port+2, port+3)
		}
	}
	key, err := crypto.GenerateKey()
	require.NoError(t, err)
	c.writeFile("topology.toml", topology)
	c.writeFile("funding.key", hexutil.Encode(crypto.FromECDSA(key)))
	c.writeFile("balances.csv", fmt.Sprintf("address,balance\n%s,1%s\n", crypto.PubkeyToAddress(key.PublicKey), strings.Repeat("0", 30)))
	c.runCommand("init", "--topology", "topology.toml", "--alloc", "balances.csv")
	// An earlier release has no such command.
	if executable != os.Getenv(previousExecutableVariable) {
		c.runCommand("init", "set-access", "public")
	}
	c.reloadTopology()
	return c
}

// startClusterUnderLoad returns a running cluster. The load must be finished.
func startClusterUnderLoad(t *testing.T) (*cluster, *load) {
	c := createCluster(t)
	c.startAllNodes()
	return c, c.startLoad(gateways...)
}

func (c *cluster) tearDown() {
	for name := range c.processes {
		c.killNode(name)
	}
	paths, _ := filepath.Glob(filepath.Join(c.directory, "*.log"))
	devnettest.CheckLogs(c.t, paths)
}

func (c *cluster) allocatePorts() (firstPort int) {
	c.nextPort += portsPerNode
	return c.nextPort - portsPerNode
}

func (c *cluster) reloadTopology() {
	var err error
	c.topology, err = provision.ReadTopology(filepath.Join(c.directory, "cluster", provision.TopologyName))
	require.NoError(c.t, err)
}

func (c *cluster) parseName(name string) wire.NodeID {
	node, err := wire.ParseNodeID(name)
	require.NoError(c.t, err)
	return node
}

func (c *cluster) readFile(path string) string {
	contents, err := os.ReadFile(filepath.Join(c.directory, path))
	require.NoError(c.t, err)
	return string(contents)
}

func (c *cluster) writeFile(path, contents string) {
	require.NoError(c.t, os.WriteFile(filepath.Join(c.directory, path), []byte(contents), 0o600))
}

func getConfigurationPath(name string) string {
	return filepath.Join("cluster/nodes", name, "node.toml")
}

func (c *cluster) getDataPath(name string) string {
	return filepath.Join(c.directory, "cluster/nodes", name, "data")
}

// addConfigurationLine adds a top-level field, which takes effect at the node's next start.
func (c *cluster) addConfigurationLine(name, line string) {
	c.writeFile(getConfigurationPath(name), line+"\n"+c.readFile(getConfigurationPath(name)))
}

func (c *cluster) getRPCURL(name string) string {
	return fmt.Sprintf("http://127.0.0.1:%d", c.topology.GetMachine(c.parseName(name)).Ports.RPC)
}

func (c *cluster) getMonitoringURL(name string) string {
	return fmt.Sprintf("http://127.0.0.1:%d", c.topology.GetMachine(c.parseName(name)).Ports.Metrics)
}

func (c *cluster) newCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(c.executable, arguments...)
	command.Dir = c.directory
	return command
}

func (c *cluster) runCommand(arguments ...string) string {
	c.t.Helper()
	output, err := c.newCommand(arguments...).CombinedOutput()
	require.NoError(c.t, err, "%s", output)
	return string(output)
}

func (c *cluster) requireRefusal(expectedText string, arguments ...string) {
	c.t.Helper()
	output, err := c.newCommand(arguments...).CombinedOutput()
	require.Error(c.t, err, "%s", output)
	require.Contains(c.t, string(output), expectedText)
}

// startProcess runs the program in the background, with its output appended to NAME.log.
func (c *cluster) startProcess(name string, arguments ...string) {
	log, err := os.OpenFile(filepath.Join(c.directory, name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	require.NoError(c.t, err)
	defer log.Close()
	c.startProcessWithLog(name, log, arguments...)
}

func (c *cluster) startProcessWithLog(name string, log *os.File, arguments ...string) {
	command := c.newCommand(arguments...)
	command.Stdout, command.Stderr = log, log
	require.NoError(c.t, command.Start())
	c.processes[name] = command
}

// signalProcess sends signal and returns the result of the process, which is killed if it does not exit.
func (c *cluster) signalProcess(name string, signal os.Signal) error {
	command := c.processes[name]
	delete(c.processes, name)
	_ = command.Process.Signal(signal) // Wait reports a process that has already exited.
	timer := time.AfterFunc(2*waitTimeout, func() { _ = command.Process.Kill() })
	defer timer.Stop()
	return command.Wait()
}

func (c *cluster) startNode(name string) {
	c.startProcess(name, c.parseName(name).Role.String(), "--config", getConfigurationPath(name))
}

func (c *cluster) stopNode(name string) {
	c.t.Helper()
	require.NoError(c.t, c.signalProcess(name, syscall.SIGTERM), name)
}

// killNode kills a node if it runs.
func (c *cluster) killNode(name string) {
	if c.processes[name] != nil {
		_ = c.signalProcess(name, syscall.SIGKILL)
	}
}

// destroyMachine kills a node and deletes its data directory.
func (c *cluster) destroyMachine(name string) {
	c.killNode(name)
	require.NoError(c.t, os.RemoveAll(c.getDataPath(name)))
}

func (c *cluster) restartNode(name string) {
	c.t.Helper()
	c.stopNode(name)
	c.startNode(name)
	c.waitUntilReady(name)
}

func (c *cluster) startAllNodes() {
	for _, node := range c.topology.ListNodes() {
		c.startNode(node.String())
	}
	for _, node := range c.topology.ListNodes() {
		c.waitUntilReady(node.String())
	}
}

func (c *cluster) fetchReport(name string) (*monitoring.Report, error) {
	response, err := httpClient.Get(c.getMonitoringURL(name) + "/status/node")
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	report := new(monitoring.Report)
	return report, json.NewDecoder(response.Body).Decode(report)
}

// waitForReport returns the first report that meets condition. It skips those of a node whose event loops do not all run.
func (c *cluster) waitForReport(name, description string, condition func(*monitoring.Report) bool) *monitoring.Report {
	c.t.Helper()
	role := c.parseName(name).Role
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(pollPeriod) {
		report, err := c.fetchReport(name)
		isRunning := err == nil && (report.Broker != nil || report.Gateway != nil) && (role != wire.RoleProducer || report.Producer != nil)
		if isRunning && condition(report) {
			return report
		}
		if time.Now().After(deadline) {
			encoded, _ := json.Marshal(report)
			c.t.Fatalf("%s is not %s after %s: error %v, report %.1500s", name, description, waitTimeout, err, encoded)
		}
	}
}

// waitUntilReady waits for /readyz, as the rolling restart of docs/operations.md does.
func (c *cluster) waitUntilReady(name string) {
	c.t.Helper()
	c.waitForReport(name, "ready", func(report *monitoring.Report) bool { return report.NotReadyReason == "" })
}

func (c *cluster) getFinalHeight(name string) uint64 {
	return c.waitForReport(name, "running", func(*monitoring.Report) bool { return true }).Gateway.FinalHeight
}

// waitForFinalBlocks waits until a node has blockCount more final blocks.
func (c *cluster) waitForFinalBlocks(name string, blockCount uint64) {
	c.t.Helper()
	height := c.getFinalHeight(name) + blockCount
	c.waitForReport(name, fmt.Sprint("at final height ", height), func(report *monitoring.Report) bool { return report.Gateway.FinalHeight >= height })
}

// waitUntilLeading waits for the start of a turn of a producer.
func (c *cluster) waitUntilLeading(name string) {
	c.t.Helper()
	c.waitForReport(name, "leading", func(report *monitoring.Report) bool { return report.Producer.Role == "leader" })
}

// waitForNextLeader returns the producer that has just begun its turn.
func (c *cluster) waitForNextLeader() string {
	c.t.Helper()
	turn := (c.getFinalHeight(producers[0])+1)/c.topology.Genesis.TurnLength + 1
	leader := producers[turn%uint64(len(producers))]
	c.waitUntilLeading(leader)
	return leader
}

// fetchBlockHash returns the hash of the block at height. path is "" or "/provisional".
func (c *cluster) fetchBlockHash(name, path string, height uint64) (string, error) {
	client, err := rpc.DialOptions(c.t.Context(), c.getRPCURL(name)+path, rpc.WithHTTPClient(httpClient))
	require.NoError(c.t, err)
	defer client.Close()
	var block struct{ Hash string }
	if err := client.Call(&block, "eth_getBlockByNumber", hexutil.Uint64(height), false); err != nil {
		return "", err
	}
	require.NotEmpty(c.t, block.Hash, "%s has no block %d", name, height)
	return block.Hash, nil
}

func (c *cluster) getBlockHash(name, path string, height uint64) string {
	c.t.Helper()
	hash, err := c.fetchBlockHash(name, path, height)
	require.NoError(c.t, err)
	return hash
}
