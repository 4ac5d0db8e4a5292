package statefiles

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
)

// verifyFile returns what verify finds on the disk as damage, which is fs.ErrNotExist for a missing file.
func (s *Files) verifyFile(
	ctx context.Context, path string, pace diskio.Pacer, verify func(io.Reader, *chain.Genesis) error,
) (damage, _ error) {
	file, damage := diskio.OpenUncached(ctx, path, pace)
	if damage == nil {
		damage = verify(io.NewSectionReader(file, 0, file.Size), s.options.Genesis)
		_ = file.Close()
	} else if !errors.Is(damage, fs.ErrNotExist) {
		return nil, damage
	}
	return damage, ctx.Err()
}

// ScrubSnapshots sets each corrupt snapshot aside, deletes each corrupt delta, and then saves a new snapshot.
func (s *Files) ScrubSnapshots(ctx context.Context, source archiveapi.SnapshotSource, pace diskio.Pacer) (int, error) {
	damagedCount, err := s.scrubDeltas(ctx, pace)
	if err != nil {
		return damagedCount, err
	}
	for _, snapshot := range *s.snapshots.files.Load() {
		path := s.snapshots.getPath(snapshot.height)
		damage, err := s.verifyFile(ctx, path, pace, ledger.VerifySnapshot)
		if err != nil {
			return damagedCount, err
		}
		// A newer snapshot may have displaced this one.
		if damage != nil && slices.Contains(*s.snapshots.files.Load(), snapshot) {
			damagedCount++
			s.options.Logger.Error("snapshot is corrupt; renaming it", "path", path+unusableSuffix, "error", damage)
			if err := s.snapshots.setAside(snapshot.height); err != nil {
				return damagedCount, err
			}
		}
	}
	if damagedCount > 0 {
		return damagedCount, s.SaveSnapshot(ctx, source)
	}
	return 0, nil
}
