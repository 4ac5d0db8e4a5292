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

const temporarySuffix = ".tmp"

// WriteSmoothly writes data at offset in chunks, and waits for the writeback of each chunk before it
// starts the next. A later fsync then has little to do. The data is not durable until that fsync.
func WriteSmoothly(file *os.File, data []byte, offset int64) error {
	for len(data) > 0 {
		chunk := data[:min(len(data), ChunkBytes)]
		if _, err := file.WriteAt(chunk, offset); err != nil {
			return err
		}
		if err := writeBack(file, offset, int64(len(chunk))); err != nil {
			return err
		}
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

// PendingFile is written smoothly under a temporary name, and appears whole or not at all.
type PendingFile struct {
	file   *os.File
	buffer []byte
	offset int64
}

// CreatePendingFile starts a file in directory. The caller must call Discard.
func CreatePendingFile(directory string) (*PendingFile, error) {
	file, err := os.CreateTemp(directory, "*"+temporarySuffix)
	if err != nil {
		return nil, err
	}
	return &PendingFile{file: file, buffer: make([]byte, 0, ChunkBytes)}, nil
}

func (p *PendingFile) Write(data []byte) (int, error) {
	written := 0
	for written < len(data) {
		count := copy(p.buffer[len(p.buffer):cap(p.buffer)], data[written:])
		p.buffer, written = p.buffer[:len(p.buffer)+count], written+count
		if len(p.buffer) == cap(p.buffer) {
			if err := p.flush(); err != nil {
				return written, err
			}
		}
	}
	return written, nil
}

func (p *PendingFile) flush() error {
	if err := WriteSmoothly(p.file, p.buffer, p.offset); err != nil {
		return err
	}
	p.offset, p.buffer = p.offset+int64(len(p.buffer)), p.buffer[:0]
	return nil
}

// Flush makes what was written readable at the path that it returns, until Commit or Discard. It is not durable.
func (p *PendingFile) Flush() (path string, _ error) { return p.file.Name(), p.flush() }

// Commit makes the file durable under name, in the directory that it was created in.
func (p *PendingFile) Commit(name string) error {
	if err := p.flush(); err != nil {
		return err
	}
	if err := p.file.Sync(); err != nil {
		return err
	}
	return RenameDurably(p.file.Name(), filepath.Join(filepath.Dir(p.file.Name()), name))
}

// Discard closes the file, and removes it unless it was committed.
func (p *PendingFile) Discard() {
	_ = p.file.Close()
	_ = os.Remove(p.file.Name())
}

// WriteFile atomically and durably replaces the file at path with what write produces.
func WriteFile(path string, write func(io.Writer) error) error {
	file, err := CreatePendingFile(filepath.Dir(path))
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
func PrepareDirectory(directory string) ([]string, error) {
	if err := CreateDirectory(directory); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	var names []string
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), temporarySuffix) {
			err = errors.Join(err, os.Remove(filepath.Join(directory, entry.Name())))
		} else {
			names = append(names, entry.Name())
		}
	}
	return names, errors.Join(err, SyncPath(directory))
}
