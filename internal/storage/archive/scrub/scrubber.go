package scrub

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

const (
	// minCopyCount is the number of producers that should hold each block.
	minCopyCount = 2
)

// countUnderReplicated returns the number of blocks from first to last that fewer than minCopyCount of
// inventories hold. It leaves out the blocks that only one of them is configured to retain.
func countUnderReplicated(inventories []*archiveapi.Inventory, first, last uint64) uint64 {
	var floors []uint64
	var once, twice history.Coverage
	for _, held := range inventories {
		floors = append(floors, held.RetentionFloor)
		once, twice = once.Merge(held.Blocks), twice.Merge(once.Intersect(held.Blocks))
	}
	slices.Sort(floors)
	return twice.CountMissing(max(first, floors[min(minCopyCount, len(floors))-1]), last)
}

// Status describes the health of the stored history.
type Status struct {
	// Age is the time since the last whole scrub ended, or since New.
	Age time.Duration
	// CorruptFileCount counts the files in which scrubs have found new damage since New.
	CorruptFileCount uint64
	// UnderReplicatedBlockCount is the number of retained blocks of which the producers in reach hold fewer than two good copies.
	UnderReplicatedBlockCount uint64
}

// Check reads one kind of file, takes the corrupt ones out of use, and returns their number.
type Check func(ctx context.Context, pace diskio.Pacer) (damagedCount int, err error)

// Scrubber runs passes and keeps what they have found. It is safe for concurrent use.
type Scrubber struct {
	// completedAt is the end of the last whole pass, or the creation of the scrubber.
	completedAt          atomic.Pointer[time.Time]
	corruptFileCount     atomic.Uint64
	underReplicatedCount atomic.Uint64
}

// New returns a scrubber whose age starts now.
func New() *Scrubber {
	created := new(Scrubber)
	created.completedAt.Store(new(time.Now()))
	return created
}

// RunPass runs every check, also after one has failed.
func (s *Scrubber) RunPass(ctx context.Context, pace diskio.Pacer, checks ...Check) (failures error) {
	for _, check := range checks {
		damagedCount, err := check(ctx, pace)
		s.corruptFileCount.Add(uint64(damagedCount))
		failures = errors.Join(failures, err)
	}
	if failures == nil {
		s.completedAt.Store(new(time.Now()))
	}
	return failures
}

// RecordInventories counts the blocks from first to last that too few of inventories hold.
func (s *Scrubber) RecordInventories(inventories []*archiveapi.Inventory, first, last uint64) {
	s.underReplicatedCount.Store(countUnderReplicated(inventories, first, last))
}

// GetStatus does not block.
func (s *Scrubber) GetStatus() Status {
	return Status{time.Since(*s.completedAt.Load()), s.corruptFileCount.Load(), s.underReplicatedCount.Load()}
}
