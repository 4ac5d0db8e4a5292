package readerapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// Each subscriber has its own copy of such an event, live and in a catch-up, which no budget of the reader API counts.
func TestCopiesOfAnEventCountAgainstTheResponseBudget(t *testing.T) {
	t.Parallel()
	const memoBytes = 120 << 10
	limits := jsonrpc.DefaultLimits()
	limits.MaxBufferedResponseBytes = memoBytes
	branch := network.NewBranch()
	gateway := startGatewayWithOptions(t, branch, Limits{}, jsonrpc.Options{Limits: limits})
	small := gateway.subscribe(t, "/", "payments", options{"addresses": getAddresses(1)})
	branch.AddSplit(0, 0,
		chainfixture.Transfer{Sender: 0, Receiver: 1, Value: 1},
		chainfixture.Transfer{Sender: 0, Receiver: 2, Value: 1, Memo: make([]byte, memoBytes)})
	branch.Seal()
	gateway.publishAll(branch)
	small.expect("payment 1/0 final")
	large := gateway.subscribe(t, "/", "payments", options{"addresses": getAddresses(2), "fromBlock": 1})
	require.Contains(t, large.readCloseReason(), "max_buffered_response_bytes")
}
