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
}

// Step requests the block after the tree's final seal if knownHeight, a final height, is far ahead or fetching has stalled.
func (c *CatchUp) Step(now monotime.Time, tree *Tree, knownHeight uint64) {
	if knownHeight <= tree.final.Block || c.best != tree.best {
		c.progressAt, c.best = now, tree.best
	}
	if !c.isPending && now >= c.nextAt && (knownHeight > tree.final.Block+maxFetchLagBlocks || now-c.progressAt > maxFetchWait) {
		c.isPending = true
		c.Source.RequestBlock(tree.final.Block + 1)
	}
}

// SkipWait permits the download of a near final block at once, for an owner whose fetch a peer has answered with no entry.
func (c *CatchUp) SkipWait() { c.progressAt -= maxFetchWait }

// HandleBlock ends the pending download, whose block is nil on failure, and passes each entry to insertEntry.
// It returns the block's seal if tree now holds it, or else nil.
func (c *CatchUp) HandleBlock(now monotime.Time, tree *Tree, block *chain.Block, insertEntry func(*chain.Entry) int) *chain.Entry {
	if c.isPending = false; block == nil {
		c.nextAt = now + blockRetryDelay
		return nil
	}
	for _, entry := range block.Entries {
		insertEntry(entry)
	}
	return tree.Get(block.SealEntry().Hash)
}
