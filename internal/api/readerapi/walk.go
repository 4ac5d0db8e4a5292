package readerapi

import (
	"errors"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/base/bytecache"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// confirmation is the grade of an event, with the text of the API.
type confirmation string

const (
	confirmationPreconfirmed confirmation = "preconfirmed"
	confirmationProvisional  confirmation = "provisional"
	confirmationFinal        confirmation = "final"
)

// finalSliceCount bounds the payments of one call of walk.visitFinalSlice.
const finalSliceCount = 1024

// errNotInMemory means that a walk needs a call to the backend, which a live feed never makes.
var errNotInMemory = errors.New("the data is not in memory")

// visitor turns the steps of a walk into the events of one kind of stream. Each method gets the
// position before the step.
type visitor interface {
	// visitFork returns the position after the voids.
	visitFork(from position, fork *fork) (position, error)
	// visitFinalBlock reports that block from.Block is final.
	visitFinalBlock(from position) (seal entryID, err error)
	// visitTail gets the next entries that are not final. The payments before from.Head.Count of the
	// first one have been delivered if it is from.Head.
	visitTail(from position, entries []*chain.Entry, grade confirmation) error
}

// entrySource gives the entries of a block of one snapshot, including final blocks outside its window.
type entrySource func(block uint64) ([]*chain.Entry, error)

// fork is the point at which the entries that a reader received leave the chain.
type fork struct {
	// slot is at or before the first difference.
	slot chain.Slot
	// abandoned holds the reader's entries from slot on. It is nil if this gateway does not know them.
	abandoned []*chain.Entry
	// resume is the position of a reader that has discarded everything from slot on.
	resume      position
	finalHeight uint64
}

// walk moves a position through one snapshot. A live feed and a reader that catches up use the same
// walk, so they produce the same stream.
type walk struct {
	snapshot      snapshot
	isProvisional bool
	getEntries    entrySource
	displaced     *bytecache.Cache[entryID, *chain.Entry]
	// isPayments is set for the payments stream, in which a payment has an event for each confirmation.
	isPayments bool
	// visitFinalSlice, if it is not nil, reports that the payments of block from.Block from from.FinalCount up to end, which is not 0, are final.
	// The walk then alternates slices of the newest final block with the tail, which would otherwise wait for the whole block.
	visitFinalSlice func(from position) (end uint32, err error)
}

// step visits what follows from: a fork, or one final block or a slice of it, or the tail. It returns the position
// after that, and whether the snapshot may hold more.
func (w *walk) step(from position, visitor visitor) (next position, hasMore bool, err error) {
	isBlockFinal := from.Block <= w.snapshot.Final.Block
	// A view that is stale, or behind the reader's final payments, may hold an abandoned tail.
	if !isBlockFinal && (from.FinalCount > 0 || !w.snapshot.freshness.Provisional) {
		return from, false, nil
	}
	if !from.Head.isZero() {
		isHeld, fork, err := w.locateHead(from)
		if fork != nil {
			fork.finalHeight = w.snapshot.Final.Block
			next, err := visitor.visitFork(from, fork)
			return next, true, err
		}
		if !isHeld {
			return from, false, err
		}
	}
	if isBlockFinal {
		next, err = w.stepThroughFinalBlock(from, visitor)
	} else {
		next, err = w.stepThroughTail(from, visitor)
	}
	return next, isBlockFinal, err
}

func (w *walk) stepThroughFinalBlock(from position, visitor visitor) (_ position, err error) {
	if final := w.snapshot.Final; w.isPayments && from.Block == final.Block {
		if from, err = w.visitLastPreconfirmations(from, visitor); err != nil {
			return from, err
		}
		if w.visitFinalSlice != nil && from.FinalCount+finalSliceCount < final.Count {
			end, err := w.visitFinalSlice(from)
			if err != nil {
				return from, err
			}
			return w.stepThroughTail(from.withFinalCount(getEntryID(final.Hash), end), visitor)
		}
	}
	seal, err := visitor.visitFinalBlock(from)
	return from.withFinalSeal(seal), err
}

// visitLastPreconfirmations serves a reader that has followed the newest final block while it was open. The certificate of the
// block's last payments may arrive with its seal, and their first event would then wait behind all its final events.
func (w *walk) visitLastPreconfirmations(from position, visitor visitor) (position, error) {
	block := w.snapshot.GetFinalBlock(from.Block)
	if block == nil || from.Head.Block != from.Block || !w.snapshot.freshness.Preconfirming {
		return from, nil
	}
	start, _ := slices.BinarySearchFunc(block.Entries, from, compareWithPosition)
	end := start
	for end < len(block.Entries)-1 && block.Entries[end].Count <= w.snapshot.FinalPreconfirmedCount {
		end++
	}
	return visitRun(from, block.Entries[start:end], confirmationPreconfirmed, visitor)
}

func (w *walk) stepThroughTail(from position, visitor visitor) (next position, err error) {
	tail := w.snapshot.Tail
	start, _ := slices.BinarySearchFunc(tail, from, compareWithPosition)
	preconfirmedEnd := max(start, w.snapshot.getPreconfirmedLength())
	if next, err = visitRun(from, tail[start:preconfirmedEnd], confirmationPreconfirmed, visitor); err != nil || !w.isProvisional {
		return next, err
	}
	provisionalEnd := max(preconfirmedEnd, w.snapshot.getProvisionalLength())
	return visitRun(next, tail[preconfirmedEnd:provisionalEnd], confirmationProvisional, visitor)
}

// compareWithPosition is negative for the entries that a reader at that position has received in full.
func compareWithPosition(entry *chain.Entry, at position) int {
	isReceived := entry.Block < at.Block
	if head := at.Head; !head.isZero() {
		isReceived = entry.Block < head.Block ||
			entry.Block == head.Block && entry.Offset <= head.Offset && entry.Count <= head.Count
	}
	if isReceived {
		return -1
	}
	return 1
}

func visitRun(from position, entries []*chain.Entry, grade confirmation, visitor visitor) (position, error) {
	next := from
	if next.Head = findHead(entries); next.Head.isZero() {
		return from, nil
	}
	return next, visitor.visitTail(from, entries, grade)
}

// findHead returns the last entry that causes an event, or zero.
func findHead(entries []*chain.Entry) head {
	for _, entry := range slices.Backward(entries) {
		if entry.Kind == chain.KindBatch || entry.Kind == chain.KindSeal {
			return newHead(entry)
		}
	}
	return head{}
}

// getTailPosition returns the position of a reader that has received all of the snapshot.
func (w *walk) getTailPosition() position {
	length := w.snapshot.getPreconfirmedLength()
	if w.isProvisional {
		length = max(length, w.snapshot.getProvisionalLength())
	}
	return position{Block: w.snapshot.Final.Block + 1, Anchor: getEntryID(w.snapshot.Final.Hash), Head: findHead(w.snapshot.Tail[:length])}
}
