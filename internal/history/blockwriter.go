package history

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/diskio"
)

// maxUnusedBufferBytes bounds the memory that a writer keeps after a burst of large blocks.
const maxUnusedBufferBytes = 16 << 20

// BlockWriter appends to one block file at a time. One goroutine uses it; a Blocks may have several.
// Its methods block while the disk is full.
type BlockWriter struct {
	blocks *Blocks
	buffer bytes.Buffer
	// file is nil between files. source is listed in blocks from the first Commit on.
	file    *os.File
	source  *blockFile
	offsets []int64
	end     int64
}

// NewWriter returns a writer that starts new files.
func (b *Blocks) NewWriter() *BlockWriter { return &BlockWriter{blocks: b} }

// Append writes block, to a new file unless it follows the previous one. Commit makes it readable.
func (w *BlockWriter) Append(ctx context.Context, block *chain.Block) error {
	if w.file != nil && (block.Number() != w.source.blocks.First+uint64(len(w.offsets)) || len(w.offsets) == maxFileBlocks || w.end >= maxFileBytes) {
		if err := w.Finish(ctx); err != nil {
			return err
		}
	}
	if err := encodeBlockRecord(&w.buffer, block); err != nil {
		return err
	}
	err := diskio.RetryWhileFull(ctx, w.blocks.logger, func() error {
		if w.file == nil {
			file, err := os.CreateTemp(w.blocks.directory, fmt.Sprintf(activeNameFormat, block.Number()))
			if err != nil {
				return err
			}
			w.file, w.offsets, w.end = file, nil, 0
			w.source = &blockFile{blocks: Range{First: block.Number()}, name: filepath.Base(file.Name())}
		}
		return diskio.WriteSmoothly(w.file, w.buffer.Bytes(), w.end)
	})
	if err != nil {
		return fmt.Errorf("write block %d: %w", block.Number(), err)
	}
	w.offsets, w.end = append(w.offsets, w.end), w.end+int64(w.buffer.Len())
	if w.buffer.Available() > maxUnusedBufferBytes {
		w.buffer = bytes.Buffer{}
	}
	return nil
}

// Commit makes the appended blocks durable and adds them to the coverage.
func (w *BlockWriter) Commit() error {
	if w.file == nil || len(w.offsets) == len(w.source.offsets) {
		return nil
	}
	if err := diskio.SyncData(w.file); err != nil {
		return err
	}
	isNew := w.source.offsets == nil
	if isNew {
		if err := diskio.SyncPath(w.blocks.directory); err != nil {
			return err
		}
	}
	added := Range{w.source.blocks.First + uint64(len(w.source.offsets)), w.source.blocks.First + uint64(len(w.offsets)) - 1}
	w.blocks.mu.Lock()
	defer w.blocks.mu.Unlock()
	w.source.blocks.Last, w.source.offsets = added.Last, w.offsets
	if isNew {
		w.blocks.insertFile(w.source)
	}
	w.blocks.coverage.Store(new(buildCoverage(append(slices.Clone(w.blocks.GetCoverage()), added))))
	return nil
}

// Finish commits the current file, if there is one, adds its table and closes it.
func (w *BlockWriter) Finish(ctx context.Context) error {
	if w.file == nil {
		return nil
	}
	defer w.Close()
	if len(w.offsets) == 0 {
		return os.Remove(w.file.Name())
	}
	if err := w.Commit(); err != nil {
		return err
	}
	return diskio.RetryWhileFull(ctx, w.blocks.logger, func() error { return w.blocks.finishFile(w.source, w.file, w.end) })
}

// Close releases the current file without finishing it. OpenBlocks finishes it.
func (w *BlockWriter) Close() {
	if w.file != nil {
		_ = w.file.Close()
		w.file = nil
	}
}

// finishFile writes the table of source at end, and gives the file its final name.
func (b *Blocks) finishFile(source *blockFile, file *os.File, end int64) error {
	var table []byte
	for _, offset := range source.offsets {
		table = binary.BigEndian.AppendUint64(table, uint64(offset))
	}
	if _, err := file.WriteAt(table, end); err != nil {
		return err
	}
	if err := errors.Join(file.Truncate(end+int64(len(table))), file.Sync()); err != nil {
		return err
	}
	// After a crash the file has either name, and both are valid.
	name := source.blocks.formatName(finishedSuffix)
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := os.Rename(file.Name(), filepath.Join(b.directory, name)); err != nil {
		return err
	}
	b.mu.files = slices.DeleteFunc(b.mu.files, func(replaced *blockFile) bool { return replaced.name == name })
	source.name, source.offsets = name, nil
	return nil
}

// recoverFile finishes a file that was being written, without its torn records at the end.
func (b *Blocks) recoverFile(name string, first uint64) error {
	file, err := os.OpenFile(filepath.Join(b.directory, name), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if err := checkBlockFormat(file); err != nil {
		return err
	}
	records := scanBlockRecords(file, info.Size(), first)
	for len(records) > 0 && !isRecordIntact(records[len(records)-1]) {
		records = records[:len(records)-1]
	}
	if len(records) == 0 {
		return os.Remove(file.Name())
	}
	source := &blockFile{blocks: Range{first, first + uint64(len(records)) - 1}, name: name}
	for _, record := range records {
		source.offsets = append(source.offsets, record.offset)
	}
	b.insertFile(source)
	if err := file.Sync(); err != nil {
		return err
	}
	// On a full disk the file stays readable through its offsets in memory.
	if err := b.finishFile(source, file, records[len(records)-1].getEnd()); !diskio.IsDiskFull(err) {
		return err
	}
	return nil
}

func isRecordIntact(record *blockRecord) bool {
	_, directoryErr := record.readDirectory()
	_, bodyErr := record.readBody()
	return directoryErr == nil && bodyErr == nil
}
