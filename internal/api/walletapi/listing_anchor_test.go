package walletapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
)

func TestPageCursorOfAReplacedChainIsRefused(t *testing.T) {
	lost, restored := startTestNode(t), startTestNode(t)
	for range 5 {
		lost.addPayment()
		lost.branch.Seal()
	}
	lost.Publish(lost.branch, lost.branch.Head())
	options := map[string]any{"cursor": lost.call("zanzibar_listPayments", receiver).Get("cursor").Str}
	require.Equal(t, options["cursor"], lost.call("zanzibar_listPayments", receiver, options).Get("cursor").Str, "an empty page keeps the anchor")

	restored.requireCallError(jsonrpc.CodeNotFound, "chain replaced: the cursor's block 5 is past", "zanzibar_listPayments", receiver, options)
	for range 6 {
		restored.branch.Seal()
	}
	restored.addPayment()
	restored.requireCallError(jsonrpc.CodeNotFound, "chain replaced: the cursor's final block 5 differs", "zanzibar_listPayments", receiver, options)
}

// startReplacedChains returns two chains that share block 1, whose payment gives keptCursor. The payment of lostCursor is in block 2 of lost only.
func startReplacedChains(t *testing.T) (lost, restored *testNode, keptCursor, lostCursor string) {
	lost, restored = startTestNode(t), startTestNode(t)
	for _, node := range []*testNode{lost, restored} {
		node.addPayment()
		node.branch.Seal()
	}
	keptCursor = lost.call("zanzibar_listPayments", receiver).Get("cursor").Str
	lost.addPayment()
	for _, node := range []*testNode{lost, restored} {
		node.branch.SealUntil(10)
	}
	lostCursor = lost.call("zanzibar_listPayments", receiver).Get("cursor").Str
	restored.Publish(restored.branch, restored.branch.Head())
	return lost, restored, keptCursor, lostCursor
}

func TestPageCursorOfAReplacedChainIsRefusedAfterItsBlockIsPruned(t *testing.T) {
	lost, restored, keptCursor, lostCursor := startReplacedChains(t)
	for _, node := range []*testNode{lost, restored} {
		node.Prune(3)
		node.oldestListedBlock.Store(3)
	}
	lost.call("zanzibar_listPayments", receiver, map[string]any{"cursor": lostCursor})
	restored.call("zanzibar_listPayments", receiver, map[string]any{"cursor": keptCursor})
	restored.requireCallError(jsonrpc.CodeNotFound, "chain replaced", "zanzibar_listPayments", receiver, map[string]any{"cursor": lostCursor})
}

func TestPageCursorOfVersion1IsRefusedIfItsPaymentIsGone(t *testing.T) {
	lost, restored, keptCursor, lostCursor := startReplacedChains(t)
	removeAnchor := func(cursor string) map[string]any {
		return map[string]any{"cursor": cursor[:len("0x")+2*pageCursorBytes]}
	}
	lost.call("zanzibar_listPayments", receiver, removeAnchor(lostCursor))
	restored.call("zanzibar_listPayments", receiver, removeAnchor(keptCursor))
	restored.requireCallError(jsonrpc.CodeNotFound, "chain replaced", "zanzibar_listPayments", receiver, removeAnchor(lostCursor))
	startTestNode(t).requireCallError(jsonrpc.CodeUnavailable, "not final on this node yet", "zanzibar_listPayments", receiver, removeAnchor(lostCursor))
}

func TestCursorOfAnEmptyPageIsRefusedOnAReplacedChain(t *testing.T) {
	lost, restored, _, _ := startReplacedChains(t)
	for _, options := range []map[string]any{{"fromBlock": "finalized"}, {"fromBlock": "0x5"}, {"cursor": "0x000000000000000500000000"}} {
		cursor := lost.call("zanzibar_listPayments", receiver, options).Get("cursor").Str
		options["cursor"] = cursor
		require.Equal(t, cursor, lost.call("zanzibar_listPayments", receiver, options).Get("cursor").Str)
		restored.requireCallError(jsonrpc.CodeNotFound, "chain replaced", "zanzibar_listPayments", receiver, options)
		startTestNode(t).requireCallError(jsonrpc.CodeNotFound, "chain replaced", "zanzibar_listPayments", receiver, options)
	}
}
