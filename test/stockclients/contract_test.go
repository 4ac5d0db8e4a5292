package stockclients

import (
	"math/big"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/proof"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
)

const (
	send             = "eth_sendRawTransaction"
	sendSync         = "eth_sendRawTransactionSync"
	getStatus        = "zanzibar_getTransactionStatus"
	codeNotConfirmed = 4
	codeNonceGap     = 6
	positionFields   = "[blockNumber,transactionIndex]"
)

func TestContract(t *testing.T) {
	cluster := startCluster(t)
	t.Run("every node serves payments", cluster.testEveryNode)
	t.Run("invalid payments", cluster.testInvalidPayments)
	t.Run("large batches", cluster.testLargeBatches)
	t.Run("polling across handovers", cluster.testPolling)
	t.Run("duplicates", cluster.testDuplicates)
	t.Run("log down", cluster.testLogDown)
	t.Run("gateway cut off", cluster.testGatewayCutOff)
	t.Run("producer cut off", cluster.testProducerCutOff)
	t.Run("one producer left", cluster.testOneProducerLeft)
}

func (c *cluster) dialAll(t *testing.T, roles ...string) (endpoints []endpoint) {
	for _, role := range roles {
		for _, address := range c.ListRPCURLs(role) {
			endpoints = append(endpoints, dialEndpoint(t, address))
		}
	}
	return endpoints
}

// payUntilPreconfirmed returns the first payment that is preconfirmed before it is final, with its receipt.
func (c *cluster) payUntilPreconfirmed(t *testing.T, node endpoint) (signedPayment, gjson.Result) {
	const maxAttempts = 20
	wallet := c.takeWallet()
	for nonce := range uint64(maxAttempts) {
		payment := c.signPayment(wallet, nonce, nil)
		if receipt := node.call(sendSync, payment.raw); receipt.Get("confirmation").Str == "preconfirmed" {
			return payment, receipt
		}
	}
	t.Fatalf("none of %d payments was preconfirmed", maxAttempts)
	return signedPayment{}, gjson.Result{}
}

func (c *cluster) testEveryNode(t *testing.T) {
	nodes := c.dialAll(t, "gateway", "producer")
	promises := map[common.Hash]string{}
	requireProof := func(node endpoint, hash common.Hash) {
		encoded := node.call("zanzibar_getPreconfirmation", hash)
		preconfirmation, err := proof.Parse([]byte(encoded.Raw))
		require.NoError(t, err, encoded.Raw)
		require.NoError(t, proof.Verify(c.genesis, preconfirmation))
		require.Equal(t, promises[hash], encoded.Get(positionFields).Raw)
	}
	for index, node := range nodes {
		payment, receipt := c.payUntilPreconfirmed(t, node)
		require.Equal(t, common.Hash{}.Hex(), receipt.Get("blockHash").Str)
		promises[payment.hash] = receipt.Get(positionFields).Raw
		requireProof(nodes[(index+1)%gatewayCount], payment.hash)
	}
	for _, node := range nodes {
		for hash, position := range promises {
			require.Equal(t, position, node.waitForReceipt(hash).Get(positionFields).Raw)
			requireProof(node, hash)
		}
		listed := node.call("zanzibar_listPayments", allocation.DeriveDevnetAddress(0)).Get("payments.#.hash").Raw
		for hash := range promises {
			require.Contains(t, listed, hash.Hex())
		}
		require.Equal(t, c.genesis.ComputeHash().Hex(), node.call("eth_getBlockByNumber", "0x0", false).Get("hash").Str)
		require.Equal(t, "0x0", node.call("eth_getBlockByHash", c.genesis.ComputeHash(), false).Get("number").Str)
		require.Equal(t, "[]", node.call("zanzibar_getVoids", "0x0", "0x270f").Raw)
	}
}

func (c *cluster) testInvalidPayments(t *testing.T) {
	node, wallet := dialEndpoint(t, c.rpcURL), c.takeWallet()
	address := allocation.DeriveDevnetAddress(wallet)
	node.call(send, c.signPayment(wallet, 0, nil).raw)
	balance := node.call("eth_getBalance", address, "pending").Str
	for message, change := range map[string]func(*types.DynamicFeeTx){
		"nonce too low": func(data *types.DynamicFeeTx) { data.Nonce, data.Value = 0, common.Big2 },
		"insufficient funds for gas * price + value": func(data *types.DynamicFeeTx) { data.Value = allocation.GetDevnetBalance().ToBig() },
		"intrinsic gas too low":                      func(data *types.DynamicFeeTx) { data.Gas-- },
		"max fee per gas less than block base fee":   func(data *types.DynamicFeeTx) { data.GasFeeCap = common.Big1 },
		"invalid chain id":                           func(data *types.DynamicFeeTx) { data.ChainID = common.Big1 },
		"contract creation":                          func(data *types.DynamicFeeTx) { data.To, data.Gas = nil, 100_000 },
		"oversized data":                             func(data *types.DynamicFeeTx) { data.Data = make([]byte, chain.MaxPaymentBytes) },
	} {
		payment := c.signPayment(wallet, 1, change)
		node.requireRefusal(jsonrpc.CodeInvalidInput, message, send, payment.raw)
		require.Equal(t, "unknown", node.call(getStatus, payment.hash).Get("status").Str)
	}
	require.Equal(t, "0x1", node.requireRefusal(codeNonceGap, "nonce too high", sendSync, c.signPayment(wallet, 5, nil).raw))
	require.Equal(t, balance, node.call("eth_getBalance", address, "pending").Str)
	require.Equal(t, "0x1", node.call("eth_getTransactionCount", address, "pending").Str)
}

