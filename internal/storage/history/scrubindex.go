package history

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
)

// verify checks every page and the footer of the copy of r in file.
func (r *run) verify(file io.ReaderAt) error {
	buffer := make([]byte, mergeReadPages*diskio.PageBytes)
	for index := int64(0); index < r.getPageCount(); index += mergeReadPages {
		if err := r.readPagesFrom(file, buffer[:min(mergeReadPages, r.getPageCount()-index)*diskio.PageBytes], index); err != nil {
			return err
		}
	}
	expected := encodeFooter(r.blocks, r.itemCount)
	if actual := buffer[:len(expected)]; readAt(file, actual, r.getPageCount()*diskio.PageBytes) != nil || !slices.Equal(actual, expected) {
		return &runError{r, fmt.Errorf("%w: footer", errCorrupt)}
	}
	return nil
}

func (x *Index) listRuns() []*run {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return slices.Clone(x.mu.runs)
}

func (x *Index) getPath(blocks Range) string {
	return filepath.Join(x.directory, blocks.formatName(runSuffix))
}

// Scrub checks every file on the disk. It deletes those that are corrupt, and returns their number.
func (x *Index) Scrub(ctx context.Context, pace diskio.Pacer) (damagedCount int, _ error) {
	for _, current := range x.listRuns() {
		if current.file == nil {
			continue
		}
		file, damage := diskio.OpenUncached(ctx, x.getPath(current.blocks), pace)
		if damage == nil {
			damage = current.verify(file)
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

// VisitFiles checks each file that starts below floor at the time of the call, and calls visit with it.
func (x *Index) VisitFiles(floor uint64, visit func(name string, file *os.File) error) (err error) {
	// A merge may delete the files, so all are opened first.
	files := map[*run]*os.File{}
	x.mu.RLock()
	for _, current := range x.mu.runs {
		if current.file != nil && current.blocks.First < floor && err == nil {
			files[current], err = os.Open(x.getPath(current.blocks))
		}
	}
	x.mu.RUnlock()
	for current, file := range files {
		if err == nil {
			err = current.verify(file)
		}
		if err == nil {
			err = visit(filepath.Base(file.Name()), file)
		}
		_ = file.Close()
	}
	return err
}
