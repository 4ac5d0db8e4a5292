package entrytree

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestQuarantineReleasesOnlyTheAncestorsOfAnAuthenticPosition(t *testing.T) {
	branch := chainfixture.NewNetwork(1).NewBranch()
	tree, forged := NewRooted(branch.Entries[0]), branch.Fork(branch.Entries[0]).OpenSoloEpoch()
	for range 4 {
		branch.OpenQuorumEpoch()
	}
	entries := branch.Entries[1:]
	for _, index := range []int{0, 2, 3} {
		require.Empty(t, tree.Quarantine(entries[index]))
	}
	require.Empty(t, tree.Quarantine(forged))
	require.Nil(t, tree.Get(entries[0].Hash))

	require.Equal(t, entries[2:3], tree.Release(entries[2].Position()))
	require.Equal(t, entries[:2], tree.Quarantine(entries[1]), "the missing parent arrives")
	require.True(t, tree.IsQuarantined(entries[3].Hash), "a descendant")
	require.True(t, tree.IsQuarantined(forged.Hash))
	tree.ClearQuarantine()
	require.Empty(t, tree.Release(entries[3].Position()))
}