func (c *cluster) testLargeBatches(t *testing.T) {
	memo := []byte(strings.Repeat("m", 120<<10))
	for _, testCase := range []struct {
		address      string
		paymentCount int
		memo         []byte
	}{{c.rpcURL, 1000, nil}, {c.wsURL, 1000, nil}, {c.rpcURL, 64, memo}} {
		wallet := c.takeWallet()
		batch := make([]rpc.BatchElem, testCase.paymentCount)
		for nonce := range batch {
			payment := c.signPayment(wallet, uint64(nonce), func(data *types.DynamicFeeTx) {
				data.Data, data.Gas = testCase.memo, chain.ComputeGasUsed(testCase.memo, 0, 0)
			})
			batch[nonce] = rpc.BatchElem{Method: send, Args: []any{payment.raw}, Result: new(common.Hash)}
		}
		node := dialEndpoint(t, testCase.address)
		require.NoError(t, node.client.BatchCall(batch))
		for _, element := range batch {
			require.NoError(t, element.Error)
		}
		node.waitForReceipt(*batch[len(batch)-1].Result.(*common.Hash))
	}
}

// testPolling follows payments through the round-robin proxy for more than one producer's turn.
func (c *cluster) testPolling(t *testing.T) {
	statusOrder := []string{"accepted", "preconfirmed", "final"}
	node, wallet := dialEndpoint(t, c.rpcURL), c.takeWallet()
	address := allocation.DeriveDevnetAddress(wallet)
	for nonce := range c.genesis.TurnLength + 2 {
		payment := c.signPayment(wallet, nonce, nil)
		node.call(send, payment.raw)
		for rank := 0; statusOrder[rank] != "final"; time.Sleep(time.Millisecond) {
			hasReceipt := node.call("eth_getTransactionReceipt", payment.hash).IsObject()
			status := node.call(getStatus, payment.hash).Get("status").Str
			require.GreaterOrEqual(t, slices.Index(statusOrder, status), rank, "%s after %s", status, statusOrder[rank])
			require.True(t, !hasReceipt || status == "final", "%s after a receipt", status)
			rank = slices.Index(statusOrder, status)
			require.Equal(t, hexutil.EncodeUint64(nonce+1), node.call("eth_getTransactionCount", address, "pending").Str)
			height := node.call("eth_blockNumber").Str
			require.Equal(t, height, node.call("eth_getBlockByNumber", height, false).Get("number").Str)
		}
		require.True(t, node.call("eth_getTransactionReceipt", payment.hash).IsObject())
	}
}

// sendAtOnce sends payments[i] to gateways[i].
func sendAtOnce(gateways []endpoint, payments []signedPayment) ([]gjson.Result, []error) {
	receipts, failures := make([]gjson.Result, len(payments)), make([]error, len(payments))
	var group sync.WaitGroup
	for index, payment := range payments {
		group.Go(func() { receipts[index], failures[index] = gateways[index].tryCall(sendSync, payment.raw) })
	}
	group.Wait()
	return receipts, failures
}

// repeatWindow is the time after a payment's acceptance in which a repeat gets "already known", even if it is final.
const repeatWindow = time.Second

func (c *cluster) testDuplicates(t *testing.T) {
	gateways, wallet := c.dialAll(t, "gateway"), c.takeWallet()
	payment := c.signPayment(wallet, 0, nil)
	receipts, failures := sendAtOnce(gateways, slices.Repeat([]signedPayment{payment}, gatewayCount))
	repeatWindowEnd := time.After(repeatWindow)
	position := gateways[0].waitForReceipt(payment.hash).Get(positionFields).Raw
	<-repeatWindowEnd
	for index, gateway := range gateways {
		require.NoError(t, failures[index])
		require.Equal(t, position, receipts[index].Get(positionFields).Raw)
		require.Equal(t, payment.hash.Hex(), gateway.call(send, payment.raw).Str)
		require.Equal(t, position, gateway.call(sendSync, payment.raw).Get(positionFields).Raw)
	}

	rivals := make([]signedPayment, gatewayCount)
	for index := range rivals {
		rivals[index] = c.signPayment(wallet, 1, func(data *types.DynamicFeeTx) { data.Value = big.NewInt(int64(index)) })
	}
	_, failures = sendAtOnce(gateways, rivals)
	winner := slices.Index(failures, nil)
	require.NotEqual(t, -1, winner, failures)
	gateways[0].waitForReceipt(rivals[winner].hash)
	for index, rival := range rivals {
		expectedStatus := "final"
		if index != winner {
			require.ErrorContains(t, failures[index], "nonce too low")
			expectedStatus = "unknown"
		}
		for _, gateway := range gateways {
			require.Equal(t, expectedStatus, gateway.call(getStatus, rival.hash).Get("status").Str)
		}
	}
}
