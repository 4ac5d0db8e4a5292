package archive

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/scrub"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

const (
	// A scrub reads at most scrubBytesPerSecond, and keeps the disk busy for at most scrubDutyCycle of the time.
	scrubBytesPerSecond = 32 << 20
	scrubDutyCycle      = 0.25
	// defaultScrubPause is the pause between two scrubs.
	defaultScrubPause = 15 * time.Second
	scrubProgressName = "scrub.json"
	// rewriteBytesPerSecond paces the rewrite of a damaged block file.
	rewriteBytesPerSecond = 32 << 20
)

// GetScrubStatus does not block.
func (s *Store) GetScrubStatus() scrub.Status {
	status := s.scrubber.GetStatus()
	status.CorruptFileCount += s.blocks.CountDamagedFiles() + s.index.CountDamagedFiles() + s.prunedIndex.CountDamagedFiles()
	return status
}

// omitCount serves the checks of files that count their own damage, because a read may find it first.
func omitCount(check scrub.Check) scrub.Check {
	return func(ctx context.Context, pace diskio.Pacer, isDue history.ScrubFilter) (int, error) {
		_, err := check(ctx, pace, isDue)
		return 0, err
	}
}

// scrubAfterPause is one run of the background scrub.
func (s *Store) scrubAfterPause(ctx context.Context, source archiveapi.SnapshotSource) error {
	return s.scrubber.RunBackgroundPass(ctx, s.options.scrubPause, s.load.NewScrubPacer(scrubDutyCycle), s.listScrubChecks(source)...)
}

// listScrubChecks returns a check for every kind of file. The repair is that of data which was never there:
//
//   - backfill downloads a block, and then rewriteBlockFiles replaces the damaged file;
//   - reindex rebuilds the index from the blocks, and copyPrunedIndex downloads that of pruned blocks;
//   - copyBetterCertificates downloads certificates, and finalityExchange collects finality signatures;
//   - a new snapshot is saved from source.
func (s *Store) listScrubChecks(source archiveapi.SnapshotSource) []scrub.Check {
	return []scrub.Check{
		omitCount(s.blocks.Scrub), omitCount(s.index.Scrub), omitCount(s.prunedIndex.Scrub),
		scrub.NewIndivisibleCheck(s.scrubCertificates), scrub.NewIndivisibleCheck(s.scrubVoids),
		scrub.NewIndivisibleCheck(func(ctx context.Context, pace diskio.Pacer) (int, error) {
			return s.state.ScrubSnapshots(ctx, source, pace)
		}),
		scrub.NewIndivisibleCheck(func(ctx context.Context, pace diskio.Pacer) (int, error) {
			return 0, s.copyBetterCertificates(ctx, pace)
		}),
	}
}

func (s *Store) scrubCertificates(ctx context.Context, pace diskio.Pacer) (damagedCount int, _ error) {
	certificateCount, certificateErr := s.certificates.Scrub(ctx, pace, s.options.Logger)
	finalityCount, finalityErr := s.finality.Scrub(ctx, pace, s.options.Logger)
	return certificateCount + finalityCount, errors.Join(certificateErr, finalityErr)
}

func (s *Store) scrubVoids(ctx context.Context, pace diskio.Pacer) (damagedCount int, _ error) {
	path := s.getPath(copiedVoidsName)
	if isCorrupt, err := history.IsCheckedFileCorrupt(ctx, path, pace); !isCorrupt {
		return 0, err
	}
	s.options.Logger.Error("copied void marks are corrupt; writing them again", "path", path)
	return 1, s.copiedVoids.Load().WriteFile(path)
}

// rewriteBlockFiles replaces the damaged block files whose blocks are all readable again.
func (s *Store) rewriteBlockFiles(ctx context.Context) error {
	if !s.rewriteMutex.TryLock() {
		return nil
	}
	defer s.rewriteMutex.Unlock()
	return s.blocks.RewriteDamagedFiles(ctx, func(file io.Writer) io.Writer {
		return diskio.LimitWriter(ctx, file, diskio.NewByteLimiter(rewriteBytesPerSecond))
	})
}
