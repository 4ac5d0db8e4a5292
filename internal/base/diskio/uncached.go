package diskio

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
)

// A Pacer waits after a read of byteCount bytes that took duration.
type Pacer func(ctx context.Context, byteCount int, duration time.Duration) error

// NewPacer returns a Pacer that allows bytesPerSecond, and that keeps the disk busy for at most the fraction
// dutyCycle of the time. So a reader slows down on a slow or busy disk.
func NewPacer(bytesPerSecond int, dutyCycle float64) Pacer {
	return NewVariablePacer(func() int { return bytesPerSecond }, dutyCycle)
}

// maxPacerCredit bounds the reads that follow each other without a pause after a late timer.
const maxPacerCredit = 10 * time.Millisecond

// NewVariablePacer is NewPacer for a rate that changes. A timer can be late by as much as the pause after a chunk
// takes, so the next pauses are that much shorter.
func NewVariablePacer(getBytesPerSecond func() int, dutyCycle float64) Pacer {
	var credit atomic.Int64
	return func(ctx context.Context, byteCount int, duration time.Duration) error {
		transferDuration := time.Duration(byteCount) * time.Second / time.Duration(getBytesPerSecond())
		period := max(transferDuration, time.Duration(float64(duration)/dutyCycle))
		end := time.Now().Add(period - duration - time.Duration(credit.Swap(0)))
		err := ctxtime.Sleep(ctx, time.Until(end))
		credit.Store(int64(min(max(0, time.Since(end)), maxPacerCredit)))
		return err
	}
}

// UncachedFile reads what the disk holds, which may differ from the page cache after a corruption or a failed
// sync. It reads ChunkBytes at a time and keeps the last chunk. One goroutine uses it.
type UncachedFile struct {
	// Size is the size of the file when it was opened.
	Size int64
	// Failure is the error of the first failed read, which was at FailedOffset. It wraps ErrReadFailed.
	Failure      error
	FailedOffset int64

	ctx  context.Context
	file *File
	pace Pacer
	// chunk holds the bytes from chunkOffset on. Its capacity is ChunkBytes.
	chunk       []byte
	chunkOffset int64
}

// OpenUncached opens the file at path. pace may be nil. A read fails with the cause of ctx once that has ended.
func OpenUncached(ctx context.Context, path string, pace Pacer) (*UncachedFile, error) {
	return Disk{}.OpenUncached(ctx, path, pace)
}

// OpenUncached is described at the function of that name.
func (d Disk) OpenUncached(ctx context.Context, path string, pace Pacer) (*UncachedFile, error) {
	file, err := OpenDirect(path, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &UncachedFile{
		Size: info.Size(), ctx: ctx, file: d.WrapFile(file), pace: pace, chunk: AllocateAligned(ChunkBytes)[:0],
	}, nil
}

// ReadAt implements io.ReaderAt.
func (f *UncachedFile) ReadAt(data []byte, offset int64) (count int, _ error) {
	if offset < 0 {
		return 0, io.EOF
	}
	for count < len(data) {
		if offset < f.chunkOffset || offset >= f.chunkOffset+int64(len(f.chunk)) {
			if err := f.readChunk(offset); err != nil {
				return count, err
			}
		}
		copied := copy(data[count:], f.chunk[offset-f.chunkOffset:])
		count, offset = count+copied, offset+int64(copied)
	}
	return count, nil
}

// readChunk replaces the chunk with one that holds the byte at offset.
func (f *UncachedFile) readChunk(offset int64) error {
	if offset >= f.Size {
		return io.EOF
	}
	start := time.Now()
	f.chunkOffset = offset &^ (PageBytes - 1)
	// After a short read, ReadAt continues at an unaligned offset and may fail. The bytes before that are valid.
	count, err := f.file.ReadAt(f.chunk[:ChunkBytes], f.chunkOffset)
	if count == 0 && !errors.Is(err, io.EOF) {
		// A bad sector further on must not make this page unreadable.
		count, err = f.file.ReadAt(f.chunk[:PageBytes], f.chunkOffset)
	}
	f.chunk = f.chunk[:count]
	if f.pace != nil {
		if err := f.pace(f.ctx, count, time.Since(start)); err != nil {
			return err
		}
	}
	if f.chunkOffset+int64(count) > offset {
		return context.Cause(f.ctx)
	}
	if errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: %s has no byte at offset %d of %d", ErrReadFailed, f.file.Name(), offset, f.Size)
	}
	if f.Failure == nil {
		f.Failure, f.FailedOffset = err, offset
	}
	return err
}

// Close closes the file.
func (f *UncachedFile) Close() error { return f.file.Close() }
