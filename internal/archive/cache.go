package archive

import (
	"context"
	"fmt"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/singleflight"

	"github.com/zamora-pay/zanzibar/internal/chain"
)

// cacheBytes bounds the blocks and seals that a Client keeps.
const cacheBytes = 32 << 20

type cacheKey struct {
	number uint64
	// isSealOnly names a block with only its last entry.
	isSealOnly bool
}

// cache keeps the most recently used blocks, and shares one fetch among concurrent callers.
type cache struct {
	maxBytes int
	fetches  singleflight.Group
	mu       struct {
		sync.Mutex
		blocks    *simplelru.LRU[cacheKey, *chain.Block]
		byteCount int
	}
}

func newCache(maxBytes int) *cache {
	created := &cache{maxBytes: maxBytes}
	// NewLRU fails only for a size below 1.
	created.mu.blocks, _ = simplelru.NewLRU(math.MaxInt, func(_ cacheKey, block *chain.Block) { created.mu.byteCount -= block.EstimateMemory() })
	return created
}

func (c *cache) get(key cacheKey) (*chain.Block, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.mu.blocks.Get(key)
}

func (c *cache) add(key cacheKey, block *chain.Block) {
	byteCount := block.EstimateMemory()
	c.mu.Lock()
	defer c.mu.Unlock()
	if byteCount > c.maxBytes || c.mu.blocks.Contains(key) {
		return
	}
	c.mu.blocks.Add(key, block)
	for c.mu.byteCount += byteCount; c.mu.byteCount > c.maxBytes; {
		c.mu.blocks.RemoveOldest()
	}
}

// load returns the cached block, or the result of fetch. fetch outlives a caller that gives up, because
// others may wait for it, so it must have its own timeouts.
func (c *cache) load(ctx context.Context, key cacheKey, fetch func(context.Context) (*chain.Block, error)) (*chain.Block, error) {
	if block, isCached := c.get(key); isCached {
		return block, nil
	}
	results := c.fetches.DoChan(fmt.Sprint(key), func() (any, error) {
		if block, isCached := c.get(key); isCached {
			return block, nil
		}
		block, err := fetch(context.WithoutCancel(ctx))
		if err != nil {
			return nil, err
		}
		c.add(key, block)
		return block, nil
	})
	select {
	case result := <-results:
		block, _ := result.Val.(*chain.Block)
		return block, result.Err
	case <-ctx.Done():
		return nil, markUnavailable(ctx.Err())
	}
}
