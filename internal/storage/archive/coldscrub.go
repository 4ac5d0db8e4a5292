package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/storage/coldstore"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// An object that was once read back may be lost later, and it is the only copy of an expired block. So every producer
// keeps listing the storage, which finds absent objects early, and keeps reading it, which finds corrupt ones. What the
// local disk or an earlier URL has is uploaded again. The rest stays in StorageStatus.MissingBlockCount.

const (
	// defaultStorageScrubPause precedes each pass.
	defaultStorageScrubPause = 15 * time.Second
	// listingPagePause follows each page of maxListedBlocks.
	listingPagePause = time.Second
	// The read of an object takes at least minObjectScrubTime, and the time of its bytes at storageScrubBytesPerSecond.
	minObjectScrubTime         = 50 * time.Millisecond
	storageScrubBytesPerSecond = 8 << 20
	indexScrubBytesPerSecond   = 1 << 20
	// sweepPause precedes each search for abandoned uploads.
	sweepPause = 6 * time.Hour
)

// repeatAfterPause returns the task that runs one pass after the pause.
func (c *coldHistory) repeatAfterPause(pass func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		if err := ctxtime.Sleep(ctx, cmp.Or(c.options.storageScrubPause, defaultStorageScrubPause)); err != nil {
			return err
		}
		return errors.Join(pass(ctx), c.saveRecord())
	}
}

// scrubListing is one pass over the names of the blocks.
func (c *coldHistory) scrubListing(ctx context.Context) error {
	height, hasEarlierObject := c.state.Height.Load(), false
	for first := uint64(1); first <= height; {
		// Another task may upload a block during the listing, so these are read first.
		uploaded, seen := c.uploaded.get().Merge(c.checked.get()), c.listSeenBlocks()
		expired := history.Coverage{{First: 1, Last: c.GetCompleteFloor() - 1}}.Subtract(c.blocks.GetCoverage())
		listed, err := c.storage.ListBlocks(ctx, first, maxListedBlocks)
		if err != nil {
			return err
		}
		page := history.Range{First: first, Last: height}
		if countBlocks(listed) == maxListedBlocks {
			page.Last = min(height, listed.GetHeight())
		}
		listed = listed.Intersect(history.Coverage{page})
		// Only the blocks before the first object can have been pruned before the storage was added.
		if !hasEarlierObject && len(listed) > 0 {
			expired = expired.Intersect(history.Coverage{{First: listed[0].First, Last: height}})
		} else if !hasEarlierObject {
			expired = nil
		}
		hasEarlierObject = hasEarlierObject || len(listed) > 0
		c.seen.add(listed)
		c.lost.remove(listed)
		c.recordAbsence(history.Coverage{page}.Subtract(listed), uploaded, seen.Merge(expired))
		c.compareWithPrevious(ctx, page)
		first = page.Last + 1
		if first <= height {
			if err := ctxtime.Sleep(ctx, listingPagePause); err != nil {
				return err
			}
		}
	}
	if c.coldIndex.Load() == nil {
		return nil
	}
	return c.indexFiles.ScrubListing(ctx)
}

// compareWithPrevious finds the objects of one page that have got proofs after the operator's copy. A previous storage
// that does not answer may be gone for good, so that is no failure.
func (c *coldHistory) compareWithPrevious(ctx context.Context, page history.Range) {
	if len(c.previousStorages) == 0 || page.Last <= c.comparedHeight || page.First > c.comparedHeight+1 {
		return
	}
	first := c.comparedHeight + 1
	previous, err := c.previousStorages[0].ListBlockSizes(ctx, first, maxListedBlocks)
	if err != nil {
		return
	}
	current, err := c.storage.ListBlockSizes(ctx, first, maxListedBlocks)
	if err != nil {
		return
	}
	for number, byteCount := range current {
		if previous[number] > byteCount {
			c.outdated.add(selectBlock(number))
		}
	}
	c.comparedHeight = page.Last
}

// scrubIndexContents is one pass over the bytes of the index files.
func (c *coldHistory) scrubIndexContents(ctx context.Context) error {
	index := c.coldIndex.Load()
	if index == nil {
		return nil
	}
	limiter := diskio.NewByteLimiter(indexScrubBytesPerSecond)
	limitWriter := func(output io.Writer) io.Writer { return diskio.LimitWriter(ctx, output, limiter) }
	return errors.Join(c.indexFiles.ScrubDigests(ctx), index.ScrubRemoteFiles(limitWriter(io.Discard)))
}

