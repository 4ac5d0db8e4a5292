package walletapi

import (
	"encoding/binary"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

const changeHeight = 12

// GetView shows the view of a node that has not loaded its state while isLoading is set.
func (n *testNode) GetView() (*chainview.View, <-chan struct{}) {
	view, changed := n.Backend.GetView()
	if n.isLoading.Load() {
		view = &chainview.View{Final: n.network.Genesis.BuildSeal(), IsPlaceholder: true}
	}
	return view, changed
}

func (n *testNode) recordFeeChange(baseFee uint64) {
	n.branch.AddConfigChange(n.network.ChangeSetting(changeHeight, chain.SettingBaseFee, 0, binary.BigEndian.AppendUint64(nil, baseFee)))
}

func (n *testNode) requireUnavailable(method string, params ...any) {
	n.t.Helper()
	var refusal interface{ ErrorCode() int }
	require.ErrorAs(n.t, n.defaultClient.Call(new(any), method, params...), &refusal, method)
	require.Equal(n.t, jsonrpc.CodeUnavailable, refusal.ErrorCode(), method)
}

func TestFinalPaymentIsNotPricedByASoloFork(t *testing.T) {
	node := startTestNode(t)
	payment := &node.branch.AddTransfers(chainfixture.Transfer{Sender: 1}).Payments()[0]
	node.branch.Seal()
	node.branch.OpenSoloEpoch()
	node.recordFeeChange(7 * node.network.Genesis.BaseFee)
	node.branch.SealUntil(changeHeight + 3)
	node.publish()
	node.SetFreshness(soloFreshness)

	// A peer's history supplies a payment of the final chain, which this view has not reached.
	node.peerRecord.Store(&chainview.PaymentRecord{Status: chainview.StatusFinal, Payment: payment, Slot: chain.Slot{Block: changeHeight + 1}})
	node.requireUnavailable("eth_getTransactionReceipt", payment.Hash)
	node.requireUnavailable("eth_getTransactionByHash", payment.Hash)
	node.peerRecord.Store(&chainview.PaymentRecord{Status: chainview.StatusFinal, Payment: payment, Slot: chain.Slot{Block: 3}})
	require.Equal(t, hexutil.EncodeUint64(node.network.Genesis.BaseFee), node.call("eth_getTransactionReceipt", payment.Hash).Get("effectiveGasPrice").Str)
}

func TestLoadingNodeQuotesNoFee(t *testing.T) {
	node := startTestNode(t)
	node.isLoading.Store(true)
	for _, method := range []string{"eth_gasPrice", "eth_maxPriorityFeePerGas", "eth_coinbase"} {
		node.requireUnavailable(method)
	}
}

func TestPendingBlockHasItsOwnFeeAndFeeAccount(t *testing.T) {
	node := startTestNode(t)
	baseFee, feeAccount := 7*node.network.Genesis.BaseFee, common.Address{7}
	node.recordFeeChange(baseFee)
	node.branch.AddConfigChange(node.network.ChangeSetting(changeHeight, chain.SettingFeeAccount, 0, feeAccount[:]))
	node.branch.SealUntil(changeHeight)
	node.publish()
	pending := node.call("eth_getBlockByNumber", "pending", false)
	require.Equal(t, hexutil.EncodeUint64(baseFee), pending.Get("baseFeePerGas").Str)
	require.Equal(t, feeAccount, common.HexToAddress(pending.Get("miner").Str))
}
