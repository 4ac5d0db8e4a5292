package entrytree

import (
	"iter"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// GetBlockEntries returns the ancestors of tip within its block, and tip. The caller must not modify
// the result. It is nil for the seal that the tree was created with.
func (t *Tree) GetBlockEntries(tip *chain.Entry) []*chain.Entry {
	tipRun := t.runs[tip.Hash]
	if tipRun == nil {
		return nil
	}
	return tipRun.entries[: tip.Offset+1 : tip.Offset+1]
}

// GetLastSeal returns the newest seal in the chain of tip, or nil if the tree does not hold it.
func (t *Tree) GetLastSeal(tip *chain.Entry) *chain.Entry {
	if tip.Kind == chain.KindSeal {
		return tip
	}
	if tipRun := t.runs[tip.Hash]; tipRun != nil {
		return t.entries[tipRun.entries[0].Parent]
	}
	return nil
}

// GetAncestor returns the entry with that sequence number in the chain of tip, or nil.
func (t *Tree) GetAncestor(tip *chain.Entry, sequence uint64) *chain.Entry {
	for tip != nil && tip.Sequence > sequence {
		tipRun := t.runs[tip.Hash]
		if tipRun == nil {
			return nil
		}
		first := tipRun.entries[0]
		if sequence >= first.Sequence {
			return tipRun.entries[sequence-first.Sequence]
		}
		if tip = t.entries[tipRun.skip]; tip == nil || tip.Sequence < sequence {
			tip = t.entries[first.Parent]
		}
	}
	if tip == nil || tip.Sequence != sequence {
		return nil
	}
	return tip
}

// Contains reports whether position is tip or an ancestor of tip that the tree holds.
func (t *Tree) Contains(tip *chain.Entry, position chain.Position) bool {
	ancestor := t.GetAncestor(tip, position.Sequence)
	return ancestor != nil && ancestor.Hash == position.Hash
}

// GetPath returns the entries of the chain of tip after sequence number afterSequence, oldest first.
// The tree must hold all of them. The caller must not modify the result.
func (t *Tree) GetPath(afterSequence uint64, tip *chain.Entry) []*chain.Entry {
	var parts [][]*chain.Entry
	for tip != nil && tip.Sequence > afterSequence {
		entries := t.GetBlockEntries(tip)
		if first := entries[0].Sequence; first <= afterSequence+1 {
			entries = entries[afterSequence+1-first:]
			if len(parts) == 0 {
				return entries
			}
			parts = append(parts, entries)
			break
		}
		parts = append(parts, entries)
		tip = t.entries[entries[0].Parent]
	}
	slices.Reverse(parts)
	return slices.Concat(parts...)
}

// IteratePath yields the entries of GetPath, at a cost that grows only with the number that the caller takes.
func (t *Tree) IteratePath(afterSequence uint64, tip *chain.Entry) iter.Seq[*chain.Entry] {
	const windowLength = 4096
	return func(yield func(*chain.Entry) bool) {
		for start := afterSequence; start < tip.Sequence; start += windowLength {
			for _, entry := range t.GetPath(start, t.GetAncestor(tip, min(start+windowLength, tip.Sequence))) {
				if !yield(entry) {
					return
				}
			}
		}
	}
}

// CountForkEntries returns the number of entries after Final that are not in the chain of tip, a descendant of Final.
func (t *Tree) CountForkEntries(tip *chain.Entry) int {
	count := 0
	for block := t.final.Block + 1; len(t.blocks[block]) > 0; block++ {
		count += len(t.blocks[block])
	}
	return count - int(tip.Sequence-t.final.Sequence)
}

// FindCommonAncestor returns the newest entry in the chains of both first and second, two entries
// of a rooted tree at or after Final.
func (t *Tree) FindCommonAncestor(first, second *chain.Entry) *chain.Entry {
	low, high := t.final.Sequence, min(first.Sequence, second.Sequence)
	// One tip usually extends the other, so the first probe is the greatest sequence number.
	for middle := high; low < high; middle = (low + high + 1) / 2 {
		if t.GetAncestor(first, middle) == t.GetAncestor(second, middle) {
			low = middle
		} else {
			high = middle - 1
		}
	}
	return t.GetAncestor(first, low)
}
