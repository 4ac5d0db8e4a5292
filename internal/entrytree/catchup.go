package entrytree

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/monotime"
)

const (
	// RetainedFinalBlockCount is the least number of final blocks that a rooted tree keeps to answer a Fetch.
	RetainedFinalBlockCount = 4
	// maxFetchLagBlocks is the lag beyond which a node asks the archive, as its peers may have pruned the next block.
	maxFetchLagBlocks = RetainedFinalBlockCount - 2
	blockRetryDelay   = 100 * time.Millisecond
)

// BlockSource is the producers' archive as a state machine sees it.
type BlockSource interface {
	// RequestBlock starts a download of a final block and does not block. The machine's HandleBlock
	// is then called exactly once, with nil on failure.
	RequestBlock(number uint64)
}

// CatchUp downloads final blocks, one at a time, while a node is too far behind to fetch entries.
type CatchUp struct {
	Source    BlockSource
	isPending bool
	nextAt    monotime.Time
}

// Step requests the block after the tree's final seal if knownHeight, a final height, is far ahead.
func (c *CatchUp) Step(now monotime.Time, tree *Tree, knownHeight uint64) {
	if !c.isPending && now >= c.nextAt && knownHeight > tree.final.Block+maxFetchLagBlocks {
		c.isPending = true
		c.Source.RequestBlock(tree.final.Block + 1)
	}
}

// Finish records the end of the pending download.
func (c *CatchUp) Finish(now monotime.Time, isSuccess bool) {
	c.isPending = false
	if !isSuccess {
		c.nextAt = now + blockRetryDelay
	}
}
