package forkchoice

import (
	"slices"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
)

// SoloTips holds the newest entry of each solo chain in a tree.
type SoloTips struct {
	tree *entrytree.Tree
	tips []*chain.Entry
}

// NewSoloTips returns an empty set of tips of tree.
func NewSoloTips(tree *entrytree.Tree) SoloTips { return SoloTips{tree: tree} }

// Record must get every entry that the tree connects.
func (s *SoloTips) Record(entry *chain.Entry) {
	if entry.Solo {
		s.tips = slices.DeleteFunc(s.tips, func(tip *chain.Entry) bool { return tip.Hash == entry.Parent })
		s.tips = append(s.tips, entry)
	}
}

// IsEmpty reports whether no solo chain is known.
func (s *SoloTips) IsEmpty() bool { return len(s.tips) == 0 }

// HandleFinalized must follow each Tree.Finalize. It drops the tips that are final or abandoned.
func (s *SoloTips) HandleFinalized() {
	s.tips = slices.DeleteFunc(s.tips, func(tip *chain.Entry) bool {
		return s.tree.Get(tip.Hash) == nil || tip.Sequence <= s.tree.Final().Sequence
	})
}

// DropLacking drops the tips whose chain lacks position.
func (s *SoloTips) DropLacking(position chain.Position) {
	s.tips = slices.DeleteFunc(s.tips, func(tip *chain.Entry) bool { return !s.tree.Contains(tip, position) })
}

// SelectParent is the function of that name, for the tips that are not dated after maxTimestamp. Timestamps never
// decrease, so a chain from the future would date all later blocks. Ignoring a solo tip is always safe, because none of
// its entries is committed: finality depends on no clock.
func (s *SoloTips) SelectParent(best *chain.Entry, maxTimestamp uint64) *chain.Entry {
	isMisdated := func(tip *chain.Entry) bool { return GetTimestamp(s.tree, tip) > maxTimestamp }
	tips := s.tips
	if slices.ContainsFunc(tips, isMisdated) {
		tips = slices.DeleteFunc(slices.Clone(tips), isMisdated)
	}
	return SelectParent(s.tree, best, tips)
}

// GetTimestamp returns the newest block timestamp that the chain of tip has fixed.
func GetTimestamp(tree *entrytree.Tree, tip *chain.Entry) uint64 {
	return max(tip.Timestamp, tree.GetLastSeal(tip).Seal().Header.Time)
}
