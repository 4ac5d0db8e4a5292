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
func Restore(ctx context.Context, reader io.Reader, dataDirectory string, node wire.NodeID, genesis *chain.Genesis) (summary Summary, err error) {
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
	snapshotHeight, err := readFiles(reader, genesis.ComputeHash(), func(name string, contents io.Reader) error { return extractFile(name, contents, target) })
	if err == nil {
		summary, err = truncateArchive(ctx, target, snapshotHeight, genesis)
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
	if !fs.ValidPath(name) || fileName != path.Base(name) || !slices.Contains([]string{datadir.SnapshotsName, datadir.BlocksName, datadir.CertificatesName, datadir.FinalityName, datadir.IndexName, datadir.PrunedIndexName}, subdirectory) {
		return fmt.Errorf("%w: unexpected file %q", ErrInvalid, name)
	}
	if err := diskio.CreateDirectory(filepath.Join(target, subdirectory)); err != nil {
		return err
	}
	return diskio.WriteFile(filepath.Join(target, subdirectory, fileName), func(file io.Writer) error {
		_, err := io.Copy(file, contents)
		return err
	})
}

// truncateArchive ends every part of the archive in directory at the last block that a replay from the snapshot reaches.
// Earlier releases copied the blocks, the index and the certificates of a growing chain one after the other.
func truncateArchive(ctx context.Context, directory string, snapshotHeight uint64, genesis *chain.Genesis) (summary Summary, _ error) {
	logger := slog.New(slog.DiscardHandler)
	if err := migration.MigrateArchive(directory, logger); err != nil {
		return summary, err
	}
	verifier, err := chain.NewVerifier(genesis)
	if err != nil {
		return summary, err
	}
	blocks, err := history.OpenBlocks(filepath.Join(directory, datadir.BlocksName), verifier, logger)
	if err != nil {
		return summary, err
	}
	for summary.Height = snapshotHeight; ctx.Err() == nil; summary.Height++ {
		if _, err := blocks.ReadUndecodedBlock(summary.Height + 1); errors.Is(err, history.ErrMissing) {
			break
		} else if err != nil {
			return summary, err
		}
	}
	known := blocks.GetCoverage()
	if err := blocks.Truncate(summary.Height); err != nil {
		return summary, err
	}
	index, err := history.OpenIndex(filepath.Join(directory, datadir.IndexName), history.NewLoad(), logger)
	if err != nil {
		return summary, err
	}
	defer index.Close()
	prunedIndex, err := history.OpenPrunedIndex(filepath.Join(directory, datadir.PrunedIndexName), history.NewLoad(), logger)
	if err != nil {
		return summary, err
	}
	defer prunedIndex.Close()
	certificates, err := history.OpenCertificates(filepath.Join(directory, datadir.CertificatesName), len(genesis.BrokerKeys))
	if err != nil {
		return summary, err
	}
	summary.MissingBlockCount = known.Merge(index.GetCoverage()).Merge(prunedIndex.GetCoverage()).CountMissing(1, summary.Height)
	return summary, errors.Join(index.Truncate(ctx, summary.Height), prunedIndex.Truncate(ctx, summary.Height), certificates.Truncate(summary.Height))
}
