package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/coldstore"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// With an object storage, the index of expired blocks moves there whole, instead of into the pruned index. A producer
// on a new disk finds the files of its predecessor, and indexes from the storage only the blocks that they lack.

// maxListedBlocks is one page of a listing.
const maxListedBlocks = 1000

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

// openIndex reads the list of the files. It drops each that was built from a chain which a recovery has replaced.
func (c *coldHistory) openIndex(ctx context.Context) (*history.Index, error) {
	index, err := history.OpenRemoteIndex(c.storage.GetIndexStorage(c.ctx, c.options.ProducerIndex),
		history.IndexOptions{Logger: c.options.Logger, Load: c.load})
	if err != nil {
		return nil, err
	}
	if last, height := index.GetCoverage().GetHeight(), c.state.Height.Load(); last > height {
		return nil, fmt.Errorf("the index in the storage reaches block %d, and the archive only %d", last, height)
	}
	err = index.RemoveForeignFiles(func(number uint64) (common.Hash, bool, error) {
		if hash, err := c.blocks.ReadBlockHash(number); err == nil {
			return hash, true, nil
		}
		block, err := c.storage.ReadBlock(ctx, number, c.verifier)
		if errors.Is(err, coldstore.ErrAbsent) || errors.Is(err, coldstore.ErrCorrupt) {
			// The file is then all that is left of the block.
			return common.Hash{}, false, nil
		} else if err != nil {
			return common.Hash{}, false, err
		}
		return block.Seal.Seal().BlockHash, true, nil
	})
	return index, err
}

// moveExpiredIndex is the task that opens the cold index, and adds the files of the expired blocks to it.
func (c *coldHistory) moveExpiredIndex(ctx context.Context) error {
	if c.coldIndex.Load() == nil {
		index, err := c.openIndex(ctx)
		if err != nil {
			return err
		}
		c.coldIndex.Store(index)
	}
	index := c.coldIndex.Load()
	err := index.TakeRuns(ctx, c.index, c.getDeletionFloor())
	if !slices.Equal(index.GetCoverage(), c.getProgress().Indexed) {
		err = errors.Join(err, c.saveProgress())
	}
	return err
}

func (c *coldHistory) mergeFiles(ctx context.Context, lane history.MergeLane) error {
	for index := c.coldIndex.Load(); index != nil; {
		if isMoreDue, err := (history.Compactor{Main: index}).Compact(ctx, lane, 0); err != nil || !isMoreDue {
			return err
		}
	}
	return nil
}

// indexStoredBlocks is the task that indexes the expired blocks which no index has, newest first.
func (c *coldHistory) indexStoredBlocks(ctx context.Context) (failures error) {
	if c.coldIndex.Load() == nil {
		return nil
	}
	gaps := history.Coverage{{First: 1, Last: c.GetCompleteFloor() - 1}}.Subtract(c.getIndexableCoverage())
	if len(gaps) == 0 {
		return nil
	}
	// A peer deletes a block only after its upload, so the peers are asked before the storage.
	var offered history.Coverage
	var peersErr error
	if c.options.Remote != nil {
		inventories, err := c.options.Remote.ListInventories(ctx)
		offered = mergeStoredBlocks(inventories)
		peersErr = err
	}
	var absent history.Coverage
	for _, gap := range slices.Backward(gaps) {
		missing, err := c.indexGap(ctx, gap)
		absent = absent.Merge(missing)
		failures = errors.Join(failures, err)
	}
	if peersErr == nil {
		c.absent.set(absent.Subtract(offered))
	}
	if len(absent) > 0 {
		failures = errors.Join(
			failures,
			fmt.Errorf("the storage lacks the blocks %d to %d", absent[0].First, absent[0].Last),
		)
	}
	return failures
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
		stored, err := c.listStoredBlocks(ctx, gap)
		if err != nil {
			return obtainable.Merge(missing)
		}
		obtainable = obtainable.Merge(stored)
	}
	return obtainable
}

// listStoredBlocks returns those of blocks that have an object.
func (c *coldHistory) listStoredBlocks(ctx context.Context, blocks history.Range) (stored history.Coverage, _ error) {
	for next := blocks.First; next <= blocks.Last; {
		listed, err := c.storage.ListBlocks(ctx, next, maxListedBlocks)
		if err != nil {
			return nil, err
		} else if len(listed) == 0 {
			break
		}
		stored = stored.Merge(listed)
		next = listed.GetHeight() + 1
	}
	return stored.Intersect(history.Coverage{blocks}), nil
}

