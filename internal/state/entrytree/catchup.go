package entrytree

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	// RetainedFinalBlockCount is the least number of final blocks that a rooted tree keeps to answer a Fetch.
	RetainedFinalBlockCount = 4
	// maxFetchLagBlocks is the lag beyond which a node asks the archive, as its peers may have pruned the next block.
	maxFetchLagBlocks = RetainedFinalBlockCount - 2
	blockRetryDelay   = 100 * time.Millisecond
	// maxFetchWait is the wait for a nearer final block. A peer that has restarted holds it only in its archive.
	maxFetchWait = 200 * time.Millisecond
	// maxSkipFailureCount bounds the failed downloads of a held block, which a peer's archive may not have written yet.
	maxSkipFailureCount = 10
)

// BlockSource is the producers' archive as a state machine sees it.
type BlockSource interface {
	// RequestBlock starts a download of a final block and does not block. The machine's HandleBlock
	// is then called exactly once, with nil on failure.
	RequestBlock(number uint64)
}

// CatchUp downloads final blocks, one at a time, while a node cannot fetch their entries.
type CatchUp struct {
	Source    BlockSource
	isPending bool
	nextAt    monotime.Time
	// progressAt is the last time at which the tree held the newest known final block, or got a new best.
	progressAt monotime.Time
	best       *chain.Entry
	// skipHeight is the last block that was requested past the next one, and isSkipping is set while that is pending.
	// No other is requested until it is final, unless skipFailureCount permits a retry.
	skipHeight       uint64
	isSkipping       bool
	skipFailureCount int
}

// Step requests the block after the tree's final seal if knownHeight, a final height, is far ahead or fetching has stalled.
//
// The tree may hold most of a solo chain when that becomes final. So if the chain of head has many
// more blocks, its last one is requested first: that shows all of them to be final, unless it is on another fork.
func (c *CatchUp) Step(now monotime.Time, tree *Tree, knownHeight uint64, head *chain.Entry) {
	if knownHeight <= tree.final.Block || c.best != tree.best {
		c.progressAt, c.best = now, tree.best
	}
	if !c.isPending && now >= c.nextAt && (knownHeight > tree.final.Block+maxFetchLagBlocks || now-c.progressAt > maxFetchWait) {
		c.isPending = true
		c.Source.RequestBlock(c.selectBlock(tree, knownHeight, head))
	}
}

func (c *CatchUp) selectBlock(tree *Tree, knownHeight uint64, head *chain.Entry) uint64 {
	if c.skipHeight <= tree.final.Block {
		c.skipFailureCount = 0
	}
	isRetry := c.skipFailureCount > 0 && c.skipFailureCount < maxSkipFailureCount
	if c.skipHeight <= tree.final.Block || isRetry {
		seal := tree.GetLastSeal(head)
		if seal != nil && min(seal.Block, knownHeight) > tree.final.Block+RetainedFinalBlockCount {
			c.skipHeight = min(seal.Block, knownHeight)
			c.isSkipping = true
			return c.skipHeight
		}
	}
	return tree.final.Block + 1
}

// SkipWait permits the download of a near final block at once, for an owner whose fetch a peer has answered with no entry.
func (c *CatchUp) SkipWait() { c.progressAt -= maxFetchWait }

// HandleBlock ends the pending download, whose block is nil on failure, and passes each entry to insertEntry.
// It returns the block's seal if tree now holds it, or else nil.
func (c *CatchUp) HandleBlock(now monotime.Time, tree *Tree, block *chain.Block, insertEntry func(*chain.Entry) int) *chain.Entry {
	if c.isSkipping && block == nil {
		c.skipFailureCount++
	} else if c.isSkipping {
		c.skipFailureCount = 0
	}
	c.isPending = false
	c.isSkipping = false
	if block == nil {
		c.nextAt = now + blockRetryDelay
		return nil
	}
	for _, entry := range block.Entries {
		insertEntry(entry)
	}
	return tree.Get(block.SealEntry().Hash)
}
