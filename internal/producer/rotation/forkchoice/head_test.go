package forkchoice

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/wallclock"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
)

const now = monotime.Origin

// testHead is the head of producer 0.
type testHead struct {
	*Head
	// adoptedHeights holds the arguments of onSealAdopted.
	adoptedHeights []uint64
}

// newTestHead returns a head at the tip of a quorum chain of producer 1. extendChain describes letters.
func newTestHead(letters string) *testHead {
	tree := entrytree.NewRooted(chain.NewDefaultGenesis().BuildSeal())
	extendChain(tree, tree.Final(), 1, letters)
	clocks := wallclock.New(membership.MustNew(3), now, 0)
	h := &testHead{}
	h.Head = NewHead(tree, nil, 0, &clocks, func(_ monotime.Time, height uint64) {
		h.adoptedHeights = append(h.adoptedHeights, height)
	})
	return h
}

func (h *testHead) write(letters string) {
	for _, letter := range letters {
		h.RecordOwnEntry(now, extendChain(h.tree, h.Tip(), 0, string(letter)))
	}
}

func (h *testHead) receive(parent *chain.Entry, producer uint8, letters string) *chain.Entry {
	for _, letter := range letters {
		parent = extendChain(h.tree, parent, producer, string(letter))
		h.RecordReceivedEntry(parent)
	}
	return parent
}

func TestOnlyASealOfAnotherProducerIsAdopted(t *testing.T) {
	h := newTestHead("ob")
	h.write("os")
	require.Same(t, h.Tip(), h.LastSeal())
	require.True(t, h.HasUncommittedSeal(h.Tip().Epoch))
	require.False(t, h.HasUncommittedSeal(h.Tip().Epoch+1))
	h.Move(now, h.receive(h.Tip(), 1, "ob"))
	require.Empty(t, h.adoptedHeights)
	h.Move(now, h.receive(h.Tip(), 1, "sb"))
	require.Equal(t, []uint64{2}, h.adoptedHeights)
}

func TestOwnSoloSealStaysTheHeadUntilTheLeaderWrites(t *testing.T) {
	h := newTestHead("ob")
	best := h.Tip()
	h.write("Os")
	soloSeal := h.Tip()
	h.FollowLeader(now, chain.Position{})
	require.Same(t, soloSeal, h.Tip())
	best = h.receive(best, 1, "b")
	h.FollowLeader(now, chain.Position{})
	require.Same(t, best, h.Tip())
	require.Same(t, h.tree.Final(), h.LastSeal())
}

func TestCommittedBatchOfALiveLeaderDropsASoloChain(t *testing.T) {
	h := newTestHead("o")
	best, soloTip := h.receive(h.Tip(), 1, "b"), h.receive(h.Tip(), 2, "Oss")
	best.Count = 1
	h.FollowPreferredChain(now)
	require.Same(t, soloTip, h.Tip())
	require.True(t, h.IsSoloChainPreferred(now, 2))
	h.FollowLeader(now, best.Position())
	h.FollowPreferredChain(now)
	require.Same(t, best, h.Tip())
}

func TestOpenKeepsTheEntriesOfTheEpochOfTheGreatestAcceptedTip(t *testing.T) {
	h := newTestHead("ob")
	accepted := h.Tip()
	extension := h.receive(accepted, 1, "b")
	parent, best := h.SelectOpenParent(now, accepted.Position())
	require.Same(t, extension, parent)
	require.Same(t, accepted, best)
	h.receive(extension, 2, "o")
	parent, _ = h.SelectOpenParent(now, accepted.Position())
	require.Same(t, accepted, parent, "the greatest entry is of another epoch")
}

func TestFinalBlockMovesAnAbandonedHead(t *testing.T) {
	h := newTestHead("o")
	seal := h.receive(h.Tip(), 1, "bs")
	h.write("Os")
	h.tree.Finalize(seal)
	h.HandleFinalized(now)
	require.Same(t, seal, h.Tip())
}

func TestQuorumSealIsShownOnlyOnceItsFinalityIsOverdue(t *testing.T) {
	h := newTestHead("obs")
	quorumSeal := h.Tip()
	shown, _ := h.GetShownSeal(quorumSeal.Position(), false)
	require.Same(t, h.tree.Final(), shown)
	shown, unstoredCount := h.GetShownSeal(quorumSeal.Position(), true)
	require.Same(t, quorumSeal, shown)
	require.Zero(t, unstoredCount)

	h.write("Oss")
	shown, unstoredCount = h.GetShownSeal(quorumSeal.Position(), false)
	require.Same(t, h.Tip(), shown)
	require.EqualValues(t, 2, unstoredCount)
}
