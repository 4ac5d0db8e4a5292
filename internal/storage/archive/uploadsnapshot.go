package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/storage/coldstore"
)

const (
	// A snapshot is uploaded once the stored one is snapshotUploadPeriod older, and snapshotUploadStagger more for each
	// producer of a lower index. snapshotCheckPeriod is the pause between two checks.
	snapshotUploadPeriod  = 10 * time.Minute
	snapshotUploadStagger = time.Minute
	snapshotCheckPeriod   = 10 * time.Second
)

// listSnapshots leaves out those that are far ahead of this producer. Their names alone would stop its uploads.
func (c *coldHistory) listSnapshots(ctx context.Context) ([]coldstore.SnapshotID, error) {
	stored, err := c.storage.ListSnapshots(ctx)
	maxHeight := c.getFinalHeight() + uint64(snapshotUploadPeriod/c.options.Genesis.Interval())
	return slices.DeleteFunc(stored, func(id coldstore.SnapshotID) bool {
		return id.Generation > c.getTipGeneration() || id.Height > maxHeight
	}), err
}

// uploadSnapshot stores the genesis accounts, and the newest local snapshot if it is due.
func (c *coldHistory) uploadSnapshot(ctx context.Context) error {
	stored, err := c.listSnapshots(ctx)
	if err != nil {
		return err
	}
	limitWriter := func(output io.Writer) io.Writer { return c.load.LimitCopy(ctx, output) }
	// An unsigned snapshot postpones no upload.
	signed, err := c.storage.ListSignedSnapshots(ctx, stored)
	if err != nil {
		return err
	}
	if !slices.Contains(stored, coldstore.SnapshotID{}) {
		err = c.storage.PutSnapshot(ctx, c.options.GenesisAccountsFile, limitWriter)
	}
	if seal, sealErr := c.state.ReadSnapshotSeal(); sealErr == nil && c.isSnapshotDue(seal, signed) {
		err = errors.Join(err, c.putSignedSnapshot(ctx, seal))
	}
	if err != nil {
		return err
	}
	return ctxtime.Sleep(ctx, cmp.Or(c.options.snapshotCheckPeriod, snapshotCheckPeriod))
}

func (c *coldHistory) putSignedSnapshot(ctx context.Context, seal *chain.Entry) error {
	path := c.state.GetSnapshotPath(seal.Block)
	limitWriter := func(output io.Writer) io.Writer { return c.load.LimitCopy(ctx, output) }
	if err := c.storage.SignSnapshot(ctx, path, c.options.ProducerIndex, c.options.Signer, limitWriter); err != nil {
		return err
	}
	return c.storage.PutSnapshot(ctx, path, limitWriter)
}

func (c *coldHistory) isSnapshotDue(seal *chain.Entry, stored []coldstore.SnapshotID) bool {
	// A recovery reads the history up to a snapshot from the storage.
	if c.listPendingBlocks().Covers(seal.Block, seal.Block) {
		return false
	}
	// The first is due at once, because the blocks before it may have been pruned before the storage was configured.
	if len(stored) == 0 || stored[0].Height == 0 {
		return true
	}
	period := snapshotUploadPeriod + time.Duration(c.options.ProducerIndex)*snapshotUploadStagger
	due := stored[0]
	due.Height += uint64(period / c.options.Genesis.Interval())
	return due.Compare(coldstore.SnapshotID{Generation: chain.GetGeneration(seal.Epoch), Height: seal.Block}) <= 0
}

// scrubSnapshots reads the opening balances and the newest snapshot, and replaces one that is corrupt or unsigned.
func (c *coldHistory) scrubSnapshots(ctx context.Context) (failures error) {
	stored, err := c.listSnapshots(ctx)
	if err != nil {
		return err
	}
	limiter := diskio.NewByteLimiter(storageScrubBytesPerSecond)
	for index, id := range stored {
		if index > 0 && id.Height > 0 {
			continue
		}
		hash := sha256.New()
		err := c.storage.ReadSnapshot(ctx, id, func(object io.Reader) error {
			err := ledger.VerifySnapshot(io.TeeReader(diskio.LimitReader(ctx, object, limiter), hash), c.options.Genesis)
			if ctx.Err() != nil {
				return nil
			}
			return err
		})
		isSigned := true
		if err == nil && id.Height > 0 {
			isSigned, err = c.storage.IsSnapshotSigned(ctx, id, hash.Sum(nil), c.verifier)
		}
		if errors.Is(err, coldstore.ErrCorrupt) {
			c.options.Logger.Error("uploading a snapshot again", "error", err)
			err = c.replaceSnapshot(ctx, id)
		} else if err == nil && !isSigned {
			// An earlier release has uploaded it, or it is forged.
			c.options.Logger.Warn("uploading a snapshot, because the newest is not signed", "block", id.Height)
			err = c.replaceSnapshot(ctx, id)
		}
		if !errors.Is(err, coldstore.ErrAbsent) {
			failures = errors.Join(failures, err)
		}
	}
	return failures
}

// replaceSnapshot uploads the local snapshot that takes the part of corrupt.
func (c *coldHistory) replaceSnapshot(ctx context.Context, corrupt coldstore.SnapshotID) error {
	if corrupt.Height == 0 {
		limitWriter := func(output io.Writer) io.Writer { return c.load.LimitCopy(ctx, output) }
		return c.storage.PutSnapshot(ctx, c.options.GenesisAccountsFile, limitWriter)
	}
	seal, err := c.state.ReadSnapshotSeal()
	if err != nil {
		return err
	}
	// Otherwise each pass would upload an older snapshot, which replaces nothing.
	if corrupt.Compare(coldstore.SnapshotID{Generation: chain.GetGeneration(seal.Epoch), Height: seal.Block}) > 0 {
		return fmt.Errorf("the newest local snapshot is of block %d, expected at least %d", seal.Block, corrupt.Height)
	}
	if c.listPendingBlocks().Covers(seal.Block, seal.Block) {
		return fmt.Errorf("block %d of the newest snapshot is not uploaded yet", seal.Block)
	}
	return c.putSignedSnapshot(ctx, seal)
}
