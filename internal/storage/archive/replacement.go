package archive

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

const (
	// maxCaughtUpLagBlocks is the lag behind a peer's archive at which a producer receives new certificates by itself.
	maxCaughtUpLagBlocks = 2
	maxProofCopyBlocks   = min(maxComparedBlocks, archiveapi.MaxFinalityBlocks)
)

// proofCopy is the progress of a disk in copying the certificates and finality signatures of its peers. A missing
// certificate looks like a block without one, so the copy is complete only after a comparison with every peer, or with
// complete peers that include a member of every quorum.
type proofCopy struct {
	isPending atomic.Bool
	// copiedHeight is the block up to which that comparison has succeeded since the start.
	copiedHeight atomic.Uint64
	// mu orders the end of a copy with recordFailedLookup, and guards firstFailedBlock.
	mu sync.Mutex
	// firstFailedBlock is the lowest block whose lookup has failed since copyProofs last began, or 0.
	firstFailedBlock uint64
}

func (s *Store) setLacksProofs(lacksProofs bool) error {
	return s.manifest.Update(func(manifest *history.Manifest) { manifest.LacksProofs = lacksProofs })
}

func (s *Store) markIncomplete() {
	if err := s.setLacksProofs(true); err != nil {
		s.options.Logger.Error(
			"the history is not marked as incomplete yet; a restart may forget that it is",
			"error",
			err,
		)
	}
}

// recordFailedLookup makes copyProofs compare the blocks from number on, whose certificates a peer may hold but has not sent.
func (s *Store) recordFailedLookup(number uint64) {
	progress := &s.proofCopy
	progress.mu.Lock()
	defer progress.mu.Unlock()
	progress.firstFailedBlock = min(number, cmp.Or(progress.firstFailedBlock, number))
	if !progress.isPending.Load() {
		s.markIncomplete()
		progress.copiedHeight.Store(number - 1)
		progress.isPending.Store(true)
	}
}

// beginProofCopy marks a replaced disk, or resumes the copy of one that was marked by an earlier start.
func (s *Store) beginProofCopy(isReplaced bool) {
	if isReplaced {
		s.markIncomplete()
	}
	s.proofCopy.isPending.Store(s.options.Remote != nil && s.manifest.Get().LacksProofs)
}

// recordUnofferedBlocks sets unoffered from the inventories of the peers that answered, which together offer offered.
// A silent peer may hold any block, and a peer may be about to write those above its newest one.
func (s *Store) recordUnofferedBlocks(inventories []*archiveapi.Inventory, offered history.Coverage) {
	var unoffered history.Coverage
	if len(inventories) == s.options.Remote.CountProducers() && !slices.Contains(inventories, nil) {
		unoffered = history.Coverage{{Last: offered.GetHeight()}}.Subtract(offered)
	}
	s.unoffered.Store(&unoffered)
}

// CountMissingBlocks returns the number of blocks of which the producer lacks something: a retained block, its
// certificates or finality signatures, or the index of a pruned one. It does not block.
func (s *Store) CountMissingBlocks() uint64 { return s.countMissingBlocks(nil) }

// CountUncopiedBlocks is CountMissingBlocks without the blocks that every peer has shown to lack too.
// At 0, another disk may be replaced.
func (s *Store) CountUncopiedBlocks() uint64 { return s.countMissingBlocks(*s.unoffered.Load()) }

func (s *Store) countMissingBlocks(excluded history.Coverage) uint64 {
	// A block enters the coverage before height reaches it, so height is read first.
	height, floor := s.state.Height.Load(), s.getBackfillFloor()
	retainedCount := s.getSettledCoverage().Merge(excluded).CountMissing(floor, height)
	if s.proofCopy.isPending.Load() {
		retainedCount = max(retainedCount, 1, height-min(height, max(floor-1, s.proofCopy.copiedHeight.Load())))
	}
	return retainedCount + s.getIndexableCoverage().Merge(*s.lostIndex.Load()).CountMissing(1, max(floor, s.getPeerFloor())-1)
}

// copyProofs is the task that ends a pending proofCopy. It begins once the backfill has ended.
func (s *Store) copyProofs(ctx context.Context) error {
	progress, height := &s.proofCopy, s.state.Height.Load()
	if !progress.isPending.Load() ||
		!s.getSettledCoverage().Merge(*s.unoffered.Load()).Covers(s.getBackfillFloor(), height) {
		return nil
	}
	progress.mu.Lock()
	if progress.firstFailedBlock > 0 {
		progress.copiedHeight.Store(min(progress.copiedHeight.Load(), progress.firstFailedBlock-1))
		progress.firstFailedBlock = 0
	}
	progress.mu.Unlock()
	statuses, ctx, err := s.options.Remote.ListSufficientStatuses(ctx, s.options.Genesis.Members().BlockingSize())
	if err != nil {
		return err
	}
	target := height
	for _, peer := range statuses {
		if peer != nil {
			target = max(target, peer.Height)
		}
	}
	if err := s.state.Progress.WaitUntil(ctx, func() bool { return s.state.Height.Load() >= target }); err != nil {
		return err
	}
	if err := s.copyProofsThrough(ctx, target); err != nil || target > height+maxCaughtUpLagBlocks {
		return err
	}
	if err := s.cold.checkExpiredProofsAreUploaded(ctx); err != nil {
		return err
	}
	progress.mu.Lock()
	defer progress.mu.Unlock()
	if progress.firstFailedBlock > 0 {
		return nil
	}
	if err := s.setLacksProofs(false); err != nil {
		return err
	}
	progress.isPending.Store(false)
	s.state.Progress.Notify()
	s.options.Logger.Info("copied the certificates and finality signatures of the peers", "block", target)
	return nil
}

func (s *Store) copyProofsThrough(ctx context.Context, target uint64) error {
	progress, pace := &s.proofCopy, s.load.NewScrubPacer(sweepDutyCycle)
	for {
		first := max(progress.copiedHeight.Load()+1, s.getBackfillFloor())
		if first > target {
			return nil
		}
		blocks := history.Range{First: first, Last: min(target, first+maxProofCopyBlocks-1)}
		if err := errors.Join(s.copyCertificateRange(ctx, blocks, pace, true), s.exchange.fillFromAllPeers(ctx, blocks)); err != nil {
			return err
		}
		progress.copiedHeight.Store(blocks.Last)
	}
}
