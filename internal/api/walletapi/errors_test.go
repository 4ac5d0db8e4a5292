package walletapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveclient"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func encodeReadError(t *testing.T, err error) string {
	encoded, err := json.Marshal(convertReadError(err))
	require.NoError(t, err)
	return gjson.GetBytes(encoded, "[code,data]").Raw
}

// findPrunedPayment returns the error of an archive client whose producers answer with pruned, except one if isProducerDown is set.
func findPrunedPayment(t *testing.T, pruned error, isProducerDown bool) error {
	first := archivetest.StartServer(t, func(writer http.ResponseWriter, _ *http.Request) { http.Error(writer, pruned.Error(), http.StatusGone) })
	second := first
	if isProducerDown {
		second = archivetest.StartServer(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	}
	history := archiveclient.New(archiveclient.Options{Genesis: chainfixture.NewNetwork(1).Genesis, Producers: archivetest.NumberEndpoints(first, second)})
	_, err := history.FindPayment(t.Context(), common.Hash{1}, 30)
	return err
}

func TestPrunedMatchIsInTheDataWhetherOrNotAProducerIsDown(t *testing.T) {
	for code, isProducerDown := range map[int]bool{-32001: false, -32005: true} {
		err := findPrunedPayment(t, &chainview.PrunedMatchError{Slot: chain.Slot{Block: 26, Index: 4}}, isProducerDown)
		require.JSONEq(t, fmt.Sprintf(`[%d,{"prunedMatch":{"blockNumber":"0x1a","transactionIndex":"0x4"}}]`, code), encodeReadError(t, err))
	}
	require.Equal(t, "[-32001]", encodeReadError(t, chainview.ErrPaymentMaybePruned))
}

func TestUnknownHeightBesideASendDoesNotSayNotTaken(t *testing.T) {
	require.Equal(t, "[-32002]", encodeReadError(t, fmt.Errorf("no height: %w", chainview.ErrOutcomeUnknown)))
}

// partlyPrunedNode gives failure for whatever its backend has pruned.
type partlyPrunedNode struct {
	*testNode
	failure error
}

func (n partlyPrunedNode) convertError(err error) error {
	if errors.Is(err, chainview.ErrPruned) {
		return n.failure
	}
	return err
}

func (n partlyPrunedNode) GetFinalSeal(ctx context.Context, number uint64) (*chain.Entry, error) {
	seal, err := n.testNode.GetFinalSeal(ctx, number)
	return seal, n.convertError(err)
}

func (n partlyPrunedNode) FindFinalBlock(ctx context.Context, hash common.Hash) (uint64, bool, error) {
	number, isFound, err := n.testNode.FindFinalBlock(ctx, hash)
	return number, isFound, n.convertError(err)
}

func TestReadsThatNeedNoPrunedBlockAreServedWhileAProducerIsDown(t *testing.T) {
	node := newTestNode(t)
	node.serve(partlyPrunedNode{node, findPrunedPayment(t, chainview.ErrPruned, true)})
	node.addPayment()
	node.branch.Seal()
	cursor := node.call("zanzibar_listPayments", receiver).Get("cursor").Str
	condition := map[string]any{"requireFinalBlock": node.call("eth_getHeaderByNumber", "0x1").Value()}
	node.branch.SealUntil(100)
	later := node.addPayment()
	node.branch.Seal()
	node.publish()
	node.Prune(10)
	node.oldestListedBlock.Store(10)

	page := node.call("zanzibar_listPayments", receiver, map[string]any{"cursor": cursor})
	require.Equal(t, later.Hash.Hex(), page.Get("payments.0.hash").Str)
	require.Equal(t, "0xa", node.call("eth_feeHistory", 1024, "latest").Get("oldestBlock").Str)
	node.call("eth_blockNumber", condition)
	node.requireCallError(-32005, "no producer gave", "eth_getHeaderByNumber", "0x1")
	node.requireCallError(-32001, "chain replaced", "zanzibar_listPayments", receiver, map[string]any{"cursor": cursor[:len("0x")+2*pageCursorBytes] + strings.Repeat("00", pageAnchorBytes)})
}
