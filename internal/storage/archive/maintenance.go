package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

const (
	// unavailableCheckPeriod is the time between two checks whether a peer offers an unavailable block again.
	unavailableCheckPeriod = 500 * time.Millisecond
)

// reindex adds the stored blocks that the index lacks after a restart or a corruption. One below the
// retention needs only the pruned index.
func (s *Store) reindex(ctx context.Context) error {
	for _, stored := range s.blocks.GetCoverage() {
		for next := stored.First; ctx.Err() == nil; {
			expired := history.Coverage{{Last: s.getRetentionFloor() - 1}}
			indexed := s.index.GetCoverage().Merge(s.getExpiredIndexCoverage().Intersect(expired))
			gap, hasGap := indexed.FindGap(next, min(stored.Last, s.state.Height.Load()))
			if !hasGap {
				break
			}
			next = gap.First + 1
			block, err := s.blocks.ReadBlock(gap.First)
			if errors.Is(err, history.ErrMissing) {
				continue
			} else if err != nil {
				return err
			}
			s.index.Add(block)
			s.state.Progress.Notify()
			if err := s.index.Flush(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// backfill downloads the retained blocks that are not stored, oldest first, with their proofs.
// A gap that no peer can fill does not hold up the later ones.
func (s *Store) backfill(ctx context.Context) error {
	if s.options.Remote == nil {
		return nil
	}
	floor, height := s.getRetentionFloor(), s.state.Height.Load()
	isCheckDue := len(*s.unavailable.Load()) > 0 && time.Since(s.backfillInventoryAt) >= unavailableCheckPeriod
	if !isCheckDue && s.getSettledCoverage().Covers(floor, height) {
		return nil
	}
	// A peer that does not answer offers nothing.
	askedAt := time.Now()
	inventories, copyCtx := s.options.Remote.ListReachableInventories(ctx)
	offered := mergeOfferedBlocks(inventories)
	s.backfillInventoryAt = time.Now()
	if s.cold == nil {
		s.recordUnofferedBlocks(inventories, offered)
	} else {
		// The storage is listed only for the blocks that stay missing.
		defer func() { s.recordUnofferedBlocks(inventories, s.cold.listObtainableBlocks(ctx, inventories)) }()
	}
	s.unavailable.Store(new(s.unavailable.Load().Subtract(s.blocks.GetCoverage().Merge(offered).Merge(history.Coverage{{Last: floor - 1}}))))

	// The wait for a silent peer lets the other's oldest blocks expire.
	expiredCount := uint64(0)
	if waited, interval := time.Since(askedAt), s.options.Genesis.Interval(); waited > interval {
		expiredCount = uint64(waited/interval) + 1
	}
	for _, served := range offered {
		s.copyOfferedBlocks(copyCtx, history.Range{First: served.First + expiredCount, Last: min(served.Last, height)})
	}
	var failures error
	for next := floor; ctx.Err() == nil; {
		gap, hasGap := s.getSettledCoverage().FindGap(max(next, s.getRetentionFloor()), height)
		if !hasGap {
			break
		}
		// A block that no peer offers must not fail the download of its neighbors.
		if unoffered, isPartial := offered.FindGap(gap.First, gap.Last); isPartial && unoffered.First == gap.First {
			gap = unoffered
		} else if isPartial {
			gap.Last = unoffered.First - 1
		}
		err := s.fillGap(ctx, gap)
		if errors.Is(err, chainview.ErrPruned) {
			if err = s.markUnavailable(ctx, gap); err == nil {
				continue
			}
		}
		next, failures = gap.Last+1, errors.Join(failures, err)
	}
	return failures
}

// copyOfferedBlocks downloads the missing blocks of served before they expire on the peer. The oldest may have expired since its inventory,
// so each failure skips twice as many blocks as the last. backfill then asks for those again, and reports the failures.
func (s *Store) copyOfferedBlocks(ctx context.Context, served history.Range) {
	for skippedCount := uint64(1); ctx.Err() == nil; {
		gap, hasGap := s.getSettledCoverage().FindGap(max(served.First, s.getRetentionFloor()), served.Last)
		if !hasGap {
			return
		}
		if s.fillGap(ctx, gap) == nil {
			served.First, skippedCount = gap.Last+1, 1
		} else if rest, isLeft := s.getSettledCoverage().FindGap(gap.First, gap.Last); isLeft {
			served.First, skippedCount = rest.First+skippedCount, 2*skippedCount
		} else {
			return
		}
	}
}

// listOfferedBlocks returns the blocks that the peers or the storage can supply. The error is nil only if all peers
// answered.
func (s *Store) listOfferedBlocks(ctx context.Context) (history.Coverage, error) {
	inventories, err := s.options.Remote.ListInventories(ctx)
	if slices.Contains(inventories, nil) {
		err = errors.Join(err, errors.New("a peer has sent no inventory"))
	}
	if s.cold != nil {
		return s.cold.listObtainableBlocks(ctx, inventories), err
	}
	return mergeOfferedBlocks(inventories), err
}

func mergeOfferedBlocks(inventories []*archiveapi.Inventory) (offered history.Coverage) {
	for _, peer := range inventories {
		if peer != nil {
			offered = offered.Merge(peer.Blocks.Intersect(history.Coverage{{First: peer.RetentionFloor, Last: peer.Blocks.GetHeight()}}))
		}
	}
	return offered
}

// markUnavailable gives up the blocks of gap that every peer has pruned, until one offers them. It fails if there are none.
func (s *Store) markUnavailable(ctx context.Context, gap history.Range) error {
	statuses, err := s.options.Remote.ListStatuses(ctx)
	if err != nil {
		return err
	}
	floor := gap.Last + 1
	for _, peer := range statuses {
		if peer != nil {
			floor = min(floor, peer.Floor)
		}
	}
	// A peer may serve blocks below its floor, which follows its newest gap.
	offered, err := s.listOfferedBlocks(ctx)
	if err != nil {
		return err
	}
	pruned := history.Coverage{{First: gap.First, Last: max(floor, 1) - 1}}.Subtract(s.getSettledCoverage().Merge(offered))
	if len(pruned) == 0 {
		return fmt.Errorf("every peer refuses one of the blocks %d to %d as pruned, but one reports it as retained", gap.First, gap.Last)
	}
	s.options.Logger.Warn("no peer retains the missing blocks; they count as pruned", "first", pruned[0].First, "last", pruned.GetHeight())
	s.unavailable.Store(new(s.unavailable.Load().Merge(pruned)))
	return nil
}
