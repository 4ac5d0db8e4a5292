package scrub

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// progressSaveInterval is the least time between two writes of the progress file within a pass.
const progressSaveInterval = time.Second

// countUnderReplicated returns the number of blocks up to last, outside unavailable, that fewer than minCopyCount of
// inventories hold. It leaves out the blocks that too few of them are configured to retain.
func countUnderReplicated(
	inventories []*archiveapi.Inventory, minCopyCount int, unavailable history.Coverage, last uint64,
) uint64 {
	var floors []uint64
	// copies[n] covers the blocks with more than n copies.
	copies := make([]history.Coverage, minCopyCount)
	for _, held := range inventories {
		floors = append(floors, held.RetentionFloor)
		for count := minCopyCount - 1; count > 0; count-- {
			copies[count] = copies[count].Merge(copies[count-1].Intersect(held.Blocks))
		}
		copies[0] = copies[0].Merge(held.Blocks)
	}
	slices.Sort(floors)
	return copies[minCopyCount-1].Merge(unavailable).CountMissing(floors[min(minCopyCount, len(floors))-1], last)
}

// Status describes the health of the stored history.
type Status struct {
	// Age is the time since the last whole scrub ended, or since the creation of the archive.
	Age time.Duration
	// CorruptFileCount counts the files in which scrubs have found new damage since Open.
	CorruptFileCount uint64
	// UnderReplicatedBlockCount is the number of retained blocks of which the producers in reach that
	// hold a good copy form no quorum.
	UnderReplicatedBlockCount uint64
}

// Check reads the files of one kind that isDue accepts, takes the corrupt ones out of use, and returns their number.
type Check func(ctx context.Context, pace diskio.Pacer, isDue history.ScrubFilter) (damagedCount int, err error)

// NewIndivisibleCheck returns a Check that a resumed pass runs from its beginning.
func NewIndivisibleCheck(check func(context.Context, diskio.Pacer) (int, error)) Check {
	return func(ctx context.Context, pace diskio.Pacer, isDue history.ScrubFilter) (int, error) {
		if !isDue(0) {
			return 0, nil
		}
		return check(ctx, pace)
	}
}

// Scrubber runs passes and keeps what they have found. It is safe for concurrent use, but for RunBackgroundPass.
type Scrubber struct {
	progressPath string
	// progress belongs to RunBackgroundPass. Its CompletedAt is set only for a write.
	progress progress
	// completedAt is the end of the last whole pass, or the creation of the progress file.
	completedAt          atomic.Pointer[time.Time]
	corruptFileCount     atomic.Uint64
	underReplicatedCount atomic.Uint64
}

// Open returns a scrubber that continues from the progress file at progressPath, which it creates if it is missing.
func Open(progressPath string) *Scrubber {
	stored, isValid := readProgress(progressPath)
	now := time.Now()
	if !isValid {
		stored = progress{FormatVersion: progressFormatVersion, CompletedAt: now, EndedAt: now}
		writeProgress(progressPath, stored)
	} else if stored.CompletedAt.After(now) {
		stored.CompletedAt = now
	}
	opened := &Scrubber{progressPath: progressPath, progress: stored}
	opened.completedAt.Store(&stored.CompletedAt)
	return opened
}

// RunPass runs every check on every file, also after one has failed.
func (s *Scrubber) RunPass(ctx context.Context, pace diskio.Pacer, checks ...Check) (failures error) {
	for _, check := range checks {
		failures = errors.Join(failures, s.runCheck(ctx, pace, check, history.AcceptEveryFile))
	}
	if failures == nil {
		s.completedAt.Store(new(time.Now()))
	}
	return failures
}

func (s *Scrubber) runCheck(ctx context.Context, pace diskio.Pacer, check Check, isDue history.ScrubFilter) error {
	damagedCount, err := check(ctx, pace, isDue)
	s.corruptFileCount.Add(uint64(damagedCount))
	return err
}

// RunBackgroundPass is RunPass that starts pause after the end of the previous one, and that a restart only suspends.
// checks must be the same at each call. A file at which two processes in a row have stopped is left to the next pass.
func (s *Scrubber) RunBackgroundPass(ctx context.Context, pause time.Duration, pace diskio.Pacer, checks ...Check) (failures error) {
	current := &s.progress
	if err := ctxtime.Sleep(ctx, min(pause, pause-time.Since(current.EndedAt))); err != nil {
		return err
	}
	defer s.saveProgress()
	if current.Position != (position{}) {
		if current.IsResumed {
			current.Position.Key, current.IsPartial = current.Position.Key+1, true
		}
		current.IsResumed = true
		s.saveProgress()
	}
	start, savedAt := current.Position, time.Now()
	for index := start.CheckIndex; index < len(checks); index++ {
		err := s.runCheck(ctx, pace, checks[index], func(key uint64) bool {
			if index == start.CheckIndex && key < start.Key {
				return false
			}
			if next := (position{index, key}); next != current.Position {
				current.Position, current.IsResumed = next, false
			}
			if time.Since(savedAt) >= progressSaveInterval {
				s.saveProgress()
				savedAt = time.Now()
			}
			return true
		})
		if ctx.Err() != nil {
			return ctx.Err()
		}
		failures, current.IsPartial = errors.Join(failures, err), current.IsPartial || err != nil
	}
	if !current.IsPartial {
		s.completedAt.Store(new(time.Now()))
	}
	*current = progress{FormatVersion: progressFormatVersion, EndedAt: time.Now()}
	return failures
}

func (s *Scrubber) saveProgress() {
	s.progress.CompletedAt = *s.completedAt.Load()
	writeProgress(s.progressPath, s.progress)
}

// RecordInventories counts the blocks up to last, outside unavailable, that no quorum of members holds.
// lostCount is the number of blocks whose last copy is gone, even if only one producer is configured to retain them.
func (s *Scrubber) RecordInventories(
	members membership.Configuration, inventories []*archiveapi.Inventory, unavailable history.Coverage,
	last, lostCount uint64,
) {
	s.underReplicatedCount.Store(lostCount + countUnderReplicated(inventories, members.QuorumSize(), unavailable, last))
}

// GetStatus does not block.
func (s *Scrubber) GetStatus() Status {
	return Status{time.Since(*s.completedAt.Load()), s.corruptFileCount.Load(), s.underReplicatedCount.Load()}
}