// indexGap returns the blocks of gap whose object is absent or corrupt.
func (c *coldHistory) indexGap(ctx context.Context, gap history.Range) (missing history.Coverage, _ error) {
	stored, err := c.listStoredBlocks(ctx, gap)
	if err != nil {
		return nil, err
	}
	missing = history.Coverage{gap}.Subtract(stored)
	for _, blocks := range slices.Backward(stored) {
		for blocks.First <= blocks.Last {
			next, err := c.indexBackward(ctx, blocks)
			if err == nil {
				break
			} else if !errors.Is(err, coldstore.ErrAbsent) && !errors.Is(err, coldstore.ErrCorrupt) {
				return missing, err
			}
			missing = missing.Merge(history.Coverage{{First: next, Last: next}})
			blocks.Last = next - 1
		}
	}
	return missing, nil
}

// findParentHash returns the hash of the seal entry of a block, as the next one names it. It returns the zero hash if
// that one is not known to be of this chain.
func (c *coldHistory) findParentHash(ctx context.Context, number uint64) (common.Hash, error) {
	if next, err := c.blocks.ReadUndecodedBlock(number + 1); err == nil {
		return next.Entries[0].Parent, nil
	}
	if !c.getIndexableCoverage().Covers(number+1, number+1) {
		return common.Hash{}, nil
	}
	next, err := c.storage.ReadBlock(ctx, number+1, c.verifier)
	if errors.Is(err, coldstore.ErrAbsent) || errors.Is(err, coldstore.ErrCorrupt) {
		return common.Hash{}, nil
	} else if err != nil {
		return common.Hash{}, err
	}
	return next.Parent, nil
}

// indexBackward goes from the last of blocks to the first, so that each is linked to the chain before it is indexed.
// After an error, next is the block that has failed.
func (c *coldHistory) indexBackward(ctx context.Context, blocks history.Range) (next uint64, _ error) {
	expected, err := c.findParentHash(ctx, blocks.Last)
	if err != nil {
		return blocks.Last, err
	}
	next = blocks.Last
	visitErr := c.storage.VisitBlocks(
		ctx,
		blocks.Last,
		blocks.First,
		c.verifier,
		func(stored *history.SingleBlock) bool {
			if expected != (common.Hash{}) && stored.Seal.Hash != expected {
				// A peer that holds the block will replace the object.
				err = fmt.Errorf("the storage has a block %d of another chain", next)
				return false
			}
			var block *chain.Block
			if block, err = chain.DecodeBlock(stored.GetEncodedBlock()); err != nil {
				return false
			}
			c.index.Add(block)
			expected = stored.Parent
			next--
			err = c.index.Flush(ctx)
			return err == nil
		},
	)
	c.state.Progress.Notify()
	return next, cmp.Or(err, visitErr)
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
	var newest *chain.Entry
	// A block of a replaced chain links neither to the block before it nor to the one after it.
	previous, _ := c.blocks.ReadSeal(gap.First - 1)
	err := c.storage.VisitBlocks(ctx, gap.First, gap.Last, c.verifier, func(block *history.SingleBlock) bool {
		if previous != nil && block.Parent != previous.Hash {
			return false
		}
		segment.Add(block)
		previous, newest = block.Seal, block.Seal
		return !segment.IsFull()
	})
	if segment.IsEmpty() {
		return 0, cmp.Or(err, fmt.Errorf("the storage has a block %d of another chain", gap.First))
	}
	if err := c.checkOnChain(ctx, newest); err != nil {
		return 0, err
	}
	return newest.Block, c.importSegment(ctx, segment.Blocks, segment.Write)
}

// checkOnChain fails if the block of seal, and so any before it, may be of a chain that a recovery has replaced.
func (c *coldHistory) checkOnChain(ctx context.Context, seal *chain.Entry) error {
	if chain.GetGeneration(seal.Epoch) == c.GetGeneration() || c.linked.get().Covers(seal.Block, seal.Block) {
		return nil
	}
	// The hash links are followed up to a block that is stored or of this generation, or to the newest snapshot.
	snapshot, _ := c.state.ReadSnapshotSeal()
	current := seal
	isAnchored := func() (isDecided, isSame bool) {
		if snapshot != nil && snapshot.Block == current.Block {
			return true, snapshot.Hash == current.Hash
		}
		if next, err := c.blocks.ReadUndecodedBlock(current.Block + 1); err == nil {
			return true, next.Entries[0].Parent == current.Hash
		}
		return chain.GetGeneration(current.Epoch) == c.GetGeneration(), true
	}
	var err error
	isDecided, isSame := isAnchored()
	if !isDecided {
		err = c.storage.VisitBlocks(
			ctx,
			seal.Block+1,
			math.MaxUint64,
			c.verifier,
			func(block *history.SingleBlock) bool {
				isDecided, isSame = true, false
				if block.Parent == current.Hash {
					current = block.Seal
					isDecided, isSame = isAnchored()
				}
				return !isDecided
			},
		)
	}
	if err != nil || !isSame {
		return fmt.Errorf("block %d of the storage is not linked to this chain: %s", seal.Block,
			cmp.Or(err, fmt.Errorf("block %d has another parent", current.Block+1)).Error())
	}
	c.linked.add(history.Coverage{{First: seal.Block, Last: current.Block}})
	return nil
}
