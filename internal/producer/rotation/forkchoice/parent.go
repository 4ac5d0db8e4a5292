// Package forkchoice selects the chain that a new epoch builds on, among the greatest accepted tip and the solo chains.
package forkchoice

import (
	"cmp"
	"slices"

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
	var candidates []*chain.Entry
	var maxShared uint64
	for _, tip := range soloTips {
		// A tip under rule 1 shares all of best, so comparing the shared lengths also orders the rules.
		fork := tree.FindCommonAncestor(tip, best)
		if fork.Sequence < maxShared || (fork != best && !isRuleTwoTip(tree, tip, best, fork)) {
			continue
		}
		if fork.Sequence > maxShared {
			candidates = candidates[:0]
			maxShared = fork.Sequence
		}
		candidates = append(candidates, tip)
	}
	if len(candidates) == 0 {
		return best
	}
	return selectSoloTip(tree, candidates)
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

// selectSoloTip returns the tip of the lowest producer among those that are behind no other. The two criteria cannot be
// one comparison, which would be cyclic for the heights h, h + 1 and h + 2, so that the order of tips would decide.
func selectSoloTip(tree *entrytree.Tree, tips []*chain.Entry) *chain.Entry {
	leading := slices.DeleteFunc(slices.Clone(tips), func(tip *chain.Entry) bool {
		return slices.ContainsFunc(tips, func(other *chain.Entry) bool { return isBehind(tree, tip, other) })
	})
	return slices.MinFunc(leading, func(first, second *chain.Entry) int {
		return cmp.Or(cmp.Compare(first.Producer, second.Producer), cmp.Compare(second.Sequence, first.Sequence))
	})
}

// isBehind reports whether other extends tip, or has clearly more seals. Two producers that seal side by side take
// turns to be one block ahead, so a lead of one block does not count: otherwise each could yield to the other.
func isBehind(tree *entrytree.Tree, tip, other *chain.Entry) bool {
	fork := tree.FindCommonAncestor(tip, other)
	if fork == tip || fork == other {
		return tip.Sequence < other.Sequence
	}
	height, otherHeight := tree.GetLastSeal(tip).Block, tree.GetLastSeal(other).Block
	hasOwnSeal := height > tree.GetLastSeal(fork).Block
	return otherHeight > height+1 || (otherHeight > height && !hasOwnSeal)
}
