package history

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
)

func (x *Index) listRuns() []*run {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return slices.Clone(x.mu.runs)
}

func (x *Index) getPath(blocks Range) string {
	return filepath.Join(x.directory, blocks.formatName(runSuffix))
}

// Scrub checks the files on the disk. It takes the corrupt and the unreadable ones out of use, and
// returns their number.
func (x *Index) Scrub(ctx context.Context, pace diskio.Pacer, isDue ScrubFilter) (damagedCount int, _ error) {
	for _, current := range x.listRuns() {
		if current.file == nil || !isDue(current.blocks.First) {
			continue
		}
		file, damage := x.disk.OpenUncached(ctx, x.getPath(current.blocks), pace)
		if damage == nil {
			damage = current.copyVerified(io.Discard, file)
			_ = file.Close()
		} else if !errors.Is(damage, fs.ErrNotExist) {
			return damagedCount, damage
		}
		if ctx.Err() != nil {
			return damagedCount, ctx.Err()
		}
		// A merge deletes its inputs.
		if damage != nil && slices.Contains(x.listRuns(), current) {
			damagedCount++
			if err := x.dropCorruptRun(&runError{current, damage}); err != nil {
				return damagedCount, err
			}
		}
	}
	return damagedCount, nil
}
