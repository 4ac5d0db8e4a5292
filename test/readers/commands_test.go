package readers

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/tools/clusterstatus"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

func TestCommandsAndExamples(t *testing.T) {
	cluster := startDevnet(t, false)
	t.Run("send and verify", func(t *testing.T) { testSendAndVerify(t, cluster) })
	t.Run("send with a key file", func(t *testing.T) { testSendWithKeyFile(t, cluster) })
	t.Run("statement", func(t *testing.T) { testStatement(t, cluster) })
	t.Run("till and payroll", func(t *testing.T) { testTillAndPayroll(t, cluster) })
	t.Run("till without a proof", func(t *testing.T) { testTillWithoutAProof(t, cluster) })
	t.Run("killed payroll", func(t *testing.T) { testKilledPayroll(t, cluster) })
	t.Run("viem wallet", func(t *testing.T) { testViemWallet(t, cluster) })
	t.Run("viem wallet's outcomes", func(t *testing.T) { testViemWalletOutcomes(t, cluster) })

	output, err := cluster.Run("verify", "--dir", cluster.Directory)
	require.NoError(t, err, output)
	assert.Regexp(t, `valid: blocks 0 to \d+, with [1-9]\d* payments`, output)

	cluster.Fault("kill", "gateway-0,broker-4")
	output, err = cluster.Run("status", "--dir", cluster.Directory, "--json")
	require.NoError(t, err, output)
	var status struct{ Nodes []clusterstatus.NodeStatus }
	require.NoError(t, json.Unmarshal([]byte(output), &status))
	require.Len(t, status.Nodes, 11)
	for _, node := range status.Nodes {
		isKilled := node.Name == "gateway-0" || node.Name == "broker-4"
		assert.Equal(t, isKilled, node.State == clusterstatus.StateDown, "%+v", node)
		assert.Equal(t, isKilled || node.Role == "broker", node.Chain == nil, "%+v", node)
	}
	output, err = cluster.Run("send", "--dir", cluster.Directory)
	require.NoError(t, err, output)
}

func testSendAndVerify(t *testing.T, cluster *devnettest.Devnet) {
	proofPath := filepath.Join(t.TempDir(), "proof.json")
	var output string
	// A payment in the last moment of a block can become final without a preconfirmation.
	for attempt := 0; !strings.Contains(output, "\npreconfirmed "); attempt++ {
		require.Less(t, attempt, 10, output)
		var err error
		output, err = cluster.Run("send", "--dir", cluster.Directory, "--proof", proofPath)
		require.NoError(t, err, output)
	}
	stages := regexp.MustCompile(`(?s)transaction +(0x\w+).*preconfirmed +(block \d+, index \d+).*final +(block \d+, index \d+)`).FindStringSubmatch(output)
	require.NotNil(t, stages, output)
	assert.Equal(t, stages[2], stages[3])

	offline := []string{"verify", proofPath, "--genesis", cluster.ReadManifest().GenesisFile, "--dir", t.TempDir()}
	output, err := cluster.Run(offline...)
	require.NoError(t, err, output)
	assert.Regexp(t, fmt.Sprintf("valid: %s is (promised|final in) %s\n", stages[1], stages[2]), output)
	for _, url := range append(cluster.ListRPCURLs("gateway"), cluster.ListRPCURLs("producer")...) {
		output, err = cluster.Run("verify", stages[1], "--dir", cluster.Directory, "--url", url)
		require.NoError(t, err, "%s: %s", url, output)
		assert.Regexp(t, "outcome: (honored|pending)", output)
	}
	output, err = cluster.Run("verify", proofPath, "--dir", cluster.Directory, "--outcome")
	require.NoError(t, err, output)
	assert.Contains(t, output, "outcome: honored")

	contents, err := os.ReadFile(proofPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(proofPath, []byte(strings.Replace(string(contents), `"blockNumber": "0x`, `"blockNumber": "0x1`, 1)), 0o600))
	output, err = cluster.Run(offline...)
	assert.Error(t, err)
	assert.Regexp(t, "invalid (preconfirmation|finality proof)", output)
}

