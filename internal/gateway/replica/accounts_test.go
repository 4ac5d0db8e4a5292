package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
	"github.com/zamora-pay/zanzibar/internal/state/execution"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// embeddedReplica is a replica without accounts, and the chain of the sealer that it reads.
type embeddedReplica struct {
	*Replica
	sealer     *execution.Chain
	sealerTree *entrytree.Tree
}

func newEmbeddedReplica(network *chainfixture.Network, entries ...[]*chain.Entry) *embeddedReplica {
	state, genesis := network.CloneAccounts(), network.Genesis.BuildSeal()
	r := &embeddedReplica{sealer: execution.NewChain(state, genesis), sealerTree: entrytree.NewRooted(genesis)}
	r.Replica = NewWithAccountReader(state.CloneWithoutAccounts(), r.sealer.Share(), DefaultLimits, nil)
	for _, entry := range slices.Concat(entries...) {
		r.Tree().Insert(entry)
		r.sealerTree.Insert(entry)
	}
	return r
}

func (r *embeddedReplica) finalizeAtSealer(seal *chain.Entry) {
	r.sealer.MoveTo(r.sealerTree, seal)
	r.sealer.Finalize(seal)
	r.sealerTree.Finalize(seal)
	r.sealer.Release(seal.Sequence)
}

// requireNonce checks the nonce of wallet 0.
func (r *embeddedReplica) requireNonce(t *testing.T, after *chain.Entry, expected uint64) {
	t.Helper()
	account, err := r.GetAccount(allocation.DeriveDevnetAddress(0), after.Position())
	require.NoError(t, err)
	require.Equal(t, expected, account.Nonce)
}

func TestViewNeverPassesItsAccountReader(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	branch := network.NewBranch()
	first, second := branch.AddTransfers(chainfixture.Transfer{}), branch.AddTransfers(chainfixture.Transfer{})
	seal := branch.Seal()
	r := newEmbeddedReplica(network, branch.Entries)

	r.sealer.MoveTo(r.sealerTree, first)
	r.ObservePositions(second.Position(), chain.Position{})
	require.True(t, r.Advance(nil).IsWaiting)
	require.Same(t, first, r.View().Head())
	r.requireNonce(t, first, 1)

	r.sealer.MoveTo(r.sealerTree, seal)
	r.ObservePositions(seal.Position(), chain.Position{})
	require.True(t, r.Advance(nil).IsWaiting)
	require.Zero(t, r.View().Sealed().Block, "a committed block is not shown as provisional")
	require.Equal(t, seal.Position(), r.GetFinalTarget(), "the sealer must learn that it is final")
	r.requireNonce(t, first, 1)

	r.finalizeAtSealer(seal)
	require.False(t, r.Advance(nil).IsWaiting)
	require.Same(t, seal, r.View().Final)
	r.requireNonce(t, seal, 2)
	require.Zero(t, r.chain.Ledger().AccountCount())
}

func TestViewThatWaitsForAnotherForkKeepsItsOwn(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	quorum := network.NewBranch()
	solo := quorum.Fork(quorum.Head())
	solo.OpenSoloEpoch()
	soloBatch := solo.AddTransfers(chainfixture.Transfer{})
	soloSeal := solo.Seal()
	quorum.OpenEpoch(5)
	committed := quorum.AddTransfers(chainfixture.Transfer{}, chainfixture.Transfer{})
	r := newEmbeddedReplica(network, quorum.Entries, solo.Entries)
	r.sealer.MoveTo(r.sealerTree, soloSeal)
	r.SetSealed(soloSeal.Position(), 0)
	r.Advance(nil)

	r.SetSealed(quorum.Entries[0].Position(), 0)
	r.ObservePositions(committed.Position(), chain.Position{})
	require.True(t, r.Advance(nil).IsWaiting)
	require.Same(t, soloSeal, r.View().Head())
	require.False(t, r.IsStored(chain.Slot{Block: soloBatch.Block}), "only the other fork is on a disk")
	r.requireNonce(t, soloSeal, 1)

	r.sealer.MoveTo(r.sealerTree, committed)
	_, err := r.GetAccount(allocation.DeriveDevnetAddress(0), soloSeal.Position())
	require.ErrorIs(t, err, chainview.ErrUnavailable, "the sealer has left that fork")
	r.Advance(nil)
	r.requireNonce(t, committed, 2)
}

// A follower writes such a block at its deadline, and moves its ledger back in the same step.
func TestViewShowsAnEmptyBlockThatItsAccountReaderLacks(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	branch := network.NewBranch()
	batch := branch.AddTransfers(chainfixture.Transfer{})
	branch.OpenSoloEpoch()
	seal := branch.Seal()
	r := newEmbeddedReplica(network, branch.Entries)
	r.sealer.MoveTo(r.sealerTree, batch)
	r.SetProvisional(1, seal.Position())
	require.False(t, r.Advance(nil).IsWaiting)
	r.requireNonce(t, seal, 1)
}

func TestAccountReaderKeepsTheStatesOfTheWindow(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	branch := network.NewBranch()
	const blockCount = chainview.MaxStateBlockCount + 5
	for range blockCount {
		branch.AddTransfers(chainfixture.Transfer{})
		branch.Seal()
	}
	r := newEmbeddedReplica(network, branch.Entries)
	for _, block := range branch.Blocks[1:] {
		r.finalizeAtSealer(block.SealEntry())
		r.requireNonce(t, r.View().Final, block.Number()-1)
		r.Advance(nil)
	}
	const oldest = blockCount - chainview.MaxStateBlockCount
	r.requireNonce(t, branch.Blocks[oldest].SealEntry(), oldest)
	require.False(t, r.sealer.Contains(branch.Blocks[oldest-2].SealEntry().Position()), "the sealer releases the others")
}
