package walletapi

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
)

func TestInvalidParamsNameTheArgument(t *testing.T) {
	node := startTestNode(t)
	for message, call := range map[string][]any{
		"address":                               {"eth_getBalance", "0x12", "latest"},
		"block":                                 {"eth_getBalance", sender, "0x01"},
		"either blockHash":                      {"eth_getBalance", sender, map[string]any{}},
		"hash":                                  {"eth_getBlockByHash", "latest", false},
		"fullTransactions":                      {"eth_getBlockByNumber", "latest", "yes"},
		"rewardPercentiles":                     {"eth_feeHistory", "0x1", "latest", []int{50, 10}},
		"1 to 10000 blocks":                     {"zanzibar_getVoids", "0x0", "0x2710"},
		"range 2 to 1":                          {"zanzibar_getVoids", "0x2", "0x1"},
		"cursor":                                {"zanzibar_listPayments", sender, map[string]any{"cursor": "0x00"}},
		"limit":                                 {"zanzibar_listPayments", sender, map[string]any{"limit": 1001}},
		`"blocknumber", expected "blockNumber"`: {"eth_getBalance", sender, map[string]any{"blocknumber": "0x1"}},
		`"blockNumber" occurs twice`:            {"eth_getBalance", sender, json.RawMessage(`{"blockNumber":"0x0","blockNumber":"0x1"}`)},
		`unknown field "topic"`:                 {"eth_getLogs", map[string]any{"topic": nil}},
		`unknown field "includeTransactions"`:   {"eth_subscribe", "newHeads", map[string]any{"includeTransactions": true}},
		`"Data", expected "data"`:               {"eth_estimateGas", map[string]any{"to": receiver, "data": "0x01", "Data": "0x"}},
		"input and data":                        {"eth_estimateGas", map[string]any{"to": receiver, "data": "0x01", "input": "0x02"}},
		"has length 4, want 40":                 {"eth_estimateGas", map[string]any{"to": "0x1234"}},
		`unknown field "code"`:                  {"eth_call", map[string]any{"to": receiver}, "latest", map[string]any{receiver.Hex(): map[string]any{"code": "0x60"}}},
	} {
		node.requireCallError(jsonrpc.CodeInvalidParams, message, call[0].(string), call[1:]...)
	}
	node.requireCallError(jsonrpc.CodeInvalidInput, "contract creation", "eth_estimateGas", map[string]any{"data": "0x60"})
	node.requireCallError(jsonrpc.CodeMethodNotFound, "does not exist", "eth_sendTransaction", map[string]any{})
}

// FuzzParams checks that no parameters crash a read, and that every result is valid JSON.
func FuzzParams(f *testing.F) {
	methods := []string{
		"eth_estimateGas", "eth_call", "eth_getCode", "eth_getStorageAt", "eth_getLogs", "eth_getBalance", "eth_feeHistory",
		"eth_getBlockByNumber", "eth_getBlockByHash", "eth_getBlockReceipts", "eth_getBlockTransactionCountByNumber",
		"eth_getTransactionByBlockNumberAndIndex", "eth_getTransactionByHash", "zanzibar_getVoids", "zanzibar_listPayments",
		"zanzibar_getRawBlock", "zanzibar_getTransactionStatus",
	}
	for _, seed := range []string{
		`["0x1","0x0"]`, `["pending",true]`, `["0xffffffffffffffff","0xffffffffffffffff"]`, `[0,"earliest",[1,2]]`,
		`["` + receiver.Hex() + `",{"blockNumber":"0x1","limit":1}]`, `["` + common.MaxHash.Hex() + `"]`,
		`[{"to":"0x","accessList":[null]}]`,
	} {
		f.Add(seed)
	}
	node := startTestNode(f)
	node.addPayment()
	node.branch.Seal()
	node.addPayment()
	f.Fuzz(func(t *testing.T, text string) {
		var values []json.RawMessage
		if json.Unmarshal([]byte(text), &values) != nil || strings.Count(text, "[")+strings.Count(text, "{") > jsonrpc.DefaultLimits().MaxNestingDepth/2 {
			return
		}
		params := make([]any, len(values))
		for index, value := range values {
			params[index] = value
		}
		for _, method := range methods {
			if err := node.defaultClient.Call(new(json.RawMessage), method, params...); err != nil {
				rpcError, isRPCError := errors.AsType[rpc.Error](err)
				require.True(t, isRPCError && rpcError.ErrorCode() != jsonrpc.CodeInternalError, "%s: %v", method, err)
			}
		}
	})
}
