package history

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
)

// The methods here copy the files of a running store as if no block after last had been added. A chain that restarts
// from such a copy has other blocks at the later heights, so nothing about those heights may be in it.

// FileVisitor receives one file of a copy. write produces its byteCount bytes, and is valid only during the call.
type FileVisitor func(name string, byteCount int64, write func(io.Writer) error) error

// VisitFiles calls visit with finished files of the intact blocks up to last, and returns those blocks. Files may be
// appended to, finished and pruned meanwhile. It checks each file just before, and fails on damage that was not known.
func (b *Blocks) VisitFiles(last uint64, visit FileVisitor) (visited Coverage, _ error) {
	for _, source := range b.listFiles() {
		copied, err := b.visitFile(source, last, visit)
		if err != nil {
			return nil, err
		}
		visited = append(visited, copied...)
	}
	return buildCoverage(visited), nil
}

// visitFile calls visit with one file for each run of consecutive intact blocks of source, up to last.
func (b *Blocks) visitFile(source *blockFile, last uint64, visit FileVisitor) (visited []Range, _ error) {
	b.mu.RLock()
	state, isListed := source.clone(), slices.Contains(b.mu.files, source)
	file, err := os.Open(filepath.Join(b.directory, state.name))
	b.mu.RUnlock()
	if errors.Is(err, fs.ErrNotExist) && (!isListed || len(state.corrupt) > 0) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	records, corrupt, isTableCorrupt := state.findDamage(file, info.Size())
	if b.recordDamage(source, corrupt, isTableCorrupt) {
		return nil, fmt.Errorf("block file %s is %w; try again after its repair", state.name, errCorrupt)
	}
	records = slices.DeleteFunc(records, func(record *blockRecord) bool { return record.number > last })
	for len(records) > 0 {
		start, offsets := records[0].offset, []int64{0}
		for count := 1; count < len(records) && records[count].number == records[count-1].number+1; count++ {
			offsets = append(offsets, records[count].offset-start)
		}
		newest, table := records[len(offsets)-1], encodeTable(offsets)
		blocks, recordBytes := Range{records[0].number, newest.number}, newest.getEnd()-start
		err := visit(blocks.formatName(finishedSuffix), recordBytes+int64(len(table)), func(output io.Writer) error {
			if _, err := io.CopyN(output, io.NewSectionReader(file, start, recordBytes), recordBytes); err != nil {
				return err
			}
			_, err := output.Write(table)
			return err
		})
		if err != nil {
			return nil, err
		}
		visited, records = append(visited, blocks), records[len(offsets):]
	}
	return visited, nil
}

// VisitFiles calls visit with each file that starts below floor at the time of the call, without its items after block last.
func (x *Index) VisitFiles(floor, last uint64, visit FileVisitor) (err error) {
	// A merge may close and delete the files, so all are opened again first.
	var runs []*run
	x.mu.RLock()
	for _, current := range x.mu.runs {
		if current.file != nil && current.blocks.First < floor && current.blocks.First <= last && err == nil {
			var reopened *run
			reopened, err = x.openFile(current.blocks)
			if err == nil {
				runs = append(runs, reopened)
			}
		}
	}
	x.mu.RUnlock()
	for _, current := range runs {
		if err == nil {
			err = x.visitRun(current, last, visit)
		}
		_ = current.file.Close()
	}
	return err
}

func (x *Index) visitRun(input *run, last uint64, visit FileVisitor) error {
	if input.blocks.Last <= last {
		return visit(input.blocks.formatName(runSuffix), input.getFileBytes(), func(output io.Writer) error {
			return input.copyVerified(output, input.file)
		})
	}
	var byteCount int64
	blocks := Range{input.blocks.First, last}
	write := func(output io.Writer) error { return x.writePart(output, input, blocks) }
	err := write(diskio.WriterFunc(func(data []byte) (int, error) {
		byteCount += int64(len(data))
		return len(data), nil
	}))
	if err != nil {
		return err
	}
	return visit(blocks.formatName(runSuffix), byteCount, write)
}

// writePart writes the run file of blocks, which are a part of those of input.
func (x *Index) writePart(output io.Writer, input *run, blocks Range) error {
	if x.isCondensed {
		return condenseRuns(output, []*run{input}, blocks, true)
	}
	writer := newRunWriter(output, blocks, []*run{input})
	var kept []item
	err := mergeItems([]*run{input}, func(items []item) error {
		kept = slices.DeleteFunc(append(kept[:0], items...), func(next item) bool {
			return !blocks.Contains(next.getSlot().Block)
		})
		return writer.add(kept)
	})
	if err != nil {
		return err
	}
	return writer.finish()
}

// VisitFiles calls visit with each file, without the certificates of the blocks after last.
func (c *Certificates) VisitFiles(last uint64, visit FileVisitor) error {
	names, err := c.listFiles(func(blocks Range) bool { return blocks.First <= last })
	if err != nil {
		return err
	}
	for _, name := range names {
		if err := visitPrefix(filepath.Join(c.directory, name), c.mu.RLocker(), c.getPrefixBytes(name, last), visit); err != nil {
			return err
		}
	}
	return nil
}

// VisitFiles calls visit with each file, without the certificates of the blocks after last.
func (f *FinalityFiles) VisitFiles(last uint64, visit FileVisitor) error {
	names, err := f.listFiles(func(blocks Range) bool { return blocks.First <= last })
	if err != nil {
		return err
	}
	lastPath, lastOffset := locateSlot(f.directory, last, finalitySuffix, finalitySlotBytes)
	for _, name := range names {
		path, maxBytes := filepath.Join(f.directory, name), int64(math.MaxInt64)
		if path == lastPath {
			maxBytes = lastOffset + finalitySlotBytes
		}
		if err := visitPrefix(path, &f.writeMutex, maxBytes, visit); err != nil {
			return err
		}
	}
	return nil
}

// visitPrefix calls visit with at most maxBytes of the file at path, which it reads under lock. It skips a file that was pruned.
func visitPrefix(path string, lock sync.Locker, maxBytes int64, visit FileVisitor) error {
	lock.Lock()
	contents, err := os.ReadFile(path)
	lock.Unlock()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	contents = contents[:min(int64(len(contents)), maxBytes)]
	return visit(filepath.Base(path), int64(len(contents)), func(output io.Writer) error {
		_, err := output.Write(contents)
		return err
	})
}
