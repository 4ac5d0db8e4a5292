package history

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// maxUnusedBufferBytes bounds the memory that a writer keeps after a burst of large blocks, unless blocks of a third of that size follow.
const maxUnusedBufferBytes = 16 << 20

// BlockWriter appends to one block file at a time. One goroutine uses it; a Blocks may have several.
// Its methods block while the disk is full.
type BlockWriter struct {
	blocks *Blocks
	buffer bytes.Buffer
	write  func(file *os.File, data []byte, offset int64) error
	// chunkBytes is the size of the chunks of write.
	chunkBytes int
	// file is nil between files. source is listed in blocks from the first Commit on.
	file    *os.File
	source  *blockFile
	offsets []int64
	end     int64
}

// NewWriter returns a writer that starts new files.
func (b *Blocks) NewWriter() *BlockWriter {
	return &BlockWriter{blocks: b, write: b.disk.WriteSmoothly, chunkBytes: diskio.ChunkBytes}
}

// NewBulkWriter is NewWriter with diskio.WriteInBulk.
func (b *Blocks) NewBulkWriter() *BlockWriter {
	return &BlockWriter{blocks: b, write: b.disk.WriteInBulk, chunkBytes: diskio.BulkChunkBytes}
}

// Append writes block, to a new file unless it follows the previous one. Commit makes it readable.
func (w *BlockWriter) Append(ctx context.Context, block *chain.Block) error {
	return w.AppendAtPace(ctx, block, func(float64) {})
}

// AppendAtPace is Append with a call of pace before each chunk.
func (w *BlockWriter) AppendAtPace(ctx context.Context, block *chain.Block, pace Pace) error {
	if w.file != nil && !w.canContinue(block.Number()) {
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
		record := w.buffer.Bytes()
		for start := 0; start < len(record); start += w.chunkBytes {
			pace(float64(start) / float64(len(record)))
			chunk := record[start:min(len(record), start+w.chunkBytes)]
			if err := w.write(w.file, chunk, w.end+int64(start)); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("write block %d: %w", block.Number(), err)
	}
	w.offsets, w.end = append(w.offsets, w.end), w.end+int64(w.buffer.Len())
	if w.buffer.Available() > max(maxUnusedBufferBytes, 2*w.buffer.Len()) {
		w.buffer = bytes.Buffer{}
	}
	return nil
}

// canContinue reports whether block number belongs in the current file. A damaged file ends, so that it can be rewritten.
func (w *BlockWriter) canContinue(number uint64) bool {
	w.blocks.mu.RLock()
	defer w.blocks.mu.RUnlock()
	return number == w.source.blocks.First+uint64(len(w.offsets)) && len(w.offsets) < maxFileBlocks && w.end < maxFileBytes && len(w.source.corrupt) == 0
}

// sync makes the appended blocks durable, with the name of a new file. After a failed sync the kernel counts
// the pages as written, so a second sync proves nothing. The blocks are dropped instead, and with them a new file.
func (w *BlockWriter) sync() error {
	committedCount := len(w.source.offsets)
	err := w.blocks.disk.SyncData(w.file)
	if err == nil && committedCount == 0 {
		err = w.blocks.disk.SyncPath(w.blocks.directory)
	}
	if err == nil {
		return nil
	}
	w.offsets, w.end = w.offsets[:committedCount], w.offsets[committedCount]
	if committedCount > 0 {
		return errors.Join(err, w.file.Truncate(w.end))
	}
	defer w.Close()
	return errors.Join(err, os.Remove(w.file.Name()))
}

// Commit makes the appended blocks durable and adds them to the coverage. If it fails, they must be appended again.
func (w *BlockWriter) Commit() error {
	if w.file == nil || len(w.offsets) == len(w.source.offsets) {
		return nil
	}
	if err := w.sync(); err != nil {
		return err
	}
	isNew := w.source.offsets == nil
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
	// The records are durable, and each attempt writes the table again.
	err := diskio.RetryWhileFull(ctx, w.blocks.logger, func() error { return w.blocks.finishFile(w.source, w.file, w.end) })
	if errors.Is(err, fs.ErrNotExist) {
		w.blocks.logger.Error("the active block file was deleted", "error", err)
		w.blocks.markLost(w.source)
		return nil
	}
	return err
}

// Close releases the current file without finishing it. OpenBlocks finishes it.
func (w *BlockWriter) Close() {
	if w.file != nil {
		_ = w.file.Close()
		w.file = nil
	}
}

func encodeTable(offsets []int64) (table []byte) {
	for _, offset := range offsets {
		table = binary.BigEndian.AppendUint64(table, uint64(offset))
	}
	return table
}

// finishFile writes the table of source at end, and gives the file its final name.
func (b *Blocks) finishFile(source *blockFile, file *os.File, end int64) error {
	table := encodeTable(source.offsets)
	if err := b.disk.WriteAt(file, table, end); err != nil {
		return err
	}
	if err := errors.Join(file.Truncate(end+int64(len(table))), b.disk.Sync(file)); err != nil {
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
	source.name, source.offsets, source.finishedAt = name, nil, time.Now()
	return nil
}
