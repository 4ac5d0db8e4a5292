package stockclients

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/proof"
)

// collidingPayment is one of two valid payments whose hashes have the prefix that batches and indexes record.
type collidingPayment struct {
	signedPayment
	sender common.Address
}

// fundCollidingPayments returns the two payments, once their senders have the funds for them.
//
// They differ only in the last 8 bytes of the signature, which a birthday search has found. Any such signature
// recovers to some sender.
func (c *cluster) fundCollidingPayments(t *testing.T) (payments [2]collidingPayment) {
	for index, signatureEnd := range []uint64{0xa339ea1207321c9b, 0x0411158f1501ccec} {
		transaction := types.NewTx(&types.DynamicFeeTx{
			ChainID: big.NewInt(1234), To: new(common.HexToAddress("0xc0111de5")), Value: common.Big1,
			Gas: params.TxGas, GasFeeCap: big.NewInt(1e12),
			R: crypto.S256().Params().Gx, S: new(big.Int).SetBit(new(big.Int).SetUint64(signatureEnd), 250, 1),
		})
		raw, err := transaction.MarshalBinary()
		require.NoError(t, err)
		sender, err := types.Sender(types.LatestSignerForChainID(transaction.ChainId()), transaction)
		require.NoError(t, err)
		payments[index] = collidingPayment{signedPayment{raw: raw, hash: transaction.Hash()}, sender}
		funding := c.signPayment(c.takeWallet(), 0, func(data *types.DynamicFeeTx) {
			data.To = &sender
			data.Value = big.NewInt(params.Ether)
		})
		dialEndpoint(t, c.rpcURL).call(send, funding.raw)
	}
	require.Equal(t, payments[0].hash[:chain.HashPrefixBytes], payments[1].hash[:chain.HashPrefixBytes])
	require.NotEqual(t, payments[0].hash, payments[1].hash)
	return payments
}

// testCollidingPaymentsInSequence looks up the second payment while only the first is in the chain.
func (c *cluster) testCollidingPaymentsInSequence(t *testing.T) {
	payments := c.fundCollidingPayments(t)
	c.sendInOneBatch(t, payments[0])
	c.requireUnknown(t, payments[1].hash)
	c.requireOwnAnswers(t, payments[0])
	c.requireUnknown(t, payments[1].hash)
	c.sendInOneBatch(t, payments[1])
	c.requireOwnAnswers(t, payments[:]...)
}

// testCollidingPaymentsAtOnce lets one gateway wait for both payments.
func (c *cluster) testCollidingPaymentsAtOnce(t *testing.T) {
	payments := c.fundCollidingPayments(t)
	c.sendInOneBatch(t, payments[:]...)
	c.requireOwnAnswers(t, payments[:]...)
}

// sendInOneBatch adds enough other payments for a batch of the chain to record hash prefixes.
func (c *cluster) sendInOneBatch(t *testing.T, payments ...collidingPayment) {
	const otherPaymentCount = 16
	var calls []rpc.BatchElem
	addCall := func(raw hexutil.Bytes) {
		calls = append(calls, rpc.BatchElem{Method: sendSync, Args: []any{raw, 30_000}, Result: new(map[string]any)})
	}
	for _, payment := range payments {
		addCall(payment.raw)
	}
	wallet := c.takeWallet()
	for nonce := range uint64(otherPaymentCount) {
		addCall(c.signPayment(wallet, nonce, nil).raw)
	}
	lastGatewayURL := c.ListRPCURLs("gateway")[gatewayCount-1]
	require.NoError(t, dialEndpoint(t, lastGatewayURL).client.BatchCallContext(t.Context(), calls))
	for index, payment := range payments {
		require.NoError(t, calls[index].Error)
		receipt := *calls[index].Result.(*map[string]any)
		require.Equal(t, payment.hash.Hex(), receipt["transactionHash"])
		require.Equal(t, hexutil.Encode(payment.sender[:]), receipt["from"])
		require.NotContains(t, receipt, "duplicate")
	}
}

func (c *cluster) dialAllNodes(t *testing.T) (nodes []endpoint) {
	for _, address := range append(c.ListRPCURLs("gateway"), c.ListRPCURLs("producer")...) {
		nodes = append(nodes, dialEndpoint(t, address))
	}
	return nodes
}

// waitForResult repeats a call that a busy node refuses.
func (e endpoint) waitForResult(method string, params ...any) gjson.Result {
	e.t.Helper()
	return e.waitUntil(func(_ gjson.Result, err error) bool { return err == nil }, method, params...)
}

func (c *cluster) requireUnknown(t *testing.T, hash common.Hash) {
	for _, node := range c.dialAllNodes(t) {
		require.Equal(t, "unknown", node.waitForResult(getStatus, hash).Get("status").Str)
		for _, method := range []string{
			"eth_getTransactionReceipt", "eth_getTransactionByHash", "zanzibar_getPaymentProof",
		} {
			require.Equal(t, gjson.Null, node.waitForResult(method, hash).Type, method)
		}
	}
}

// requireOwnAnswers waits until each node holds payments as final.
func (c *cluster) requireOwnAnswers(t *testing.T, payments ...collidingPayment) {
	verifier, err := proof.NewVerifier(c.genesis)
	require.NoError(t, err)
	for _, node := range c.dialAllNodes(t) {
		for _, payment := range payments {
			receipt := node.waitForReceipt(payment.hash)
			require.Equal(t, payment.hash.Hex(), receipt.Get("transactionHash").Str)
			require.Equal(t, hexutil.Encode(payment.sender[:]), receipt.Get("from").Str)
			require.Equal(t, payment.raw.String(), node.waitForResult("eth_getRawTransactionByHash", payment.hash).Str)
			encoded := node.waitForResult("zanzibar_getPaymentProof", payment.hash)
			for _, member := range []string{"transactionHash", "blockNumber", "transactionIndex"} {
				require.Equal(t, receipt.Get(member).Str, encoded.Get(member).Str, member)
			}
			parsed, err := proof.ParsePaymentProof([]byte(encoded.Raw))
			require.NoError(t, err)
			require.NoError(t, verifier.VerifyPaymentProof(parsed))
		}
	}
}
