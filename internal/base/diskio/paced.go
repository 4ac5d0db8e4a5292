package diskio

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/time/rate"
)

// ChunkBytes bounds the data that a background writer has in the disk's queue at one time.
const ChunkBytes = 256 << 10

// BulkChunkBytes is the size of a read or write that reaches the disk's bandwidth.
const BulkChunkBytes = 2 << 20

// TemporarySuffix ends the name of a file that PrepareDirectory deletes.
const TemporarySuffix = ".tmp"

// WriteSmoothly writes data at offset in chunks, and waits for the writeback of each chunk before it
// starts the next. A later fsync then has little to do. The data is not durable until that fsync.
func (d Disk) WriteSmoothly(file *os.File, data []byte, offset int64) error {
	return d.writeChunks(file, data, offset, ChunkBytes, func(*os.File, int64, int64) {})
}

// WriteInBulk is WriteSmoothly for a disk on which nothing urgent waits, and data that will not be read soon.
// It writes larger chunks, and leaves none in the page cache.
func (d Disk) WriteInBulk(file *os.File, data []byte, offset int64) error {
	return d.writeChunks(file, data, offset, BulkChunkBytes, dropCache)
}

func (d Disk) writeChunks(
	file *os.File, data []byte, offset int64, chunkBytes int, finishChunk func(file *os.File, offset, length int64),
) error {
	for len(data) > 0 {
		chunk := data[:min(len(data), chunkBytes)]
		if err := d.WriteAt(file, chunk, offset); err != nil {
			return err
		}
		if err := writeBack(file, offset, int64(len(chunk))); err != nil {
			return err
		}
		finishChunk(file, offset, int64(len(chunk)))
		data, offset = data[len(chunk):], offset+int64(len(chunk))
	}
	return nil
}

// NewByteLimiter returns a limiter for LimitWriter and LimitReader.
func NewByteLimiter(bytesPerSecond int) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(bytesPerSecond), max(ChunkBytes, bytesPerSecond/100))
}

// WriterFunc adapts a function to io.Writer.
type WriterFunc func(data []byte) (int, error)

func (f WriterFunc) Write(data []byte) (int, error) { return f(data) }

// LimitWriter returns a writer that passes data to writer in chunks, at the rate of limiter.
func LimitWriter(ctx context.Context, writer io.Writer, limiter *rate.Limiter) io.Writer {
	return WriterFunc(func(data []byte) (int, error) {
		written := 0
		for written < len(data) {
			chunk := data[written:min(len(data), written+ChunkBytes)]
			if err := limiter.WaitN(ctx, len(chunk)); err != nil {
				return written, err
			}
			count, err := writer.Write(chunk)
			if written += count; err != nil {
				return written, err
			}
		}
		return written, nil
	})
}

type readerFunc func(buffer []byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

// LimitReader returns a reader that reads from reader in chunks, at the rate of limiter.
func LimitReader(ctx context.Context, reader io.Reader, limiter *rate.Limiter) io.Reader {
	return readerFunc(func(buffer []byte) (int, error) {
		chunk := buffer[:min(len(buffer), ChunkBytes)]
		if err := limiter.WaitN(ctx, len(chunk)); err != nil {
			return 0, err
		}
		return reader.Read(chunk)
	})
}

// WriteFile atomically and durably replaces the file at path with what write produces.
func WriteFile(path string, write func(io.Writer) error) error { return Disk{}.WriteFile(path, write) }

// WriteFile atomically and durably replaces the file at path with what write produces.
func (d Disk) WriteFile(path string, write func(io.Writer) error) error {
	file, err := d.CreatePendingFile(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer file.Discard()
	if err := write(file); err != nil {
		return err
	}
	return file.Commit(filepath.Base(path))
}

// PrepareDirectory creates directory if it is missing, removes the pending files that a crash left in
// it, makes its entries durable, and returns their names in order.
func PrepareDirectory(directory string) ([]string, error) { return Disk{}.PrepareDirectory(directory) }

// PrepareDirectory is described at the function of that name.
func (d Disk) PrepareDirectory(directory string) ([]string, error) {
	if err := CreateDirectory(directory); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	var names []string
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), TemporarySuffix) {
			err = errors.Join(err, os.Remove(filepath.Join(directory, entry.Name())))
		} else {
			names = append(names, entry.Name())
		}
	}
	return names, errors.Join(err, d.SyncPath(directory))
}
