package history

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
)

func (b *Blocks) listFiles() []*blockFile {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return slices.Clone(b.mu.files)
}

// ScrubFilter reports whether to check a file. A scrub calls it just before each, with the file's first block, in ascending order.
type ScrubFilter func(key uint64) bool

// AcceptEveryFile is the ScrubFilter of a whole scrub.
func AcceptEveryFile(uint64) bool { return true }

// Scrub checks the records and tables on the disk. A corrupt block leaves the coverage. It returns the number of files with new damage.
func (b *Blocks) Scrub(ctx context.Context, pace diskio.Pacer, isDue ScrubFilter) (damagedCount int, _ error) {
	for _, source := range b.listFiles() {
		if !isDue(source.blocks.First) {
			continue
		}
		isDamaged, err := b.scrubFile(ctx, source, pace)
		if err != nil {
			return damagedCount, err
		}
		if isDamaged {
			damagedCount++
		}
	}
	return damagedCount, nil
}

// scrubFile reports whether source has new damage.
func (b *Blocks) scrubFile(ctx context.Context, source *blockFile, pace diskio.Pacer) (bool, error) {
	// The name changes only under the lock, so a file that is listed and absent is lost.
	b.mu.RLock()
	state, isListed := source.clone(), slices.Contains(b.mu.files, source)
	file, err := b.disk.OpenUncached(ctx, filepath.Join(b.directory, state.name), pace)
	b.mu.RUnlock()
	var corrupt []uint64
	var isTrailerCorrupt bool
	if err == nil {
		corrupt, isTrailerCorrupt = state.findDamage(file, file.Size)
		_ = file.Close()
	} else if errors.Is(err, fs.ErrNotExist) {
		corrupt, _ = state.findDamage(bytes.NewReader(nil), 0)
	} else {
		return false, err
	}
	if ctx.Err() != nil {
		return false, ctx.Err()
	}
	if err == nil && file.Failure != nil && b.options.IsStrict {
		return false, file.Failure
	} else if err == nil && file.Failure != nil {
		// Recheck tells which of them are corrupt.
		b.markUnreadable(source, corrupt...)
	}
	return isListed && b.recordDamage(source, corrupt, isTrailerCorrupt), nil
}

func (f *blockFile) clone() blockFile {
	cloned := *f
	cloned.corrupt = slices.Clone(f.corrupt)
	return cloned
}

// findDamage returns the blocks of f in file that are corrupt and not marked so. It reports
// whether a table or a proof is corrupt.
func (f *blockFile) findDamage(file io.ReaderAt, fileBytes int64) (corrupt []uint64, isTrailerCorrupt bool) {
	// end is the end of the previous record, or -1 if its header is corrupt.
	var end int64
	var offsets []int64
	for number := f.blocks.First; number <= f.blocks.Last; number++ {
		record, err := readBlockRecord(file, fileBytes, end, number)
		if err != nil {
			record, err = locateRecord(file, fileBytes, f.blocks.First, recordOffsets{f.offsets, f.blocks.Last}, number)
		}
		if end = -1; err == nil {
			offsets, end, err = append(offsets, record.offset), record.getEnd(), record.verify()
		}
		if _, isKnown := slices.BinarySearch(f.corrupt, number); err != nil && !isKnown {
			corrupt = append(corrupt, number)
		}
	}
	if f.offsets != nil || len(corrupt)+len(f.corrupt) > 0 {
		return corrupt, false
	}
	// A block file may have the start of a proof section after its table.
	isTrailerCorrupt = !hasBytesAt(file, encodeTable(offsets), end)
	if f.isSealed && !isTrailerCorrupt {
		_, err := segmentReader{file, fileBytes, f.blocks}.readProofSection(offsets, end)
		isTrailerCorrupt = err != nil
	}
	return nil, isTrailerCorrupt
}

// recordDamage marks the result of findDamage, and reports whether any of it is new.
func (b *Blocks) recordDamage(source *blockFile, corrupt []uint64, isTrailerCorrupt bool) bool {
	b.mu.Lock()
	name, isNew := source.name, len(corrupt) > 0 || isTrailerCorrupt && !source.isTrailerCorrupt
	source.isTrailerCorrupt = source.isTrailerCorrupt || isTrailerCorrupt
	b.mu.Unlock()
	if isNew {
		b.markCorrupt(source, corrupt...)
		b.logger.Error("block file is corrupt", "path", filepath.Join(b.directory, name), "corrupt_block_count", len(corrupt))
	}
	return isNew
}
