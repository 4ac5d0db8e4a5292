package readerapi

import (
	"slices"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// locateHead compares the reader's head with the chain. The result is one of: the chain holds it;
// the chain holds other entries in its stead; neither, because this gateway is behind the reader.
func (w *walk) locateHead(at position) (isHeld bool, found *fork, err error) {
	var entries []*chain.Entry
	if at.Head.Block <= w.snapshot.Head().Block {
		if entries, err = w.getEntries(at.Head.Block); err != nil {
			return false, nil, err
		}
	}
	isReached := int(at.Head.Offset) < len(entries)
	if isReached && getEntryID(entries[at.Head.Offset].Hash) == at.Head.ID {
		return true, nil, nil
	}
	abandoned, err := w.collectDisplaced(at)
	switch {
	case err != nil:
	case abandoned != nil:
		found, err = w.findExactFork(at, abandoned)
	case isReached || len(entries) > 0 && entries[len(entries)-1].Kind == chain.KindSeal || w.excludesHead(at):
		found, err = w.findSafeFork(at)
	}
	return false, found, err
}

// excludesHead reports whether the chain has left that of the reader, whose head lies past its end. A solo chain can be
// minutes longer than the one that replaces it, so a void must not wait for that height.
func (w *walk) excludesHead(at position) bool {
	current := w.snapshot
	// Epochs never decrease along a chain.
	hasLaterEpoch := current.Head().Epoch > at.Head.Epoch
	// A quorum that adopts a solo chain commits all of it at once, and a fresh view would hold it.
	hasQuorumWithoutHead := current.freshness.Final && current.Final.Block >= at.Block
	hasLeaderWithoutHead := current.freshness.Provisional && current.IsFarBehind(at.Head.Block)
	return hasLaterEpoch || at.Head.Solo && (hasQuorumWithoutHead || hasLeaderWithoutHead)
}

// collectDisplaced returns the reader's entries that the chain lacks, or nil if any is unknown.
func (w *walk) collectDisplaced(at position) ([]*chain.Entry, error) {
	var displaced []*chain.Entry
	for id := at.Head.ID; ; {
		entry, isKnown := w.displaced.Get(id)
		if !isKnown || entry.Block < at.Block {
			return nil, nil
		}
		displaced = append(displaced, entry)
		isAttached, err := w.holdsParent(at, entry)
		if err != nil {
			return nil, err
		}
		if isAttached {
			slices.Reverse(displaced)
			return displaced, nil
		}
		id = getEntryID(entry.Parent)
	}
}

func (w *walk) holdsParent(at position, entry *chain.Entry) (bool, error) {
	if entry.Offset > 0 {
		entries, err := w.getEntries(entry.Block)
		return int(entry.Offset) <= len(entries) && entries[entry.Offset-1].Hash == entry.Parent, err
	}
	if entry.Block == at.Block {
		// The parent is a final seal.
		return true, nil
	}
	entries, err := w.getEntries(entry.Block - 1)
	return len(entries) > 0 && entries[len(entries)-1].Hash == entry.Parent, err
}

// findExactFork returns the fork before abandoned, or nil if the chain only ends there for now.
func (w *walk) findExactFork(at position, abandoned []*chain.Entry) (*fork, error) {
	first := abandoned[0]
	entries, err := w.getEntries(first.Block)
	if err != nil {
		return nil, err
	}
	isReplaced := int(first.Offset) < len(entries) && entries[first.Offset].Hash != first.Hash
	// The first block of a stream from fromBlock may lie past the open block.
	isDetached := first.Block > w.snapshot.Sealed().Block+1 && w.excludesHead(at)
	if !isReplaced && !isDetached {
		return nil, nil
	}
	resume := position{Block: at.Block, FinalCount: at.FinalCount, Anchor: at.Anchor, Head: findHead(entries[:first.Offset])}
	if resume.Head.isZero() && first.Block > at.Block {
		if entries, err = w.getEntries(first.Block - 1); err != nil {
			return nil, err
		}
		resume.Head = findHead(entries)
	}
	return &fork{slot: chain.Slot{Block: first.Block, Index: first.FirstIndex}, abandoned: abandoned, resume: resume}, nil
}

// findSafeFork returns a fork for a reader whose entries this gateway never saw. The entries of one
// quorum epoch form a single line, so those before the reader's head are its ancestors. When a solo
// producer continued that epoch, they end at the void mark. In any other case nothing is known to
// be shared, and the void covers all that the reader has not received as final.
func (w *walk) findSafeFork(at position) (*fork, error) {
	found := &fork{
		slot:   chain.Slot{Block: at.Block, Index: at.FinalCount},
		resume: position{Block: at.Block, FinalCount: at.FinalCount, Anchor: at.Anchor},
	}
	if at.Head.Solo || at.Head.Block != at.Block {
		return found, nil
	}
	entries, err := w.getEntries(at.Block)
	if err != nil {
		return nil, err
	}
	for length := min(len(entries), int(at.Head.Offset)); length > 0; length-- {
		if entry := entries[length-1]; !entry.Solo && entry.Epoch == at.Head.Epoch && entry.Kind != chain.KindSeal {
			found.slot.Index, found.resume.Head = entry.Count, findHead(entries[:length])
			break
		}
	}
	return found, nil
}
