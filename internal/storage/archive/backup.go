package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path"
	"path/filepath"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/backup"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

const (
	// backupBytesPerSecond paces the reads of a running producer's disk.
	backupBytesPerSecond = 128 << 20
	// backupDutyCycle is the fraction of the time for which the scrub before a backup keeps the disk busy.
	backupDutyCycle = 0.5
	// defaultSnapshotStallTimeout bounds the time without progress of a backup's snapshot.
	defaultSnapshotStallTimeout = 15 * time.Second
	// defaultProofCopyTimeout exceeds the longest pause of a task that has failed, so a copy that the peers now allow can end.
	defaultProofCopyTimeout = 10 * time.Second
)

// ErrBackupRefused reports that a backup would be stale, or would lack history that another producer may hold.
var ErrBackupRefused = errors.New("backup refused")

// BackupOptions configures one backup. Each function may be nil, and is called only before the first write.
type BackupOptions struct {
	// CheckCurrent returns nil once the source holds every block that was final at the time of the call.
	CheckCurrent func(context.Context) error
	// IsForced makes a warning of each reason for ErrBackupRefused.
	IsForced bool
	// HandleWarning receives what the backup lacks.
	HandleWarning func(error)
	// HandleProgress is called after each piece of work.
	HandleProgress func()

	// These replace their defaults in tests.
	snapshotStallTimeout, proofCopyTimeout time.Duration
	pruningDelayBlockCount                 uint64
}

// WriteBackup saves a snapshot of source, and writes a tar stream of the archive as it was at that block. Run must be
// running. The index of retained blocks is left out: a restored producer rebuilds it. It scrubs the archive first, and
// checks the snapshot and each block and index file again as it copies them.
func (s *Store) WriteBackup(ctx context.Context, writer io.Writer, source archiveapi.SnapshotSource, options BackupOptions) error {
	if !options.IsForced {
		// This spares a stale producer the scrub.
		if err := options.checkCurrent(ctx); err != nil {
			return err
		}
	}
	source, pace := progressSource{source, options.reportProgress}, diskio.NewPacer(backupBytesPerSecond, backupDutyCycle)
	err := s.scrubber.RunPass(ctx, func(ctx context.Context, byteCount int, duration time.Duration) error {
		options.reportProgress()
		return pace(ctx, byteCount, duration)
	}, s.listScrubChecks(source)...)
	if err != nil {
		return fmt.Errorf("scrub the archive: %w", err)
	}
	if err := options.checkCurrent(ctx); err != nil {
		return err
	}
	checkHold, release := s.holdPruning(options.pruningDelayBlockCount)
	defer release()
	if err := s.saveBackupSnapshot(ctx, source, cmp.Or(options.snapshotStallTimeout, defaultSnapshotStallTimeout)); err != nil {
		return fmt.Errorf("save a snapshot: %w", err)
	}
	height, stored, floor := s.state.GetSnapshotHeight(), s.blocks.GetCoverage(), s.getBackfillFloor()
	if err := errors.Join(s.checkBackfilled(ctx, stored, height, options), s.checkPrunedIndexCopied(ctx, height, options)); err != nil {
		return err
	}
	if err := s.checkProofsCopied(ctx, stored, height, options); err != nil {
		return err
	}
	// The backup holds only index files, and a restore cannot index a block that is lost.
	if len(s.index.GetCoverage().Subtract(s.index.GetDurableCoverage().Merge(stored)).Intersect(history.Coverage{{Last: height}})) > 0 {
		if err := s.index.FlushAll(ctx); err != nil {
			return err
		}
	}
	return s.addBackupFiles(diskio.LimitWriter(ctx, writer, diskio.NewByteLimiter(backupBytesPerSecond)), stored, floor, height, checkHold)
}

// saveBackupSnapshot bounds the wait of a snapshot for the blocks up to its height, which has no end on a full disk.
func (s *Store) saveBackupSnapshot(ctx context.Context, source archiveapi.SnapshotSource, stallTimeout time.Duration) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(stallTimeout, func() {
		cancel(fmt.Errorf("no progress for %s, with the archive at block %d; the disk may be full", stallTimeout, s.state.Height.Load()))
	})
	defer timer.Stop()
	err := s.state.SaveSnapshot(ctx, progressSource{source, func() { timer.Reset(stallTimeout) }})
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func (o BackupOptions) reportProgress() {
	if o.HandleProgress != nil {
		o.HandleProgress()
	}
}

// refuseOrWarn returns reason as ErrBackupRefused, or passes it on as a warning if isTolerated or o.IsForced is set.
func (o BackupOptions) refuseOrWarn(reason error, isTolerated bool) error {
	if !isTolerated && !o.IsForced {
		return fmt.Errorf("%w: %w", ErrBackupRefused, reason)
	}
	if o.HandleWarning != nil {
		o.HandleWarning(reason)
	}
	return nil
}

func (o BackupOptions) checkCurrent(ctx context.Context) error {
	if o.CheckCurrent == nil {
		return nil
	}
	if err := o.CheckCurrent(ctx); err != nil {
		return o.refuseOrWarn(fmt.Errorf("the producer may lack the newest final blocks: %w", err), false)
	}
	return nil
}

// progressSource calls reportProgress at each write of a snapshot.
type progressSource struct {
	source         archiveapi.SnapshotSource
	reportProgress func()
}

func (p progressSource) WriteSnapshot(writer io.Writer) (*chain.Entry, error) {
	return p.source.WriteSnapshot(diskio.WriterFunc(func(data []byte) (int, error) {
		p.reportProgress()
		return writer.Write(data)
	}))
}

