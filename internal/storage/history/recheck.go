package history

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// A failed read or check only takes data out of use, so that the owner fetches another copy. The file stays until that
// copy is stored, and Recheck reads it again meanwhile: the fault may end, and may have hit every copy.

// isDamage reports whether err is the result of a failed read or a failed check of a local file.
func isDamage(err error) bool {
	return errors.Is(err, errCorrupt) || errors.Is(err, diskio.ErrReadFailed)
}

// GetUnreadableCoverage returns the blocks that are missing from the coverage because a read has failed. It counts all
// blocks that an unreadable active file could hold.
func (b *Blocks) GetUnreadableCoverage() Coverage {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return b.findUnreadableBlocks()
}

// GetKeptCoverage returns the blocks that are stored or unreadable.
func (b *Blocks) GetKeptCoverage() Coverage {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return b.GetCoverage().Merge(b.findUnreadableBlocks())
}

func (b *Blocks) findUnreadableBlocks() Coverage {
	if b.CountDamagedFiles() == 0 {
		return nil
	}
	var ranges []Range
	for _, source := range b.mu.files {
		for _, number := range source.unreadable {
			ranges = append(ranges, Range{number, number})
		}
	}
	for _, kept := range b.mu.unfinished {
		if kept.hasFailedRead {
			ranges = append(ranges, kept.getPossibleBlocks())
		}
	}
	return buildCoverage(ranges).Subtract(b.GetCoverage())
}

// Recheck reads the blocks that are out of use and have no other copy, and returns the intact ones to the coverage.
// It fails if a read does. One caller at a time.
func (b *Blocks) Recheck(ctx context.Context) error {
	failures := b.recheckUnfinishedFiles()
	for _, source := range b.listFilesWithCorruptBlocks() {
		failures = errors.Join(failures, b.recheckFile(ctx, source))
	}
	return failures
}

func (b *Blocks) listFilesWithCorruptBlocks() (files []*blockFile) {
	if b.CountDamagedFiles() == 0 {
		return nil
	}
	b.mu.RLock()
	defer b.mu.RUnlock()
	for _, source := range b.mu.files {
		if len(source.corrupt) > 0 {
			files = append(files, source)
		}
	}
	return files
}

func (b *Blocks) recheckFile(ctx context.Context, source *blockFile) error {
	b.mu.RLock()
	state := source.clone()
	file, err := b.disk.OpenUncached(ctx, filepath.Join(b.directory, state.name), nil)
	b.mu.RUnlock()
	if errors.Is(err, fs.ErrNotExist) {
		b.recordRecheck(source, nil, state.corrupt)
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	var intact, corrupt []uint64
	var failure error
	for _, number := range state.corrupt {
		if b.GetCoverage().Covers(number, number) {
			continue
		}
		err := state.verifyBlock(file, number)
		switch {
		case err == nil:
			intact = append(intact, number)
		case errors.Is(err, errCorrupt):
			corrupt = append(corrupt, number)
		default:
			failure = fmt.Errorf("block %d: %w", number, err)
		}
	}
	b.recordRecheck(source, intact, corrupt)
	if len(intact) > 0 {
		b.logger.Info("stored blocks are readable again", "first", intact[0], "block_count", len(intact))
	} else if failure == nil && len(corrupt) > 0 {
		return fmt.Errorf("block %d is %w, and has no other copy yet", corrupt[0], errCorrupt)
	}
	return failure
}

// verifyBlock makes every check of a read, so that a block which passes is not marked again.
func (f *blockFile) verifyBlock(file *diskio.UncachedFile, number uint64) error {
	record, err := locateRecord(file, file.Size, f.blocks.First, recordOffsets{f.offsets, f.blocks.Last}, number)
	if err != nil {
		return err
	}
	if _, err := record.readDirectory(); err != nil {
		return err
	}
	_, err = record.readBlock(chain.DecodeBlock)
	return err
}

// recordRecheck takes the marked blocks of source that have been read, in order.
func (b *Blocks) recordRecheck(source *blockFile, intact, corrupt []uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	source.unreadable = subtractSorted(subtractSorted(source.unreadable, intact), corrupt)
	if len(intact) > 0 {
		source.corrupt = subtractSorted(source.corrupt, intact)
		b.rebuildCoverage()
	}
}

func mergeSorted(first, second []uint64) []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(first, second))))
}

func subtractSorted(numbers, removed []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(numbers), func(number uint64) bool {
		_, isRemoved := slices.BinarySearch(removed, number)
		return isRemoved
	})
}

// Recheck is Blocks.Recheck, and also stores the proofs of the suspect files once it can read them.
func (s *Segments) Recheck(ctx context.Context) error {
	failures := errors.Join(s.blocks.Recheck(ctx), s.tail.recheck(ctx, s.WriteProofs))
	s.blocks.mu.RLock()
	names := slices.Clone(s.blocks.mu.suspectNames)
	s.blocks.mu.RUnlock()
	for _, name := range names {
		failures = errors.Join(failures, s.recheckSuspectSegment(ctx, name))
	}
	return failures
}

// keepUnreadProofs gives each segment within blocks whose proofs have failed a read a second name, as a suspect.
func (b *Blocks) keepUnreadProofs(blocks Range) error {
	b.mu.Lock()
	var failures error
	linkCount := 0
	for _, source := range b.listOverlappingFiles(blocks) {
		if !source.hasUnreadProofs || !blocks.Contains(source.blocks.First) || !blocks.Contains(source.blocks.Last) {
			continue
		}
		name := formatSuspectName(source.name)
		err := os.Link(filepath.Join(b.directory, source.name), filepath.Join(b.directory, name))
		if err == nil {
			b.mu.suspectNames = append(b.mu.suspectNames, name)
			linkCount++
		}
		failures = errors.Join(failures, ignoreNotExist(err))
	}
	b.mu.Unlock()
	if failures != nil || linkCount == 0 {
		return failures
	}
	return b.disk.SyncPath(b.directory)
}

// recheckSuspectSegment deletes a replaced segment once its proofs are stored elsewhere.
func (s *Segments) recheckSuspectSegment(ctx context.Context, name string) error {
	blocks, _ := ParseRangeName(parseSuspectName(name), SegmentSuffix)
	held, _ := s.ReadProofs(blocks)
	if slices.ContainsFunc(held, func(proofs BlockProofs) bool { return !proofs.IsComplete() }) {
		if err := s.copySuspectProofs(ctx, name, blocks); ignoreNotExist(err) != nil {
			return err
		}
	}
	s.blocks.mu.Lock()
	s.blocks.mu.suspectNames = slices.DeleteFunc(s.blocks.mu.suspectNames, func(other string) bool {
		return other == name
	})
	s.blocks.mu.Unlock()
	return removeFiles(s.blocks.directory, []string{name})
}

func (s *Segments) copySuspectProofs(ctx context.Context, name string, blocks Range) error {
	file, err := s.blocks.disk.OpenUncached(ctx, filepath.Join(s.blocks.directory, name), nil)
	if err != nil {
		return err
	}
	defer file.Close()
	proofs, failures := segmentReader{file, file.Size, blocks}.salvageProofs()
	return errors.Join(errors.Join(failures...), ctx.Err(), s.WriteProofs(proofs))
}
