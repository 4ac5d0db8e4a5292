package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/coldstore"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// With an object storage, the index of expired blocks moves there whole, instead of into the pruned index. A producer
// on a new disk finds the files of its predecessor, and indexes from the storage only the blocks that they lack.

const (
	keyFiltersName = "index-filters"
	// maxKeyFilterBytes holds the filters of about 2 billion payments.
	maxKeyFilterBytes = 4 << 30
)

// maxListedBlocks is one page of a listing.
const maxListedBlocks = 1000

// unlinkedRetryPeriod is the pause before the objects that were not linked to the chain are read again.
const unlinkedRetryPeriod = time.Minute

// getIndexedCoverage returns the blocks that the cold index has, or had before the start. c may be nil.
func (c *coldHistory) getIndexedCoverage() history.Coverage {
	if c == nil {
		return nil
	}
	if index := c.coldIndex.Load(); index != nil {
		return index.GetCoverage()
	}
	return c.getProgress().Indexed
}

// errUndecidedFile reports an index file of which the storage's blocks do not show whether it is of this chain.
var errUndecidedFile = errors.New("no block shows the chain of an index file")

// openIndex reads the list of the files. It drops each that was built from a chain which a recovery has replaced, and
// leaves out each that may have been.
func (c *coldHistory) openIndex(ctx context.Context) error {
	for excluded := history.Coverage(nil); ; {
		files := c.storage.GetIndexStorage(c.ctx, coldstore.IndexOptions{
			Producer: c.options.ProducerIndex, Signer: c.options.Signer, Verifier: c.verifier, Logger: c.options.Logger,
			GetPosition: func() (uint64, uint64) { return c.GetGeneration(), c.state.Height.Load() },
			Unsigned:    c.unsigned.get(), Excluded: excluded,
		})
		index, err := history.OpenRemoteIndex(files, history.IndexOptions{Logger: c.options.Logger, Load: c.load})
		if err != nil {
			return err
		}
		if last, height := index.GetCoverage().GetHeight(), c.state.Height.Load(); last > height {
			return fmt.Errorf("the index in the storage reaches block %d, and the archive only %d", last, height)
		}
		undecided, err := c.removeForeignFiles(ctx, index, files)
		unusable := files.ListFailedBlocks()
		if errors.Is(err, errUndecidedFile) {
			unusable = unusable.Merge(history.Coverage{undecided})
		}
		if err != nil && len(unusable.Subtract(excluded)) > 0 {
			excluded = excluded.Merge(unusable)
			continue
		} else if err != nil {
			return err
		}
		files.SetIndex(index)
		c.indexFiles = files
		c.filters = history.NewKeyFilters(index, c.getPath(keyFiltersName), c.options.disk, maxKeyFilterBytes)
		c.coldIndex.Store(index)
		return nil
	}
}

// removeForeignFiles returns the blocks of the file for which it fails with errUndecidedFile.
func (c *coldHistory) removeForeignFiles(
	ctx context.Context, index *history.Index, files *coldstore.IndexStorage,
) (undecided history.Range, _ error) {
	used := c.getProgress().Indexed
	err := index.RemoveForeignFiles(func(number uint64) (common.Hash, bool, error) {
		// The chain of a disk is never replaced, but the storage may hold a file that an earlier disk has signed.
		blocks, generation, isSigned := files.FindFile(number)
		isOfThisChain := !isSigned || generation >= c.GetGeneration()
		if isOfThisChain && used.Covers(number, number) {
			return common.Hash{}, false, nil
		}
		hash, isKnown, err := c.findBlockHash(ctx, number, index)
		if err == nil && !isKnown && !isOfThisChain {
			undecided, err = blocks, errUndecidedFile
		}
		return hash, isKnown, err
	})
	return undecided, err
}

