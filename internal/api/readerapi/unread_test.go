package readerapi

import (
	"slices"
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

func TestLiveReaderContinuesAsACatchUpBeforeTheResponseBudgetEnds(t *testing.T) {
	t.Parallel()
	const paymentCount = 4000
	limits := jsonrpc.DefaultLimits()
	limits.MaxBufferedResponseBytes = 8 << 20
	readerLimits := DefaultLimits()
	readerLimits.LiveQueueBytes = limits.MaxBufferedResponseBytes
	branch := network.NewBranch()
	gateway := startGatewayWithOptions(t, branch, readerLimits, jsonrpc.Options{Limits: limits})
	reader := gateway.subscribe(t, "/", "payments", options{"addresses": getAddresses(1)})
	reader.expectHeartbeats(2)
	branch.AddTransfers(slices.Repeat([]chainfixture.Transfer{{Receiver: 1, Memo: make([]byte, 2000)}}, paymentCount)...)
	gateway.publishAll(branch)
	for index := range paymentCount {
		require.EqualValues(t, index, reader.readEvent().TransactionIndex)
	}
}
