package archive

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"os"
	"path"
	"path/filepath"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/backup"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
)

const (
	// backupBytesPerSecond paces the reads of a running producer's disk.
	backupBytesPerSecond = 128 << 20
	// backupDutyCycle is the fraction of the time for which the scrub before a backup keeps the disk busy.
	backupDutyCycle = 0.5
)

// WriteBackup saves a snapshot of source, and writes it with all stored blocks and certificates as a tar
// stream. Run must be running. The index of retained blocks is left out: a restored producer rebuilds it.
// It scrubs the archive first, and checks the snapshot and each block and index file again as it copies them.
func (s *Store) WriteBackup(ctx context.Context, writer io.Writer, source archiveapi.SnapshotSource) error {
	if err := s.scrubArchive(ctx, source, diskio.NewPacer(backupBytesPerSecond, backupDutyCycle)); err != nil {
		return fmt.Errorf("backup: %w", err)
	}
	if err := s.copyPrunedIndex(ctx); err != nil {
		s.options.Logger.Warn("the backup lacks a part of the pruned index that no peer supplies", "error", err)
	}
	if err := s.checkBackfilled(ctx); err != nil {
		return fmt.Errorf("backup: %w", err)
	}
	if err := s.state.SaveSnapshot(ctx, source); err != nil {
		return fmt.Errorf("backup: %w", err)
	}
	output := diskio.LimitWriter(ctx, writer, diskio.NewByteLimiter(backupBytesPerSecond))
	if err := s.addBackupFiles(output); err != nil {
		return fmt.Errorf("backup: %w", err)
	}
	return nil
}

// checkBackfilled fails while the disk lacks retained blocks that a peer can supply. A gap that no peer
// can fill is only logged, because the accounts must still be saved.
func (s *Store) checkBackfilled(ctx context.Context) error {
	gap, hasGap := s.blocks.GetCoverage().FindGap(s.GetCompleteFloor(), s.state.Height.Load())
	if !hasGap {
		return nil
	}
	if s.options.Remote != nil {
		if _, err := s.options.Remote.FetchBlock(ctx, gap.First); err == nil {
			return fmt.Errorf("blocks %d to %d are corrupt or missing, and not copied from the peers yet; try again later, or back up another producer", gap.First, gap.Last)
		}
	}
	s.options.Logger.Warn("the backup lacks blocks that no peer supplies", "first", gap.First, "last", gap.Last)
	return nil
}

func (s *Store) addSnapshotFile(stream *backup.Writer, height uint64) error {
	file, err := os.Open(s.state.GetSnapshotPath(height))
	if err != nil {
		return err
	}
	defer file.Close()
	if err := ledger.VerifySnapshot(io.NewSectionReader(file, 0, math.MaxInt64), s.options.Genesis); err != nil {
		return fmt.Errorf("%s: %w", file.Name(), err)
	}
	return stream.AddFile(path.Join(datadir.SnapshotsName, filepath.Base(file.Name())), file)
}

func (s *Store) addBackupFiles(output io.Writer) error {
	s.rewriteMutex.RLock()
	defer s.rewriteMutex.RUnlock()
	height := s.state.GetSnapshotHeight()
	stream, err := backup.NewWriter(output, s.genesisSeal.Seal().BlockHash, height)
	if err != nil {
		return err
	}
	if height > 0 {
		if err := s.addSnapshotFile(stream, height); err != nil {
			return err
		}
	}
	addTo := func(subdirectory string) func(string, *os.File) error {
		return func(name string, file *os.File) error { return stream.AddFile(path.Join(subdirectory, name), file) }
	}
	// The retention moves a block from the block files to the index and on to the pruned index, so this order misses none.
	err = s.blocks.VisitFiles(addTo(datadir.BlocksName))
	if err == nil && s.GetCompleteFloor() > 1 {
		err = s.index.VisitFiles(s.GetCompleteFloor(), addTo(datadir.IndexName))
	}
	if err == nil {
		err = s.prunedIndex.VisitFiles(math.MaxUint64, addTo(datadir.PrunedIndexName))
	}
	if err != nil {
		return err
	}
	err = s.certificates.VisitFiles(func(name string, contents []byte) error {
		return stream.AddContents(path.Join(datadir.CertificatesName, name), int64(len(contents)), bytes.NewReader(contents))
	})
	if err != nil {
		return err
	}
	return stream.Finish()
}
