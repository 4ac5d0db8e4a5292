package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// No answer about a pruned payment may read as "it never happened". So a block is deleted only once its index
// is on disk, and that index moves to the pruned index instead of being deleted. A producer that lacks a part of
// it copies that from a peer. Where none has it, an absence is never reported. See journal/pruned-history.md.

// prune applies the retention.
func (s *Store) prune(ctx context.Context) error {
	return errors.Join(s.pruneFiles(ctx), s.recordDeletedFloor())
}

// getDeletionFloor returns the oldest block that stays on disk. A kept snapshot may need blocks for its replay that
// are no longer served.
func (s *Store) getDeletionFloor() uint64 {
	return min(s.getRetentionFloor(), s.state.GetFallbackHeight()+1)
}

// saveSnapshotIfDue is the task that saves snapshots. Only a new one lets the retention free a full disk, and it needs
// room itself.
func (s *Store) saveSnapshotIfDue(ctx context.Context, source archiveapi.SnapshotSource) error {
	err := s.state.SaveSnapshotIfDue(ctx, source)
	if diskio.IsDiskFull(err) && s.getRetentionFloor() > s.getDeletionFloor() {
		return errors.Join(err, s.state.GiveUpFallback(ctx))
	}
	return err
}

// getIndexFloor returns the oldest block that stays in the main index. The index of a block moves to the storage only
// after the block, because a replaced disk takes an indexed block for an uploaded one.
func (s *Store) getIndexFloor() uint64 { return s.cold.limitToVerified(s.getDeletionFloor()) }

func (s *Store) getCompactor() history.Compactor {
	return history.Compactor{Main: s.index, Pruned: s.prunedIndex}
}

// CountLookupPages returns the number of index pages that a lookup of an absent hash reads.
func (s *Store) CountLookupPages() int { return s.getCompactor().CountSearchedPages() }

func (s *Store) mergeIndexFiles(ctx context.Context, lane history.MergeLane) error {
	for {
		compactor, floor := s.getCompactor(), s.getDeletionFloor()
		compactor.Waiting = history.Range{First: s.getIndexFloor(), Last: floor - 1}
		if isMoreDue, err := compactor.Compact(ctx, lane, floor); err != nil || !isMoreDue {
			return err
		}
	}
}

func (s *Store) pruneFiles(ctx context.Context) error {
	if s.getRetentionFloor() == 1 {
		return nil
	}
	deletionFloor := s.getDeletionFloor()
	// Blocks are deleted even if this fails, which frees a full disk.
	var err error
	if s.cold == nil {
		err = s.prunedIndex.TakeRuns(ctx, s.index, deletionFloor)
	}
	deletionFloor = s.cold.limitToVerified(deletionFloor)
	indexed := s.index.GetDurableCoverage().Merge(s.getExpiredIndexCoverage())
	for _, stored := range s.blocks.GetKeptCoverage() {
		if gap, hasGap := indexed.FindGap(stored.First, stored.Last); hasGap {
			deletionFloor = min(deletionFloor, gap.First)
		}
	}
	return errors.Join(err, s.pruneUnheldBlocks(deletionFloor), s.segments.PruneTail(s.getProofFloor()))
}

// lookUpIndexes returns the slots of key in both indexes, the coverage of the main index, and the blocks for which
// the absence of a key from both is evidence.
func (s *Store) lookUpIndexes(key history.Key) (slots []chain.Slot, main, both history.Coverage, _ error) {
	slots, main, err := s.index.Lookup(key, chain.Slot{}, math.MaxUint64, math.MaxInt)
	if err != nil {
		return nil, nil, nil, err
	}
	prunedSlots, pruned, err := s.prunedIndex.Lookup(key, chain.Slot{}, math.MaxUint64, math.MaxInt)
	if err != nil {
		return nil, nil, nil, err
	}
	return append(slots, prunedSlots...), main, s.omitUnverifiableBlocks(main.Merge(pruned)), nil
}

// checkPrunedMatch returns nil if an index shows that the payment at slot, whose block is pruned, shares only its key with hash.
func (s *Store) checkPrunedMatch(hash common.Hash, slot chain.Slot) error {
	for _, index := range []*history.Index{s.index, s.prunedIndex.Index} {
		if isExcluded, err := index.ExcludesPayment(hash, slot); isExcluded || err != nil {
			return err
		}
	}
	return &chainview.PrunedMatchError{Slot: slot}
}

