package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

const (
	// backfillBytesPerSecond paces the download of missing blocks.
	backfillBytesPerSecond = 32 << 20
	// maxBackfillBlocks are fetched at once while their size stays under maxBackfillBytes.
	maxBackfillBlocks = 8
	maxBackfillBytes  = 4 << 20
)

// reindex adds the stored blocks that the index lacks after a restart or a corruption. One below the
// retention needs only the pruned index.
func (s *Store) reindex(ctx context.Context) error {
	for _, stored := range s.blocks.GetCoverage() {
		for next := stored.First; ctx.Err() == nil; {
			indexed := s.index.GetCoverage().Merge(s.prunedIndex.GetCoverage().Intersect(history.Coverage{{Last: s.getRetentionFloor() - 1}}))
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

// backfill downloads the retained blocks that are not stored, oldest first, with their certificates.
// A gap that no peer can fill does not hold up the later ones.
func (s *Store) backfill(ctx context.Context) error {
	if s.options.Remote == nil {
		return nil
	}
	var failures error
	for next := s.getBackfillFloor(); ctx.Err() == nil; {
		gap, hasGap := s.blocks.GetCoverage().FindGap(next, s.state.Height.Load())
		if !hasGap {
			break
		}
		writer := s.blocks.NewWriter()
		err := errors.Join(s.fillGap(ctx, writer, gap), writer.Finish(ctx))
		if next = gap.Last + 1; errors.Is(err, chainview.ErrPruned) {
			err = s.adoptPeerFloor(ctx, gap)
		} else if err != nil {
			next = s.findNextPeerFloor(ctx, gap)
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

// findNextPeerFloor returns the lowest floor of a peer that is above gap.First, or at most gap.Last+1. One peer
// may retain the end of a gap whose start it has pruned, while the other is down or has an empty disk too.
func (s *Store) findNextPeerFloor(ctx context.Context, gap history.Range) uint64 {
	// A peer that does not answer has no floor to offer.
	statuses, _ := s.options.Remote.ListStatuses(ctx)
	floor := gap.Last + 1
	for _, peer := range statuses {
		if peer != nil && peer.Floor > gap.First {
			floor = min(floor, peer.Floor)
		}
	}
	return floor
}

// adoptPeerFloor gives up the part of gap that every peer has pruned.
func (s *Store) adoptPeerFloor(ctx context.Context, gap history.Range) error {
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
	if floor <= gap.First {
		return fmt.Errorf("every peer refuses block %d as pruned, but one reports blocks from %d", gap.First, floor)
	}
	s.options.Logger.Warn("no peer retains the missing blocks; they count as pruned", "belowBlock", floor)
	s.peerFloor.Store(floor)
	return nil
}

func (s *Store) fillGap(ctx context.Context, writer *history.BlockWriter, gap history.Range) error {
	for count := uint64(1); gap.First <= gap.Last; {
		blocks, certificates, err := s.fetchBlocks(ctx, gap.First, min(count, gap.Last-gap.First+1))
		if err != nil {
			return err
		}
		if err := s.writeCertificates(ctx, certificates); err != nil {
			return err
		}
		if err := s.storeBlocks(ctx, writer, blocks); err != nil {
			return err
		}
		s.state.Progress.Notify()
		// A sweep repeats a write that fails, and reports it.
		_, _ = s.exchange.storeVoted(history.Range{First: gap.First, Last: blocks[len(blocks)-1].Number()})
		if err := s.index.Flush(ctx); err != nil {
			return err
		}
		byteCount := 0
		for _, block := range blocks {
			for _, entry := range block.Entries {
				byteCount += len(entry.Encoded)
			}
		}
		gap.First += uint64(len(blocks))
		count = uint64(max(1, min(maxBackfillBlocks, maxBackfillBytes*len(blocks)/byteCount)))
		if err := ctxtime.Sleep(ctx, time.Duration(byteCount)*time.Second/backfillBytesPerSecond); err != nil {
			return err
		}
	}
	return nil
}

// fetchBlocks downloads count blocks, and those of their certificates that a peer in reach has.
func (s *Store) fetchBlocks(ctx context.Context, first, count uint64) ([]*chain.Block, []chain.BlockCertificates, error) {
	blocks, certificates := make([]*chain.Block, count), make([]chain.BlockCertificates, count)
	var group errgroup.Group
	for offset := range count {
		group.Go(func() (err error) {
			blocks[offset], err = s.options.Remote.FetchBlock(ctx, first+offset)
			if err == nil {
				certificates[offset] = s.copyCertificates(ctx, blocks[offset])
			}
			return err
		})
	}
	err := group.Wait()
	return blocks, slices.DeleteFunc(certificates, chain.BlockCertificates.IsEmpty), err
}
