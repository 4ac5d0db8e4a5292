package archiveclient

import (
	"context"
	"fmt"

	"golang.org/x/sync/singleflight"

	"github.com/zamora-pay/zanzibar/internal/base/bytecache"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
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
	blocks   *bytecache.Cache[cacheKey, *chain.Block]
}

func newCache(maxBytes int) *cache {
	return &cache{maxBytes: maxBytes, blocks: bytecache.New[cacheKey, *chain.Block](maxBytes)}
}

func (c *cache) get(key cacheKey) (*chain.Block, bool) { return c.blocks.Get(key) }

// add leaves out a block that would displace all others and still exceed the bound.
func (c *cache) add(key cacheKey, block *chain.Block) {
	if byteCount := block.EstimateMemory(); byteCount <= c.maxBytes {
		c.blocks.Add(key, block, byteCount)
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
		return nil, archiveapi.MarkUnavailable(ctx.Err())
	}
}