func testSendWithKeyFile(t *testing.T, cluster *devnettest.Devnet) {
	key, keyPath := allocation.DeriveDevnetKeyBytes(7), filepath.Join(t.TempDir(), "payer.key")
	require.NoError(t, os.WriteFile(keyPath, []byte(hex.EncodeToString(key[:])+"\n"), 0o600))
	receiver := allocation.DeriveDevnetAddress(1000)
	send := func(arguments ...string) (string, error) {
		return cluster.Run(append([]string{"send", "--url", cluster.ListRPCURLs("gateway")[1], "--key-file", keyPath}, arguments...)...)
	}
	for expected, arguments := range map[string][]string{
		"--key-file needs --value": nil,
		"zero address":             {"--value", "1", "--to", "0x0000000000000000000000000000000000000000"},
		"EIP-55 checksum":          {"--value", "1", "--to", "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAeD"},
		"decimal integer":          {"--value", "1.5", "--to", receiver.Hex()},
		"insufficient funds":       {"--value", "1" + strings.Repeat("0", 30), "--to", receiver.Hex()},
	} {
		output, err := send(arguments...)
		assert.Error(t, err)
		assert.Contains(t, output, expected)
	}
	output, err := send("--value", "123", "--to", receiver.Hex(), "--memo", "rent")
	require.NoError(t, err, output)
	balance, err := newClient(t, cluster.ListRPCURLs("gateway")[2]).GetBalance(newContext(t), receiver)
	require.NoError(t, err)
	assert.EqualValues(t, 123, balance.Int64())
}

func runProgram(t *testing.T, directory, name string, arguments ...string) string {
	command := exec.CommandContext(t.Context(), name, arguments...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

// lockedOutput collects the output of a running process.
type lockedOutput struct {
	mutex sync.Mutex
	text  strings.Builder
}

func (o *lockedOutput) Write(data []byte) (int, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.text.Write(data)
}

func (o *lockedOutput) String() string {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.text.String()
}

func testTillAndPayroll(t *testing.T, cluster *devnettest.Devnet) {
	directory, urls := t.TempDir(), strings.Join(cluster.ListRPCURLs("gateway"), ",")
	runProgram(t, "../..", "go", "build", "-o", directory, "./examples/till", "./examples/payroll")
	const employee = "0x1000000000000000000000000000000000000002"
	tillOutput, _ := startTill(t, cluster, directory, urls, common.HexToAddress(employee))

	runCount := 0
	for ; !strings.Contains(tillOutput.String(), "of 275000 is verified"); runCount++ {
		require.Less(t, runCount, 10, tillOutput)
		assert.Contains(t, runProgram(t, "../..", filepath.Join(directory, "payroll"), "-url", urls, "-journal", filepath.Join(t.TempDir(), "journal")), "paid 3 of 3 salaries")
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			assert.Equal(t, runCount+1, strings.Count(tillOutput.String(), "of 275000 is booked"), tillOutput)
		}, testTimeout, pollInterval)
	}

	var address [20]byte
	address[0], address[19] = 0x10, 2
	page, err := newClient(t, cluster.ListRPCURLs("gateway")...).ListPayments(newContext(t), address, "")
	require.NoError(t, err)
	require.Len(t, page.Payments, runCount)
	assert.Equal(t, []any{client.StatusFinal, "275000"}, []any{page.Payments[0].Status, page.Payments[0].Value.String()})
}

