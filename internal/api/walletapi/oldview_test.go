package walletapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
)

func TestOldSoloViewServesOnlyItsBlocksAndVoidMarks(t *testing.T) {
	node := startTestNode(t)
	node.branch.OpenSoloEpoch()
	node.branch.Seal()
	node.publish()
	node.SetFreshness(soloFreshness)
	node.MarkViewOld()
	provisional := node.dial("/provisional")
	for _, selector := range []string{"finalized", "pending", "0x99"} {
		requireError(t, provisional.Call(nil, "eth_getBlockByNumber", selector, false), jsonrpc.CodeUnavailable, "")
	}
	require.Equal(t, "0x1", callMethod(t, provisional, "eth_getBlockByNumber", "latest", false).Get("number").Str)
	require.NotEmpty(t, node.call("zanzibar_getVoids", "0x1", "0x1").Array())
}
