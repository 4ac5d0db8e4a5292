package migration

import (
	"context"
	"errors"
	"fmt"

	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// MigrateBackup is MigrateArchive for the extracted backup of an earlier release. That copied the blocks, the index and
// the certificates of a growing chain one after the other, so every part is then cut at the last block that a replay
// from the snapshot reaches.
func MigrateBackup(ctx context.Context, snapshotHeight uint64, options Options) error {
	if err := MigrateArchive(ctx, options); err != nil {
		return err
	}
	if err := truncateArchive(ctx, snapshotHeight, options); err != nil {
		return fmt.Errorf("truncate the backup of an earlier release: %w", err)
	}
	return nil
}

func truncateArchive(ctx context.Context, height uint64, options Options) error {
	c := &conversion{Options: options, earlier: InspectEarlierProofs(options.Directory, options.Genesis)}
	if err := c.openSegments(); err != nil {
		return err
	}
	for ; ctx.Err() == nil; height++ {
		if _, err := c.blocks.ReadUndecodedBlock(height + 1); errors.Is(err, history.ErrMissing) {
			break
		} else if err != nil {
			return err
		}
	}
	if err := c.segments.Truncate(height); err != nil {
		return err
	}
	for _, name := range []string{datadir.IndexName, datadir.PrunedIndexName} {
		index, err := c.openIndex(name)
		if err != nil {
			return err
		}
		if err := errors.Join(index.Truncate(ctx, height), index.Close()); err != nil {
			return err
		}
	}
	return ctx.Err()
}
