package readerapi

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/zamora-pay/zanzibar/internal/base/bytecache"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

const (
	// maxConcurrentLoads bounds the CPU, and the requests to other nodes, that catch-up causes.
	maxConcurrentLoads = 2
	loadTimeout        = 10 * time.Second
	// cacheIdleTimeout is how long the cache outlives its last use.
	cacheIdleTimeout = 30 * time.Second
	// budgetBurstsPerSecond sets the burst of the byte budget.
	budgetBurstsPerSecond = 50
	cacheItemBytes        = 256
)

// history gives catching-up readers the final blocks, each derived once into the form that they need.
type history struct {
	backend chainview.Backend
	metrics *metrics
	budget  *rate.Limiter
	cache   *bytecache.Cache[historyKey, any]
	flights singleflight.Group
	loads   *semaphore.Weighted
	// wasUsed is set by each lookup. lastUseTime belongs to the caller of releaseIfIdle.
	wasUsed     atomic.Bool
	lastUseTime time.Time
}

// historyKey names a block in one format. The empty format is the block's entries.
type historyKey struct {
	format format
	block  uint64
}

func newHistory(backend chainview.Backend, limits Limits, metrics *metrics) *history {
	return &history{
		backend: backend, metrics: metrics, loads: semaphore.NewWeighted(maxConcurrentLoads),
		budget: rate.NewLimiter(rate.Limit(limits.CatchUpBytesPerSecond), max(limits.CatchUpBytesPerSecond/budgetBurstsPerSecond, 1)),
		cache:  bytecache.New[historyKey, any](limits.CatchUpCacheBytes),
	}
}

// spend waits until the catch-up budget covers byteCount.
func (h *history) spend(ctx context.Context, byteCount int) error {
	for burst := h.budget.Burst(); byteCount > 0; byteCount -= burst {
		if err := h.budget.WaitN(ctx, min(byteCount, burst)); err != nil {
			return err
		}
	}
	return nil
}

func (h *history) releaseIfIdle(now time.Time) {
	if h.wasUsed.Swap(false) {
		h.lastUseTime = now
	} else if now.Sub(h.lastUseTime) > cacheIdleTimeout {
		h.cache.Clear()
		h.lastUseTime = now
	}
}

func (h *history) getEntries(ctx context.Context, current snapshot, number uint64) ([]*chain.Entry, error) {
	return getDerived(ctx, h, current, historyKey{block: number}, func(block *chain.Block) ([]*chain.Entry, int) {
		return block.Entries, block.EstimateMemory()
	})
}

func (h *history) getTransferIndex(ctx context.Context, current snapshot, number uint64) (*transferIndex, error) {
	return getDerived(ctx, h, current, historyKey{format: formatPayments, block: number}, func(block *chain.Block) (*transferIndex, int) {
		index := newTransferIndex(block)
		return index, index.getByteCount()
	})
}

// getEvents returns the sequence events of a whole final block in the encoding of feed.
func (h *history) getEvents(ctx context.Context, current snapshot, feed *feed, number uint64) ([]event, error) {
	key := historyKey{format: feed.stream.format, block: number}
	return getDerived(ctx, h, current, key, func(block *chain.Block) (events []event, byteCount int) {
		visitor := sequenceVisitor{
			encoding: feed.encoding, cursors: feed.cursors,
			getEntries: func(uint64) ([]*chain.Entry, error) { return block.Entries, nil },
			emit: func(next event) error {
				events, byteCount = append(events, next), byteCount+cap(next.payload)+int(unsafe.Sizeof(next))
				return nil
			},
		}
		_, _ = visitor.visitFinalBlock(position{Block: number}) // Neither callback fails.
		return events, byteCount
	})
}

// getDerived returns the cached result of derive for a final block. Concurrent misses share one load.
func getDerived[Value any](ctx context.Context, h *history, current snapshot, key historyKey, derive func(*chain.Block) (Value, int)) (Value, error) {
	h.wasUsed.Store(true)
	if value, isCached := h.cache.Get(key); isCached {
		return value.(Value), nil
	}
	value, err, _ := h.flights.Do(fmt.Sprint(key), func() (any, error) {
		// Other readers wait for this load, so it outlives the reader that started it.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), loadTimeout)
		defer cancel()
		if err := h.loads.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer h.loads.Release(1)
		if value, isCached := h.cache.Get(key); isCached {
			return value, nil
		}
		block, err := h.loadBlock(ctx, current, key.block)
		if err != nil {
			return nil, err
		}
		value, byteCount := derive(block)
		h.cache.Add(key, value, cacheItemBytes+byteCount)
		return value, nil
	})
	result, _ := value.(Value)
	return result, err
}

func (h *history) loadBlock(ctx context.Context, current snapshot, number uint64) (*chain.Block, error) {
	h.metrics.blockLoads.Inc()
	if block := current.GetFinalBlock(number); block != nil {
		return block, nil
	}
	if number == 0 {
		return &chain.Block{Entries: []*chain.Entry{h.backend.Genesis().BuildSeal()}}, nil
	}
	return h.backend.GetFinalBlock(ctx, number)
}
