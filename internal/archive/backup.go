package archive

import (
	"archive/tar"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/datadir"
	"github.com/zamora-pay/zanzibar/internal/diskio"
	"github.com/zamora-pay/zanzibar/internal/ledger"
	"github.com/zamora-pay/zanzibar/internal/wire"
)

// BackupFormatVersion is the version of the backup stream: a tar of the manifest, the files, and a checksum.
// Version 1 has no index files.
const BackupFormatVersion = 2

const (
	manifestName     = "manifest.json"
	checksumName     = "checksum.json"
	maxManifestBytes = 4096
	// backupBytesPerSecond paces the reads of a running producer's disk.
	backupBytesPerSecond = 128 << 20
	// backupDutyCycle is the fraction of the time for which the scrub before a backup keeps the disk busy.
	backupDutyCycle = 0.5
	// restoringSuffix names the archive directory until it is complete.
	restoringSuffix = ".restoring"
)

// ErrInvalidBackup reports a stream that is not a whole backup of the expected chain.
var ErrInvalidBackup = errors.New("invalid backup")

type manifest struct {
	FormatVersion uint64      `json:"formatVersion"`
	GenesisHash   common.Hash `json:"genesisHash"`
	// Height is the block of the snapshot.
	Height uint64 `json:"height"`
}

// backupWriter adds files to a tar stream, and keeps a checksum of their names and contents.
type backupWriter struct {
	tar      *tar.Writer
	checksum hash.Hash32
}

func (w *backupWriter) addContents(name string, byteCount int64, contents io.Reader) error {
	if err := w.tar.WriteHeader(&tar.Header{Name: name, Size: byteCount, Mode: diskio.FileMode}); err != nil {
		return err
	}
	_, _ = io.WriteString(w.checksum, name)
	_, err := io.CopyN(io.MultiWriter(w.tar, w.checksum), contents, byteCount)
	return err
}

func (w *backupWriter) addJSON(name string, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return w.addContents(name, int64(len(encoded)), bytes.NewReader(encoded))
}

func (w *backupWriter) addFile(name string, file *os.File) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return w.addContents(name, info.Size(), file)
}

// WriteBackup saves a snapshot of source, and writes it with all stored blocks and certificates as a tar
// stream. Run must be running. The index of retained blocks is left out: a restored producer rebuilds it.
// It scrubs the archive first, and checks the snapshot and each block and index file again as it copies them.
func (s *Store) WriteBackup(ctx context.Context, writer io.Writer, source SnapshotSource) error {
	if err := (scrubber{s, source, diskio.NewPacer(backupBytesPerSecond, backupDutyCycle)}).scrubArchive(ctx); err != nil {
		return fmt.Errorf("backup: %w", err)
	}
	if err := s.copyPrunedIndex(ctx); err != nil {
		s.options.Logger.Warn("the backup lacks a part of the pruned index that no peer supplies", "error", err)
	}
	if err := s.checkBackfilled(ctx); err != nil {
		return fmt.Errorf("backup: %w", err)
	}
	if err := s.saveSnapshot(ctx, source); err != nil {
		return fmt.Errorf("backup: %w", err)
	}
	output := diskio.LimitWriter(ctx, writer, diskio.NewByteLimiter(backupBytesPerSecond))
	if err := s.addBackupFiles(&backupWriter{tar.NewWriter(output), crc32.NewIEEE()}); err != nil {
		return fmt.Errorf("backup: %w", err)
	}
	return nil
}

// checkBackfilled fails while the disk lacks retained blocks that a peer can supply. A gap that no peer
// can fill is only logged, because the accounts must still be saved.
func (s *Store) checkBackfilled(ctx context.Context) error {
	gap, hasGap := s.blocks.GetCoverage().FindGap(s.GetCompleteFloor(), s.height.Load())
	if !hasGap {
		return nil
	}
	if s.options.Remote != nil {
		if _, err := s.options.Remote.fetchBlock(ctx, gap.First); err == nil {
			return fmt.Errorf("blocks %d to %d are corrupt or missing, and not copied from the peers yet; try again later, or back up another producer", gap.First, gap.Last)
		}
	}
	s.options.Logger.Warn("the backup lacks blocks that no peer supplies", "first", gap.First, "last", gap.Last)
	return nil
}

func (s *Store) addSnapshotFile(backup *backupWriter, height uint64) error {
	file, err := os.Open(s.snapshots.getPath(height))
	if err != nil {
		return err
	}
	defer file.Close()
	if err := ledger.VerifySnapshot(io.NewSectionReader(file, 0, math.MaxInt64), s.options.Genesis); err != nil {
		return fmt.Errorf("%s: %w", file.Name(), err)
	}
	return backup.addFile(path.Join(snapshotsName, filepath.Base(file.Name())), file)
}

