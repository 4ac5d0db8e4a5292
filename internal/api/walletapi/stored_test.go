package walletapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

func TestProvisionalPaymentHasNoReceiptUntilItIsStored(t *testing.T) {
	t.Parallel()
	node := startTestNode(t)
	node.branch.OpenSoloEpoch()
	payment := node.addPayment()
	node.branch.Seal()
	node.publish()
	node.SetFreshness(soloFreshness)
	record := node.getRecords()[0]
	require.Equal(t, chainview.StatusProvisional, record.Status)
	unstored := record
	unstored.IsUnstored = true
	client := node.dial("/provisional")
	for method, argument := range map[string]any{"eth_getTransactionReceipt": payment.Hash, "eth_getBlockReceipts": "latest"} {
		node.peerRecord.Store(&unstored)
		requireError(t, client.Call(nil, method, argument), jsonrpc.CodeOutcomeUnknown, "on no disk yet")
		require.Equal(t, "null", node.call("eth_getTransactionReceipt", payment.Hash).Raw)
		node.peerRecord.Store(&record)
		require.Contains(t, callMethod(t, client, method, argument).Raw, payment.Hash.Hex())
	}
}
