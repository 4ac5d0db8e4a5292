package walletapi

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// ethers reads the sender's nonce after a null receipt. The block may become final in between, and the quorum be lost.
func TestSoloViewServesTheNonceOfASenderWhosePaymentHasJustBecomeFinal(t *testing.T) {
	node := startTestNode(t)
	node.addPayment()
	node.branch.Seal()
	node.publish()
	node.SetFreshness(soloFreshness)
	require.Equal(t, "0x1", node.call("eth_getTransactionCount", sender, "latest").Str)

	for range newlyFinalBlockCount {
		node.branch.Seal()
	}
	node.publish()
	node.requireCallError(jsonrpc.CodeUnavailable, "stale", "eth_getTransactionCount", sender, "latest")
}

func TestReadsOfAWaitingClientOutlastABriefOutage(t *testing.T) {
	node := startTestNode(t)
	payment := node.addPayment()
	node.publish()
	for _, call := range [][]any{
		{"eth_getTransactionReceipt", payment.Hash}, {"eth_getTransactionByHash", payment.Hash},
		{"eth_getTransactionCount", sender, "latest"}, {"zanzibar_getVoids", "0x0", "0x9"},
	} {
		node.SetFreshness(chainview.Freshness{Recent: true})
		node.requireCallError(jsonrpc.CodeUnavailable, "stale", "eth_getTransactionCount", receiver, "latest")
		time.AfterFunc(100*time.Millisecond, func() { node.SetFreshness(chainfixture.Fresh) })
		node.call(call[0].(string), call[1:]...)
	}
}

// A leader shows a seal that stays uncommitted as provisional.
func TestPendingOmitsThePaymentsOfAProvisionalBlock(t *testing.T) {
	node := startTestNode(t)
	accepted := node.addPayment()
	node.branch.OpenSoloEpoch()
	node.addPayment()
	node.branch.Seal()
	require.Equal(t, "0x1", node.call("eth_getTransactionCount", sender, "pending").Str)
	require.JSONEq(t, `["0x1",["`+accepted.Hash.Hex()+`"]]`, node.call("eth_getBlockByNumber", "pending", false).Get("[number,transactions]").Raw)
	require.Equal(t, "0x2", callMethod(t, node.dial("/provisional"), "eth_getTransactionCount", sender, "pending").Str)
}

func TestPaymentOutsideTheChainIsAPendingTransaction(t *testing.T) {
	node := startTestNode(t)
	payment := node.network.SignPayment(0, 0, receiver, 1, nil)
	node.peerRecord.Store(&chainview.PaymentRecord{Status: chainview.StatusAccepted, Unplaced: payment, HasQuorum: true})
	require.JSONEq(t, `["`+payment.Hash.Hex()+`",null]`, node.call("eth_getTransactionByHash", payment.Hash).Get("[hash,blockNumber]").Raw)
	require.Equal(t, "null", node.call("eth_getTransactionReceipt", payment.Hash).Raw)
	require.Equal(t, "null", node.call("zanzibar_getTransactionStatus", payment.Hash).Get("blockNumber").Raw)
}
