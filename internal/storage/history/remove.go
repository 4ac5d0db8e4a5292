package history

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"
)

// RemoveBlocks durably deletes the items of blocks, which leaves a gap in the coverage. It must not run concurrently
// with a merge or TakeRuns.
func (x *Index) RemoveBlocks(ctx context.Context, blocks Range) error {
	for _, input := range x.listRuns() {
		if blocks.overlapsRun(input) {
			if err := x.splitRun(ctx, input, blocks); err != nil {
				return err
			}
		}
	}
	return x.disk.SyncPath(x.directory)
}

// splitRun replaces input with its parts outside removed. Until its file is deleted, OpenIndex prefers that to the parts.
func (x *Index) splitRun(ctx context.Context, input *run, removed Range) error {
	var kept []Range
	if input.blocks.First < removed.First {
		kept = append(kept, Range{input.blocks.First, removed.First - 1})
	}
	if input.blocks.Last > removed.Last {
		kept = append(kept, Range{removed.Last + 1, input.blocks.Last})
	}
	var parts []*run
	for _, blocks := range kept {
		part, err := x.createRun(ctx, blocks, []*run{input}, x.load.mergeLimiter, func(output io.Writer) error {
			return x.writePart(output, input, blocks)
		})
		if err != nil {
			for _, unused := range parts {
				_ = unused.file.Close()
			}
			return err
		}
		parts = append(parts, part)
	}
	return x.removeRuns(input.blocks.overlapsRun, parts...)
}

// Truncate deletes the items of the blocks after last.
func (x *Index) Truncate(ctx context.Context, last uint64) error {
	return x.RemoveBlocks(ctx, Range{last + 1, math.MaxUint64})
}

// Truncate durably deletes the blocks after last, and their proofs. Nothing else may use s meanwhile.
func (s *Segments) Truncate(last uint64) error {
	for _, source := range s.blocks.listFiles() {
		if source.blocks.Last <= last {
			continue
		}
		// A copy would fail on damage that is not marked yet.
		if _, err := s.blocks.scrubFile(context.Background(), source, nil); err != nil {
			return err
		}
		for _, kept := range s.blocks.GetCoverage().Intersect(Coverage{{source.blocks.First, last}}) {
			if err := s.rewriteFile(&blockFile{blocks: kept, name: source.name}, SealOptions{}); err != nil {
				return err
			}
		}
		s.blocks.mu.Lock()
		s.blocks.mu.files = slices.DeleteFunc(s.blocks.mu.files, func(file *blockFile) bool { return file == source })
		s.blocks.rebuildCoverage()
		s.blocks.mu.Unlock()
		if err := removeFiles(s.blocks.directory, []string{source.name}); err != nil {
			return err
		}
	}
	s.blocks.mu.Lock()
	names := s.blocks.forgetSuspects(func(blocks Range) bool { return blocks.Last > last })
	s.blocks.mu.Unlock()
	if err := removeFiles(s.blocks.directory, names); err != nil {
		return err
	}
	err := s.tail.remove(func(proofs BlockProofs) bool { return proofs.Certificates.Block > last })
	return errors.Join(err, s.tail.Compact(), s.blocks.disk.SyncPath(s.blocks.directory))
}
