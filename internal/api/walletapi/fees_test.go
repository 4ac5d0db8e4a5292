package walletapi

import (
	"context"
	"fmt"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

func TestEstimateGasRefusesAValueOnlyIfItIsProvenToExceedTheBalance(t *testing.T) {
	node := startTestNode(t)
	transfer := func(value string) map[string]any {
		return map[string]any{"from": receiver, "to": sender, "value": value}
	}
	// The node does not hold this funding until a barrier.
	node.addPayment()
	require.Equal(t, "0x5208", node.call("eth_estimateGas", transfer("0x5")).Str)
	node.requireCallError(jsonrpc.CodeInvalidInput, "insufficient funds for gas * price + value", "eth_estimateGas", transfer("0x6"))
	overrides := map[string]any{receiver.Hex(): map[string]any{"balance": "0x6"}}
	require.Equal(t, "0x5208", node.call("eth_estimateGas", transfer("0x6"), "latest", overrides).Str)
	for _, freshness := range []chainview.Freshness{soloFreshness, {}} {
		node.SetFreshness(freshness)
		require.Equal(t, "0x5208", node.call("eth_estimateGas", transfer("0x6")).Str)
	}
}

func TestPaymentWhoseCostOverflowsIsRefusedButStaysReadable(t *testing.T) {
	node := startTestNode(t)
	// signPayment parses it as an auditor of a stored block does.
	payment := node.signPayment(&types.DynamicFeeTx{To: &receiver, Gas: 21_000, GasFeeCap: new(big.Int).Lsh(big.NewInt(1), 255)})
	node.requireCallError(jsonrpc.CodeInvalidInput, "exceeds 256 bits", "eth_sendRawTransaction", hexutil.Bytes(payment.Raw))
}

func TestRecentStateThatTheNodeLacksIsNoPermanentError(t *testing.T) {
	node := startTestNode(t)
	for range chainview.MaxStateBlockCount + 2 {
		node.branch.Seal()
	}
	node.publish()
	node.requireCallError(jsonrpc.CodeUnavailable, "try another node", "eth_getBalance", sender, "0x2")
	node.requireCallError(jsonrpc.CodeNotFound, "historical state is not available: block 1 is 33 blocks before", "eth_getBalance", sender, "0x1")
}

func (n *testNode) GetFinalSeal(ctx context.Context, number uint64) (*chain.Entry, error) {
	if n.isHistoryDown.Load() {
		return nil, fmt.Errorf("%w: no producer answers", chainview.ErrUnavailable)
	}
	return n.Backend.GetFinalSeal(ctx, number)
}

func TestFeeHistoryBeyondTheWindowIsWholeOrRefused(t *testing.T) {
	const blockCount = 100
	node := startTestNode(t)
	node.SetFreshness(chainview.Freshness{})
	node.requireCallError(jsonrpc.CodeUnavailable, "stale", "eth_feeHistory", 1, "latest")
	node.addPayment()
	for range blockCount {
		node.branch.Seal()
	}
	node.publish()
	node.isHistoryDown.Store(true)
	require.NotEmpty(t, node.call("eth_feeHistory", blockCount, "latest").Get("gasUsedRatio").Array(), "a node that is cut off serves what it holds")

	node.SetFreshness(soloFreshness)
	node.requireCallError(jsonrpc.CodeUnavailable, "no producer answers", "eth_feeHistory", blockCount, "latest")
	for _, isHistoryDown := range []bool{false, true} {
		node.isHistoryDown.Store(isHistoryDown)
		history := node.call("eth_feeHistory", blockCount, "latest")
		require.Equal(t, "0x1", history.Get("oldestBlock").Str)
		require.Len(t, history.Get("gasUsedRatio").Array(), blockCount)
		require.Positive(t, history.Get("gasUsedRatio.0").Float())
	}
}

func TestNewHeadsClosesWithTheReasonWhenTheNodeIsCutOff(t *testing.T) {
	t.Parallel()
	subscribe := func(freshness chainview.Freshness) <-chan error {
		node := startTestNode(t)
		node.SetFreshness(freshness)
		subscription, err := ethclient.NewClient(node.dial("/")).SubscribeNewHead(t.Context(), make(chan *types.Header))
		require.NoError(t, err)
		return subscription.Err()
	}
	soloError, cutOffError := subscribe(soloFreshness), subscribe(chainview.Freshness{})
	require.ErrorContains(t, <-cutOffError, staleHeadsReason)
	require.Empty(t, soloError)
}
