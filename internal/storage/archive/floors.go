package archive

import "github.com/zamora-pay/zanzibar/internal/storage/history"

// getRetentionFloor returns the oldest block after the genesis that may be served.
func (s *Store) getRetentionFloor() uint64 {
	if height, retention := s.state.Height.Load(), s.options.RetentionBlocks; retention != 0 && height > retention {
		return height - retention + 1
	}
	return 1
}

// getBackfillFloor returns the oldest block that the producer should store and that a peer may have.
func (s *Store) getBackfillFloor() uint64 { return max(s.getRetentionFloor(), s.peerFloor.Load()) }

// getGapFloor returns the block below which a block that is not stored counts as pruned, and not as missing.
func (s *Store) getGapFloor() uint64 {
	floor := max(1, s.peerFloor.Load(), s.deletedFloor)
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
// than the current one. Such a block is indexed but not stored: it is in the pruned index, or precedes all block files.
func (s *Store) findDeletedFloor() (floor uint64) {
	stored := s.blocks.GetCoverage()
	deleted := s.prunedIndex.GetCoverage()
	if len(stored) > 0 {
		deleted = deleted.Merge(s.index.GetCoverage().Intersect(history.Coverage{{Last: stored[0].First - 1}}))
	}
	for _, blocks := range deleted {
		for gap, hasGap := stored.FindGap(blocks.First, blocks.Last); hasGap; gap, hasGap = stored.FindGap(gap.Last+1, blocks.Last) {
			floor = gap.Last + 1
		}
	}
	return floor
}
