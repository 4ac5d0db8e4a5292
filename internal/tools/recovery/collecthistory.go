package recovery

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"

	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/statefiles"
	"github.com/zamora-pay/zanzibar/internal/storage/coldstore"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/storage/evidencefile"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
	"github.com/zamora-pay/zanzibar/internal/tools/recovery/planner"
)

// detachedPageBlockCount is the size of one listing of the blocks after a gap in the object storage.
const detachedPageBlockCount = 1000

// CollectHistory copies the newest state of the object storage of a producer. The plan treats it like a backup.
func (e Evidence) CollectHistory(ctx context.Context, node *config.Node) (*Collection, error) {
	return e.CollectHistoryFromSnapshot(ctx, node, math.MaxUint64)
}

// CollectHistoryFromSnapshot is CollectHistory without the snapshots above maxSnapshotBlock. Only the plan can tell
// that a snapshot is of a chain that a recovery has replaced while the storage was unreachable.
func (e Evidence) CollectHistoryFromSnapshot(
	ctx context.Context, node *config.Node, maxSnapshotBlock uint64,
) (*Collection, error) {
	storage, err := node.OpenHistory()
	if err != nil {
		return nil, err
	}
	return e.collect(ctx, node.Genesis, evidencefile.BackupSource, func(c *collector) error {
		c.IsStorage = true
		extracted, err := os.MkdirTemp(e.Directory, "history-*.tmp")
		if err != nil {
			return err
		}
		defer os.RemoveAll(extracted)
		extraction, err := storage.ExtractFromSnapshot(ctx, extracted, maxSnapshotBlock, e.Logger)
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
		// An upload may be far behind its snapshot, and objects may be lost.
		earlier, err := storage.ListAllBlocks(ctx, history.Range{First: 1, Last: c.Snapshot.Block})
		if err != nil {
			return fmt.Errorf("list the object storage: %w", err)
		}
		unreadable, err := storage.FindUnreadableBlocks(ctx, earlier)
		if err != nil {
			return fmt.Errorf("read the object storage: %w", err)
		} else if len(unreadable) > 0 {
			e.Logger.Warn("unreadable objects are left out", "blocks", planner.FormatBlocks(unreadable))
		}
		c.Blocks = c.Blocks.Merge(earlier.Subtract(unreadable))
		return c.addDetachedBlocks(storage, extraction.Height+1)
	})
}

// addDetachedBlocks copies the blocks from first on, which do not connect to the earlier ones. The plan then either
// connects them with other evidence, or refuses to lose them silently.
func (c *collector) addDetachedBlocks(storage *coldstore.Store, first uint64) error {
	for {
		listed, err := storage.ListBlocks(c.ctx, first, detachedPageBlockCount)
		if err != nil || len(listed) == 0 {
			return err
		}
		if err := c.addStoredBlocks(storage, listed); err != nil {
			return err
		}
		first = listed.GetHeight() + 1
	}
}

func (c *collector) addStoredBlocks(storage *coldstore.Store, listed history.Coverage) error {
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
	// One lost object must not cost the others, so the next block may show the chain too.
	for number := base.Block; number <= base.Block+1; number++ {
		stored, err := storage.ReadBlock(ctx, number, nil)
		if err == nil && (stored.Seal.Hash == base.Hash || stored.Parent == base.Hash) {
			return nil
		} else if err != nil && !errors.Is(err, coldstore.ErrAbsent) && !errors.Is(err, coldstore.ErrCorrupt) {
			return err
		}
	}
	return errNeedsRestore
}

// checkRequiredBlocks fails if the chain would lack blocks that the plan has found on this producer or in a backup.
func (e Evidence) checkRequiredBlocks(
	ctx context.Context, node *config.Node, directory *datadir.Directory, plan *planner.Plan,
) error {
	blocks, err := history.InspectBlocks(filepath.Join(directory.ArchivePath(), datadir.BlocksName), e.Logger)
	if err != nil {
		return err
	}
	present := blocks.GetKeptCoverage()
	if retention := node.RetentionBlocks; retention > 0 && plan.Final.Block > retention && len(present) > 0 {
		// A restored producer that has run may have pruned them.
		present = present.Merge(history.Coverage{{Last: min(plan.Final.Block-retention, present[0].First)}})
	}
	fromBackup, soleCopies := plan.ListRequiredBlocks(node.ID)
	missing, err := subtractStoredBlocks(ctx, node, fromBackup.Subtract(present))
	if err != nil {
		return err
	} else if len(missing) > 0 {
		return fmt.Errorf(`only a backup has the %s; move the data directory away, and run "zanzibar restore" on `+
			"this producer first", planner.FormatBlocks(missing))
	}
	missing, err = subtractStoredBlocks(ctx, node, soleCopies.Subtract(present))
	if err == nil && len(missing) > 0 {
		return fmt.Errorf("%w: it had the only copy of the %s; put it back, restore a backup with those, "+
			"or name it in --lost", planner.ErrDiskChanged, planner.FormatBlocks(missing))
	}
	return err
}

// subtractStoredBlocks returns those of blocks that the object storage of node lacks, or has only as unreadable objects.
func subtractStoredBlocks(
	ctx context.Context, node *config.Node, blocks history.Coverage,
) (missing history.Coverage, _ error) {
	if node.HistoryURL == "" || len(blocks) == 0 {
		return blocks, nil
	}
	storage, err := node.OpenHistory()
	if err != nil {
		return nil, err
	}
	for _, required := range blocks {
		stored, err := storage.ListAllBlocks(ctx, required)
		if err != nil {
			return nil, fmt.Errorf("look for the %s in the object storage: %w", planner.FormatBlocks(blocks), err)
		}
		missing = missing.Merge(history.Coverage{required}.Subtract(stored))
	}
	unreadable, err := storage.FindUnreadableBlocks(ctx, blocks.Subtract(missing))
	if err != nil {
		return nil, fmt.Errorf("read the %s in the object storage: %w", planner.FormatBlocks(blocks), err)
	}
	return missing.Merge(unreadable), nil
}

// checkStorageIsIdle fails if the object storage has gained a final block beyond the plan. The chain that wrote it is
// still running, as in a rehearsal with its history_url, and the recovered one would replace its objects.
func checkStorageIsIdle(ctx context.Context, node *config.Node, plan *planner.Plan) error {
	if node.HistoryURL == "" || !plan.KnowsStorageHeight() {
		return nil
	}
	storage, err := node.OpenHistory()
	if err != nil {
		return err
	}
	verifier, err := chain.NewVerifier(node.Genesis)
	if err != nil {
		return err
	}
	verifier.SetChanges(plan.Changes)
	later, err := storage.ListBlocks(ctx, plan.Height+1, 1)
	if err != nil {
		return fmt.Errorf("look for blocks after the plan in the object storage: %w", err)
	} else if len(later) == 0 {
		return nil
	}
	block, err := storage.ReadBlock(ctx, later[0].First, verifier)
	if errors.Is(err, coldstore.ErrCorrupt) || err == nil && len(block.Proofs.Finality.Signatures) == 0 {
		return nil
	} else if err != nil {
		return err
	}
	return fmt.Errorf("the object storage has received final block %d since it was collected, so another cluster "+
		"writes it; stop that and plan again, or give this one another history_url", block.Seal.Block)
}