// reinstateIndexFiles uses the index files again that had failed a read, and that the storage has restored.
func (c *coldHistory) reinstateIndexFiles(ctx context.Context) error {
	index := c.coldIndex.Load()
	if index == nil {
		return nil
	}
	return c.indexFiles.ReinstateFiles(c.index.GetCoverage().Merge(index.GetCoverage()),
		func(output io.Writer) io.Writer { return c.load.LimitCopy(ctx, output) })
}

// recordAbsence takes the blocks without an object, those that this producer had uploaded, and those that must have one.
func (c *coldHistory) recordAbsence(absent, uploaded, expected history.Coverage) {
	stored := c.blocks.GetCoverage()
	repeated := absent.Intersect(uploaded).Intersect(stored)
	if len(repeated) > 0 {
		c.seen.add(repeated)
		// The deletion stops first.
		c.verified.remove(repeated)
		c.checked.remove(repeated)
		c.uploaded.remove(repeated)
		cause := fmt.Errorf("it lacks %d of the blocks %d to %d", countBlocks(repeated), repeated[0].First,
			repeated.GetHeight())
		c.options.Logger.Error("uploading a block again", "error", c.storage.ReportCorruption(cause))
	}
	c.lost.add(absent.Intersect(expected.Merge(uploaded)).Subtract(stored))
}

// scrubContents is one pass over the bytes of the objects. It starts at a random block, so that the producers share the
// work, and so that frequent restarts leave no block out.
func (c *coldHistory) scrubContents(ctx context.Context) error {
	blocks := c.listSeenBlocks()
	if len(blocks) == 0 {
		return nil
	}
	start := blocks[0].First + rand.Uint64N(blocks.GetHeight()-blocks[0].First+1)
	earlier := blocks.Intersect(history.Coverage{{Last: start - 1}})
	var failure error
	for _, part := range append(blocks.Subtract(earlier), earlier...) {
		for number := part.First; number <= part.Last; number++ {
			if c.lost.get().Covers(number, number) {
				continue
			}
			byteCount, err := c.scrubBlock(ctx, number)
			if errors.Is(err, history.ErrUnreachable) {
				return err
			}
			failure = cmp.Or(failure, err)
			pause := max(minObjectScrubTime, time.Duration(byteCount)*time.Second/storageScrubBytesPerSecond)
			if err := ctxtime.Sleep(ctx, min(pause, cmp.Or(c.options.storageScrubPause, pause))); err != nil {
				return err
			}
		}
	}
	return errors.Join(failure, c.scrubSnapshots(ctx))
}

// scrubBlock reads the object of a block, and returns its size.
func (c *coldHistory) scrubBlock(ctx context.Context, number uint64) (byteCount int64, _ error) {
	if own, err := c.planSegment(history.Range{First: number, Last: number}, nil); err == nil {
		// The tasks of the upload have the blocks that are not checked yet.
		if !c.checked.get().Merge(c.uploaded.get()).Covers(number, number) {
			return 0, nil
		}
		return own.ByteCount, c.ensureStored(ctx, number, true)
	}
	return c.scrubObject(ctx, number)
}

// scrubObject is scrubBlock without the local disk's copy.
func (c *coldHistory) scrubObject(ctx context.Context, number uint64) (byteCount int64, _ error) {
	block, err := c.storage.ReadBlock(ctx, number, c.verifier)
	if err == nil {
		byteCount = int64(len(block.Contents))
		err = c.checkScrubbedBlock(ctx, block)
	}
	switch {
	case err == nil:
		c.corrupt.remove(selectBlock(number))
	case errors.Is(err, coldstore.ErrAbsent):
		c.lost.add(selectBlock(number))
		c.corrupt.remove(selectBlock(number))
	case errors.Is(err, coldstore.ErrCorrupt):
		c.corrupt.add(selectBlock(number))
	}
	return byteCount, err
}

// checkScrubbedBlock fails with coldstore.ErrCorrupt if the index shows that block is of another chain.
func (c *coldHistory) checkScrubbedBlock(ctx context.Context, block *history.SingleBlock) error {
	// A block moves from the first index to the second, so this order misses none.
	number, coldIndex := block.Seal.Block, c.coldIndex.Load()
	if coldIndex == nil || !c.index.GetCoverage().Merge(coldIndex.GetCoverage()).Covers(number, number) {
		return nil
	}
	err := c.checkIndexedBlock(ctx, block, coldIndex)
	if errors.Is(err, errNotIndexed) {
		return c.storage.ReportCorruption(fmt.Errorf("block %d is of another chain", number))
	} else if errors.Is(err, errLostLink) {
		return nil
	}
	return err
}