// moveExpiredIndex is the task that opens the cold index, and adds the files of the expired blocks to it.
func (c *coldHistory) moveExpiredIndex(ctx context.Context) error {
	if c.coldIndex.Load() == nil {
		if err := c.openIndex(ctx); err != nil {
			return err
		}
	}
	index := c.coldIndex.Load()
	err := index.TakeRuns(ctx, c.index, c.getIndexFloor())
	if !slices.Equal(index.GetCoverage(), c.getProgress().Indexed) {
		err = errors.Join(err, c.saveProgress())
	}
	return err
}

// signEarlierFiles is the task that signs the files which an earlier release has written from this disk.
func (c *coldHistory) signEarlierFiles(ctx context.Context) error {
	if c.coldIndex.Load() == nil || len(c.unsigned.get()) == 0 {
		return nil
	}
	limitWriter := func(output io.Writer) io.Writer { return c.load.LimitCopy(ctx, output) }
	if err := c.indexFiles.SignFiles(ctx, limitWriter); err != nil {
		return err
	}
	c.unsigned.set(nil)
	return c.saveRecord()
}

// updateFilters is the task that keeps a filter of each file of the cold index on the local disk.
func (c *coldHistory) updateFilters(ctx context.Context) error {
	if c.coldIndex.Load() == nil {
		return nil
	}
	return c.filters.Update(ctx)
}

// exportIndex is history.Index.Export. A file that has moved to the storage may be all that is left of the blocks
// which were pruned before that was configured.
func (c *coldHistory) exportIndex(output io.Writer, blocks history.Range) error {
	if index := c.coldIndex.Load(); index != nil {
		return index.Export(output, blocks)
	}
	if len(c.getIndexedCoverage().Intersect(history.Coverage{blocks})) > 0 {
		return errors.New("the index in the object storage is not open yet")
	}
	return fmt.Errorf("index of blocks %d to %d: %w", blocks.First, blocks.Last, history.ErrMissing)
}

func (c *coldHistory) mergeFiles(ctx context.Context, lane history.MergeLane) error {
	for index := c.coldIndex.Load(); index != nil; {
		if isMoreDue, err := (history.Compactor{Main: index}).Compact(ctx, lane, 0); err != nil || !isMoreDue {
			return err
		}
	}
	return nil
}

// listUnindexedBlocks returns the expired blocks that no index has, or only the pruned index although they have an
// object. That index lacks their voids and most of their addresses.
func (c *coldHistory) listUnindexedBlocks() history.Coverage {
	restored := c.listSeenBlocks().Subtract(c.listMissingBlocks()).Intersect(c.prunedIndex.GetCoverage())
	// The retention moves a block through these three in this order, so none is missed.
	indexed := c.blocks.GetCoverage().Merge(c.index.GetCoverage()).Merge(c.getIndexedCoverage())
	indexed = indexed.Merge(c.prunedIndex.GetCoverage().Subtract(restored))
	return history.Coverage{{First: 1, Last: c.GetCompleteFloor() - 1}}.Subtract(indexed)
}

// listPeersBlocks returns the blocks that the peers in reach store. isConclusive is set if no other peer can hold the
// only copy of a block: a peer with a complete history has each block, or has read its object back.
func (c *coldHistory) listPeersBlocks(ctx context.Context) (stored history.Coverage, isConclusive bool) {
	if c.options.Remote == nil {
		return nil, true
	}
	inventories, err := c.options.Remote.ListInventories(ctx)
	if err != nil {
		var askedCtx context.Context
		_, askedCtx, err = c.options.Remote.ListSufficientStatuses(ctx, c.options.Genesis.Members().BlockingSize())
		if err == nil {
			inventories, err = c.options.Remote.ListInventories(askedCtx)
		}
	}
	return mergeStoredBlocks(inventories), err == nil
}

