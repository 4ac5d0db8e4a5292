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
}

// step visits what follows from: a fork, or one final block, or the tail. It returns the position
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
		seal, err := visitor.visitFinalBlock(from)
		return from.withFinalSeal(seal), true, err
	}

	tail := w.snapshot.Tail
	start, _ := slices.BinarySearchFunc(tail, from, compareWithPosition)
	preconfirmedEnd := max(start, w.snapshot.getPreconfirmedLength())
	if next, err = visitRun(from, tail[start:preconfirmedEnd], confirmationPreconfirmed, visitor); err != nil || !w.isProvisional {
		return next, false, err
	}
	provisionalEnd := max(preconfirmedEnd, w.snapshot.getProvisionalLength())
	next, err = visitRun(next, tail[preconfirmedEnd:provisionalEnd], confirmationProvisional, visitor)
	return next, false, err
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
