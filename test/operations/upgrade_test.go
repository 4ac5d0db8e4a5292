package operations

import (
	"encoding/json"
	"fmt"
	"math/big"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/node/monitoring"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/tools/bench/report"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

// previousExecutableVariable names an environment variable with the path of the release to upgrade from.
const previousExecutableVariable = "ZANZIBAR_TEST_PREVIOUS_EXECUTABLE"

// machineStubs replaces the commands with which deploy/functions.sh reaches a machine. Each host is named after its
// node, and is the directory machines/NAME. The test's server at SERVICE_URL stands in for systemd and the metrics ports.
const machineStubs = `
export no_proxy=127.0.0.1
update_reserve() { :; }
ssh() { (cd "machines/$1" && command=${2//\/usr\/local\/bin/.} && eval "${command//\/var\/lib\/zanzibar/../../cluster/nodes}"); }
sudo() { if [[ $1 == -u ]]; then shift 2; fi; "$@"; }
systemctl() { command curl -fsS -X POST "$SERVICE_URL/$1/${2#zanzibar-}"; }
curl() { local url=${*: -1}; url=${url#http://}; command curl "${@:1:$#-1}" "$SERVICE_URL/${url%%:*}/${url#*/}"; }
`

// buildPreviousExecutable returns this program with an older message version than it speaks, unless the environment names a release.
func buildPreviousExecutable(t *testing.T) string {
	if path := os.Getenv(previousExecutableVariable); path != "" {
		return path
	}
	return buildWithMessageVersions(t, wire.MinFormatVersion-1, wire.MinFormatVersion-1)
}

// buildWithMessageVersions returns this program with another range of message versions.
func buildWithMessageVersions(t *testing.T, minVersion, maxVersion int) string {
	const sources = "internal/protocol/wire/codec.go"
	return devnettest.BuildPatchedExecutable(t, "patched",
		devnettest.Patch{Files: sources, Pattern: `(MinFormatVersion += )\d+`, Text: fmt.Sprint("${1}", minVersion)},
		devnettest.Patch{Files: sources, Pattern: `(\bFormatVersion += )\d+`, Text: fmt.Sprint("${1}", maxVersion)})
}

// serveMachines returns the SERVICE_URL of machineStubs. mutex guards c.processes and c.executable.
func (c *cluster) serveMachines(mutex *sync.Mutex) string {
	mux := http.NewServeMux()
	var gatewaysStoppedAt time.Time
	startInstalledProgram := func(name string) {
		workstationExecutable := c.executable
		c.executable = filepath.Join(c.directory, "machines", name, "zanzibar")
		c.startNode(name)
		c.executable = workstationExecutable
	}
	mux.HandleFunc("POST /start/{name}", func(_ http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		startInstalledProgram(request.PathValue("name"))
	})
	mux.HandleFunc("POST /restart/{name}", func(_ http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		assert.NoError(c.t, c.signalProcess(request.PathValue("name"), syscall.SIGTERM))
		startInstalledProgram(request.PathValue("name"))
	})
	mux.HandleFunc("POST /stop/{name}", func(_ http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		command := c.processes[request.PathValue("name")]
		delete(c.processes, request.PathValue("name"))
		if slices.Contains(producers, request.PathValue("name")) {
			assert.Greater(c.t, time.Since(gatewaysStoppedAt), 2*time.Second, "an earlier release stores the acks of a block only once it is final")
		}
		mutex.Unlock()
		assert.NoError(c.t, command.Process.Signal(syscall.SIGTERM))
		assert.NoError(c.t, command.Wait())
		if slices.Contains(gateways, request.PathValue("name")) {
			mutex.Lock()
			defer mutex.Unlock()
			gatewaysStoppedAt = time.Now()
		}
	})
	mux.HandleFunc("GET /{name}/readyz", func(writer http.ResponseWriter, request *http.Request) {
		if report, err := c.fetchReport(request.PathValue("name")); err == nil && report.NotReadyReason == "" {
			fmt.Fprintln(writer, "ok")
		}
	})
	server := httptest.NewServer(mux)
	c.t.Cleanup(server.Close)
	return server.URL
}

// prepareUpgrade returns a function that runs upgrade_nodes with the workstation's ./zanzibar.
func (c *cluster) prepareUpgrade() func(arguments string) (string, error) {
	runScript := c.prepareMachines()
	return func(arguments string) (string, error) { return runScript("upgrade_nodes " + arguments) }
}

// prepareMachines returns a function that runs a script after deploy/functions.sh and machineStubs.
func (c *cluster) prepareMachines() func(script string) (string, error) {
	var nodeList strings.Builder
	for _, name := range slices.Concat(c.producers, brokers, gateways) {
		require.NoError(c.t, os.MkdirAll(filepath.Join(c.directory, "machines", name), 0o700))
		fmt.Fprintln(&nodeList, name, name)
	}
	c.writeFile("nodes.txt", nodeList.String())
	var mutex sync.Mutex
	mutex.Lock()
	serviceURL := c.serveMachines(&mutex)
	return func(script string) (string, error) {
		mutex.Unlock()
		defer mutex.Lock()
		return runDeployScript(c.t, c.directory, "SERVICE_URL="+serviceURL+machineStubs+script)
	}
}

func (c *cluster) setWorkstationProgram(executable string) {
	path := filepath.Join(c.directory, "zanzibar")
	require.NoError(c.t, os.RemoveAll(path))
	require.NoError(c.t, os.Symlink(executable, path))
}

func TestRollingUpgradeAndItsRollbackInterruptNoPayment(t *testing.T) {
	const maxPause = 300 * time.Millisecond
	later := buildWithMessageVersions(t, wire.MinFormatVersion, wire.FormatVersion+1)
	c, load := startIsolatedClusterUnderLoad(t)
	runUpgrade := c.prepareUpgrade()
	for _, release := range []struct {
		executable     string
		messageVersion int
	}{{later, wire.FormatVersion + 1}, {c.executable, wire.FormatVersion}} {
		c.setWorkstationProgram(release.executable)
		output, err := runUpgrade("")
		require.NoError(t, err, output)
		for _, node := range c.topology.ListNodes() {
			nodeReport, err := c.fetchReport(node.String())
			require.NoError(t, err)
			require.Equal(t, release.messageVersion, nodeReport.LinkVersions.MaxMessages, node)
		}
	}
	load.finish()

	history, err := checker.ReadFile(filepath.Join(c.directory, "bench.history"))
	require.NoError(t, err)
	pause := report.MeasureLongestPause(history)
	t.Log("longest pause of preconfirmations:", pause)
	assert.LessOrEqual(t, pause, report.ToMilliseconds(maxPause))
	assert.Zero(t, checker.Check(history).VoidedCount)
	// The bench retries at another gateway, as a load balancer does.
	for _, payment := range history.Payments {
		require.True(t, payment.Outcome.IsConfirmed(), "payment %s is %s", payment.Hash, payment.Outcome)
	}
}

func TestUpgradeAcrossMessageVersionsKeepsEveryConfirmedPayment(t *testing.T) {
	c := createClusterWith(t, buildPreviousExecutable(t))
	c.startAllNodes()
	c.executable = devnettest.BuildExecutable(t)
	c.runCommand("init", "set-access", "public")
	runScript := c.prepareMachines()
	nodeCount := len(c.processes)

	c.writeFile("zanzibar", "a program for another platform")
	output, err := runScript("upgrade_nodes --full-stop")
	require.Error(t, err)
	require.Contains(t, output, "no node was changed")
	c.setWorkstationProgram(c.executable)
	output, err = runScript("upgrade_nodes")
	require.Error(t, err)
	require.Contains(t, output, "run upgrade_nodes --full-stop\nno node was changed")
	require.Len(t, c.processes, nodeCount)
	output, err = runScript("restart_nodes producer-0")
	require.Error(t, err)
	require.Contains(t, output, "run upgrade_nodes --full-stop\n./zanzibar is not the installed program; no node was")
	require.NoFileExists(t, filepath.Join(c.directory, "machines", "producer-0", "zanzibar"))

	customer := c.newPayer()
	customer.payAndProve()
	var receipts []*client.Receipt
	var paying sync.WaitGroup
	isUpgraded := make(chan struct{})
	paying.Go(func() {
		for isLast := false; !isLast; {
			select {
			case <-isUpgraded:
				isLast = true
			default:
			}
			receipt, err := customer.wallet.Pay(t.Context(), client.Transfer{To: common.Address{1}, Value: big.NewInt(1)})
			if !assert.NoError(t, err) {
				return
			}
			receipts = append(receipts, receipt)
		}
	})
	output, err = runScript("upgrade_nodes --full-stop")
	close(isUpgraded)
	require.NoError(t, err, output)
	paying.Wait()

	c.waitUntilFinal(receipts[len(receipts)-1].BlockNumber)
	for _, confirmed := range receipts {
		var final types.Receipt
		require.NoError(t, customer.client.Call(t.Context(), &final, "eth_getTransactionReceipt", confirmed.Hash))
		require.Equal(t, [2]uint64{confirmed.BlockNumber, confirmed.TransactionIndex}, [2]uint64{final.BlockNumber.Uint64(), uint64(final.TransactionIndex)})
	}
	c.runCommand("verify", "--dir", "cluster", "--url", c.getRPCURL("gateway-0"))
	// Only nodes of the new version connect to this one.
	c.restartNode("producer-0")
}

// A mock of gateway-0's metrics port stands for a later release that has activated the next protocol version.
func TestFullStopUpgradeRefusesAProgramWithoutTheProtocolVersion(t *testing.T) {
	c := createCluster(t)
	listener, err := net.Listen("tcp", strings.TrimPrefix(c.getMonitoringURL("gateway-0"), "http://"))
	require.NoError(t, err)
	server := &httptest.Server{Listener: listener, Config: &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			assert.NoError(t, json.NewEncoder(writer).Encode(monitoring.Report{
				Name: "gateway-0", Gateway: &monitoring.GatewayReport{ProtocolVersion: chain.MaxProtocolVersion + 1},
			}))
		}),
	}}
	server.Start()
	defer server.Close()
	c.setWorkstationProgram(c.executable)
	c.writeFile("nodes.txt", "gateway-0 host\n")
	const script = `stage_program() { :; }; restart_all_staged_nodes() { echo restarted; }; upgrade_nodes --full-stop`

	output, err := runDeployScript(t, c.directory, script)
	require.Error(t, err, output)
	require.Contains(t, output, "does not support the chain's protocol version: gateway-0")
	require.NotContains(t, output, "restarted")

	// After a failed upgrade no node may run, which must not prevent the way back.
	server.Close()
	output, err = runDeployScript(t, c.directory, script)
	require.NoError(t, err, output)
	require.Regexp(t, `^warning: no producer or gateway answers.*\nrestarted\n$`, output)
}
