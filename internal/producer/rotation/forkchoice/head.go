package forkchoice

import (
	"math"

	"github.com/zamora-pay/zanzibar/internal/base/invariant"
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/wallclock"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
)

// Head is the tip of a tree that a producer writes or follows, and the solo chains that it may move to.
type Head struct {
	tree *entrytree.Tree
	self uint8
	// clocks judge the timestamps of solo chains.
	clocks        *wallclock.Clocks
	onSealAdopted func(now monotime.Time, height uint64)

	soloTips SoloTips
	// lastSeal is the newest seal in the chain of tip.
	tip, lastSeal *chain.Entry
}

// NewHead returns the head of the starting producer with index self. entries are those of tree after its final seal,
// parents first. It does not read clocks yet. onSealAdopted is called when LastSeal changes, unless this producer has
// just written that seal.
func NewHead(
	tree *entrytree.Tree, entries []*chain.Entry, self uint8, clocks *wallclock.Clocks,
	onSealAdopted func(now monotime.Time, height uint64),
) *Head {
	h := &Head{tree: tree, self: self, clocks: clocks, onSealAdopted: onSealAdopted, soloTips: NewSoloTips(tree)}
	for _, entry := range entries {
		h.soloTips.Record(entry)
	}
	// No second clock is known yet, so no solo chain is judged by its date.
	h.tip = h.soloTips.SelectParent(tree.Best(), math.MaxUint64)
	h.lastSeal = tree.GetLastSeal(h.tip)
	return h
}

// Tip returns the entry that the producer writes after, or follows.
func (h *Head) Tip() *chain.Entry { return h.tip }

// LastSeal returns the newest seal in the chain of Tip.
func (h *Head) LastSeal() *chain.Entry { return h.lastSeal }

// Move moves the head to an entry that another producer may have written.
func (h *Head) Move(now monotime.Time, tip *chain.Entry) {
	h.tip = tip
	if seal := h.tree.GetLastSeal(tip); seal != h.lastSeal {
		h.lastSeal = seal
		h.onSealAdopted(now, seal.Block)
	}
}

// RecordReceivedEntry must get every entry of another producer that the tree connects. It does not move the head.
func (h *Head) RecordReceivedEntry(entry *chain.Entry) { h.soloTips.Record(entry) }

// RecordOwnEntry moves the head to an entry that this producer has written and connected.
func (h *Head) RecordOwnEntry(now monotime.Time, entry *chain.Entry) {
	h.tip = entry
	if entry.Kind == chain.KindOpen {
		h.Move(now, entry)
	}
	if entry.Kind == chain.KindSeal {
		h.lastSeal = entry
	}
	h.soloTips.Record(entry)
}

// HandleFinalized must follow each Tree.Finalize.
func (h *Head) HandleFinalized(now monotime.Time) {
	h.soloTips.HandleFinalized()
	if final := h.tree.Final(); h.tree.Get(h.tip.Hash) == nil || h.tip.Sequence < final.Sequence {
		h.Move(now, final)
	}
}

// SelectParent returns the entry that an epoch would build on if best were the greatest accepted tip.
func (h *Head) SelectParent(now monotime.Time, best *chain.Entry) *chain.Entry {
	if h.soloTips.IsEmpty() {
		return best
	}
	return h.soloTips.SelectParent(best, h.clocks.GetMaxSoloTime(now, GetTimestamp(h.tree, best)))
}

// IsSoloChainPreferred reports whether the parent rules select a solo chain of producer.
func (h *Head) IsSoloChainPreferred(now monotime.Time, producer uint8) bool {
	preferred := h.SelectParent(now, h.tree.Best())
	return preferred.Solo && preferred.Producer == producer && preferred != h.tree.Final()
}

// FollowPreferredChain moves the head to the chain that the parent rules would keep.
func (h *Head) FollowPreferredChain(now monotime.Time) {
	h.Move(now, h.SelectParent(now, h.tree.Best()))
}

// FollowLeader moves the head to the greatest quorum entry, which is of a live leader's epoch.
// knownCommitted is the newest position known to be committed.
func (h *Head) FollowLeader(now monotime.Time, knownCommitted chain.Position) {
	best := h.tree.Best()
	// A seal at the deadline stays the head, and so visible to the gateways, until the leader writes again.
	isOwnSoloSeal := h.tip == h.lastSeal && h.tip.Solo && h.tip.Producer == h.self
	if !isOwnSoloSeal || !h.tree.Contains(h.tip, best.Position()) {
		h.Move(now, best)
	}
	// A working quorum has issued preconfirmations, which an older solo chain must not void.
	committed := h.tree.Get(knownCommitted.Hash)
	if committed != nil && committed.Epoch == best.Epoch && committed.Count > 0 {
		h.soloTips.DropLacking(committed.Position())
	}
}

// SelectOpenParent returns the parent of a quorum open, and the entry of bestTip, the greatest accepted tip of its
// promisers.
func (h *Head) SelectOpenParent(now monotime.Time, bestTip chain.Position) (parent, best *chain.Entry) {
	// A tip that the tree no longer holds is an ancestor of the final seal, or conflicts with it.
	best = h.tree.Get(bestTip.Hash)
	if best == nil || best.Sequence < h.tree.Final().Sequence {
		best = h.tree.Final()
	}
	parent = h.SelectParent(now, best)
	extension := h.tree.Best()
	if parent == best && extension.Epoch == best.Epoch && h.tree.Contains(extension, best.Position()) {
		parent = extension
	}
	// Any seal in the chain of best may be final.
	if seal := h.tree.GetLastSeal(best); !h.tree.Contains(parent, seal.Position()) {
		invariant.Fail("producer %d opens on %s, which lacks the seal %s of the greatest accepted tip %s",
			h.self, parent.Position(), seal.Position(), best.Position())
	}
	return parent, best
}

// HasUncommittedSeal reports whether the last seal is a quorum seal of epoch, and not final.
// The next one of its leader must wait, or be solo, unless it repeats the heights of another chain.
func (h *Head) HasUncommittedSeal(epoch uint64) bool {
	return h.lastSeal != h.tree.Final() && !h.lastSeal.Solo && h.lastSeal.Epoch == epoch
}

// GetShownSeal returns the newest seal to show to clients, and how many seals up to it the chain of durableTip lacks.
// A solo seal is shown at once. A quorum seal is usually final within milliseconds, so it is shown as provisional only
// if isFinalityOverdue is set.
func (h *Head) GetShownSeal(
	durableTip chain.Position, isFinalityOverdue bool,
) (seal *chain.Entry, unstoredCount uint64) {
	final := h.tree.Final()
	seal, stored := h.tree.GetLastSeal(h.tip), final
	if seal == final {
		return final, 0
	}
	durableHead := h.tree.Get(durableTip.Hash)
	if durableHead != nil && durableHead.Sequence >= final.Sequence {
		stored = h.tree.GetLastSeal(h.tree.FindCommonAncestor(h.tip, durableHead))
	}
	if !seal.Solo && !isFinalityOverdue {
		seal = h.tree.Get(h.tree.GetBlockEntries(seal)[0].Parent)
	}
	return seal, seal.Block - min(stored.Block, seal.Block)
}
