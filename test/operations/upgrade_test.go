package operations

import (
	"encoding/json"
	"fmt"
	"math/big"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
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
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

// previousExecutableVariable names an environment variable with the path of the release to upgrade from.
const previousExecutableVariable = "ZANZIBAR_TEST_PREVIOUS_EXECUTABLE"

// machineStubs replaces the commands with which deploy/functions.sh reaches a machine. Each host is named after its
// node, and is the directory machines/NAME. The test's server at SERVICE_URL stands in for systemd and for port 7601.
const machineStubs = `
export no_proxy=127.0.0.1
ssh() { (cd "machines/$1" && command=${2//\/usr\/local\/bin/.} && eval "${command//\/var\/lib\/zanzibar/../../cluster/nodes}"); }
sudo() { if [[ $1 == -u ]]; then shift 2; fi; "$@"; }
systemctl() { command curl -fsS -X POST "$SERVICE_URL/$1/${2#zanzibar-}"; }
curl() { local url=${*: -1}; url=${url#http://}; command curl "${@:1:$#-1}" "$SERVICE_URL/${url/:7601/}"; }
`

// buildPreviousExecutable returns this program with an older message version than it speaks, unless the environment names a release.
func buildPreviousExecutable(t *testing.T) string {
	if path := os.Getenv(previousExecutableVariable); path != "" {
		return path
	}
	sourcePath, err := filepath.Abs("../../internal/protocol/wire/codec.go")
	require.NoError(t, err)
	source, err := os.ReadFile(sourcePath)
	require.NoError(t, err)
	// It also matches MinFormatVersion, so the two programs share no version.
	declaration := regexp.MustCompile(`FormatVersion += \d+`)
	require.Len(t, declaration.FindAll(source, -1), 2)
	directory := t.TempDir()
	patchedPath, overlayPath, executable := filepath.Join(directory, "patched.go"), filepath.Join(directory, "overlay.json"), filepath.Join(directory, "zanzibar")
	require.NoError(t, os.WriteFile(patchedPath, declaration.ReplaceAll(source, fmt.Append(nil, "FormatVersion = ", wire.MinFormatVersion-1)), 0o600))
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{sourcePath: patchedPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	output, err := exec.Command("go", "build", "-buildvcs=false", "-overlay", overlayPath, "-o", executable, "../../cmd/zanzibar").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return executable
}

// serveMachines returns the SERVICE_URL of machineStubs. mutex guards c.processes and c.executable.
func (c *cluster) serveMachines(mutex *sync.Mutex) string {
	mux := http.NewServeMux()
	var gatewaysStoppedAt time.Time
	mux.HandleFunc("POST /start/{name}", func(_ http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		name, workstationExecutable := request.PathValue("name"), c.executable
		c.executable = filepath.Join(c.directory, "machines", name, "zanzibar")
		c.startNode(name)
		c.executable = workstationExecutable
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

func TestUpgradeAcrossMessageVersionsKeepsEveryConfirmedPayment(t *testing.T) {
	c := createClusterWith(t, buildPreviousExecutable(t))
	c.startAllNodes()
	c.executable = devnettest.BuildExecutable(t)
	c.runCommand("init", "set-access", "public")
	names := slices.Concat(producers, brokers, gateways)
	var nodeList strings.Builder
	for _, name := range names {
		require.NoError(t, os.MkdirAll(filepath.Join(c.directory, "machines", name), 0o700))
		fmt.Fprintln(&nodeList, name, name)
	}
	c.writeFile("nodes.txt", nodeList.String())
	var mutex sync.Mutex
	mutex.Lock()
	serviceURL := c.serveMachines(&mutex)
	runUpgrade := func() (string, error) {
		mutex.Unlock()
		defer mutex.Lock()
		return runDeployScript(t, c.directory, "SERVICE_URL="+serviceURL+machineStubs+"upgrade_nodes")
	}

	c.writeFile("zanzibar", "a program for another platform")
	output, err := runUpgrade()
	require.Error(t, err)
	require.Contains(t, output, "no node was changed")
	require.Len(t, c.processes, len(names))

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
	require.NoError(t, os.Remove(filepath.Join(c.directory, "zanzibar")))
	require.NoError(t, os.Symlink(c.executable, filepath.Join(c.directory, "zanzibar")))
	output, err = runUpgrade()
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