// indexStoredBlocks is the task that indexes the expired blocks which no index has, newest first.
func (c *coldHistory) indexStoredBlocks(ctx context.Context) (failures error) {
	if c.coldIndex.Load() == nil {
		return nil
	}
	gaps := c.listUnindexedBlocks()
	if len(gaps) == 0 {
		return nil
	}
	// What has damaged one index file has often damaged others.
	damagedCount := c.coldIndex.Load().CountDamagedFiles()
	if damagedCount != c.listedDamageCount {
		failures = c.indexFiles.ScrubListing(ctx)
		c.listedDamageCount, gaps = damagedCount, c.listUnindexedBlocks()
	}
	// A block that has returned, or a peer that has, may link the blocks before it.
	if time.Since(c.unlinkedResetAt) >= unlinkedRetryPeriod {
		c.unlinked.set(nil)
	}
	if len(c.unlinked.get()) == 0 {
		defer func() { c.unlinkedResetAt = time.Now() }()
	}
	// A peer deletes a block only after its upload, so the peers are asked before the storage.
	offered, isConclusive := c.listPeersBlocks(ctx)
	var absent history.Coverage
	isUnreachable := false
	for _, gap := range slices.Backward(gaps) {
		missing, err := c.indexGap(ctx, gap)
		absent = absent.Merge(missing)
		failures = errors.Join(failures, err)
		isUnreachable = isUnreachable || errors.Is(err, history.ErrUnreachable)
	}
	if isUnreachable {
		return failures
	}
	previous := c.listPreviousBlocks(ctx, absent)
	c.seen.add(previous)
	c.lost.add(previous.Subtract(c.corrupt.get()))
	obtainable := absent.Intersect(offered.Merge(previous))
	if len(obtainable) > 0 {
		c.unlinked.set(nil)
	}
	if isConclusive {
		c.absent.set(absent.Subtract(obtainable).Merge(c.unlinked.get()))
	}
	failures = errors.Join(failures, c.uploadFromPeers(ctx, absent.Intersect(offered)))
	if len(absent) > 0 {
		failures = errors.Join(
			failures,
			fmt.Errorf("the storage lacks the blocks %d to %d", absent[0].First, absent[0].Last),
		)
	}
	return failures
}

// uploadFromPeers stores the newest of blocks, whose objects are absent or corrupt. The peers that hold them would
// notice that only when they read them back, two snapshots later. The next run of indexStoredBlocks indexes them.
func (c *coldHistory) uploadFromPeers(ctx context.Context, blocks history.Coverage) error {
	for range maxRoundBlocks {
		if len(blocks) == 0 {
			break
		}
		// The newest comes first, because its successor links it to the chain.
		newest := history.Range{First: blocks.GetHeight(), Last: blocks.GetHeight()}
		if err := c.uploadFromPeer(ctx, newest); err != nil {
			return fmt.Errorf("upload block %d from a peer: %w", newest.First, err)
		}
		blocks = blocks.Subtract(history.Coverage{newest})
	}
	return nil
}

func (c *coldHistory) uploadFromPeer(ctx context.Context, single history.Range) error {
	var block *history.SingleBlock
	err := c.options.Remote.ReadSegment(ctx, single, func(_ history.Range, segment io.Reader) error {
		contents, err := io.ReadAll(io.LimitReader(segment, history.MaxSegmentBytes))
		if err == nil {
			block, err = coldstore.ParseBlock(contents, single.First, c.verifier)
		}
		return err
	})
	if err != nil {
		return err
	}
	if err := c.checkOnChain(ctx, block); err != nil {
		return err
	}
	return c.storage.RestoreBlock(ctx, block, c.verifier)
}

// mergeStoredBlocks includes the expired blocks, which the peers will upload.
func mergeStoredBlocks(inventories []*archiveapi.Inventory) (stored history.Coverage) {
	for _, inventory := range inventories {
		if inventory != nil {
			stored = stored.Merge(inventory.Blocks)
		}
	}
	return stored
}

// listObtainableBlocks returns the blocks that the peers store, and the missing ones that the storage has or may have.
func (c *coldHistory) listObtainableBlocks(ctx context.Context, inventories []*archiveapi.Inventory) history.Coverage {
	obtainable := mergeStoredBlocks(inventories)
	retained := history.Coverage{{First: c.getRetentionFloor(), Last: c.state.Height.Load()}}
	missing := retained.Subtract(obtainable.Merge(c.blocks.GetCoverage()))
	for _, gap := range missing {
		stored, err := c.storage.ListAllBlocks(ctx, gap)
		if err != nil {
			return obtainable.Merge(missing)
		}
		obtainable = obtainable.Merge(stored)
	}
	return obtainable
}

