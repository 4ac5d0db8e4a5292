package walletapi

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestWalletBlockIsBuiltFromTheSealAlone(t *testing.T) {
	node := startTestNode(t)
	node.addPayment()
	number := hexutil.Uint64(node.branch.Seal().Block)
	for range 2 * chainview.MaxStateBlockCount {
		node.branch.Seal()
	}
	node.publish()
	block := callMethod(t, node.dial("/wallet"), "eth_getBlockByNumber", number, true).Value()
	assert.Zero(t, node.blockReads.Load())

	expected := node.call("eth_getBlockByNumber", number, true).Value().(map[string]any)
	require.Len(t, expected["transactions"], 1)
	require.NotZero(t, node.blockReads.Load())
	expected["transactions"] = []any{}
	delete(expected, "size")
	assert.Equal(t, expected, block)
}

func TestReasonOfARejectionNeedsAToken(t *testing.T) {
	for grant, expected := range map[*access.Grant]string{
		nil: `"reason":null`, access.Unrestricted: `"reason":"nonce too low"`,
	} {
		record := &chainview.PaymentRecord{
			Status: chainview.StatusRejected, Reason: "nonce too low",
			Unplaced: &chain.Payment{Sender: common.Address{1}},
		}
		redactReason(grant, record)
		assert.Contains(t, string(appendStatus(nil, record, 0)), expected)
	}
}

func TestPendingReceiptAfterALargeBlock(t *testing.T) {
	const memoBytes = 120 << 10
	node := startTestNode(t)
	// JSON has two digits for a byte.
	for range maxHTTPResponseBytes/(2*memoBytes) + 1 {
		node.branch.AddTransfers(chainfixture.Transfer{Sender: 0, Receiver: 1, Memo: make([]byte, memoBytes)})
	}
	node.branch.Seal()
	hash := node.addPayment().Hash
	node.publish()

	assert.Equal(t, "null", node.call("eth_getTransactionReceipt", hash).Raw, "on a WebSocket")
	overHTTP, err := rpc.Dial("http://" + node.address)
	require.NoError(t, err)
	defer overHTTP.Close()
	requireError(t, overHTTP.Call(nil, "eth_getTransactionReceipt", hash), jsonrpc.CodeOutcomeUnknown, "not final yet")
}
