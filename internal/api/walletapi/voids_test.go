package walletapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestSoloChainVoidsABlockPastItsHead(t *testing.T) {
	node := startTestNode(t)
	node.branch.Seal()
	node.publish()
	require.Equal(t, "[]", node.call("zanzibar_getVoids", "0x20", "0x20").Raw)

	node.branch.OpenSoloEpoch()
	node.branch.Seal()
	node.publish()
	node.SetFreshness(soloFreshness)
	require.Equal(t, `[{"blockNumber":"0x20","firstIndex":"0x0","final":false}]`, node.call("zanzibar_getVoids", "0x20", "0x20").Raw)

	node.branch.OpenQuorumEpoch()
	node.branch.Seal()
	node.publish()
	node.SetFreshness(chainfixture.Fresh)
	require.Equal(t, "[]", node.call("zanzibar_getVoids", "0x20", "0x20").Raw)
}

func TestSoloChainVoidsTheUncommittedSealBeneathIt(t *testing.T) {
	branch := chainfixture.NewNetwork(1).NewBranch()
	final := branch.Seal()
	certified := branch.AddTransfers(chainfixture.Transfer{Sender: 1})
	uncommitted := branch.AddTransfers(chainfixture.Transfer{Sender: 2})
	view := &chainview.View{Final: final, Tail: []*chain.Entry{certified, uncommitted, branch.Seal()}, PreconfirmedLength: 1, SealedLength: 3}
	require.Empty(t, listImpliedVoids(view, 0, 100))

	view.Tail, view.SealedLength = append(view.Tail, branch.OpenSoloEpoch(), branch.Seal()), 5
	require.Equal(t, []chainview.Void{{Mark: chain.VoidMark{Block: certified.Block, Index: 1}}}, listImpliedVoids(view, 0, 100))
	require.Empty(t, listImpliedVoids(view, certified.Block+1, 100))
}

func TestNodeFarFromTheSoloProducerShowsItsVoidMarks(t *testing.T) {
	node := startTestNode(t)
	node.branch.OpenSoloEpoch()
	node.branch.Seal()
	node.publish()
	node.SetFreshness(chainview.Freshness{})
	node.SetDistant(true)
	require.Equal(t, `[{"blockNumber":"0x20","firstIndex":"0x0","final":false}]`, node.call("zanzibar_getVoids", "0x20", "0x20").Raw)
}