func testViemWallet(t *testing.T, cluster *devnettest.Devnet) {
	const directory = "../../examples/wallet"
	devnettest.FindTool(t, "npm")
	if _, err := os.Stat(filepath.Join(directory, "node_modules")); err != nil {
		runProgram(t, directory, "npm", "ci", "--no-audit", "--no-fund")
	}
	// The first send is forwarded and has no outcome. More are then refused than viem repeats by itself.
	var sendCount atomic.Int64
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body) // The gateway refuses a partial body.
		count := int64(0)
		if strings.HasPrefix(gjson.GetBytes(body, "method").Str, "eth_sendRaw") {
			count = sendCount.Add(1)
		}
		writer.Header().Set("Content-Type", "application/json")
		const refusal = `{"jsonrpc":"2.0","id":%s,"error":{"code":%d,"message":"unavailable"}}`
		if count > 1 && count <= 10 {
			fmt.Fprintf(writer, refusal, gjson.GetBytes(body, "id").Raw, client.CodeUnavailable)
			return
		}
		response, err := http.Post(cluster.ListRPCURLs("gateway")[0], "application/json", bytes.NewReader(body)) //nolint:noctx // The gateway bounds its wait.
		if !assert.NoError(t, err) {
			return
		}
		defer response.Body.Close()
		if count == 1 {
			fmt.Fprintf(writer, refusal, gjson.GetBytes(body, "id").Raw, -32002)
			return
		}
		_, _ = io.Copy(writer, response.Body) // The wallet reports a broken answer.
	}))
	defer proxy.Close()
	output := runProgram(t, directory, "npm", "start", "--", proxy.URL, proxy.URL+"/")
	assert.Regexp(t, `(preconfirmed|final): 0x\w+ in block \d+, index \d+\nfinal: block \d+`, output)
	assert.Contains(t, output, ": 1000000000000000000001000")
}

// testViemWalletOutcomes follows testViemWallet, which installs the packages.
func testViemWalletOutcomes(t *testing.T, cluster *devnettest.Devnet) {
	// runWallet lets editResponse change the gateway's responses to method.
	runWallet := func(method string, editResponse func([]byte) []byte) (string, error) {
		proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body)                                                                      // The gateway refuses a partial body.
			response, err := http.Post(cluster.ListRPCURLs("gateway")[0], "application/json", bytes.NewReader(body)) //nolint:noctx // The gateway bounds its wait.
			if !assert.NoError(t, err) {
				return
			}
			defer response.Body.Close()
			answer, _ := io.ReadAll(response.Body) // The wallet reports a broken answer.
			if gjson.GetBytes(body, "method").Str == method {
				answer = editResponse(answer)
			}
			writer.Header().Set("Content-Type", "application/json")
			_, _ = writer.Write(answer)
		}))
		defer proxy.Close()
		wallet := exec.CommandContext(newContext(t), "npm", "start", "--", proxy.URL)
		wallet.Dir = "../../examples/wallet"
		output, err := wallet.CombinedOutput()
		return string(output), err
	}
	output, err := runWallet("zanzibar_getTransactionStatus", func(answer []byte) []byte {
		return regexp.MustCompile(`"status":"\w+"`).ReplaceAll(answer, []byte(`"status":"rejected"`))
	})
	assert.Error(t, err, output)
	assert.NotContains(t, output, "final: block")
	assert.Contains(t, output, "is rejected")

	output, err = runWallet("eth_sendRawTransactionSync", func(answer []byte) []byte {
		return fmt.Appendf(nil, `{"jsonrpc":"2.0","id":%s,"error":{"code":-32000,"message":"insufficient funds"}}`, gjson.GetBytes(answer, "id").Raw)
	})
	assert.Error(t, err, output)
	assert.Contains(t, output, "declined (insufficient funds)")

	output, err = runWallet("eth_getBalance", func(answer []byte) []byte {
		return fmt.Appendf(nil, `{"jsonrpc":"2.0","id":%s,"error":{"code":%d,"message":"unavailable"}}`, gjson.GetBytes(answer, "id").Raw, client.CodeUnavailable)
	})
	assert.NoError(t, err, output)
	assert.Contains(t, output, "final: block")
}
