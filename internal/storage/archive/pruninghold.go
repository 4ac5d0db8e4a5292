package archive

import (
	"cmp"
	"fmt"
	"sync"
)

// A backup delays the deletion of blocks, and so of their proofs, until the chain has grown by minPruningDelayBlockCount
// or by the retention over pruningDelayDivisor, whichever is more. That bounds the disk use of a stalled backup.
const (
	minPruningDelayBlockCount = 1024
	pruningDelayDivisor       = 8
)

// pruningHold belongs to one running backup.
type pruningHold struct {
	// isBroken is set once a block file was deleted in spite of the hold.
	isBroken bool
}

// pruningHolds is safe for concurrent use. Its lock is held during each deletion.
type pruningHolds struct {
	sync.Mutex
	// lastHeight is the final height at which the holds end. Backups that overlap share that of the first.
	lastHeight uint64
	// active holds the unbroken holds.
	active map[*pruningHold]struct{}
}

// holdPruning keeps the stored blocks until release is called. checkHold fails if the delay has ended, and some are deleted.
// blockCount replaces the default delay unless it is 0.
func (s *Store) holdPruning(blockCount uint64) (checkHold func() error, release func()) {
	blockCount = cmp.Or(blockCount, max(minPruningDelayBlockCount, s.options.RetentionBlocks/pruningDelayDivisor))
	holds, hold := &s.pruningHolds, new(pruningHold)
	holds.Lock()
	defer holds.Unlock()
	if len(holds.active) == 0 {
		holds.active, holds.lastHeight = map[*pruningHold]struct{}{}, s.getFinalHeight()+blockCount
	}
	holds.active[hold] = struct{}{}
	checkHold = func() error {
		holds.Lock()
		defer holds.Unlock()
		if hold.isBroken {
			return fmt.Errorf("this backup, with any that it overlaps, has taken over %d blocks, and the retention has deleted history that it may lack; use a faster destination", blockCount)
		}
		return nil
	}
	return checkHold, func() {
		holds.Lock()
		defer holds.Unlock()
		delete(holds.active, hold)
	}
}

// pruneUnheldBlocks deletes the block files below floor, unless a backup holds them.
func (s *Store) pruneUnheldBlocks(floor uint64) error {
	holds := &s.pruningHolds
	holds.Lock()
	defer holds.Unlock()
	// The stored height would stand still on a full disk.
	if len(holds.active) > 0 && s.getFinalHeight() <= holds.lastHeight {
		return nil
	}
	before := s.blocks.GetCoverage()
	err := s.blocks.Prune(floor)
	if len(before.Subtract(s.blocks.GetCoverage())) > 0 {
		for hold := range holds.active {
			hold.isBroken = true
		}
		clear(holds.active)
	}
	return err
}
