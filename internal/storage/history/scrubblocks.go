package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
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
	file, err := diskio.OpenUncached(ctx, filepath.Join(b.directory, state.name), pace)
	b.mu.RUnlock()
	var corrupt []uint64
	var isTableCorrupt bool
	if err == nil {
		_, corrupt, isTableCorrupt = state.findDamage(file, file.Size)
		_ = file.Close()
	} else if errors.Is(err, fs.ErrNotExist) {
		_, corrupt, _ = state.findDamage(bytes.NewReader(nil), 0)
	} else {
		return false, err
	}
	if ctx.Err() != nil {
		return false, ctx.Err()
	}
	return isListed && b.recordDamage(source, corrupt, isTableCorrupt), nil
}

func (f *blockFile) clone() blockFile {
	cloned := *f
	cloned.corrupt = slices.Clone(f.corrupt)
	return cloned
}

// findDamage returns the intact records of f in file, and the blocks that are corrupt and not marked so. It reports whether the table is corrupt.
func (f *blockFile) findDamage(file io.ReaderAt, fileBytes int64) (intact []*blockRecord, corrupt []uint64, isTableCorrupt bool) {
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
		} else if !isKnown {
			intact = append(intact, record)
		}
	}
	if f.offsets != nil || len(corrupt)+len(f.corrupt) > 0 {
		return intact, corrupt, false
	}
	expected := encodeTable(offsets)
	actual := make([]byte, len(expected))
	return intact, nil, end+int64(len(actual)) != fileBytes || readAt(file, actual, end) != nil || !bytes.Equal(actual, expected)
}

// recordDamage marks the result of findDamage, and reports whether any of it is new.
func (b *Blocks) recordDamage(source *blockFile, corrupt []uint64, isTableCorrupt bool) bool {
	b.mu.Lock()
	name, isNew := source.name, len(corrupt) > 0 || isTableCorrupt && !source.isTableCorrupt
	source.isTableCorrupt = source.isTableCorrupt || isTableCorrupt
	b.mu.Unlock()
	if isNew {
		b.markCorrupt(source, corrupt...)
		b.logger.Error("block file is corrupt", "path", filepath.Join(b.directory, name), "corrupt_block_count", len(corrupt))
	}
	return isNew
}

// RewriteDamagedFiles replaces each finished file with damage, once all its blocks are readable from it or from
// another file. The lists of corrupt blocks are in memory only, so a restart would count such a file as intact.
// It must not run concurrently with itself or VisitFiles.
func (b *Blocks) RewriteDamagedFiles(ctx context.Context, limitWriter func(io.Writer) io.Writer) (err error) {
	var damaged []*blockFile
	b.mu.RLock()
	for _, source := range b.mu.files {
		if source.offsets == nil && (source.isTableCorrupt || len(source.corrupt) > 0) && b.GetCoverage().Covers(source.blocks.First, source.blocks.Last) {
			damaged = append(damaged, source)
		}
	}
	b.mu.RUnlock()
	for _, source := range damaged {
		if ctx.Err() == nil {
			err = errors.Join(err, b.rewriteFile(source, limitWriter))
		}
	}
	return err
}

func (b *Blocks) rewriteFile(source *blockFile, limitWriter func(io.Writer) io.Writer) error {
	path := filepath.Join(b.directory, source.name)
	err := diskio.WriteFile(path, func(output io.Writer) error {
		output = limitWriter(output)
		var offsets []int64
		for number, end := source.blocks.First, int64(0); number <= source.blocks.Last; number++ {
			var encoded []byte
			err := b.readRecord(number, func(record *blockRecord) (err error) {
				encoded, err = record.readWhole()
				return err
			})
			if err == nil {
				_, err = output.Write(encoded)
			}
			if err != nil {
				return err
			}
			offsets, end = append(offsets, end), end+int64(len(encoded))
		}
		_, err := output.Write(encodeTable(offsets))
		return err
	})
	if err != nil {
		return fmt.Errorf("rewrite %s: %w", path, err)
	}
	b.logger.Info("repaired a block file", "path", path)

	// The finished files inside the range held the replacements of the corrupt blocks.
	var supersededNames []string
	b.mu.Lock()
	b.mu.files = slices.DeleteFunc(b.mu.files, func(file *blockFile) bool {
		isSuperseded := file.offsets == nil && source.blocks.Contains(file.blocks.First) && source.blocks.Contains(file.blocks.Last)
		if isSuperseded && file.name != source.name {
			supersededNames = append(supersededNames, file.name)
		}
		return isSuperseded
	})
	b.insertFile(&blockFile{blocks: source.blocks, name: source.name})
	b.rebuildCoverage()
	b.mu.Unlock()
	return removeFiles(b.directory, supersededNames)
}
