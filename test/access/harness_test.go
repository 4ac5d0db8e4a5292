// Package access tests what each kind of caller can read from a private devnet.
package access

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"io"
	"math/big"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

const (
	// stepTimeout ends a step that hangs. It is far above the time that any step takes.
	stepTimeout   = time.Minute
	pollInterval  = 50 * time.Millisecond
	allowedOrigin = "https://pay.example.com"
	secretMemo    = "invoice 4711"
	// The wallets of the cluster's payment, and one that has no part in it.
	senderWallet, receiverWallet, strangerWallet = 901, 902, 903
)

var (
	sender   = allocation.DeriveDevnetAddress(senderWallet)
	receiver = allocation.DeriveDevnetAddress(receiverWallet)
	stranger = allocation.DeriveDevnetAddress(strangerWallet)
)

// cluster is a private devnet with one final payment from sender to receiver.
type cluster struct {
	*devnettest.Devnet
	gatewayURL, producerURL string
	operatorToken           string
	payment                 *types.Transaction
	receipt                 gjson.Result
	// filterID is that of a filter of the logs of one block.
	filterID string
}

func TestPrivateCluster(t *testing.T) {
	network := devnettest.Start(t, devnettest.Options{
		WalletCount: 1000, GatewayCount: 2, LightGatewayCount: 1, BrokerCount: 3,
		Arguments: []string{"--private", "--origin", allowedOrigin},
	})
	network.WaitUntilPreconfirming()
	c := &cluster{
		Devnet: network, gatewayURL: network.GetNode("gateway-0").RPCURL,
		producerURL:   network.GetNode("producer-0").RPCURL,
		operatorToken: network.IssueToken(access.Scope{IsOperator: true}, time.Hour),
	}
	c.payment = c.signPayment(senderWallet, 0, common.Big1)
	c.receipt = c.payAndWait(t, c.payment)
	number := c.receipt.Get("blockNumber").Str
	installed := dialSocket(t, c.gatewayURL, c.operatorToken).
		call("eth_newFilter", map[string]any{"fromBlock": number, "toBlock": number})
	c.filterID = installed.Get("result").Str
	light := *c
	light.gatewayURL = network.GetNode("gateway-1").RPCURL
	t.Run("group", func(t *testing.T) {
		for name, test := range map[string]func(*testing.T){
			"every method is listed":        c.testEveryMethodIsListed,
			"rules of methods":              c.testMethodRules,
			"rules of subscriptions":        c.testSubscriptionRules,
			"light: rules of methods":       light.testMethodRules,
			"light: rules of subscriptions": light.testSubscriptionRules,
			"light: blocks":                 light.testBlocks,
			"light: bad tokens":             light.testBadTokens,
			"light: expiry on a WebSocket":  light.testExpiryOnWebSocket,
			"metrics port":                  c.testMetricsPort,
			"blocks":                        c.testBlocks,
			"refusals":                      c.testRefusals,
			"bad tokens":                    c.testBadTokens,
			"expiry on a WebSocket":         c.testExpiryOnWebSocket,
			"origins":                       c.testOrigins,
			"commands":                      c.testCommands,
			"SDK renews its token":          c.testSDKRenewsToken,
			"SDK pays without tokens":       c.testSDKPaysWithoutToken,
			"payment types":                 c.testPaymentTypes,
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				test(t)
			})
		}
	})
	t.Run("key rotation", c.testKeyRotation)
	t.Run("bench", c.testBench)
	t.Run("logs", c.testLogsHoldNoToken)
}

func (c *cluster) issueAddressToken(lifetime time.Duration, addresses ...common.Address) string {
	return c.IssueToken(access.Scope{Addresses: addresses}, lifetime)
}

func (c *cluster) signPayment(wallet, nonce uint64, value *big.Int) *types.Transaction {
	genesis := c.ReadGenesis()
	data := &types.DynamicFeeTx{
		ChainID: new(big.Int).SetUint64(genesis.ChainID), Nonce: nonce, To: &receiver, Value: value,
		Data: []byte(secretMemo), Gas: 30_000, GasFeeCap: new(big.Int).SetUint64(genesis.BaseFee),
	}
	return types.MustSignNewTx(allocation.DeriveDevnetKey(wallet), types.LatestSignerForChainID(data.ChainID), data)
}

func encodePayment(payment *types.Transaction) hexutil.Bytes {
	raw, _ := payment.MarshalBinary() // A signed transaction always encodes.
	return raw
}

