package readers

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/tools/bench"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

// readClient makes calls to one gateway over one transport, and parses nothing.
type readClient struct {
	url string
	// socket is nil over HTTP.
	socket *websocket.Conn
	buffer bytes.Buffer
}

func (c *readClient) readMessage(b *testing.B) []byte {
	require.NoError(b, c.socket.SetReadDeadline(time.Now().Add(10*time.Second)))
	_, reader, err := c.socket.NextReader()
	require.NoError(b, err)
	return c.readAll(b, reader)
}

func (c *readClient) readAll(b *testing.B, reader io.Reader) []byte {
	c.buffer.Reset()
	_, err := c.buffer.ReadFrom(reader)
	require.NoError(b, err)
	return c.buffer.Bytes()
}

// call returns the length of the response.
func (c *readClient) call(b *testing.B, method string, params ...any) int {
	request, err := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": method, "params": params})
	require.NoError(b, err)
	var response []byte
	if c.socket != nil {
		require.NoError(b, c.socket.WriteMessage(websocket.TextMessage, request))
		response = c.readMessage(b)
	} else {
		answer, err := http.Post(c.url, "application/json", bytes.NewReader(request))
		require.NoError(b, err)
		defer answer.Body.Close()
		response = c.readAll(b, answer.Body)
	}
	start := string(response[:min(len(response), 200)])
	require.Contains(b, start, `"result":`)
	require.NotContains(b, start, `"result":null`)
	return len(response)
}

func dialGateway(b *testing.B, node bench.Node) *readClient {
	dialer := websocket.Dialer{ReadBufferSize: 256 << 10}
	socket, response, err := dialer.Dial(node.WebSocketURL, nil)
	require.NoError(b, err)
	require.NoError(b, response.Body.Close())
	b.Cleanup(func() { _ = socket.Close() })
	return &readClient{socket: socket}
}

// BenchmarkReads times one read at a time on an idle devnet, after 8 s of 105,000 payments a second. Successive reads go to
// different gateways and ask for different things, so with "-benchtime 12x" no cache holds a block or a page.
func BenchmarkReads(b *testing.B) {
	cluster, err := bench.LoadDevnet(devnettest.Start(b, devnettest.Options{WalletCount: 100_000, GatewayCount: 12}).Directory)
	require.NoError(b, err)
	workload := bench.NewWorkload()
	workload.Rate, workload.Duration, workload.HotSenderShare = 105_000, 8*time.Second, 0.05
	history, err := bench.Run(b.Context(), cluster, *workload, bench.Options{})
	require.NoError(b, err)
	var gateways []bench.Node
	for _, node := range cluster.Nodes {
		if node.Role == checker.RoleGateway {
			gateways = append(gateways, node)
		}
	}
	payments := history.Payments
	var hotSender common.Address
	for _, payment := range payments[:1000] {
		if payment.Flags&checker.FlagHotSender != 0 {
			hotSender = allocation.DeriveDevnetAddress(uint64(payment.Sender))
		}
	}
	callCount, responseMemory := 0, bytes.Repeat([]byte{1}, 128<<20)
	getOldHash := func() any { return payments[callCount%len(payments)].Hash }
	getRecentHash := func() any { return payments[len(payments)-1-callCount%len(payments)].Hash }
	firstLargeBlock := history.Blocks[2].Number
	getLargeBlock := func() any { return hexutil.Uint64(firstLargeBlock + uint64(callCount/len(gateways)%6)) }
	list := func(limit int, order string) func() []any {
		return func() []any { return []any{hotSender, map[string]any{"limit": limit, "order": order}} }
	}
	for _, read := range []struct {
		name, method string
		getParams    func() []any
	}{
		{"receipt/recent", "eth_getTransactionReceipt", func() []any { return []any{getRecentHash()} }},
		{"receipt/old", "eth_getTransactionReceipt", func() []any { return []any{getOldHash()} }},
		{"proof/old", "zanzibar_getPaymentProof", func() []any { return []any{getOldHash()} }},
		{"block/empty", "eth_getBlockByNumber", func() []any { return []any{"latest", true} }},
		{"block/hashes", "eth_getBlockByNumber", func() []any { return []any{getLargeBlock(), false} }},
		{"block/transactions", "eth_getBlockByNumber", func() []any { return []any{getLargeBlock(), true} }},
		{"block/receipts", "eth_getBlockReceipts", func() []any { return []any{getLargeBlock()} }},
		{"block/raw", "zanzibar_getRawBlock", func() []any { return []any{getLargeBlock()} }},
		{"block/one-transaction", "eth_getTransactionByBlockNumberAndIndex", func() []any { return []any{getLargeBlock(), "0x7"} }},
		{"listing/10", "zanzibar_listPayments", list(10, "asc")},
		{"listing/1000", "zanzibar_listPayments", list(1000, "asc")},
		{"listing/10-descending", "zanzibar_listPayments", list(10, "desc")},
		{"listing/1000-descending", "zanzibar_listPayments", list(1000, "desc")},
	} {
		for _, transport := range []string{"http", "websocket"} {
			b.Run(read.name+"/"+transport, func(b *testing.B) {
				clients := make([]*readClient, len(gateways))
				for index, gateway := range gateways {
					if clients[index] = (&readClient{url: gateway.RPCURL}); transport == "websocket" {
						clients[index] = dialGateway(b, gateway)
					}
					clients[index].call(b, "eth_chainId")
					// The client's own page faults stay out of the time.
					clients[index].buffer = *bytes.NewBuffer(responseMemory[:0])
				}
				for ; b.Loop(); callCount++ {
					b.SetBytes(int64(clients[callCount%len(clients)].call(b, read.method, read.getParams()...)))
				}
			})
		}
	}
	// A subscription is timed from its request to the first event after one large block.
	for name, options := range map[string][]any{
		"sequence":      {"sequence", map[string]any{}},
		"payments/busy": {"payments", map[string]any{"addresses": []any{hotSender}}},
	} {
		b.Run("subscription/"+name, func(b *testing.B) {
			for ; b.Loop(); callCount++ {
				client, block := dialGateway(b, gateways[callCount%len(gateways)]), getLargeBlock().(hexutil.Uint64)
				options[1].(map[string]any)["fromBlock"] = block
				byteCount := client.call(b, "zanzibar_subscribe", options...)
				for nextBlock := []byte(`"blockNumber":"` + (block + 1).String() + `"`); !bytes.Contains(client.buffer.Bytes(), nextBlock); {
					byteCount += len(client.readMessage(b))
				}
				b.SetBytes(int64(byteCount))
				require.NoError(b, client.socket.Close())
			}
		})
	}
}
