package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/statefiles"
	"github.com/zamora-pay/zanzibar/internal/storage/coldstore"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
	"github.com/zamora-pay/zanzibar/internal/storage/migration"
)

// Summary describes a restored archive.
type Summary struct {
	// Height is the newest block. The archive holds nothing about a later one.
	Height uint64
	// MissingBlockCount is the number of blocks up to Height of which the archive has neither the contents nor the index.
	MissingBlockCount uint64
}

// Restore writes a backup of any producer of the chain into dataDirectory, which must be missing or hold no data. The
// directory is not initialized afterwards, so node recovers from its peers before it votes. On error no archive is left.
func Restore(
	ctx context.Context, reader io.Reader, dataDirectory string, node wire.NodeID, genesis *chain.Genesis,
) (Summary, error) {
	return restoreArchive(ctx, dataDirectory, node, genesis, func(target string) (manifest, error) {
		described, err := readFiles(reader, genesis.ComputeHash(), func(name string, contents io.Reader) error {
			return extractFile(name, contents, target)
		})
		if err != nil {
			return described, err
		}
		return described, checkSnapshots(target, genesis)
	})
}

// checkSnapshots compares the accounts with their state root. The peers confirm only the hash of a block, and the later
// roots follow from the changes alone.
func checkSnapshots(directory string, genesis *chain.Genesis) error {
	for _, path := range statefiles.ListSnapshotPaths(directory) {
		if _, _, err := coldstore.CheckSnapshotState(path, genesis); errors.Is(err, coldstore.ErrForgedState) {
			return fmt.Errorf("%w: %w", ErrInvalid, err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// RestoreFromStorage is Restore for the newest state of an object storage. The producer reads the earlier history from
// there after its start.
func RestoreFromStorage(
	ctx context.Context, storage *coldstore.Store, dataDirectory string, node wire.NodeID, genesis *chain.Genesis,
	logger *slog.Logger,
) (height uint64, _ error) {
	summary, err := restoreArchive(ctx, dataDirectory, node, genesis, func(target string) (manifest, error) {
		extraction, err := storage.ExtractNewest(ctx, target, logger)
		if err == nil && extraction.Gap != nil && extraction.Height == 0 {
			err = fmt.Errorf("no block of the object storage follows a usable snapshot: %w", extraction.Gap)
		} else if err == nil && extraction.Gap != nil {
			logger.Warn("the later blocks of the object storage are left out", "error", extraction.Gap)
		}
		// The producer has the genesis accounts.
		genesisPath := filepath.Join(target, datadir.SnapshotsName, fmt.Sprintf(datadir.SnapshotNameFormat, 0))
		return manifest{
				FormatVersion: FormatVersion,
				Height:        extraction.Height,
			}, errors.Join(
				err,
				os.RemoveAll(genesisPath),
			)
	})
	return summary.Height, err
}

func restoreArchive(
	ctx context.Context, dataDirectory string, node wire.NodeID, genesis *chain.Genesis,
	extract func(target string) (manifest, error),
) (summary Summary, err error) {
	if node.Role != wire.RoleProducer {
		return summary, fmt.Errorf("restore backup: node is %s, expected a producer", node)
	}
	directory, err := datadir.Open(dataDirectory, node, genesis.ComputeHash())
	if err != nil {
		return summary, err
	}
	target := directory.RestoringPath()
	defer func() { err = errors.Join(err, os.RemoveAll(target), directory.Close()) }()
	if err := directory.CheckEmpty(); err != nil {
		return summary, err
	}
	described, err := extract(target)
	if err == nil {
		summary, err = finishArchive(ctx, target, described, genesis)
	}
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	if err != nil {
		return summary, fmt.Errorf("restore backup: %w", err)
	}
	if err := errors.Join(directory.RaiseVersion(), directory.Invalidate()); err != nil {
		return summary, err
	}
	return summary, diskio.RenameDurably(target, directory.ArchivePath())
}

func extractFile(name string, contents io.Reader, target string) error {
	subdirectory, fileName, _ := strings.Cut(name, "/")
	knownNames := append(
		[]string{datadir.SnapshotsName, datadir.BlocksName, datadir.IndexName, datadir.PrunedIndexName},
		migration.EarlierDirectoryNames...)
	if !fs.ValidPath(name) || fileName != path.Base(name) || !slices.Contains(knownNames, subdirectory) {
		return fmt.Errorf("%w: unexpected file %q", ErrInvalid, name)
	}
	if err := diskio.CreateDirectory(filepath.Join(target, subdirectory)); err != nil {
		return err
	}
	filePath := filepath.Join(target, subdirectory, fileName)
	err := diskio.WriteFile(filePath, func(file io.Writer) error {
		_, err := io.Copy(file, contents)
		return err
	})
	if blocks, isSegment := history.ParseRangeName(fileName, history.SegmentSuffix); isSegment && err == nil {
		return verifySegmentFile(filePath, blocks)
	}
	return err
}

func verifySegmentFile(path string, blocks history.Range) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	err = history.VerifySegment(file, info.Size(), blocks, func(*chain.Block, history.BlockProofs) error { return nil })
	if err != nil {
		return fmt.Errorf("%w: %s: %w", ErrInvalid, filepath.Base(path), err)
	}
	return nil
}

// finishArchive makes the extracted files in directory an archive of the current format.
func finishArchive(ctx context.Context, directory string, described manifest, genesis *chain.Genesis) (Summary, error) {
	logger := slog.New(slog.DiscardHandler)
	verifier, err := chain.NewVerifier(genesis)
	if err != nil {
		return Summary{}, err
	}
	if err := diskio.CreateDirectory(filepath.Join(directory, datadir.BlocksName)); err != nil {
		return Summary{}, err
	}
	if described.FormatVersion < FormatVersion {
		err = migration.MigrateBackup(ctx, described.Height, migration.Options{
			Directory: directory, Genesis: genesis, Verifier: verifier, Logger: logger,
		})
	} else {
		created, _ := history.OpenManifest(directory, diskio.Disk{}, history.Manifest{LacksProofs: true})
		err = created.Save()
	}
	if err != nil {
		return Summary{}, err
	}
	return summarizeArchive(directory, described.Height, logger)
}

func summarizeArchive(directory string, snapshotHeight uint64, logger *slog.Logger) (Summary, error) {
	blocks, err := history.InspectBlocks(filepath.Join(directory, datadir.BlocksName), logger)
	if err != nil {
		return Summary{}, err
	}
	known := blocks.GetCoverage()
	height := max(snapshotHeight, known.GetHeight())
	for _, name := range []string{datadir.IndexName, datadir.PrunedIndexName} {
		index, err := history.OpenIndex(filepath.Join(directory, name), history.IndexOptions{Logger: logger})
		if err != nil {
			return Summary{}, err
		}
		known = known.Merge(index.GetCoverage())
		if err := index.Close(); err != nil {
			return Summary{}, err
		}
	}
	return Summary{Height: height, MissingBlockCount: known.CountMissing(1, height)}, nil
}
