package archiveclient

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/blockpipeline"
)

const (
	// catchUpIdleTimeout frees the download of a node that has stopped asking.
	catchUpIdleTimeout = 2 * time.Second
	// maxSkippedBlockCount is the greatest number of blocks that are read and dropped to keep a download going.
	maxSkippedBlockCount = 4
	// sharedBlockCount is the number of returned blocks that are kept for a second caller.
	sharedBlockCount = 2
	// partlyPrunedTimeout is how long a block that one producer has pruned is requested from another that does not supply it.
	partlyPrunedTimeout = 2 * time.Second
)

// CatchUp downloads final blocks for the state machines of one node, which ask for them in ascending order.
// One range download runs ahead of them, and callers that are in step share its blocks. It is safe for concurrent use.
type CatchUp struct {
	ctx    context.Context
	client *Client
	// partlyPrunedAt is when the current run of partlyPrunedErrors began, or nil.
	partlyPrunedAt atomic.Pointer[time.Time]
	mu             struct {
		sync.Mutex
		// pipeline is nil without a download, and otherwise yields the block nextNumber.
		pipeline   *blockpipeline.Pipeline
		nextNumber uint64
		returned   [sharedBlockCount]*chain.Block
		idleTimer  *time.Timer
	}
}

// NewCatchUp returns a CatchUp whose downloads end with ctx.
func (c *Client) NewCatchUp(ctx context.Context) *CatchUp {
	catchUp := &CatchUp{ctx: ctx, client: c}
	catchUp.mu.idleTimer = time.AfterFunc(catchUpIdleTimeout, func() {
		catchUp.mu.Lock()
		defer catchUp.mu.Unlock()
		catchUp.stopDownload()
		clear(catchUp.mu.returned[:])
	})
	return catchUp
}

// GetBlock is Reader.GetBlock, but does not wait for ever for a producer that is down: it also returns ErrPruned
// once the producers that answer have given only that for partlyPrunedTimeout. The caller then needs a snapshot.
func (c *CatchUp) GetBlock(ctx context.Context, number uint64) (*chain.Block, error) {
	block, isHandled, err := c.takeBlock(ctx, number)
	if !isHandled {
		block, err = c.client.GetBlock(ctx, number)
	}
	if failure, isPartlyPruned := errors.AsType[partlyPrunedError](err); !isPartlyPruned {
		c.partlyPrunedAt.Store(nil)
	} else if since := c.partlyPrunedAt.Load(); since == nil {
		c.partlyPrunedAt.Store(new(time.Now()))
	} else if time.Since(*since) >= partlyPrunedTimeout {
		return nil, failure.pruned
	}
	return block, archiveapi.MarkUnavailable(err)
}

// TakeBlock does not handle a caller that lags behind the download of another.
func (c *CatchUp) takeBlock(ctx context.Context, number uint64) (block *chain.Block, isHandled bool, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if kept := c.mu.returned[number%sharedBlockCount]; kept != nil && kept.Number() == number {
		return kept, true, nil
	}
	if number == 0 || c.mu.pipeline != nil && number < c.mu.nextNumber {
		return nil, false, nil
	}
	defer c.mu.idleTimer.Reset(catchUpIdleTimeout)
	if c.mu.pipeline != nil && number <= c.mu.nextNumber+maxSkippedBlockCount {
		if block, err = c.readUntil(ctx, number); err == nil {
			return block, true, nil
		}
	}
	c.stopDownload()
	c.mu.pipeline, c.mu.nextNumber = c.client.StreamBlocks(c.ctx, number, math.MaxUint64, chain.DecodeBlock), number
	if block, err = c.readUntil(ctx, number); err != nil {
		c.stopDownload()
	}
	return block, true, err
}

func (c *CatchUp) readUntil(ctx context.Context, number uint64) (block *chain.Block, err error) {
	defer context.AfterFunc(ctx, c.mu.pipeline.Cancel)()
	for ; c.mu.nextNumber <= number; c.mu.nextNumber++ {
		if block, err = c.mu.pipeline.TakeBlock(); err != nil {
			return nil, err
		}
		c.mu.returned[c.mu.nextNumber%sharedBlockCount] = block
	}
	return block, nil
}

func (c *CatchUp) stopDownload() {
	if c.mu.pipeline != nil {
		c.mu.pipeline.Close()
		c.mu.pipeline = nil
	}
}
