// Package forkchoice selects the chain that a new epoch builds on, among the greatest accepted tip and the solo chains.
package forkchoice

import (
	"cmp"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
)

// SelectParent returns the entry that a new epoch builds on. best is the greatest accepted tip, and all
// arguments are entries of tree at or after its final seal. The result is the first of:
//
//  1. a solo tip that contains best;
//  2. a solo tip that contains the last seal of best, has at least two seals after it, and has a void
//     mark that covers every batch of best that it lacks;
//  3. best.
func SelectParent(tree *entrytree.Tree, best *chain.Entry, soloTips []*chain.Entry) *chain.Entry {
	parent, parentShared := best, uint64(0)
	for _, tip := range soloTips {
		// A tip under rule 1 shares all of best, so comparing the shared lengths also orders the rules.
		fork := tree.FindCommonAncestor(tip, best)
		if fork != best && !isRuleTwoTip(tree, tip, best, fork) {
			continue
		}
		if parent == best || cmp.Or(cmp.Compare(fork.Sequence, parentShared), compareSoloTips(tree, tip, parent)) > 0 {
			parent, parentShared = tip, fork.Sequence
		}
	}
	return parent
}

func isRuleTwoTip(tree *entrytree.Tree, tip, best, fork *chain.Entry) bool {
	lastSeal := tree.GetLastSeal(best)
	if fork.Sequence < lastSeal.Sequence || tree.GetLastSeal(tip).Block < lastSeal.Block+2 {
		return false
	}
	if divergence := tree.GetAncestor(tip, fork.Sequence+1); divergence.Kind == chain.KindOpen && divergence.Solo {
		return true
	}
	for _, omitted := range tree.GetPath(fork.Sequence, best) {
		if omitted.Kind == chain.KindBatch {
			return false
		}
	}
	return true
}

// compareSoloTips returns a positive value if first is the better tip. Two producers that seal side
// by side take turns to be one block ahead, so a lead of one block does not count: otherwise each
// could yield to the other.
func compareSoloTips(tree *entrytree.Tree, first, second *chain.Entry) int {
	fork := tree.FindCommonAncestor(first, second)
	firstHeight, secondHeight := tree.GetLastSeal(first).Block, tree.GetLastSeal(second).Block
	switch {
	case fork == first || fork == second:
		return cmp.Compare(first.Sequence, second.Sequence)
	case max(firstHeight, secondHeight)-min(firstHeight, secondHeight) > 1,
		min(firstHeight, secondHeight) == tree.GetLastSeal(fork).Block && firstHeight != secondHeight:
		return cmp.Compare(firstHeight, secondHeight)
	default:
		return cmp.Or(cmp.Compare(second.Producer, first.Producer), cmp.Compare(first.Sequence, second.Sequence))
	}
}
