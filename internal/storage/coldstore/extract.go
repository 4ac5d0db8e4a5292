package coldstore

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"path/filepath"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// readAheadBlocks is the number of blocks that VisitBlocks reads at once.
const readAheadBlocks = 4

// VisitBlocks passes the blocks from first through last, which may be the lesser, to visit, until that returns false.
// It fails at the first that ReadBlock does not return.
func (s *Store) VisitBlocks(
	ctx context.Context, first, last uint64, verifier *chain.Verifier, visit func(*history.SingleBlock) bool,
) error {
	type outcome struct {
		block *history.SingleBlock
		err   error
	}
	var pending []chan outcome
	for next, isEnded := first, false; !isEnded || len(pending) > 0; pending = pending[1:] {
		for !isEnded && len(pending) < readAheadBlocks {
			result := make(chan outcome, 1)
			go func(number uint64) {
				block, err := s.ReadBlock(ctx, number, verifier)
				result <- outcome{block, err}
			}(next)
			pending = append(pending, result)
			isEnded = next == last
			if first < last {
				next++
			} else {
				next--
			}
		}
		if result := <-pending[0]; result.err != nil || !visit(result.block) {
			return result.err
		}
	}
	return nil
}

// Extraction describes the result of ExtractNewest.
type Extraction struct {
	// Height is the last block that was extracted.
	Height uint64
	// Gap is nil unless the storage has later blocks, which do not connect. It says why.
	Gap error
}

// ExtractNewest writes into directory the part of an archive that gives the newest state: the newest authentic
// snapshot, and the signed blocks that follow it. It needs the memory of one ledger.
func (s *Store) ExtractNewest(ctx context.Context, directory string, logger *slog.Logger) (Extraction, error) {
	return s.ExtractFromSnapshot(ctx, directory, math.MaxUint64, logger)
}

// ExtractFromSnapshot is ExtractNewest without the snapshots above maxSnapshotBlock.
func (s *Store) ExtractFromSnapshot(
	ctx context.Context, directory string, maxSnapshotBlock uint64, logger *slog.Logger,
) (Extraction, error) {
	for _, name := range []string{datadir.SnapshotsName, datadir.BlocksName} {
		if err := diskio.CreateDirectory(filepath.Join(directory, name)); err != nil {
			return Extraction{}, err
		}
	}
	ids, err := s.ListSnapshots(ctx)
	if err != nil {
		return Extraction{}, err
	}
	for _, id := range ids {
		if id.Height > maxSnapshotBlock {
			continue
		}
		path := filepath.Join(directory, datadir.SnapshotsName, fmt.Sprintf(datadir.SnapshotNameFormat, id.Height))
		seal, schedule, err := s.extractSnapshot(ctx, id, path)
		if errors.Is(err, ErrCorrupt) || errors.Is(err, ErrAbsent) {
			logger.Warn("a snapshot of the object storage is left out", "error", err)
			if err := os.RemoveAll(path); err != nil {
				return Extraction{}, err
			}
			continue
		} else if err != nil {
			return Extraction{}, err
		}
		keys, err := newKeyFollower(schedule)
		if err != nil {
			return Extraction{}, err
		}
		return s.extractBlocks(ctx, seal, keys, filepath.Join(directory, datadir.BlocksName))
	}
	return Extraction{}, fmt.Errorf("the object storage has no intact snapshot of this chain below %s/", s.root)
}

func (s *Store) extractSnapshot(ctx context.Context, id SnapshotID, path string) (*chain.Entry, chain.Schedule, error) {
	hash := sha256.New()
	err := diskio.WriteFile(path, func(file io.Writer) error {
		var fileErr error
		err := s.ReadSnapshot(ctx, id, func(stored io.Reader) error {
			return ledger.VerifySnapshot(io.TeeReader(stored, diskio.WriterFunc(func(data []byte) (int, error) {
				hash.Write(data)
				if fileErr == nil {
					_, fileErr = file.Write(data)
				}
				return len(data), nil
			})), s.genesis)
		})
		return cmp.Or(fileErr, err)
	})
	if err != nil {
		return nil, chain.Schedule{}, err
	}
	seal, schedule, err := s.authenticateSnapshot(ctx, path)
	// Otherwise an old state could take the position of the newest.
	if err == nil && (seal.Block != id.Height || chain.GetGeneration(seal.Epoch) != id.Generation) {
		err = s.ReportCorruption(fmt.Errorf("the snapshot named after block %d is at %s", id.Height, seal.Position()))
	}
	if err == nil {
		err = s.checkNotReplaced(ctx, id, schedule)
	}
	if err == nil {
		err = s.checkSnapshotSignature(ctx, id, hash.Sum(nil), seal, schedule)
	}
	return seal, schedule, err
}

func (s *Store) extractBlocks(
	ctx context.Context, seal *chain.Entry, keys keyFollower, directory string,
) (Extraction, error) {
	for {
		var segment history.SegmentBuilder
		var gap error
		err := s.VisitBlocks(ctx, seal.Block+1, math.MaxUint64, nil, func(block *history.SingleBlock) bool {
			if block.Parent != seal.Hash {
				gap = fmt.Errorf("block %d does not follow the block before it", block.Seal.Block)
				return false
			}
			if gap = keys.checkBlock(block); gap != nil {
				return false
			}
			// An abandoned solo block has a valid seal too.
			if len(keys.listFinalitySignatures(block).Signatures) == 0 {
				gap = fmt.Errorf("block %d has no valid finality signature", block.Seal.Block)
				return false
			}
			segment.Add(block)
			seal = block.Seal
			return !segment.IsFull()
		})
		if err != nil && !errors.Is(err, ErrAbsent) && !errors.Is(err, ErrCorrupt) {
			return Extraction{}, err
		}
		if !segment.IsEmpty() {
			path := filepath.Join(directory, history.FormatSegmentName(segment.Blocks))
			if err := diskio.WriteFile(path, segment.Write); err != nil {
				return Extraction{}, err
			}
		}
		if gap = cmp.Or(gap, err); gap != nil {
			return s.describeExtraction(ctx, seal.Block, gap)
		}
	}
}

// describeExtraction takes an absent block for the end, unless a block beyond the upload window follows.
func (s *Store) describeExtraction(ctx context.Context, height uint64, gap error) (Extraction, error) {
	if !errors.Is(gap, ErrAbsent) {
		return Extraction{height, gap}, nil
	}
	later, err := s.ListBlocks(ctx, height+s.CountWindowBlocks(), 1)
	if len(later) == 0 {
		gap = nil
	}
	return Extraction{height, gap}, err
}
