package archive

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zamora-pay/zanzibar/internal/diskio"
	"github.com/zamora-pay/zanzibar/internal/history"
	"github.com/zamora-pay/zanzibar/internal/ledger"
)

const (
	// A scrub reads at most scrubBytesPerSecond, and keeps the disk busy for at most scrubDutyCycle of the time.
	scrubBytesPerSecond = 32 << 20
	scrubDutyCycle      = 0.25
	// defaultScrubPause is the pause before each scrub.
	defaultScrubPause = 15 * time.Second
	// rewriteBytesPerSecond paces the rewrite of a damaged block file.
	rewriteBytesPerSecond = 32 << 20
)

// scrubber reads all of the archive from the disk, bypassing the page cache, again and again.
//
// It only takes corrupt data out of use. The repair is that of data which was never there:
//
//   - backfill downloads a block, and then rewriteBlockFiles replaces the damaged file;
//   - reindex rebuilds the index from the blocks, and copyPrunedIndex downloads that of pruned blocks;
//   - copyBetterCertificates downloads certificates, and finalityExchange collects finality signatures;
//   - a new snapshot is saved from the live state.
//
// It holds no lock of the writer while it reads or waits. See journal/scrub.md.
type scrubber struct {
	store  *Store
	source SnapshotSource
	pace   diskio.Pacer
}

// scrubState is what the scrubs have found.
type scrubState struct {
	// completedAt is the end of the last whole scrub, or the start of the store.
	completedAt          atomic.Pointer[time.Time]
	corruptFileCount     atomic.Uint64
	underReplicatedCount atomic.Uint64
}

// ScrubStatus describes the health of the stored history.
type ScrubStatus struct {
	// Age is the time since the last whole scrub ended, or since Open.
	Age time.Duration
	// CorruptFileCount counts the files in which scrubs have found new damage since Open.
	CorruptFileCount uint64
	// UnderReplicatedBlockCount is the number of retained blocks of which the producers in reach hold fewer than two good copies.
	UnderReplicatedBlockCount uint64
}

// GetScrubStatus does not block.
func (s *Store) GetScrubStatus() ScrubStatus {
	return ScrubStatus{time.Since(*s.scrubs.completedAt.Load()), s.scrubs.corruptFileCount.Load(), s.scrubs.underReplicatedCount.Load()}
}

// scrubAfterPause is one run of the background scrub.
func (s *Store) scrubAfterPause(ctx context.Context, source SnapshotSource) error {
	if err := diskio.Sleep(ctx, s.options.scrubPause); err != nil {
		return err
	}
	return scrubber{s, source, diskio.NewPacer(scrubBytesPerSecond, scrubDutyCycle)}.scrubArchive(ctx)
}

// scrubArchive checks every kind of file, also after a failure with another kind.
func (c scrubber) scrubArchive(ctx context.Context) (failures error) {
	s := c.store
	for _, scrub := range []func(context.Context, diskio.Pacer) (int, error){
		s.blocks.Scrub, s.index.Scrub, s.prunedIndex.Scrub, c.scrubCertificates, c.scrubVoids, c.scrubSnapshots,
	} {
		damagedCount, err := scrub(ctx, c.pace)
		s.scrubs.corruptFileCount.Add(uint64(damagedCount))
		failures = errors.Join(failures, err)
	}
	if failures = errors.Join(failures, s.copyBetterCertificates(ctx, c.pace)); failures == nil {
		s.scrubs.completedAt.Store(new(time.Now()))
	}
	return failures
}

func (c scrubber) scrubCertificates(ctx context.Context, pace diskio.Pacer) (damagedCount int, _ error) {
	certificateCount, certificateErr := c.store.certificates.Scrub(ctx, pace, c.store.options.Logger)
	finalityCount, finalityErr := c.store.finality.Scrub(ctx, pace, c.store.options.Logger)
	return certificateCount + finalityCount, errors.Join(certificateErr, finalityErr)
}

func (c scrubber) scrubVoids(ctx context.Context, pace diskio.Pacer) (damagedCount int, _ error) {
	path := c.store.getPath(copiedVoidsName)
	if isCorrupt, err := history.IsCheckedFileCorrupt(ctx, path, pace); !isCorrupt {
		return 0, err
	}
	c.store.options.Logger.Error("copied void marks are corrupt; writing them again", "path", path)
	return 1, c.store.copiedVoids.Load().WriteFile(path)
}

// scrubSnapshots sets each corrupt snapshot aside, and saves a new one.
func (c scrubber) scrubSnapshots(ctx context.Context, pace diskio.Pacer) (damagedCount int, _ error) {
	s := c.store
	for _, snapshot := range *s.snapshots.files.Load() {
		path := s.snapshots.getPath(snapshot.height)
		file, damage := diskio.OpenUncached(ctx, path, pace)
		if damage == nil {
			damage = ledger.VerifySnapshot(io.NewSectionReader(file, 0, file.Size), s.options.Genesis)
			_ = file.Close()
		} else if !errors.Is(damage, fs.ErrNotExist) {
			return damagedCount, damage
		}
		if ctx.Err() != nil {
			return damagedCount, ctx.Err()
		}
		// A newer snapshot may have displaced this one.
		if damage != nil && slices.Contains(*s.snapshots.files.Load(), snapshot) {
			damagedCount++
			s.options.Logger.Error("snapshot is corrupt; renaming it", "path", path+unusableSuffix, "error", damage)
			if err := s.snapshots.setAside(snapshot.height); err != nil {
				return damagedCount, err
			}
		}
	}
	if damagedCount > 0 {
		return damagedCount, s.saveSnapshot(ctx, c.source)
	}
	return 0, nil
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
