package recovery

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/statefiles"
	"github.com/zamora-pay/zanzibar/internal/storage/coldstore"
	"github.com/zamora-pay/zanzibar/internal/storage/evidencefile"
)

// maxDetachedBlocks bounds the blocks that are collected after a gap in the object storage.
const maxDetachedBlocks = 1000

// CollectHistory copies the newest state of the object storage of a producer. The plan treats it like a backup.
func (e Evidence) CollectHistory(ctx context.Context, node *config.Node) (*Collection, error) {
	storage, err := node.OpenHistory()
	if err != nil {
		return nil, err
	}
	return e.collect(ctx, node.Genesis, evidencefile.BackupSource, func(c *collector) error {
		extracted, err := os.MkdirTemp(e.Directory, "history-*.tmp")
		if err != nil {
			return err
		}
		defer os.RemoveAll(extracted)
		extraction, err := storage.ExtractNewest(ctx, extracted, e.Logger)
		if err != nil {
			return fmt.Errorf("read the object storage: %w", err)
		}
		if extraction.Gap != nil {
			e.Logger.Warn("the object storage has a gap, which other evidence must fill", "error", extraction.Gap)
		}
		if err := c.addSnapshot(statefiles.ListSnapshotPaths(extracted)); err != nil {
			return err
		}
		if err := c.addArchive(extracted); err != nil {
			return err
		}
		return c.addDetachedBlocks(storage, extraction.Height+1)
	})
}

// addDetachedBlocks copies the blocks from first on, which do not connect to the earlier ones. The plan then either
// connects them with other evidence, or refuses to lose them silently.
func (c *collector) addDetachedBlocks(storage *coldstore.Store, first uint64) error {
	listed, err := storage.ListBlocks(c.ctx, first, maxDetachedBlocks)
	if err != nil {
		return err
	}
	for _, blocks := range listed {
		for number := blocks.First; number <= blocks.Last; number++ {
			stored, err := storage.ReadBlock(c.ctx, number, nil)
			if errors.Is(err, coldstore.ErrCorrupt) {
				c.Logger.Warn("a block is left out", "error", err)
				continue
			} else if err != nil {
				return err
			}
			block, err := chain.SplitBlock(stored.GetEncodedBlock())
			if err != nil {
				return err
			}
			for _, entry := range block.Entries {
				c.addEntry(entry)
			}
			c.writer.AddFinalityCertificate(stored.Proofs.Finality)
			c.writer.AddBlockCertificates(stored.Proofs.Certificates)
		}
	}
	return nil
}

// checkHistoryIsStored fails unless a producer with an empty disk can read the blocks up to base from its object
// storage.
func checkHistoryIsStored(ctx context.Context, node *config.Node, base chain.Position) error {
	errNeedsRestore := errors.New(
		`only a backup has the history of the chain; run "zanzibar restore" on this producer first`,
	)
	if node.HistoryURL == "" {
		return errNeedsRestore
	} else if base.Block == 0 {
		return nil
	}
	storage, err := node.OpenHistory()
	if err != nil {
		return err
	}
	stored, err := storage.ReadBlock(ctx, base.Block, nil)
	if errors.Is(err, coldstore.ErrAbsent) || err == nil && stored.Seal.Hash != base.Hash {
		return errNeedsRestore
	}
	return err
}