func (s *Store) addBackupFiles(backup *backupWriter) error {
	s.rewriteMutex.RLock()
	defer s.rewriteMutex.RUnlock()
	height := s.snapshots.getNewest().height
	if err := backup.addJSON(manifestName, manifest{BackupFormatVersion, s.genesisSeal.Seal().BlockHash, height}); err != nil {
		return err
	}
	if height > 0 {
		if err := s.addSnapshotFile(backup, height); err != nil {
			return err
		}
	}
	addTo := func(subdirectory string) func(string, *os.File) error {
		return func(name string, file *os.File) error { return backup.addFile(path.Join(subdirectory, name), file) }
	}
	// The retention moves a block from the block files to the index and on to the pruned index, so this order misses none.
	err := s.blocks.VisitFiles(addTo(blocksName))
	if err == nil && s.GetCompleteFloor() > 1 {
		err = s.index.VisitFiles(s.GetCompleteFloor(), addTo(indexName))
	}
	if err == nil {
		err = s.prunedIndex.VisitFiles(math.MaxUint64, addTo(prunedIndexName))
	}
	if err != nil {
		return err
	}
	err = s.certificates.VisitFiles(func(name string, contents []byte) error {
		return backup.addContents(path.Join(certificatesName, name), int64(len(contents)), bytes.NewReader(contents))
	})
	if err != nil {
		return err
	}
	if err := backup.addJSON(checksumName, backup.checksum.Sum32()); err != nil {
		return err
	}
	return backup.tar.Close()
}

// RestoreBackup writes a backup of any producer of the chain into dataDirectory, which must be missing or
// hold no data, and returns the height of its snapshot. The directory is not initialized afterwards, so
// node recovers from its peers before it votes. On error no archive is left.
func RestoreBackup(reader io.Reader, dataDirectory string, node wire.NodeID, genesisHash common.Hash) (height uint64, err error) {
	if node.Role != wire.RoleProducer {
		return 0, fmt.Errorf("restore backup: node is %s, expected a producer", node)
	}
	directory, err := datadir.Open(dataDirectory, node, genesisHash)
	if err != nil {
		return 0, err
	}
	restoringPath := directory.ArchivePath() + restoringSuffix
	defer func() { err = errors.Join(err, os.RemoveAll(restoringPath), directory.Close()) }()
	if err := errors.Join(directory.CheckEmpty(), os.RemoveAll(restoringPath)); err != nil {
		return 0, err
	}
	if height, err = extractBackup(tar.NewReader(reader), restoringPath, genesisHash); err != nil {
		return 0, fmt.Errorf("restore backup: %w", err)
	}
	if err := directory.Invalidate(); err != nil {
		return 0, err
	}
	return height, diskio.RenameDurably(restoringPath, directory.ArchivePath())
}

func extractBackup(backup *tar.Reader, target string, genesisHash common.Hash) (uint64, error) {
	var described *manifest
	for checksum := crc32.NewIEEE(); ; {
		header, err := backup.Next()
		if err != nil {
			return 0, fmt.Errorf("%w: the stream ends before %s: %w", ErrInvalidBackup, checksumName, err)
		}
		expectedChecksum := checksum.Sum32()
		_, _ = io.WriteString(checksum, header.Name)
		contents := io.TeeReader(backup, checksum)
		switch {
		case described == nil:
			if described, err = readManifest(header.Name, contents, genesisHash); err != nil {
				return 0, err
			}
		case header.Name == checksumName:
			var actual uint32
			if err := readJSON(contents, &actual); err != nil || actual != expectedChecksum {
				return 0, fmt.Errorf("%w: the checksum does not match the contents", ErrInvalidBackup)
			}
			return described.Height, diskio.CreateDirectory(target)
		default:
			if err := extractFile(header.Name, contents, target); err != nil {
				return 0, err
			}
		}
	}
}

func readJSON(contents io.Reader, value any) error {
	encoded, err := io.ReadAll(io.LimitReader(contents, maxManifestBytes))
	if err != nil {
		return err
	}
	return json.Unmarshal(encoded, value)
}

func readManifest(name string, contents io.Reader, genesisHash common.Hash) (*manifest, error) {
	described := new(manifest)
	switch {
	case name != manifestName || readJSON(contents, described) != nil:
		return nil, fmt.Errorf("%w: the first file is not a valid %s", ErrInvalidBackup, manifestName)
	case described.FormatVersion < 1 || described.FormatVersion > BackupFormatVersion:
		return nil, fmt.Errorf("%w: format version %d, expected 1 to %d", ErrInvalidBackup, described.FormatVersion, BackupFormatVersion)
	case described.GenesisHash != genesisHash:
		return nil, fmt.Errorf("%w: genesis hash %s, expected %s", ErrInvalidBackup, described.GenesisHash, genesisHash)
	}
	return described, nil
}

func extractFile(name string, contents io.Reader, target string) error {
	subdirectory, fileName, _ := strings.Cut(name, "/")
	if !fs.ValidPath(name) || fileName != path.Base(name) || !slices.Contains([]string{snapshotsName, blocksName, certificatesName, indexName, prunedIndexName}, subdirectory) {
		return fmt.Errorf("%w: unexpected file %q", ErrInvalidBackup, name)
	}
	if err := diskio.CreateDirectory(filepath.Join(target, subdirectory)); err != nil {
		return err
	}
	err := diskio.WriteFile(filepath.Join(target, subdirectory, fileName), func(file io.Writer) error {
		_, err := io.Copy(file, contents)
		return err
	})
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: the stream ends in %s", ErrInvalidBackup, name)
	}
	return err
}
