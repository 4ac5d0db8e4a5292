package history

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// SealOptions configures one run of Seal.
type SealOptions struct {
	// A file is sealed once neither it nor its proofs have changed for CompleteDelay, or for IncompleteDelay if a block
	// lacks a proof. A proof that comes afterwards costs a copy of the segment.
	CompleteDelay, IncompleteDelay time.Duration
	// EndBlock, unless it is 0, excludes the files that hold it or a later block.
	EndBlock uint64
	// LimitWriter paces such a copy. It may be nil.
	LimitWriter func(io.Writer) io.Writer
}

// Seal moves the proofs of the tail into the finished files, and replaces each damaged file whose blocks are all
// readable again. The lists of corrupt blocks are in memory only, so a restart would count such a file as intact.
// One caller at a time.
func (s *Segments) Seal(ctx context.Context, options SealOptions) (failures error) {
	for _, source := range s.listUnsettledFiles() {
		s.blocks.mu.RLock()
		state, isListed := source.clone(), slices.Contains(s.blocks.listOverlappingFiles(source.blocks), source)
		s.blocks.mu.RUnlock()
		isComplete := s.blocks.GetCoverage().Covers(state.blocks.First, state.blocks.Last)
		switch {
		case ctx.Err() != nil:
			return errors.Join(failures, ctx.Err())
		case !isListed || !isComplete || options.EndBlock != 0 && state.blocks.Last >= options.EndBlock:
		case state.isDamaged():
			failures = errors.Join(failures, s.rewriteFile(&state, options))
		case !s.isQuiet(&state, options):
		case state.isSealed:
			failures = errors.Join(failures, s.addLateProofs(&state, options))
		case len(s.blocks.listFileNames(state.blocks)) > 1:
			// The segment may replace the repair of a block that a restart has forgotten to be corrupt. Only a copy
			// checks every block.
			failures = errors.Join(failures, s.rewriteFile(&state, options))
		default:
			failures = errors.Join(failures, s.sealFile(source, &state))
		}
	}
	return failures
}

func (f *blockFile) isDamaged() bool { return f.isTrailerCorrupt || len(f.corrupt) > 0 }

// listUnsettledFiles returns the finished files that are not sealed, are damaged, or have proofs in the tail.
func (s *Segments) listUnsettledFiles() (files []*blockFile) {
	inTail := s.tail.getCoverage()
	s.blocks.mu.RLock()
	defer s.blocks.mu.RUnlock()
	for _, source := range s.blocks.mu.files {
		hasLateProofs := inTail.CountMissing(
			source.blocks.First,
			source.blocks.Last,
		) < uint64(
			source.blocks.countBlocks(),
		)
		if source.offsets == nil && (!source.isSealed || source.isDamaged() || hasLateProofs) {
			files = append(files, source)
		}
	}
	return files
}

func (s *Segments) isQuiet(source *blockFile, options SealOptions) bool {
	changedAt, delay := source.finishedAt, options.CompleteDelay
	for number := source.blocks.First; number <= source.blocks.Last; number++ {
		entry, _ := s.tail.getEntry(number)
		if entry.writtenAt.After(changedAt) {
			changedAt = entry.writtenAt
		}
		if !source.isSealed && !entry.proofs.IsComplete() {
			delay = options.IncompleteDelay
		}
	}
	return time.Since(changedAt) >= delay
}

// sealFile appends the proof section. Until the rename, the file is a block file with bytes after its table.
func (s *Segments) sealFile(source, state *blockFile) error {
	file, err := os.OpenFile(filepath.Join(s.blocks.directory, state.name), os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		// The retention has deleted it, or the scrub will report it.
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err == nil {
		err = s.install(file, info.Size(), state.blocks, nil)
	}
	if errors.Is(err, errCorrupt) {
		s.blocks.recordDamage(source, nil, true)
		return nil
	}
	return ignoreNotExist(err)
}

func (s *Segments) addLateProofs(source *blockFile, options SealOptions) error {
	// After a restart, the tail's file may bring back proofs that are sealed already.
	sealed, _, err := s.blocks.readSealedProofs(source.blocks)
	if err != nil {
		return err
	}
	for _, proofs := range sealed {
		if !proofs.Includes(s.tail.Read(proofs.Certificates.Block)) {
			return s.rewriteFile(source, options)
		}
	}
	// The sync of the segment's name may have failed.
	if err := s.blocks.disk.SyncPath(s.blocks.directory); err != nil {
		return err
	}
	return s.tail.remove(func(held BlockProofs) bool {
		number := held.Certificates.Block
		return source.blocks.Contains(number) && sealed[number-source.blocks.First].Includes(held)
	})
}

func (s *Segments) rewriteFile(source *blockFile, options SealOptions) error {
	copied, err := s.PlanCopy(source.blocks, nil)
	if err != nil || copied.Blocks != source.blocks {
		// A block has just turned out to be corrupt, or has been pruned.
		return ignoreMissing(err)
	}
	write := copied.Write
	if options.LimitWriter != nil {
		write = func(output io.Writer) error { return copied.Write(options.LimitWriter(output)) }
	}
	keepProofs := func(_ *chain.Block, proofs BlockProofs) (BlockProofs, error) { return proofs, nil }
	if err := s.Import(source.blocks, write, keepProofs); err != nil {
		return fmt.Errorf("rewrite %s: %w", source.name, err)
	}
	if source.isDamaged() {
		s.blocks.logger.Info("repaired a block file", "path", filepath.Join(s.blocks.directory, source.name))
	}
	return nil
}

func ignoreMissing(err error) error {
	if errors.Is(err, ErrMissing) {
		return nil
	}
	return err
}
