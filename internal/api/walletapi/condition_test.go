package walletapi

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
)

func TestReadWithAConditionIsAnsweredOnlyOnThatChain(t *testing.T) {
	node := startTestNode(t)
	node.addPayment()
	for range 100 {
		node.branch.Seal()
	}
	node.publish()
	header := node.call("eth_getHeaderByNumber", "0x1")
	newCondition := func(key string, value any) any {
		block := header.Value().(map[string]any)
		block[key] = value
		return map[string]any{"requireFinalBlock": block}
	}
	held := newCondition("number", "0x1")
	for _, call := range [][]any{{"eth_gasPrice"}, {"eth_getTransactionCount", sender}, {"eth_getBalance", sender, "pending"}, {"zanzibar_listPayments", sender}} {
		method, params := call[0].(string), call[1:]
		require.Equal(t, node.call(method, params...).Raw, node.call(method, append(params, held)...).Raw)
		for _, other := range []any{newCondition("hash", common.Hash{1}), newCondition("number", "0xfff")} {
			node.requireCallError(jsonrpc.CodeUnavailable, "is not final on this node", method, append(params, other)...)
		}
	}
	node.requireCallError(jsonrpc.CodeInvalidParams, "requireFinalBlock", "eth_blockNumber", newCondition("hash", nil))

	node.Prune(2)
	node.call("eth_blockNumber", held)
	node.requireCallError(jsonrpc.CodeUnavailable, "is not final on this node", "eth_blockNumber", newCondition("timestamp", "0xffffffffffff"))
}

func TestMalformedConditionIsRefused(t *testing.T) {
	node := startTestNode(t)
	node.branch.Seal()
	node.publish()
	header := node.call("eth_getHeaderByNumber", "0x1")
	for _, format := range []string{
		`{"requireFinalBlock":{"number":"0x1","timestamp":%s,"hash":%s},"blockNumber":"0x0"}`,
		`{"blockNumber":"0x0","requireFinalBlock":{"number":"0x1","timestamp":%s,"hash":%s}}`,
		`{"requireFinalBlock":{"number":"0x1","time":%s,"hash":%s}}`,
		`{"requireFinalBlock":{"Number":"0x1","timestamp":%s,"hash":%s}}`,
		`{"requireFinalBlock":{"number":"0x9","number":"0x1","timestamp":%s,"hash":%s}}`,
	} {
		parameter := json.RawMessage(fmt.Sprintf(format, header.Get("timestamp").Raw, header.Get("hash").Raw))
		node.requireCallError(jsonrpc.CodeInvalidParams, "requireFinalBlock", "eth_getBalance", sender, parameter)
		node.requireCallError(jsonrpc.CodeInvalidParams, "requireFinalBlock", "eth_gasPrice", parameter)
	}
}
