package archive

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

const (
	// coldReadTimeout is below the time that a client waits for the headers of an answer. The read itself goes on, so
	// a large block is cached by the time of the next attempt.
	coldReadTimeout = 1500 * time.Millisecond
	// outageBackoff is the time after a failed read in which no other is tried, so that no caller waits for nothing.
	outageBackoff = time.Second
	// maxColdReads bounds the reads in progress, including those whose callers have given up.
	maxColdReads   = 64
	coldCacheBytes = 256 << 20
)

// coldCache holds the blocks that were read from the storage last.
type coldCache struct {
	inFlight singleflight.Group
	reads    *semaphore.Weighted
	pacer    blockReadPacer
	// failedAt is the time of the last read that found the storage unreachable, or nil.
	failedAt atomic.Pointer[time.Time]
	mu       struct {
		sync.Mutex
		blocks    lru.BasicLRU[uint64, *history.SingleBlock]
		byteCount int
	}
}

func newColdCache() *coldCache {
	cache := &coldCache{reads: semaphore.NewWeighted(maxColdReads)}
	cache.mu.blocks = lru.NewBasicLRU[uint64, *history.SingleBlock](math.MaxInt)
	return cache
}

func (c *coldCache) get(number uint64) (*history.SingleBlock, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.mu.blocks.Get(number)
}

func (c *coldCache) add(block *history.SingleBlock) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.mu.blocks.Contains(block.Seal.Block) {
		return
	}
	c.mu.blocks.Add(block.Seal.Block, block)
	c.mu.byteCount += cap(block.Contents)
	for c.mu.byteCount > coldCacheBytes && c.mu.blocks.Len() > 1 {
		_, oldest, _ := c.mu.blocks.RemoveOldest()
		c.mu.byteCount -= cap(oldest.Contents)
	}
}

// readBounded returns the result of read, or an error after coldReadTimeout. Calls with one key share their read.
func readBounded[Result any](c *coldCache, key string, read func() (Result, error)) (zero Result, _ error) {
	if failedAt := c.failedAt.Load(); failedAt != nil && time.Since(*failedAt) < outageBackoff {
		return zero, fmt.Errorf("%w: %w", chainview.ErrUnavailable, history.ErrUnreachable)
	}
	results := c.inFlight.DoChan(key, func() (any, error) {
		if !c.reads.TryAcquire(1) {
			return zero, fmt.Errorf("%w: %d reads wait for the object storage", chainview.ErrUnavailable, maxColdReads)
		}
		defer c.reads.Release(1)
		result, err := read()
		if errors.Is(err, history.ErrUnreachable) {
			c.failedAt.Store(new(time.Now()))
			// The details name the storage, which is no business of a wallet.
			err = fmt.Errorf("%w: %w", chainview.ErrUnavailable, history.ErrUnreachable)
		}
		return result, err
	})
	select {
	case result := <-results:
		return result.Val.(Result), result.Err
	case <-time.After(coldReadTimeout):
		return zero, fmt.Errorf(
			"%w: the object storage has not answered within %s",
			chainview.ErrUnavailable,
			coldReadTimeout,
		)
	}
}
