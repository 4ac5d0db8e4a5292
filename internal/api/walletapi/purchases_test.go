package walletapi

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestSuggestedTipsDifferAndFitUnderTheGasPrice(t *testing.T) {
	const callCount = 1000
	node := startTestNode(t)
	gasPrice := hexutil.MustDecodeUint64(node.call("eth_gasPrice").Str)
	tips := map[uint64]bool{}
	for range callCount {
		tip := hexutil.MustDecodeUint64(node.call("eth_maxPriorityFeePerGas").Str)
		require.LessOrEqual(t, tip, max(gasPrice, minFeeSpread))
		require.NotEqualValues(t, filledTipMarker, tip&tipMarkerMask)
		tips[tip] = true
	}
	require.Greater(t, len(tips), callCount*99/100)
}

func TestRepeatIsNoPlainSuccessWhileItMayBeAnotherPurchase(t *testing.T) {
	node := startTestNode(t)
	payment := node.addPayment()
	raw := hexutil.Bytes(payment.Raw)
	record := chainview.PaymentRecord{Status: chainview.StatusPreconfirmed, Payment: payment}
	record.Slot = chain.Slot{Block: 1}
	_, receipt, err := node.send(node.defaultClient, record, nil, methodSendSync, raw)
	require.NoError(t, err)
	require.False(t, receipt.Get("duplicate").Exists())

	record.IsRepeat, record.RepeatDelay = true, repeatWindow-1
	_, _, err = node.send(node.defaultClient, record, nil, methodSend, raw)
	requireError(t, err, jsonrpc.CodeOutcomeUnknown, "already known")
	_, receipt, err = node.send(node.defaultClient, record, nil, methodSendSync, raw)
	require.NoError(t, err)
	require.Equal(t, `[true,"0x1"]`, receipt.Get("[duplicate,status]").Raw)

	filled := node.signPayment(&types.DynamicFeeTx{
		To: &receiver, Gas: 21_000, GasTipCap: big.NewInt(filledTipMarker), GasFeeCap: big.NewInt(1 << 50),
	})
	_, hash, err := node.send(node.defaultClient, record, nil, methodSend, hexutil.Bytes(filled.Raw))
	require.NoError(t, err)
	require.Equal(t, filled.Hash.Hex(), hash.Str)

	record.RepeatDelay = repeatWindow
	_, hash, err = node.send(node.defaultClient, record, nil, methodSend, raw)
	require.NoError(t, err)
	require.Equal(t, payment.Hash.Hex(), hash.Str)
}

// startFundedNode gives receiver the fee of one transfer plus 5.
func startFundedNode(t *testing.T) (node *testNode, baseFee hexutil.Uint64) {
	node = startTestNode(t)
	baseFee = hexutil.Uint64(node.network.Genesis.BaseFee)
	node.branch.AddTransfers(chainfixture.Transfer{Sender: 0, Receiver: 1, Value: 21_000*int64(baseFee) + 5})
	return node, baseFee
}

func buildTransfer(keysAndValues ...any) map[string]any {
	transfer := map[string]any{"from": receiver, "to": sender}
	for index := 0; index < len(keysAndValues); index += 2 {
		transfer[keysAndValues[index].(string)] = keysAndValues[index+1]
	}
	return transfer
}

func TestEstimateAndFillRefuseWhatTheSendWouldRefuse(t *testing.T) {
	node, baseFee := startFundedNode(t)
	requireRefusal := func(message, method string, keysAndValues ...any) {
		t.Helper()
		node.requireCallError(jsonrpc.CodeInvalidInput, message, method, buildTransfer(keysAndValues...))
	}
	for _, method := range []string{"eth_estimateGas", "eth_fillTransaction"} {
		for _, key := range []string{"gasPrice", "maxFeePerGas"} {
			// Only the base fee is charged.
			node.call(method, buildTransfer("value", "0x5", key, 3*baseFee))
			requireRefusal("insufficient funds", method, "value", "0x6", key, baseFee)
			requireRefusal("insufficient funds", method, "data", "0x01", key, baseFee)
			requireRefusal("less than block base fee", method, key, baseFee-1)
		}
		transfer := buildTransfer("maxFeePerGas", baseFee, "maxPriorityFeePerGas", baseFee+1)
		node.requireCallError(jsonrpc.CodeInvalidInput, "higher than max fee per gas", method, transfer)
	}
	node.call("eth_estimateGas", buildTransfer("value", "0x6"))
	node.call("eth_estimateGas", buildTransfer("value", "0x6", "gasPrice", "0x0"))
	requireRefusal("insufficient funds", "eth_fillTransaction", "value", "0x6")
}

func TestFillReturnsATransactionThatOnlyLacksItsSignature(t *testing.T) {
	node, baseFee := startFundedNode(t)
	node.branch.AddTransfers(
		chainfixture.Transfer{Sender: 0, Receiver: 1, Value: 10_000 * int64(baseFee)},
		chainfixture.Transfer{Sender: 1, Receiver: 0, Value: 1},
	)
	fill := func(keysAndValues ...any) *types.Transaction {
		answer := node.call("eth_fillTransaction", buildTransfer(keysAndValues...))
		transaction := new(types.Transaction)
		require.NoError(t, transaction.UnmarshalBinary(hexutil.MustDecode(answer.Get("raw").Str)))
		require.Equal(t, hexutil.EncodeUint64(transaction.Nonce()), answer.Get("tx.nonce").Str)
		require.Equal(t, hexutil.EncodeUint64(node.network.Genesis.ChainID), answer.Get("tx.chainId").Str)
		require.GreaterOrEqual(t, transaction.GasFeeCap().Uint64(), uint64(baseFee))
		require.LessOrEqual(t, transaction.GasTipCap().Uint64(), transaction.GasFeeCap().Uint64())
		return transaction
	}
	first := fill("value", "0x5", "data", "0x01")
	require.Equal(t, []uint64{types.DynamicFeeTxType, 1, 21_040, 5},
		[]uint64{uint64(first.Type()), first.Nonce(), first.Gas(), first.Value().Uint64()})
	require.EqualValues(t, filledTipMarker, first.GasTipCap().Uint64()&tipMarkerMask)
	require.NotEqual(t, first.Hash(), fill("value", "0x5", "data", "0x01").Hash())
	require.NotEqual(t, fill("type", "0x0").Hash(), fill("type", "0x0").Hash())

	given := fill("nonce", "0x9", "gas", "0x6000", "maxFeePerGas", baseFee)
	require.Equal(t, []uint64{9, 0x6000, uint64(baseFee)},
		[]uint64{given.Nonce(), given.Gas(), given.GasFeeCap().Uint64()})
	require.NotEqualValues(t, filledTipMarker, given.GasTipCap().Uint64()&tipMarkerMask)
	require.EqualValues(t, types.LegacyTxType, fill("gasPrice", baseFee).Type())
	require.EqualValues(t, types.AccessListTxType, fill("gasPrice", baseFee, "accessList", []any{}).Type())

	for message, transfer := range map[string]map[string]any{
		"an object with from":     buildTransfer("from", nil),
		"no recipient":            buildTransfer("to", nil),
		"invalid chain id":        buildTransfer("chainId", "0xffff"),
		"type not supported":      buildTransfer("type", "0x3"),
		"intrinsic gas too low":   buildTransfer("gas", "0x1"),
		"only the fields of type": buildTransfer("gasPrice", baseFee, "maxFeePerGas", baseFee),
	} {
		require.ErrorContains(t, node.defaultClient.Call(nil, "eth_fillTransaction", transfer), message)
	}
}
