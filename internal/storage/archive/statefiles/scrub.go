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

// verifyFile returns what verify finds on the disk as damage, which is fs.ErrNotExist for a missing file, and
// diskio.ErrReadFailed for one that it could not read.
func (s *Files) verifyFile(
	ctx context.Context, path string, pace diskio.Pacer, verify func(io.Reader, *chain.Genesis) error,
) (damage, _ error) {
	file, damage := s.options.Disk.OpenUncached(ctx, path, pace)
	if damage == nil {
		damage = verify(io.NewSectionReader(file, 0, file.Size), s.options.Genesis)
		if damage != nil && file.Failure != nil {
			damage = file.Failure
		}
		_ = file.Close()
	} else if !errors.Is(damage, fs.ErrNotExist) {
		return nil, damage
	}
	return damage, ctx.Err()
}

// ScrubSnapshots sets each corrupt snapshot aside, deletes each corrupt delta, and then saves a new snapshot. An
// unreadable snapshot stays until new ones have displaced it.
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
		if damage == nil || !slices.Contains(*s.snapshots.files.Load(), snapshot) {
			continue
		}
		damagedCount++
		if errors.Is(damage, diskio.ErrReadFailed) {
			s.options.Logger.Error("snapshot is unreadable; it is kept", "path", path, "error", damage)
			continue
		}
		s.options.Logger.Error("snapshot is corrupt; renaming it", "path", path+unusableSuffix, "error", damage)
		if err := s.snapshots.setAside(snapshot.height); err != nil {
			return damagedCount, err
		}
	}
	if damagedCount > 0 {
		return damagedCount, s.SaveSnapshot(ctx, source)
	}
	return 0, nil
}
