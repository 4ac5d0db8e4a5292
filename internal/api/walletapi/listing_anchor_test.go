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
