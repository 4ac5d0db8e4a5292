package archive

import (
	"context"
	"errors"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/scrub"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

const (
	// A scrub keeps the disk busy for at most scrubDutyCycle of the time.
	scrubDutyCycle = 0.25
	// defaultScrubPause is the pause between two scrubs.
	defaultScrubPause = 15 * time.Second
	scrubProgressName = "scrub.json"
)

// GetScrubStatus does not block.
func (s *Store) GetScrubStatus() scrub.Status {
	status := s.scrubber.GetStatus()
	status.CorruptFileCount += s.blocks.CountDamagedFiles() + s.index.CountDamagedFiles() + s.prunedIndex.CountDamagedFiles()
	return status
}

// GetFreeBytes returns the free space on the file system of the archive.
func (s *Store) GetFreeBytes() (int64, error) { return diskio.GetFreeBytes(s.options.Directory) }

// omitCount serves the checks of files that count their own damage, because a read may find it first.
func omitCount(check scrub.Check) scrub.Check {
	return func(ctx context.Context, pace diskio.Pacer, isDue history.ScrubFilter) (int, error) {
		_, err := check(ctx, pace, isDue)
		return 0, err
	}
}

// scrubAfterPause is one run of the background scrub.
func (s *Store) scrubAfterPause(ctx context.Context, source archiveapi.SnapshotSource) error {
	return s.scrubber.RunBackgroundPass(
		ctx,
		s.options.scrubPause,
		s.load.NewScrubPacer(scrubDutyCycle),
		s.listScrubChecks(source)...)
}

// listScrubChecks returns a check for every kind of file. The repair is that of data which was never there:
//
//   - backfill downloads a block, and then sealFiles replaces the damaged file;
//   - reindex rebuilds the index from the blocks, and copyPrunedIndex downloads that of pruned blocks;
//   - copyBetterCertificates downloads certificates, and finalityExchange collects finality signatures;
//   - a new snapshot is saved from source.
func (s *Store) listScrubChecks(source archiveapi.SnapshotSource) []scrub.Check {
	return []scrub.Check{
		omitCount(s.blocks.Scrub), omitCount(s.index.Scrub), omitCount(s.prunedIndex.Scrub),
		scrub.NewIndivisibleCheck(s.scrubTail), scrub.NewIndivisibleCheck(s.scrubManifest),
		scrub.NewIndivisibleCheck(func(ctx context.Context, pace diskio.Pacer) (int, error) {
			return s.state.ScrubSnapshots(ctx, source, pace)
		}),
		scrub.NewIndivisibleCheck(func(ctx context.Context, pace diskio.Pacer) (int, error) {
			return 0, s.copyBetterCertificates(ctx, pace)
		}),
	}
}

// recheckFiles is the task that reads the damaged data again for as long as nothing has replaced it.
func (s *Store) recheckFiles(ctx context.Context) error {
	expired := s.getExpiredIndexCoverage().Intersect(history.Coverage{{Last: s.getRetentionFloor() - 1}})
	return errors.Join(s.segments.Recheck(ctx), s.index.Recheck(ctx, expired), s.prunedIndex.Recheck(ctx, nil))
}

func (s *Store) scrubTail(ctx context.Context, pace diskio.Pacer) (damagedCount int, _ error) {
	isDamaged, err := s.tail.Scrub(ctx, pace)
	return s.countRewrittenFile(history.TailName, isDamaged), err
}

func (s *Store) scrubManifest(ctx context.Context, _ diskio.Pacer) (damagedCount int, _ error) {
	isDamaged, err := s.manifest.Scrub(ctx)
	return s.countRewrittenFile(history.ManifestName, isDamaged), err
}

func (s *Store) countRewrittenFile(name string, isDamaged bool) (damagedCount int) {
	if !isDamaged {
		return 0
	}
	s.options.Logger.Error("a file is corrupt; writing it again", "path", s.getPath(name))
	return 1
}
