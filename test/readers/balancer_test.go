package readers

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

// startBalancer passes each request to the next of urls. If intercept is set and returns true, it has answered the request.
func startBalancer(t *testing.T, urls []string, intercept func(writer http.ResponseWriter, body []byte) bool) string {
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if request.Body = io.NopCloser(bytes.NewReader(body)); intercept != nil && intercept(writer, body) {
			return
		}
		target, err := url.Parse(urls[int(requestCount.Add(1)-1)%len(urls)])
		if assert.NoError(t, err) {
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// startTill runs the till in directory until stop is called. It returns once the till has a cursor.
func startTill(t *testing.T, cluster *devnettest.Devnet, directory, gatewayURL string, address common.Address) (output *lockedOutput, stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	cursorPath, output := filepath.Join(directory, "till.cursor"), new(lockedOutput)
	till := exec.CommandContext(ctx, filepath.Join(directory, "till"),
		"-url", gatewayURL, "-genesis", cluster.ReadManifest().GenesisFile, "-address", address.Hex(), "-cursor", cursorPath)
	till.Stdout, till.Stderr = output, output
	require.NoError(t, till.Start())
	stop = func() {
		cancel()
		_ = till.Wait()
	}
	t.Cleanup(stop)
	require.EventuallyWithT(t, func(t *assert.CollectT) { assert.FileExists(t, cursorPath, output) }, testTimeout, pollInterval)
	return output, stop
}

func waitForOutput(t *testing.T, output *lockedOutput, expected string, expectedCount int) {
	t.Helper()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.GreaterOrEqual(t, strings.Count(output.String(), expected), expectedCount, output)
	}, testTimeout, pollInterval)
}

// TestClientsBehindABalancerInAPartition has one gateway with a solo producer, one that is cut off, and one with the quorum.
func TestClientsBehindABalancerInAPartition(t *testing.T) {
	const employee = "0x1000000000000000000000000000000000000002"
	directory := t.TempDir()
	runProgram(t, "../..", "go", "build", "-o", directory, "./examples/till", "./examples/payroll")
	cluster := startDevnet(t, true)
	urls := cluster.ListRPCURLs("gateway")
	balancerURL, connection := startBalancer(t, urls, nil), newClient(t, urls[2])
	tillOutput, _ := startTill(t, cluster, directory, startBalancer(t, urls, nil), common.HexToAddress(employee))
	cluster.Fault("cut", "gateway-0", "producers,brokers")
	cluster.Fault("cut", "producer-2,gateway-1", "producer-0,producer-1,brokers,gateway-2")

	require.Contains(t, runProgram(t, "../..", filepath.Join(directory, "payroll"), "-url", balancerURL, "-timeout", "2m", "-journal", filepath.Join(directory, "journal")), "paid 3 of 3 salaries")
	page, err := connection.ListPayments(newContext(t), common.HexToAddress(employee), "")
	require.NoError(t, err)
	require.Len(t, page.Payments, 1)
	paid := page.Payments[0]

	var commands sync.WaitGroup
	defer commands.Wait()
	// The devnet's list starts with the gateway that is cut off. Each command has its own balancer, so that it meets the gateways in turn.
	for _, hasBalancer := range []bool{false, true} {
		for expected, arguments := range map[string][]string{
			"with 3 payments": {"verify"}, "outcome: honored": {"verify", paid.Hash.Hex()}, paid.Hash.Hex(): {"statement", employee},
		} {
			if arguments = append(arguments, "--dir", cluster.Directory); hasBalancer {
				arguments = append(arguments, "--url", startBalancer(t, urls, nil))
			}
			commands.Go(func() {
				output, err := cluster.Run(arguments...)
				assert.NoError(t, err, output)
				assert.Contains(t, output, expected)
			})
		}
	}
	output, err := cluster.Run("verify", "--dir", cluster.Directory, "--url", urls[0], "--timeout", "2s")
	assert.Error(t, err, output)
	assert.Contains(t, output, "--to-block")
	waitForOutput(t, tillOutput, fmt.Sprintf("%s of 275000 is booked in block %d\n", paid.Hash, paid.BlockNumber), 1)
}

// testTillWithoutAProof withholds the proof of a final payment across a restart of the till.
func testTillWithoutAProof(t *testing.T, cluster *devnettest.Devnet) {
	directory, urls, shop := t.TempDir(), cluster.ListRPCURLs("gateway"), common.Address{0xdd}
	runProgram(t, "../..", "go", "build", "-o", directory, "./examples/till")
	var isWithheld atomic.Bool
	var changeRequestCount atomic.Int64
	isWithheld.Store(true)
	balancerURL := startBalancer(t, urls, func(writer http.ResponseWriter, body []byte) bool {
		if bytes.Contains(body, []byte("zanzibar_getConfigChanges")) {
			changeRequestCount.Add(1)
		}
		if !isWithheld.Load() || !bytes.Contains(body, []byte("eth_getRawTransactionByHash")) {
			return false
		}
		fmt.Fprintf(writer, `{"jsonrpc":"2.0","id":1,"result":%q}`, hexutil.Encode([]byte("another transaction")))
		return true
	})
	output, stop := startTill(t, cluster, directory, balancerURL, shop)
	connection := newClient(t, urls...)
	hash := pay(t, newWallet(t, connection, 60), shop).Hash
	_, err := connection.WaitForFinal(newContext(t), hash)
	require.NoError(t, err)
	// The third try follows the final event.
	waitForOutput(t, output, "unproven", 3)
	stop()
	require.NotContains(t, output.String(), "is booked")

	isWithheld.Store(false)
	output, _ = startTill(t, cluster, directory, balancerURL, shop)
	waitForOutput(t, output, "is booked", 1)
	assert.Equal(t, 1, strings.Count(output.String(), "release the goods"), output)
	assert.Positive(t, changeRequestCount.Load())
}
