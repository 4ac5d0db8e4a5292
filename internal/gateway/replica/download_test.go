package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestBlocksThatTheTreeHoldsNeedNoDownload(t *testing.T) {
	const blockCount = 8
	network := chainfixture.NewNetwork(1)
	r, branch := New(network.CloneAccounts(), network.Genesis.BuildSeal(), DefaultLimits, nil), network.NewBranch()
	for range blockCount {
		branch.Seal()
	}
	r.ObservePositions(branch.Head().Position(), branch.Head().Position())
	require.EqualValues(t, blockCount, r.GetReachableFinalHeight())
	for _, entry := range branch.Entries[1:] {
		r.Tree().Insert(entry)
	}
	require.Zero(t, r.GetReachableFinalHeight())
}
