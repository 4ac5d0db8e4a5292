package statefiles

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
)

// ScrubSnapshots sets each corrupt snapshot aside, and saves a new one.
func (s *Files) ScrubSnapshots(ctx context.Context, source archiveapi.SnapshotSource, pace diskio.Pacer) (damagedCount int, _ error) {
	for _, snapshot := range *s.snapshots.files.Load() {
		path := s.snapshots.getPath(snapshot.height)
		file, damage := diskio.OpenUncached(ctx, path, pace)
		if damage == nil {
			damage = ledger.VerifySnapshot(io.NewSectionReader(file, 0, file.Size), s.options.Genesis)
			_ = file.Close()
		} else if !errors.Is(damage, fs.ErrNotExist) {
			return damagedCount, damage
		}
		if ctx.Err() != nil {
			return damagedCount, ctx.Err()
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
