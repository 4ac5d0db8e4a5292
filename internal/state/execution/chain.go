// Package execution keeps a ledger in step with one chain of an entry tree.
package execution

import (
	"fmt"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

// DefaultStepPaymentCount is the default argument of FindStop. Applying that many payments takes about 10 ms.
const DefaultStepPaymentCount = 16384

// MaxStepEntryCount bounds the entries of one step, each of which has a cost even without payments.
const MaxStepEntryCount = 4096

// Chain is the sequence of entries that has been applied to a ledger. The part after the final seal,
// the tail, can be reverted. It is deterministic, and safe for concurrent readers while no writer runs.
// Other readers use Share.
type Chain struct {
	ledger *ledger.Ledger
	final  *chain.Entry
	// tail is append-only within its capacity, so a slice of it stays valid after later changes.
	tail []*chain.Entry
	// tailBytes is the estimated memory of tail.
	tailBytes int
	// finalizedCount is the number of final entries that may precede tail in its array.
	finalizedCount int
	checkpoints    checkpointList
	work           Work

	// reader is nil while shareCount is 0.
	reader     *Reader
	shareCount int
	limits     retentionLimits
}

// Work counts the payments that a Chain has handled.
type Work struct {
	// SequencedCount counts those of Extend. AppliedCount and RevertedCount count those of MoveTo.
	SequencedCount, AppliedCount, RevertedCount int
}

// GetWork returns the counts since NewChain.
func (c *Chain) GetWork() Work { return c.work }

func countPayments(entry *chain.Entry) int { return int(entry.Count - entry.FirstIndex) }

// NewChain returns the chain whose state after the seal final is state.
func NewChain(state *ledger.Ledger, final *chain.Entry) *Chain {
	c := &Chain{ledger: state, final: final, limits: defaultRetentionLimits}
	c.checkpoints.firstSequence = final.Sequence
	c.checkpoints.add(final, state.Checkpoint())
	return c
}

// Ledger returns the ledger, whose newest version is the state after Head.
func (c *Chain) Ledger() *ledger.Ledger { return c.ledger }

// Final returns the newest final seal.
func (c *Chain) Final() *chain.Entry { return c.final }

// Tail returns the applied entries after Final. The result never changes.
func (c *Chain) Tail() []*chain.Entry { return slices.Clip(c.tail) }

// TailBytes returns the estimated memory of Tail.
func (c *Chain) TailBytes() int { return c.tailBytes }

// Head returns the newest applied entry.
func (c *Chain) Head() *chain.Entry {
	if len(c.tail) == 0 {
		return c.final
	}
	return c.tail[len(c.tail)-1]
}

// GetVersion returns the ledger version after the entry at position, if that entry is applied and not released.
func (c *Chain) GetVersion(position chain.Position) (ledger.Version, bool) {
	return c.checkpoints.getVersion(position)
}

// Contains reports whether the entry at position is applied and not released.
func (c *Chain) Contains(position chain.Position) bool {
	_, isApplied := c.GetVersion(position)
	return isApplied
}

// GetChanges returns the account changes of an entry of Tail.
func (c *Chain) GetChanges(entry *chain.Entry) []ledger.Change {
	return c.ledger.GetChanges(c.checkpoints.getVersionAt(entry.Sequence-1), c.checkpoints.getVersionAt(entry.Sequence))
}

// Extend appends a child of Head whose effects the caller has already applied to the ledger.
func (c *Chain) Extend(entry *chain.Entry) { c.ExtendTo(entry, c.ledger.Checkpoint()) }

// ExtendTo is Extend for a ledger that may be further ahead. version is its state after entry.
func (c *Chain) ExtendTo(entry *chain.Entry, version ledger.Version) {
	c.work.SequencedCount += countPayments(entry)
	c.appendEntry(entry, version)
	c.publish(nil)
}

// RevertToHead undoes the changes of the ledger that no entry holds.
func (c *Chain) RevertToHead() { c.ledger.Revert(c.checkpoints.getVersionAt(c.Head().Sequence)) }

func (c *Chain) appendEntry(entry *chain.Entry, version ledger.Version) {
	c.tail = append(c.tail, entry)
	c.tailBytes += entry.EstimateMemory()
	c.checkpoints.add(entry, version)
}

// FindStop returns how far one step of an event loop moves toward target, an entry of tree at or after Final:
// to the first seal at which MoveTo has done the work of paymentCount plain transfers, or else to target.
func (c *Chain) FindStop(tree *entrytree.Tree, target *chain.Entry, paymentCount int) *chain.Entry {
	if target.Block <= c.final.Block+1 || target == c.Head() {
		return target
	}
	for entry := range tree.IteratePath(tree.FindCommonAncestor(c.Head(), target).Sequence, target) {
		paymentCount -= entry.EstimateWork()
		if paymentCount <= 0 && entry.Kind == chain.KindSeal {
			return entry
		}
	}
	return target
}

// FindEntryStop is FindStop for an owner that can stop at any entry, and it also bounds what MoveTo reverts.
// The result may therefore be an applied entry that target does not contain.
func (c *Chain) FindEntryStop(tree *entrytree.Tree, target *chain.Entry, paymentCount int) *chain.Entry {
	if target == c.Head() {
		return target
	}
	ancestor := tree.FindCommonAncestor(c.Head(), target)
	for _, entry := range slices.Backward(c.tail[ancestor.Sequence-c.final.Sequence:]) {
		if paymentCount <= 0 {
			return entry
		}
		paymentCount -= entry.EstimateWork()
	}
	stop := ancestor
	limit := tree.GetAncestor(target, min(target.Sequence, ancestor.Sequence+MaxStepEntryCount))
	for _, entry := range tree.GetPath(ancestor.Sequence, limit) {
		if paymentCount <= 0 && entry.Kind == chain.KindBatch {
			break
		}
		stop, paymentCount = entry, paymentCount-entry.EstimateWork()
	}
	return stop
}

// MoveTo makes target, an entry of tree at or after Final, the head. It returns the entries that it
// reverted and those that it applied, both oldest first. The tree must still hold Head.
func (c *Chain) MoveTo(tree *entrytree.Tree, target *chain.Entry) (reverted, applied []*chain.Entry) {
	if target == c.Head() {
		return nil, nil
	}
	ancestor := tree.FindCommonAncestor(c.Head(), target)
	if keptCount := int(ancestor.Sequence - c.final.Sequence); keptCount < len(c.tail) {
		reverted, c.tail = c.tail[keptCount:], slices.Clip(c.tail[:keptCount])
		for _, entry := range reverted {
			c.tailBytes -= entry.EstimateMemory()
			c.work.RevertedCount += countPayments(entry)
		}
		c.checkpoints.truncateAfter(ancestor.Sequence)
		c.publish(func(next *publishedChain) { next.revertCount++ })
		c.ledger.Revert(c.checkpoints.getVersionAt(ancestor.Sequence))
	}
	applied = tree.GetPath(ancestor.Sequence, target)
	for _, entry := range applied {
		if _, err := c.ledger.ApplyEntry(entry); err != nil {
			// Producers do not lie, so this node's state is wrong. It must stop rather than serve it.
			panic(fmt.Errorf("ledger diverged from the chain at %s: %w", entry.Position(), err))
		}
		c.work.AppliedCount += countPayments(entry)
		c.appendEntry(entry, c.ledger.Checkpoint())
	}
	c.publish(nil)
	return reverted, applied
}

// Finalize makes seal, an entry of Tail, the final seal, and returns the blocks that became final.
// A Reader sees that only after the next Release, so the owner can pass the blocks on first.
func (c *Chain) Finalize(seal *chain.Entry) []*chain.Block {
	var blocks []*chain.Block
	finalCount := int(seal.Sequence - c.final.Sequence)
	for index, entry := range c.tail[:finalCount] {
		c.tailBytes -= entry.EstimateMemory()
		if entry.Kind == chain.KindSeal {
			blocks = append(blocks, &chain.Block{Entries: slices.Clone(c.tail[index-int(entry.Offset) : index+1])})
		}
	}
	c.final, c.tail = seal, c.tail[finalCount:]
	c.finalizedCount += finalCount
	if c.finalizedCount >= len(c.tail) {
		// A copy frees the final entries. One at each call would be quadratic in the length of a long tail.
		c.tail, c.finalizedCount = slices.Clone(c.tail), 0
	}
	return blocks
}

// Release frees the ledger versions before the entry with that sequence number, which is at most that of Final.
// It keeps those that a Reader needs, up to defaultRetentionLimits.
func (c *Chain) Release(sequence uint64) {
	c.publish(func(next *publishedChain) { next.final = c.prepareFinalSnapshot() })
	if sequence <= c.checkpoints.firstSequence {
		return
	}
	sequence = c.limitRelease(sequence)
	c.checkpoints.dropBefore(sequence)
	c.publish(nil)
	c.ledger.Release(c.checkpoints.getVersionAt(sequence))
}
