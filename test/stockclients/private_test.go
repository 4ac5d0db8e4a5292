package stockclients

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
	"github.com/zamora-pay/zanzibar/internal/tools/provision"
)

const (
	// maxWalletBytes bounds the response bodies of one payment and its wait.
	maxWalletBytes = 10_000
	// viemResponseLimitBytes is the largest response that a default viem reads.
	viemResponseLimitBytes = 10 << 20
)

var scriptClients = []string{"viem", "ethers"}

func TestStockClientsOnAPrivateChain(t *testing.T) {
	buildScripts(t)
	network := devnettest.Start(t, devnettest.Options{
		WalletCount: 1000, GatewayCount: 1, BrokerCount: 3, Arguments: []string{"--private"},
	})
	network.WaitUntilPreconfirming()
	gateway := network.GetNode("gateway-0")
	c := &cluster{Devnet: network, genesis: network.ReadGenesis(), rpcURL: gateway.RPCURL, wsURL: gateway.WebSocketURL}
	t.Run("tokens of a login service", c.testLoginService)
	t.Run("ethclient", c.testPrivateEthclient)
	t.Run("token lost during the wait", c.testTokenLostDuringTheWait)
	t.Run("after large blocks", c.testPaymentsAfterLargeBlocks)
}

func (c *cluster) issueWalletToken(wallet uint64, lifetime time.Duration) string {
	return c.IssueToken(access.Scope{Addresses: []common.Address{allocation.DeriveDevnetAddress(wallet)}}, lifetime)
}

func (c *cluster) testLoginService(t *testing.T) {
	address := allocation.DeriveDevnetAddress(c.takeWallet())
	genesisHash := dialEndpoint(t, c.rpcURL).call("eth_getBlockByNumber", "0x0", false).Get("hash").Str
	issued := gjson.Parse(runNode(t, "build/login.js", genesisHash, address.Hex())).Array()
	require.Len(t, issued, 3)
	path := filepath.Join(filepath.Dir(c.GetNode("gateway-0").ConfigFile), provision.TokenKeysName)
	keys, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, login := range issued {
		keys = append(keys, login.Get("publicKey").Str+"\n"...)
	}
	require.NoError(t, os.WriteFile(path+".new", keys, 0o600))
	require.NoError(t, os.Rename(path+".new", path))
	for _, login := range issued {
		customer := dialEndpoint(t, c.rpcURL+"/wallet?token="+login.Get("token").Str)
		customer.waitUntil(func(_ gjson.Result, err error) bool { return err == nil },
			"eth_getBalance", address, "latest")
		customer.requireRefusal(4100, "does not cover", "eth_getBalance", common.Address{1}, "latest")
	}
}

func (c *cluster) testPrivateEthclient(t *testing.T) {
	wallet := c.takeWallet()
	node := dialEndpoint(t, c.wsURL+"/wallet?token="+c.issueWalletToken(wallet, time.Hour))
	client, payment := ethclient.NewClient(node.client), c.signPayment(wallet, 0, nil)
	node.call("eth_sendRawTransaction", payment.raw)
	node.waitForReceipt(payment.hash)
	receipt, err := client.TransactionReceipt(t.Context(), payment.hash)
	require.NoError(t, err)
	header, err := client.HeaderByNumber(t.Context(), receipt.BlockNumber)
	require.NoError(t, err)
	assert.Equal(t, receipt.BlockHash, header.Hash())
}

// paymentCase is one payment of src/outcomes.ts, through a proxy that chooses the token of each request.
type paymentCase struct {
	Client     string `json:"client"`
	URL        string `json:"url"`
	PrivateKey string `json:"privateKey"`
	name       string
	mu         struct {
		sync.Mutex
		// laterCount is the number of requests after the send, or -1 before the send.
		laterCount, responseBytes int
		hasScannedBlock           bool
	}
}

// newPaymentCase passes selectToken the number of the request, counted from 0 for the send, and -1 before it.
func (c *cluster) newPaymentCase(
	t *testing.T, client, path string, wallet uint64, selectToken func(int) string,
) *paymentCase {
	p := &paymentCase{Client: client, PrivateKey: c.formatPrivateKey(wallet), name: client + " at " + path}
	p.mu.laterCount = -1
	heights := dialEndpoint(t, c.rpcURL)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body) // The gateway refuses a partial body.
		isSend := bytes.Contains(body, []byte("eth_sendRaw"))
		if isSend {
			// A payment at the start of a block is still pending at the client's first poll.
			waitForNextBlock(heights)
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		if isSend || p.mu.laterCount >= 0 {
			p.mu.laterCount++
		}
		p.mu.hasScannedBlock = p.mu.hasScannedBlock || bytes.Contains(body, []byte(",true]"))
		url := c.rpcURL + path + "?token=" + selectToken(p.mu.laterCount)
		response, err := http.Post(url, "application/json", bytes.NewReader(body))
		if !assert.NoError(t, err) {
			return
		}
		defer response.Body.Close()
		writer.Header().Set("Content-Type", response.Header.Get("Content-Type"))
		writer.WriteHeader(response.StatusCode)
		byteCount, _ := io.Copy(writer, response.Body) // The client reports a broken answer.
		p.mu.responseBytes += int(byteCount)
	}))
	t.Cleanup(proxy.Close)
	p.URL = proxy.URL
	return p
}