// checkBackfilled refuses a backup while stored lacks a retained block up to height. If every peer shows that it lacks
// all of those too, no backup can be better, and the accounts must still be saved.
func (s *Store) checkBackfilled(ctx context.Context, stored history.Coverage, height uint64, options BackupOptions) error {
	// A block that only this producer has pruned counts too, because its present retention includes that block.
	floor := s.getRetentionFloor()
	gap, hasGap := stored.FindGap(floor, height)
	if !hasGap {
		return nil
	}
	missingCount, isLost := stored.CountMissing(floor, height), true
	if s.options.Remote != nil {
		offered, err := s.listOfferedBlocks(ctx)
		isLost = stored.Merge(offered).CountMissing(floor, height) == missingCount && (err == nil || stored.Merge(*s.unavailable.Load()).Covers(floor, height))
	}
	unreadable := s.blocks.GetUnreadableCoverage().Intersect(history.Coverage{{First: floor, Last: height}})
	isLost = isLost && len(unreadable) == 0
	return options.refuseOrWarn(fmt.Errorf("%d retained blocks are corrupt or missing, first the blocks %d to %d, %s", missingCount, gap.First, gap.Last, describeLoss(isLost)), isLost)
}

// checkPrunedIndexCopied is checkBackfilled for the index of the pruned blocks.
func (s *Store) checkPrunedIndexCopied(ctx context.Context, height uint64, options BackupOptions) error {
	last := min(height, s.GetCompleteFloor()-1)
	known := s.getIndexableCoverage()
	first, hasGap := known.FindGap(1, last)
	if !hasGap {
		return nil
	}
	pruned := history.Range{First: 1, Last: last}
	isLost := !s.index.HasUnreadableFile(pruned) && !s.prunedIndex.HasUnreadableFile(pruned)
	for gap := first; hasGap && isLost && s.options.Remote != nil; gap, hasGap = known.FindGap(gap.Last+1, last) {
		options.reportProgress()
		isLost = errors.Is(s.options.Remote.ReadIndex(ctx, gap, func(io.Reader) error { return nil }), chainview.ErrPruned)
	}
	return options.refuseOrWarn(fmt.Errorf("the index of %d pruned blocks is missing, first of the blocks %d to %d, %s", known.CountMissing(1, last), first.First, first.Last, describeLoss(isLost)), isLost)
}

// checkProofsCopied refuses a backup until the proofCopy has ended. That begins after the backfill, which checkBackfilled judges.
func (s *Store) checkProofsCopied(ctx context.Context, stored history.Coverage, height uint64, options BackupOptions) error {
	if !stored.Merge(*s.unavailable.Load()).Covers(s.getBackfillFloor(), height) {
		return nil
	}
	if !options.IsForced {
		ctx, cancel := context.WithTimeout(ctx, cmp.Or(options.proofCopyTimeout, defaultProofCopyTimeout))
		defer cancel()
		_ = s.state.Progress.WaitUntil(ctx, func() bool { return !s.proofCopy.isPending.Load() })
		options.reportProgress()
	}
	if !s.proofCopy.isPending.Load() {
		return nil
	}
	return options.refuseOrWarn(
		errors.New("the certificates and finality signatures are not copied from the peers yet"),
		false,
	)
}

func describeLoss(isLost bool) string {
	if isLost {
		return "and no producer has a copy"
	}
	return "and not copied from the peers yet"
}

func (s *Store) addSnapshotFile(stream *backup.Writer, height uint64) error {
	file, err := os.Open(s.state.GetSnapshotPath(height))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return stream.AddFile(path.Join(datadir.SnapshotsName, filepath.Base(file.Name())), info.Size(), func(output io.Writer) error {
		if err := ledger.VerifySnapshot(io.TeeReader(file, output), s.options.Genesis); err != nil {
			return fmt.Errorf("copy %s: %w", file.Name(), err)
		}
		return nil
	})
}

// addBackupFiles writes the archive as it was at height. It fails if a block of expected from floor on is gone, or if checkHold does.
func (s *Store) addBackupFiles(output io.Writer, expected history.Coverage, floor, height uint64, checkHold func() error) error {
	stream, err := backup.NewWriter(output, s.genesisSeal.Seal().BlockHash, height)
	if err == nil && height > 0 {
		err = s.addSnapshotFile(stream, height)
	}
	if err != nil {
		return err
	}
	addTo := func(subdirectory string) history.FileVisitor {
		return func(name string, byteCount int64, write func(io.Writer) error) error {
			return stream.AddFile(path.Join(subdirectory, name), byteCount, write)
		}
	}
	// The retention moves a block from the block files to the index and on to the pruned index, so this order misses none.
	copied, err := s.segments.VisitFiles(height, addTo(datadir.BlocksName))
	if err = cmp.Or(err, checkHold()); err != nil {
		return err
	}
	if lostCount := copied.CountMissing(floor, height) - copied.Merge(expected).CountMissing(floor, height); lostCount > 0 {
		return fmt.Errorf("%d blocks turned out to be corrupt during the backup; try again after their repair", lostCount)
	}
	// A block that was just found to be lost is still above the complete floor.
	err = s.index.VisitFiles(max(s.GetCompleteFloor(), findFloorAfterGaps(copied, history.Coverage{{First: 1, Last: height}})), height, addTo(datadir.IndexName))
	if err == nil {
		err = s.prunedIndex.VisitFiles(math.MaxUint64, height, addTo(datadir.PrunedIndexName))
	}
	if err = cmp.Or(err, checkHold()); err != nil {
		return err
	}
	return stream.Finish()
}
