package stockclients

import (
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
)

// Each test in this file checks one column of the table under "Consistency" in docs/wallet-api.md.

func (c *cluster) testLogDown(t *testing.T) {
	c.stopLog(t)
	defer c.startNodes("brokers")
	node, wallet := dialEndpoint(t, c.rpcURL), c.takeWallet()
	payment := c.signPayment(wallet, 0, nil)
	require.Equal(t, payment.hash.Hex(), node.call(send, payment.raw).Str)
	require.Contains(t, []string{"accepted", "final"}, node.call(getStatus, payment.hash).Get("status").Str)
	require.Equal(t, "null", node.call("zanzibar_getPreconfirmation", payment.hash).Raw)
	require.Equal(t, "0x1", node.call("eth_getTransactionCount", allocation.DeriveDevnetAddress(wallet), "pending").Str)

	receipt := node.call(sendSync, c.signPayment(wallet, 1, nil).raw)
	require.Equal(t, "final", receipt.Get("confirmation").Str)
	require.Equal(t, receipt.Get("blockHash").Str, node.call("eth_getBlockByNumber", receipt.Get("blockNumber").Str, false).Get("hash").Str)
}

// payUntilFinal returns the receipt of a new payment that node holds as final.
func (c *cluster) payUntilFinal(node endpoint) gjson.Result {
	payment := c.signPayment(c.takeWallet(), 0, nil)
	node.call(send, payment.raw)
	return node.waitForReceipt(payment.hash)
}

// requireHeadRefused waits until node refuses reads at the head with message, and checks what it still serves.
func requireHeadRefused(t *testing.T, node endpoint, message string, heldReceipt gjson.Result) {
	address := allocation.DeriveDevnetAddress(0)
	node.waitUntil(func(_ gjson.Result, err error) bool { return err != nil && strings.Contains(err.Error(), message) }, "eth_getBalance", address, "latest")
	for _, call := range [][]any{
		{"eth_getBalance", address, "latest"}, {"eth_getTransactionCount", address, "latest"}, {"eth_getTransactionCount", address, "pending"},
		{"eth_getBlockByNumber", "0xffffff", false}, {"eth_getTransactionReceipt", common.Hash{1}},
		{getStatus, common.Hash{1}}, {"zanzibar_getPreconfirmation", common.Hash{1}},
	} {
		node.requireRefusal(jsonrpc.CodeUnavailable, message, call[0].(string), call[1:]...)
	}
	hash, blockHash := heldReceipt.Get("transactionHash").Str, heldReceipt.Get("blockHash").Str
	require.Equal(t, heldReceipt.Raw, node.call("eth_getTransactionReceipt", hash).Raw)
	require.Equal(t, "final", node.call(getStatus, hash).Get("status").Str)
	require.Equal(t, blockHash, node.call("eth_getBlockByHash", blockHash, true).Get("hash").Str)
	require.Equal(t, blockHash, node.call("eth_getBlockByNumber", heldReceipt.Get("blockNumber").Str, true).Get("hash").Str)
	require.Equal(t, "0x5208", node.call("eth_estimateGas", map[string]any{"to": address}).Str)
	require.True(t, node.call("eth_feeHistory", "0x4", "latest", []int{50}).Get("baseFeePerGas").IsArray())
	require.Equal(t, "false", node.call("zanzibar_getStatus").Get("preconfirming").Raw)
}

func (c *cluster) testGatewayCutOff(t *testing.T) {
	gateway := dialEndpoint(t, c.GetNode("gateway-0").RPCURL)
	heldReceipt := c.payUntilFinal(gateway)
	c.Fault("cut", "gateway-0", "producers")
	requireHeadRefused(t, gateway, "try another node", heldReceipt)
	_, err := gateway.tryCall("eth_blockNumber")
	require.Equal(t, jsonrpc.CodeUnavailable, getErrorCode(err))
	require.NotContains(t, err.Error(), "/provisional", "that path is refused too")
	payment := c.signPayment(c.takeWallet(), 0, nil)
	gateway.requireRefusal(jsonrpc.CodeUnavailable, "", send, payment.raw)
	gateway.requireRefusal(jsonrpc.CodeUnavailable, "", sendSync, payment.raw)
	gateway.requireRefusal(jsonrpc.CodeUnavailable, "", getStatus, payment.hash)

	c.Fault("heal")
	c.WaitUntilPreconfirming()
	c.payUntilFinal(gateway)
	require.Equal(t, "unknown", gateway.call(getStatus, payment.hash).Get("status").Str, "a refused payment is not taken")
}