// waitForNextBlock also returns once the node gives no height.
func waitForNextBlock(node endpoint) {
	first, err := node.tryCall("eth_blockNumber")
	for height := first; err == nil && height.Str == first.Str; height, err = node.tryCall("eth_blockNumber") {
		time.Sleep(pollInterval)
	}
}

func runPaymentCases(t *testing.T, cases []*paymentCase) []gjson.Result {
	encoded, err := json.Marshal(cases)
	require.NoError(t, err)
	outcomes := gjson.Parse(runNode(t, "build/outcomes.js", string(encoded))).Array()
	require.Len(t, outcomes, len(cases))
	return outcomes
}

// testTokenLostDuringTheWait lets the token expire, or vanish, before each of the first requests from the send on.
func (c *cluster) testTokenLostDuringTheWait(t *testing.T) {
	const requestCount = 8
	var cases []*paymentCase
	for _, client := range scriptClients {
		for lostAt := range requestCount {
			for _, isMissing := range []bool{false, true} {
				wallet := c.takeWallet()
				valid, lost := c.issueWalletToken(wallet, time.Hour), c.issueWalletToken(wallet, -time.Minute)
				if isMissing {
					lost = ""
				}
				next := c.newPaymentCase(t, client, "/wallet", wallet, func(requestNumber int) string {
					if requestNumber < lostAt {
						return valid
					}
					return lost
				})
				next.name += fmt.Sprintf(", lost at request %d, missing: %t", lostAt, isMissing)
				cases = append(cases, next)
			}
		}
	}
	for index, outcome := range runPaymentCases(t, cases) {
		assert.Contains(t, []string{"success", "unknown"}, outcome.Str, cases[index].name)
	}
}

// fillBlocks gives every block more JSON than viemResponseLimitBytes, until ctx ends.
func (c *cluster) fillBlocks(ctx context.Context, t *testing.T) {
	const paymentCount, memoBytes = 48, 120 << 10
	node, wallet := dialEndpoint(t, c.rpcURL), c.takeWallet()
	addMemo := func(data *types.DynamicFeeTx) { data.Data, data.Gas = make([]byte, memoBytes), 6_000_000 }
	for nonce := uint64(0); ctx.Err() == nil; {
		var batch []rpc.BatchElem
		for range paymentCount {
			raw := c.signPayment(wallet, nonce, addMemo).raw
			batch = append(batch,
				rpc.BatchElem{Method: "eth_sendRawTransaction", Args: []any{raw}, Result: new(hexutil.Bytes)})
			nonce++
		}
		waitForNextBlock(node)
		assert.NoError(t, node.client.BatchCall(batch))
	}
}

func (c *cluster) testPaymentsAfterLargeBlocks(t *testing.T) {
	operatorToken := c.IssueToken(access.Scope{IsOperator: true}, time.Hour)
	var filler sync.WaitGroup
	defer filler.Wait()
	ctx, stopFilling := context.WithCancel(t.Context())
	defer stopFilling()
	filler.Go(func() { c.fillBlocks(ctx, t) })
	dialEndpoint(t, c.rpcURL+"?token="+operatorToken).waitUntil(func(block gjson.Result, _ error) bool {
		return len(block.Raw) > viemResponseLimitBytes
	}, "eth_getBlockByNumber", "latest", true)

	var cases []*paymentCase
	for _, client := range scriptClients {
		// An operator reads what anyone does on a public chain.
		cases = append(cases,
			c.newPaymentCase(t, client, "/wallet", c.takeWallet(), func(int) string { return operatorToken }))
		wallet := c.takeWallet()
		token := c.issueWalletToken(wallet, time.Hour)
		cases = append(cases, c.newPaymentCase(t, client, "/", wallet, func(int) string { return token }))
	}
	measuredCount := len(cases)
	cases = append(cases, c.newPaymentCase(t, "viem", "/", c.takeWallet(), func(int) string { return operatorToken }))
	for _, client := range scriptClients {
		wallet := c.takeWallet()
		url := c.wsURL + "/wallet?token=" + c.issueWalletToken(wallet, time.Hour)
		cases = append(cases, &paymentCase{
			Client: client, URL: url, PrivateKey: c.formatPrivateKey(wallet), name: client + " on a WebSocket",
		})
	}
	for index, outcome := range runPaymentCases(t, cases) {
		assert.Equal(t, "success", outcome.Str, cases[index].name)
	}
	scanCount := 0
	for _, measured := range cases[:measuredCount] {
		measured.mu.Lock()
		t.Logf("%s: %d bytes, looked for a replacement: %t",
			measured.name, measured.mu.responseBytes, measured.mu.hasScannedBlock)
		assert.Less(t, measured.mu.responseBytes, maxWalletBytes, measured.name)
		if measured.mu.hasScannedBlock {
			scanCount++
		}
		measured.mu.Unlock()
	}
	assert.NotZero(t, scanCount, "no client has looked for a replacement")
}