// indexGap returns the blocks of gap whose object is absent or corrupt. It adds to unlinked.
func (c *coldHistory) indexGap(ctx context.Context, gap history.Range) (missing history.Coverage, _ error) {
	stored, err := c.storage.ListAllBlocks(ctx, gap)
	if err != nil {
		return nil, err
	}
	missing = history.Coverage{gap}.Subtract(stored)
	c.lost.add(missing.Intersect(c.listSeenBlocks()))
	for _, blocks := range slices.Backward(stored.Subtract(c.unlinked.get())) {
		for blocks.First <= blocks.Last {
			next, err := c.indexBackward(ctx, blocks)
			switch {
			case err == nil:
				next = blocks.First
			case errors.Is(err, errLostLink):
				c.unlinked.add(selectBlock(next))
			case errors.Is(err, coldstore.ErrCorrupt):
				c.corrupt.add(selectBlock(next))
				missing = missing.Merge(selectBlock(next))
			case errors.Is(err, coldstore.ErrAbsent):
				missing = missing.Merge(selectBlock(next))
			default:
				return missing, err
			}
			blocks.Last = next - 1
		}
	}
	return missing, nil
}

// indexBackward goes from the last of blocks to the first, so that each is linked to the chain before it is indexed.
// After an error, next is the block that has failed.
func (c *coldHistory) indexBackward(ctx context.Context, blocks history.Range) (next uint64, _ error) {
	parent, err := c.findParentHashes(ctx, blocks.Last, c.coldIndex.Load())
	if err != nil {
		return blocks.Last, err
	}
	next = blocks.Last
	addBlock := func(stored *history.SingleBlock) error {
		if parent == nil {
			if err := c.checkOnChain(ctx, stored); err != nil {
				return err
			}
		} else if stored.Seal.Hash != parent.sealEntry {
			// A peer that holds the block will replace the object.
			return fmt.Errorf("the storage has a block %d of another chain", next)
		}
		block, err := chain.DecodeBlock(stored.GetEncodedBlock())
		if err != nil {
			return err
		}
		c.index.Add(block)
		parent = &parentHashes{sealEntry: stored.Parent}
		next--
		return c.index.FlushAtBound(ctx)
	}
	visitErr := c.storage.VisitBlocks(ctx, blocks.Last, blocks.First, c.verifier,
		func(stored *history.SingleBlock) bool {
			err = addBlock(stored)
			return err == nil
		})
	c.state.Progress.Notify()
	return next, cmp.Or(c.index.Flush(ctx), err, visitErr)
}

// limitToAbsent returns those of blocks whose index a producer may copy from its peers. c may be nil.
func (c *coldHistory) limitToAbsent(blocks history.Coverage) history.Coverage {
	if c == nil {
		return blocks
	}
	return blocks.Intersect(c.absent.get())
}

// copyStoredSegment stores the first blocks of gap from the storage, and returns the last of them.
func (c *coldHistory) copyStoredSegment(ctx context.Context, gap history.Range) (last uint64, _ error) {
	var segment history.SegmentBuilder
	var newest *history.SingleBlock
	// A block of a replaced chain links neither to the block before it nor to the one after it.
	previous, _ := c.blocks.ReadSeal(gap.First - 1)
	err := c.storage.VisitBlocks(ctx, gap.First, gap.Last, c.verifier, func(block *history.SingleBlock) bool {
		if previous != nil && block.Parent != previous.Hash {
			return false
		}
		segment.Add(block)
		previous = block.Seal
		newest = block
		return !segment.IsFull()
	})
	if segment.IsEmpty() {
		return 0, cmp.Or(err, fmt.Errorf("the storage has a block %d of another chain", gap.First))
	}
	if err := c.checkOnChain(ctx, newest); err != nil {
		return 0, err
	}
	return newest.Seal.Block, c.importSegment(ctx, segment.Blocks, segment.Write)
}
