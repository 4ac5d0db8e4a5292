// Package finality holds what a producer knows to be committed and final, and says which seal its tree may finalize.
// A seal is final once it, or a descendant of it, is committed.
package finality

import (
	"github.com/zamora-pay/zanzibar/internal/base/invariant"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
)

// Tracker holds the newest committed and final positions of the newest generation. The tree may lack both.
type Tracker struct {
	tree  *entrytree.Tree
	known chain.KnownPositions
	// heldFinal is a seal of the tree that is known to be final without being the newest one, or nil.
	heldFinal *chain.Entry
}

// New returns the tracker of a starting producer. storedFinal and promised are from its disk.
func New(tree *entrytree.Tree, storedFinal chain.Position, promised uint64) Tracker {
	t := Tracker{tree: tree, known: chain.KnownPositions{Final: tree.Final().Position()}}
	t.known.Observe(chain.Position{}, storedFinal)
	// What earlier generations finalized beyond this producer's disk is either in the present one, or given up.
	t.known.EnterGeneration(promised, t.known.Final)
	return t
}

// Committed returns the newest position known to be committed.
func (t *Tracker) Committed() chain.Position { return t.known.Committed }

// Final returns the newest seal known to be final.
func (t *Tracker) Final() chain.Position { return t.known.Final }

// IsBehind reports whether the tree lacks that seal.
func (t *Tracker) IsBehind() bool { return t.tree.Lacks(t.known.Final) }

// Observe records a committed and a final position that a producer has vouched for. Either may be zero.
func (t *Tracker) Observe(committed, final chain.Position) { t.known.Observe(committed, final) }

// RecordVote must follow each vote. A new generation may have opened without a lost final block of an earlier one,
// so no such block may become final here from now on.
func (t *Tracker) RecordVote(epoch uint64) { t.known.EnterGeneration(epoch, t.tree.Final().Position()) }

// ObserveArchivedSeal records a seal of the tree that came from an archive, which holds only final blocks.
func (t *Tracker) ObserveArchivedSeal(seal *chain.Entry) {
	t.heldFinal = seal
	t.known.Observe(chain.Position{}, seal.Position())
}

// ObserveGatewayFinal records a final seal of the embedded gateway, whose view stands still until the producer has
// finalized it. FindNewFinal returns it even while Final is a later one that no node in reach supplies.
func (t *Tracker) ObserveGatewayFinal(final chain.Position) {
	t.known.Observe(chain.Position{}, final)
	seal := t.tree.Get(final.Hash)
	if !t.isNewSeal(seal) {
		return
	}
	// A final block of an earlier generation may be lost, and so conflict with a vote in the newest one.
	if chain.GetGeneration(seal.Epoch) == t.known.GetGeneration() {
		t.ObserveArchivedSeal(seal)
	}
}

// FindNewFinal returns the newest final seal that the tree holds and has not finalized, or nil.
func (t *Tracker) FindNewFinal() *chain.Entry {
	if committed := t.tree.Get(t.known.Committed.Hash); committed != nil {
		if seal := t.tree.GetLastSeal(committed); seal != nil {
			t.known.Observe(t.known.Committed, seal.Position())
		}
	}
	if seal := t.tree.Get(t.known.Final.Hash); t.isNewSeal(seal) {
		return seal
	}
	if t.isNewSeal(t.heldFinal) && t.tree.Get(t.heldFinal.Hash) != nil {
		return t.heldFinal
	}
	return nil
}

// isNewSeal reports whether entry, which may be nil, seals a block after the final one of the tree.
func (t *Tracker) isNewSeal(entry *chain.Entry) bool {
	return entry != nil && entry.Kind == chain.KindSeal && entry.Block > t.tree.Final().Block
}

// CheckFinalizable panics unless seal extends the final chain, and is in the chain of a seal known to be final.
func (t *Tracker) CheckFinalizable(seal *chain.Entry) {
	isKnownFinal := false
	for _, final := range [...]*chain.Entry{t.tree.Get(t.known.Final.Hash), t.heldFinal} {
		isKnownFinal = isKnownFinal || (final != nil && t.tree.Contains(final, seal.Position()))
	}
	if !isKnownFinal || !t.isNewSeal(seal) || !t.tree.Contains(seal, t.tree.Final().Position()) {
		invariant.Fail("finalization of %s of kind %v after %s, while %s is known to be final",
			seal.Position(), seal.Kind, t.tree.Final().Position(), t.known.Final)
	}
}