// checkNoPrunedPayment returns an error unless the indexes show that address has no payment in a pruned
// block, from the slot from through the block last.
func (s *Store) checkNoPrunedPayment(address common.Address, from chain.Slot, last uint64) error {
	if from.Block > last || s.checkRetained(from.Block, last) == nil {
		return nil
	}
	key, floor := history.GetAddressKey(address), s.GetCompleteFloor()
	slots, main, err := s.index.Lookup(key, from, min(last, s.getRetentionFloor()-1), 1)
	if err != nil {
		return err
	}
	// The main index may still cover blocks that an earlier, shorter retention has deleted.
	stored, end := s.blocks.GetCoverage(), min(last, floor-1)
	for gap, hasGap := stored.FindGap(max(from.Block, s.getRetentionFloor()), end); hasGap && len(slots) == 0; gap, hasGap = stored.FindGap(gap.Last+1, end) {
		start := from
		if gap.First > from.Block {
			start = chain.Slot{Block: gap.First}
		}
		if slots, _, err = s.index.Lookup(key, start, gap.Last, 1); err != nil {
			return err
		}
	}
	// The last slot of an address stands for its earlier ones, so this lookup has no upper bound.
	prunedSlots, pruned, err := s.prunedIndex.Lookup(key, from, math.MaxUint64, 1)
	if err != nil {
		return err
	}
	reason := fmt.Sprintf("%s has payments in blocks that are no longer retained", address)
	if len(slots)+len(prunedSlots) == 0 {
		gap, hasGap := s.omitUnverifiableBlocks(main.Merge(pruned)).FindGap(from.Block, end)
		if !hasGap {
			return nil
		}
		reason = fmt.Sprintf("%s may have payments in blocks %d to %d, which are no longer retained", address, gap.First, gap.Last)
	}
	return fmt.Errorf("%w: %s; pass a fromBlock of at least %d for the later ones", chainview.ErrPruned, reason, floor)
}

// getIndexableCoverage returns the blocks that are indexed, or can be from the local disk.
func (s *Store) getIndexableCoverage() history.Coverage {
	// The retention moves a block through these three in this order, so none is missed.
	return s.blocks.GetCoverage().Merge(s.index.GetCoverage()).Merge(s.getExpiredIndexCoverage())
}

// getExpiredIndexCoverage returns the blocks of the indexes to which the retention moves the files of the main one.
func (s *Store) getExpiredIndexCoverage() history.Coverage {
	return s.prunedIndex.GetCoverage().Merge(s.cold.getIndexedCoverage())
}

// mayRegainIndex reports whether any of blocks is stored, or has a block file or an index file that is only unreadable.
func (s *Store) mayRegainIndex(blocks history.Range) bool {
	return len(s.blocks.GetKeptCoverage().Intersect(history.Coverage{blocks})) > 0 ||
		s.index.HasUnreadableFile(blocks) || s.prunedIndex.HasUnreadableFile(blocks)
}

// copyPrunedIndex downloads the index of the blocks that can be neither read nor fetched.
// A gap that no peer can fill does not hold up the later ones.
func (s *Store) copyPrunedIndex(ctx context.Context) (failures error) {
	var lost history.Coverage
	defer func() { s.lostIndex.Store(&lost) }()
	for next := uint64(1); s.options.Remote != nil && ctx.Err() == nil; {
		pruned := history.Coverage{{First: next, Last: s.GetCompleteFloor() - 1}}
		gaps := s.cold.limitToAbsent(pruned.Subtract(s.getIndexableCoverage()))
		if len(gaps) == 0 {
			break
		}
		gap := gaps[0]
		err := s.options.Remote.ReadIndex(ctx, gap, func(answer io.Reader) error {
			return s.prunedIndex.Import(ctx, answer, gap)
		})
		if errors.Is(err, chainview.ErrPruned) && !s.mayRegainIndex(gap) {
			lost = append(lost, gap)
		}
		if err != nil {
			next, failures = gap.Last+1, errors.Join(failures, fmt.Errorf("copy the index of blocks %d to %d: %w", gap.First, gap.Last, err))
		}
	}
	return failures
}

// omitUnverifiableBlocks returns indexed without the pruned blocks whose index may be that of a replaced chain.
// Nothing records whether a release with index format 1 has restored the chain, and a comparison needs the block.
func (s *Store) omitUnverifiableBlocks(indexed history.Coverage) history.Coverage {
	if s.options.WasNeverRestored {
		return indexed
	}
	// A run moves from the main index to the pruned one, so this order misses none.
	height := s.index.GetUnverifiedHeight()
	height = min(max(height, s.prunedIndex.GetUnverifiedHeight()), s.GetCompleteFloor()-1)
	if height == 0 {
		return indexed
	}
	return indexed.Subtract(history.Coverage{{First: 1, Last: height}}.Subtract(s.blocks.GetCoverage()))
}
