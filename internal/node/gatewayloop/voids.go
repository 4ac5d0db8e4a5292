package gatewayloop

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/gateway/replica"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

const (
	// cachedVoidBlockCount is the greatest range of one zanzibar_getVoids call.
	cachedVoidBlockCount = 10_000
	// firstVoidFillBlockCount is the range of the first read of a fill. Each later read doubles it.
	firstVoidFillBlockCount = 64
	voidFillPeriod          = 250 * time.Millisecond
)

// voidCache holds the void marks of the newest final blocks in memory. A mark matters most when producers are
// down and the last one is overloaded, so reporting it must need no disk and no other node. It is safe for concurrent use.
type voidCache struct {
	marks atomic.Pointer[history.VoidSet]
	// floor is the block below which the history is pruned. Only fill uses it.
	floor uint64
}

func newVoidCache() *voidCache {
	cache := &voidCache{floor: 1}
	cache.marks.Store(&history.VoidSet{})
	return cache
}

func getCachedVoidRange(height uint64) history.Range {
	return history.Range{First: height - min(height, cachedVoidBlockCount), Last: height}
}

func (c *voidCache) add(added history.VoidSet) {
	for {
		previous := c.marks.Load()
		merged := previous.Merge(added)
		if c.marks.CompareAndSwap(previous, new(merged.Select(getCachedVoidRange(merged.Coverage.GetHeight())))) {
			return
		}
	}
}

// getVoids returns the marks of the final blocks from to to. It reads from source only what the cache lacks.
func (c *voidCache) getVoids(ctx context.Context, source archiveapi.Reader, from, to uint64) ([]chain.VoidMark, error) {
	cached := c.marks.Load().Select(history.Range{First: from, Last: to})
	missing, isMissing := findMissingRange(cached.Coverage, max(from, 1), to)
	if !isMissing {
		return cached.Marks, nil
	}
	marks, err := source.GetVoids(ctx, missing.First, missing.Last)
	if err != nil {
		return nil, err
	}
	return cached.Merge(history.VoidSet{Marks: marks}).Marks, nil
}

// findMissingRange returns the least range with all blocks from first to last that coverage lacks.
func findMissingRange(coverage history.Coverage, first, last uint64) (missing history.Range, isMissing bool) {
	missing, isMissing = coverage.FindGap(first, last)
	for gap, hasGap := missing, isMissing; hasGap; gap, hasGap = coverage.FindGap(gap.Last+1, last) {
		missing.Last = gap.Last
	}
	return missing, isMissing
}

// fill reads the marks up to height that the node has not seen in a block, newest first, until a read fails.
func (c *voidCache) fill(ctx context.Context, source archiveapi.Reader, height uint64) {
	for blockCount := uint64(firstVoidFillBlockCount); ; {
		cached := c.marks.Load().Coverage
		missing, isMissing := findMissingRange(cached, max(c.floor, getCachedVoidRange(max(height, cached.GetHeight())).First), height)
		if !isMissing {
			return
		}
		missing.First = max(missing.First, missing.Last-min(missing.Last, blockCount-1))
		marks, err := source.GetVoids(ctx, missing.First, missing.Last)
		switch {
		case err == nil:
			c.add(history.VoidSet{Coverage: history.Coverage{missing}, Marks: marks})
			blockCount = min(2*blockCount, cachedVoidBlockCount)
		case errors.Is(err, chainview.ErrPruned):
			c.floor, blockCount = missing.First+1, (missing.Last-missing.First)/2+1
		default:
			return
		}
	}
}

// fillVoidCache keeps the cache complete after each snapshot that the node loads.
func (f *Loop) fillVoidCache() {
	for {
		view, _ := f.View.Get()
		f.voids.fill(f.Context, f.History, view.Final.Block)
		if ctxtime.Sleep(f.Context, voidFillPeriod) != nil {
			return
		}
	}
}

// voidRecorder is an archiver that also adds the mark of each final block to a cache.
type voidRecorder struct {
	replica.Archiver
	cache *voidCache
}

func (r voidRecorder) Append(block *chain.Block) {
	r.cache.add(history.NewVoidSet([]*chain.Block{block}))
	r.Archiver.Append(block)
}

func (b *backend) GetVoids(ctx context.Context, view *chainview.View, fromBlock, toBlock uint64) ([]chainview.Void, error) {
	var voids []chainview.Void
	unindexedHeight := view.Final.Block - uint64(len(view.Blocks))
	marks, err := b.follower.voids.getVoids(ctx, b.follower.History, fromBlock, min(toBlock, unindexedHeight))
	if err != nil {
		return nil, err
	}
	for _, mark := range marks {
		voids = append(voids, chainview.Void{Mark: mark, Final: true})
	}
	for number := max(fromBlock, unindexedHeight+1); number <= min(toBlock, view.Sealed().Block); number++ {
		entries := view.GetEntries(number)
		if mark, isMarked := chain.GetVoidMark(entries[len(entries)-1].Seal().Header); isMarked {
			voids = append(voids, chainview.Void{Mark: mark, Final: number <= view.Final.Block})
		}
	}
	return voids, nil
}
