package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// A producer that is left alone must report void marks, also of blocks that it has not downloaded yet. So it
// copies the marks that its index lacks ahead of those blocks, and keeps them in the manifest.

const (
	// maxCopiedVoidBlocks is the range of one request. If every block has a mark, the answer has about 8 MiB.
	maxCopiedVoidBlocks = 1 << 20
	// maxUnindexedVoidBlocks bounds the seals that one query reads. It is the range of one zanzibar_getVoids.
	maxUnindexedVoidBlocks = 10_000
)

// collectVoids returns what the write queue, the index and the copied marks hold of blocks.
func (s *Store) collectVoids(blocks history.Range) (history.VoidSet, error) {
	// A block is indexed before it leaves the queue, so the queue is read first.
	s.mu.Lock()
	queued := history.NewVoidSet(selectBlocks(s.mu.blocks, blocks.First, blocks.Last))
	s.mu.Unlock()
	marks, coverage, err := s.index.Lookup(history.VoidKey, chain.Slot{Block: blocks.First}, blocks.Last, math.MaxInt)
	indexed := history.VoidSet{Coverage: coverage, Marks: marks}
	return indexed.Merge(queued).Merge(s.manifest.Get().Voids.Select(blocks)).Select(blocks), err
}

// readUnindexedVoids reads the marks of the blocks from to to that known lacks from their stored seals, until one is
// unreadable. After a restart the index lacks its unflushed blocks until reindex has read them whole.
func (s *Store) readUnindexedVoids(known history.Coverage, from, to uint64) history.VoidSet {
	var blocks []*chain.Block
	for gap, hasGap := known.FindGap(from, to); hasGap && len(blocks) < maxUnindexedVoidBlocks; gap, hasGap = known.FindGap(gap.First+1, to) {
		seal, err := s.blocks.ReadSeal(gap.First)
		if err != nil {
			break
		}
		blocks = append(blocks, &chain.Block{Entries: []*chain.Entry{seal}})
	}
	return history.NewVoidSet(blocks)
}

// ReadVoids implements archiveserver.Store.
func (s *Store) ReadVoids(from, to uint64) ([]chain.VoidMark, error) {
	if from = max(from, 1); from > to {
		return nil, nil
	}
	known, err := s.collectVoids(history.Range{First: from, Last: to})
	if err == nil {
		known = known.Merge(s.readUnindexedVoids(known.Coverage, from, to))
		err = s.checkIndexed(known.Coverage, from, to)
	}
	// The floor only rises, so it is checked last.
	if prunedErr := s.checkRetained(from, to); prunedErr != nil {
		err = prunedErr
	}
	if err != nil {
		return nil, err
	}
	return known.Marks, nil
}

// ReadVoidSet answers a peer that copies marks. Unlike ReadVoids, it may cover only a part of the range.
func (s *Store) ReadVoidSet(from, to uint64) (*history.VoidSet, error) {
	known, err := s.collectVoids(history.Range{First: max(from, s.getRetentionFloor()), Last: to})
	return &known, err
}

// copyVoids downloads the marks of the retained blocks up to height that are not indexed, newest first.
func (s *Store) copyVoids(ctx context.Context, height uint64) (err error) {
	if s.options.Remote == nil {
		return nil
	}
	previous := &s.manifest.Get().Voids
	known := history.VoidSet{Coverage: s.index.GetCoverage()}.Merge(history.VoidSet{Coverage: previous.Coverage}).Coverage
	var gaps []history.Range
	for gap, hasGap := known.FindGap(s.GetCompleteFloor(), height); hasGap; gap, hasGap = known.FindGap(gap.Last+1, height) {
		gap.Last = min(gap.Last, gap.First+maxCopiedVoidBlocks-1)
		gaps = append(gaps, gap)
	}
	copied := previous
	for _, gap := range slices.Backward(gaps) {
		var received history.VoidSet
		if received, err = s.options.Remote.FetchVoidSet(ctx, gap); err != nil {
			break
		}
		if len(received.Coverage) > 0 {
			copied = new(copied.Merge(received))
		}
	}
	if copied == previous && len(gaps) > 0 && err == nil {
		return fmt.Errorf("no peer has the void marks of blocks %d to %d", gaps[0].First, gaps[0].Last)
	} else if copied == previous {
		return err
	}
	// On a full disk the marks are still served from memory.
	return errors.Join(err, s.manifest.Update(func(manifest *history.Manifest) { manifest.Voids = *copied }))
}

func (s *Store) copyVoidsBeforeSnapshot(ctx context.Context, height uint64) {
	if err := s.copyVoids(ctx, height); err != nil {
		s.options.Logger.Warn("void marks before the snapshot are not copied yet", "error", err)
	}
}