// payAndWait sends without a token, and returns the receipt once it is final on both nodes.
func (c *cluster) payAndWait(t *testing.T, payment *types.Transaction) (receipt gjson.Result) {
	sent := postCall(t, c.gatewayURL, "", "eth_sendRawTransactionSync", encodePayment(payment))
	require.Equal(t, payment.Hash().Hex(), sent.Get("result.transactionHash").Str, sent.Raw)
	for _, url := range []string{c.producerURL, c.gatewayURL} {
		waitUntil(t, func() bool {
			receipt = postCall(t, url, c.operatorToken, "eth_getTransactionReceipt", payment.Hash()).Get("result")
			// For a moment after its acceptance, a repeat of the payment gets error -32002.
			return receipt.IsObject() &&
				!postCall(t, url, "", "eth_sendRawTransaction", encodePayment(payment)).isDenied()
		})
	}
	return receipt
}

func waitUntil(t *testing.T, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(stepTimeout); !isDone(); time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "timeout")
	}
}

// response is an HTTP response, or a WebSocket message with status 0.
type response struct {
	gjson.Result
	status int
	header http.Header
}

func (r response) getErrorCode() int { return int(r.Get("error.code").Int()) }

func (r response) isDenied() bool {
	return r.getErrorCode() == jsonrpc.CodeUnauthorized || r.getErrorCode() == jsonrpc.CodeOutcomeUnknown
}

func buildCall(method string, params ...any) map[string]any {
	return map[string]any{"jsonrpc": "2.0", "id": 1, "method": method, "params": append([]any{}, params...)}
}

func newBearerHeader(token string) http.Header {
	if token == "" {
		return http.Header{}
	}
	return http.Header{"Authorization": {"Bearer " + token}}
}

func sendRequest(t *testing.T, method, url string, header http.Header, body any) response {
	t.Helper()
	var encoded []byte
	if body != nil {
		encoded, _ = json.Marshal(body) // A call always encodes.
	}
	request, err := http.NewRequestWithContext(t.Context(), method, url, bytes.NewReader(encoded))
	require.NoError(t, err)
	request.Header = header
	answer, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer answer.Body.Close()
	contents, err := io.ReadAll(answer.Body)
	require.NoError(t, err)
	result := gjson.ParseBytes(contents)
	result.Raw = string(contents)
	return response{Result: result, status: answer.StatusCode, header: answer.Header}
}

func postCall(t *testing.T, url, token, method string, params ...any) response {
	t.Helper()
	return sendRequest(t, http.MethodPost, url, newBearerHeader(token), buildCall(method, params...))
}

type socket struct {
	*websocket.Conn
	t *testing.T
}

// tryDial returns the status of the handshake, and a socket if that succeeded. It sends token in the query.
func tryDial(t *testing.T, url, token string, header http.Header) (*socket, int) {
	t.Helper()
	conn, answer, err := websocket.DefaultDialer.Dial("ws"+strings.TrimPrefix(url, "http")+"?token="+token, header)
	require.NotNil(t, answer, err)
	defer answer.Body.Close()
	if err != nil {
		return nil, answer.StatusCode
	}
	t.Cleanup(func() { _ = conn.Close() })
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(stepTimeout)))
	return &socket{Conn: conn, t: t}, answer.StatusCode
}

func dialSocket(t *testing.T, url, token string) *socket {
	t.Helper()
	opened, status := tryDial(t, url, token, nil)
	require.Equal(t, http.StatusSwitchingProtocols, status)
	return opened
}

// call skips the notifications before its response.
func (s *socket) call(method string, params ...any) response {
	s.t.Helper()
	require.NoError(s.t, s.WriteJSON(buildCall(method, params...)))
	for {
		kind, message, err := s.ReadMessage()
		require.NoError(s.t, err)
		if parsed := gjson.ParseBytes(message); kind == websocket.TextMessage && parsed.Get("id").Exists() {
			return response{Result: parsed}
		}
	}
}

// waitForClose returns the error that ends the connection.
func (s *socket) waitForClose() error {
	for {
		if _, _, err := s.ReadMessage(); err != nil {
			return err
		}
	}
}

// assertNoSecret fails if text shows a party to the cluster's payment, or its memo.
func assertNoSecret(t *testing.T, text string, description ...any) {
	t.Helper()
	for _, secret := range [][]byte{sender[:], receiver[:], []byte(secretMemo)} {
		assert.NotContains(t, strings.ToLower(text), hex.EncodeToString(secret), description...)
	}
}