// requireSoloService checks a node that only a solo producer vouches for. It returns the hash of a provisional payment.
func (c *cluster) requireSoloService(t *testing.T, address string, heldReceipt gjson.Result) common.Hash {
	node, provisional := dialEndpoint(t, address), dialEndpoint(t, address+"/provisional")
	requireHeadRefused(t, node, "/provisional", heldReceipt)
	payment := c.signPayment(c.takeWallet(), 0, nil)
	node.requireRefusal(jsonrpc.CodeUnavailable, "/provisional", send, payment.raw)
	node.requireRefusal(jsonrpc.CodeUnavailable, "/provisional", sendSync, payment.raw)
	provisional.requireRefusal(jsonrpc.CodeUnavailable, "", getStatus, payment.hash)
	require.Equal(t, "null", provisional.call("eth_getTransactionReceipt", payment.hash).Raw)

	receipt := provisional.call(sendSync, payment.raw, 8000)
	require.Equal(t, "provisional", receipt.Get("confirmation").Str)
	require.Equal(t, receipt.Raw, provisional.call("eth_getTransactionReceipt", payment.hash).Raw)
	require.Equal(t, "0x1", provisional.call("eth_getTransactionCount", receipt.Get("from").Str, "latest").Str)

	status := node.call(getStatus, payment.hash)
	require.Equal(t, `["provisional",false]`, status.Get("[status,hasQuorum]").Raw)
	require.Equal(t, status.Get("finalHeight").Str, node.call("eth_blockNumber").Str)
	require.Equal(t, status.Get("finalHeight").Str, node.call("zanzibar_getStatus").Get("finalHeight").Str)
	require.Equal(t, payment.hash.Hex(), node.requireRefusal(jsonrpc.CodeOutcomeUnknown, "", sendSync, payment.raw, 300), "one disk is no acceptance")
	require.Equal(t, "null", node.call("eth_getTransactionReceipt", payment.hash).Raw)
	require.Equal(t, "false", node.call("zanzibar_getVoids", "0x0", "0x270f").Get("@reverse.0.final").Raw)
	return payment.hash
}

func (c *cluster) testProducerCutOff(t *testing.T) {
	address := c.GetNode("producer-2").RPCURL
	heldReceipt := c.payUntilFinal(dialEndpoint(t, address))
	c.Fault("cut", "producer-2", "producers,gateways,brokers")
	hash := c.requireSoloService(t, address, heldReceipt)
	// The gateways follow the other two producers, whose chain lacks the payment.
	c.Fault("heal", "producer-2", "gateways")
	gateway := dialEndpoint(t, c.rpcURL)
	require.Equal(t, hash.Hex(), gateway.waitUntil(func(transaction gjson.Result, _ error) bool { return transaction.IsObject() }, "eth_getTransactionByHash", hash).Get("hash").Str)
	c.Fault("heal")
	gateway.waitForReceipt(hash)
	c.WaitUntilPreconfirming()
}

func (c *cluster) testOneProducerLeft(t *testing.T) {
	address := c.GetNode("gateway-1").RPCURL
	heldReceipt := c.payUntilFinal(dialEndpoint(t, address))
	c.Fault("kill", "producer-0,producer-1")
	hash := c.requireSoloService(t, address, heldReceipt)
	// A send that waits for a second disk is answered when its node stops.
	waiting, answer := c.signPayment(c.takeWallet(), 0, nil), make(chan error)
	provisional := dialEndpoint(t, address+"/provisional")
	go func() {
		_, err := provisional.tryCall(send, waiting.raw)
		answer <- err
	}()
	provisional.waitForReceipt(waiting.hash)
	c.Fault("stop", "gateway-1")
	err := <-answer
	require.Equal(t, jsonrpc.CodeOutcomeUnknown, getErrorCode(err), err)
	c.startNodes("producer-0,producer-1,gateway-1")
	dialEndpoint(t, c.rpcURL).waitForReceipt(hash)
}