// repairMissingBlocks is the task that copies the missing blocks from the earlier URLs, and reports the rest.
func (c *coldHistory) repairMissingBlocks(ctx context.Context) (failures error) {
	// The URL is saved before the first upload to it.
	if !c.isRecordSaved {
		if err := c.saveRecord(); err != nil {
			return err
		}
		c.isRecordSaved = true
	}
	for _, previous := range c.previousStorages {
		for _, gap := range c.listMissingBlocks() {
			if err := c.copyPreviousBlocks(ctx, previous, gap); err != nil {
				failures = errors.Join(failures, fmt.Errorf("copy from %s: %w", previous.GetURL(), err))
				if errors.Is(err, history.ErrUnreachable) {
					break
				}
			}
		}
	}
	failures = errors.Join(failures, c.recheckCorruptBlock(ctx))
	missing := c.listMissingBlocks()
	if len(missing) == 0 {
		return failures
	}
	return errors.Join(fmt.Errorf("the object storage has lost %d blocks that this producer lacks, first %d to %d",
		countBlocks(missing), missing[0].First, missing[0].Last), failures)
}

// recheckCorruptBlock reads one corrupt object, which a peer or the operator may have replaced.
func (c *coldHistory) recheckCorruptBlock(ctx context.Context) error {
	numbers := listFirstBlocks(c.corrupt.get())
	if len(numbers) == 0 || time.Since(c.recheckedAt) < cmp.Or(c.options.storageScrubPause, defaultStorageScrubPause) {
		return nil
	}
	c.recheckedAt = time.Now()
	start := rand.IntN(len(numbers))
	// The rechecks go on while they succeed.
	for _, number := range append(numbers[start:], numbers[:start]...) {
		if _, err := c.scrubBlock(ctx, number); err != nil {
			return err
		}
	}
	return nil
}

// listPreviousBlocks returns those of blocks that have an object at an earlier URL which answers.
func (c *coldHistory) listPreviousBlocks(ctx context.Context, blocks history.Coverage) (stored history.Coverage) {
	for _, previous := range c.previousStorages {
		for _, gap := range blocks {
			listed, err := previous.ListAllBlocks(ctx, gap)
			if err != nil {
				break
			}
			stored = stored.Merge(listed)
		}
	}
	return stored
}

// copyPreviousBlocks uploads those of blocks that previous has. Their readers check that they are of this chain.
func (c *coldHistory) copyPreviousBlocks(ctx context.Context, previous *coldstore.Store, blocks history.Range) error {
	remaining, failure := previous.ListAllBlocks(ctx, blocks)
	for len(remaining) > 0 && !errors.Is(failure, history.ErrUnreachable) && ctx.Err() == nil {
		var group errgroup.Group
		group.SetLimit(maxConcurrentUploads)
		for _, number := range listFirstBlocks(remaining) {
			remaining = remaining.Subtract(selectBlock(number))
			group.Go(func() error { return c.copyPreviousBlock(ctx, previous, number) })
		}
		failure = cmp.Or(group.Wait(), failure)
	}
	return failure
}

func (c *coldHistory) copyPreviousBlock(ctx context.Context, previous *coldstore.Store, number uint64) error {
	block, err := previous.ReadBlock(ctx, number, c.verifier)
	if err != nil {
		return err
	}
	if _, err := c.load.LimitCopy(ctx, io.Discard).Write(block.Contents); err != nil {
		return err
	}
	if err := c.storage.RestoreBlock(ctx, block, c.verifier); err != nil {
		return err
	}
	c.lost.remove(selectBlock(number))
	c.outdated.remove(selectBlock(number))
	_, err = c.scrubBlock(ctx, number)
	return err
}

// sweepAbandonedUploads is the task that frees what crashes have left.
func (c *coldHistory) sweepAbandonedUploads(ctx context.Context) error {
	if err := ctxtime.Sleep(ctx, cmp.Or(c.options.storageScrubPause, defaultStorageScrubPause)); err != nil {
		return err
	}
	if err := c.storage.DeleteAbandonedUploads(ctx); err != nil && ctx.Err() == nil {
		c.options.Logger.Warn("abandoned uploads stay in the object storage", "error", err)
	}
	return ctxtime.Sleep(ctx, sweepPause)
}
