package archive

import (
	"math"

	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// getRetentionFloor returns the oldest block after the genesis that may be served.
func (s *Store) getRetentionFloor() uint64 {
	if height, retention := s.state.Height.Load(), s.options.RetentionBlocks; retention != 0 && height > retention {
		return height - retention + 1
	}
	return 1
}

// getBackfillFloor returns the oldest block that the producer should store, and stores or may get from a peer.
func (s *Store) getBackfillFloor() uint64 {
	gap, _ := s.unavailable.Load().FindGap(s.getRetentionFloor(), math.MaxUint64)
	return gap.First
}

// getPeerFloor returns the block after the newest unavailable one. Older blocks may still be stored or fetched.
func (s *Store) getPeerFloor() uint64 { return s.unavailable.Load().GetHeight() + 1 }

// getSettledCoverage returns the blocks that leave the backfill nothing to do.
func (s *Store) getSettledCoverage() history.Coverage {
	return s.blocks.GetCoverage().Merge(*s.unavailable.Load())
}

// getProofFloor returns the oldest block whose certificates and finality signatures are kept. A stored block keeps them
// below the retention too, because a longer retention would serve it again.
func (s *Store) getProofFloor() uint64 {
	if stored := s.blocks.GetKeptCoverage(); len(stored) > 0 {
		return min(stored[0].First, s.getRetentionFloor())
	}
	return s.getRetentionFloor()
}

// getGapFloor returns the block below which a block that is not stored counts as pruned, and not as missing.
func (s *Store) getGapFloor() uint64 {
	floor := max(s.getPeerFloor(), s.deletedFloor.Load())
	for _, stored := range s.blocks.GetCoverage() {
		if stored.Contains(floor - 1) {
			return stored.First
		}
	}
	return floor
}

// GetCompleteFloor returns the block from which on every block is stored, or can be fetched.
func (s *Store) GetCompleteFloor() uint64 { return max(s.getRetentionFloor(), s.getGapFloor()) }

// findDeletedFloor returns the block after the newest one that an earlier retention has deleted, which may have been shorter
// than the current one. Such a block is not stored, and is below the recorded floor or in the pruned index.
func (s *Store) findDeletedFloor() uint64 {
	stored, deleted := s.blocks.GetKeptCoverage(), s.prunedIndex.GetCoverage()
	switch floor := s.manifest.Get().Floor; {
	case floor > 0:
		deleted = deleted.Merge(history.Coverage{{Last: floor - 1}})
	case len(stored) > 0:
		// A backup and the disk of an earlier release have no floor. An index file that also covers retained blocks
		// stays in the main index, and is then the only trace of the pruned ones.
		deleted = deleted.Merge(s.index.GetCoverage().Intersect(history.Coverage{{Last: stored[0].First - 1}}))
	}
	return findFloorAfterGaps(stored, deleted)
}

// findFloorAfterGaps returns the block after the newest one of expired that stored lacks, or 1.
func findFloorAfterGaps(stored, expired history.Coverage) uint64 {
	return expired.Subtract(stored).GetHeight() + 1
}

// recordDeletedFloor updates deletedFloor and the manifest. The floor rises when expired blocks are deleted, and falls
// when they are fetched again. It follows the deletion, which a full disk needs first. One goroutine calls it at a
// time.
func (s *Store) recordDeletedFloor() error {
	// The pruned index may have a surplus above the height, and a block that does not exist yet has not expired.
	last := min(max(s.deletedFloor.Load(), s.getRetentionFloor(), s.getPeerFloor())-1, s.state.Height.Load())
	floor := findFloorAfterGaps(s.blocks.GetCoverage(), history.Coverage{{Last: last}})
	s.deletedFloor.Store(floor)
	if floor == s.manifest.Get().Floor {
		return s.manifest.Save()
	}
	return s.manifest.Update(func(manifest *history.Manifest) { manifest.Floor = floor })
}
