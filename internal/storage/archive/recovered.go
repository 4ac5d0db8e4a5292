package archive

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/statefiles"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// RecoveredChain is the final part of the chain that a recovery from lost producers has selected.
type RecoveredChain struct {
	// SnapshotPath holds the ledger after block SnapshotHeight.
	SnapshotPath   string
	SnapshotHeight uint64
	// OldestBlock is the first block that any producer retains.
	OldestBlock uint64
	// VisitBlocks passes the final blocks that the archive may lack to its argument, in order.
	VisitBlocks          func(func(*chain.Block) error) error
	Certificates         []chain.BlockCertificates
	FinalityCertificates []chain.FinalityCertificate
}

// ImportRecovered makes the archive of a stopped producer reach the last block of recovered without its peers. The
// archive must hold no block of another chain. The producer copies the earlier history after its start.
func (s *Store) ImportRecovered(ctx context.Context, recovered RecoveredChain) error {
	err := s.manifest.Update(func(manifest *history.Manifest) {
		manifest.LacksProofs = true
		// A block counts as pruned only once every peer says so. Without this, two empty disks would wait for each
		// other.
		if s.IsEmpty() {
			manifest.Floor = recovered.OldestBlock
		}
	})
	if err != nil {
		return err
	}
	if height := recovered.SnapshotHeight; height > 0 && height >= s.state.GetSnapshotHeight() {
		// This also replaces a corrupt file of the same height.
		if err := s.state.ImportSnapshot(recovered.SnapshotPath, height); err != nil {
			return fmt.Errorf("store the snapshot of block %d: %w", height, err)
		}
	}
	writer := s.blocks.NewBulkWriter()
	defer writer.Close()
	err = recovered.VisitBlocks(func(block *chain.Block) error {
		if _, err := s.blocks.ReadEncodedBlock(block.Number()); err == nil {
			return ctx.Err()
		}
		return errors.Join(ctx.Err(), writer.Append(ctx, block))
	})
	if err != nil {
		return err
	}
	if err := writer.Finish(ctx); err != nil {
		return err
	}
	return errors.Join(
		s.segments.WriteCertificates(recovered.Certificates), s.segments.WriteFinality(recovered.FinalityCertificates),
	)
}

// InspectNewestSeal returns the newest readable seal of the archive in directory, or the zero position. It changes
// nothing, whereas Open would create the directory, which a restore then refuses.
func InspectNewestSeal(directory string, genesis *chain.Genesis, logger *slog.Logger) (chain.Position, error) {
	var newest chain.Position
	for _, path := range statefiles.ListSnapshotPaths(directory) {
		seal, err := statefiles.InspectSnapshotSeal(diskio.Disk{}, path, genesis)
		if err != nil {
			return newest, err
		}
		newest = chain.MaxPosition(newest, seal)
	}
	blocks, err := history.InspectBlocks(filepath.Join(directory, datadir.BlocksName), logger)
	if err != nil {
		return newest, err
	}
	// A failed read removes a corrupt block from the coverage.
	for blocks.GetCoverage().GetHeight() > newest.Block {
		seal, err := blocks.ReadSeal(blocks.GetCoverage().GetHeight())
		if err == nil {
			newest = seal.Position()
		} else if !errors.Is(err, history.ErrMissing) {
			return newest, err
		}
	}
	if blocks.GetUnreadableCoverage().GetHeight() > newest.Block {
		return newest, fmt.Errorf("the blocks after %d in %s: %w", newest.Block, directory, diskio.ErrReadFailed)
	}
	return newest, nil
}
