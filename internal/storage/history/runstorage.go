package history

import (
	"context"
	"errors"
	"io"
	"path/filepath"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
)

// ErrUnreachable reports a read that has failed, and says nothing about the stored data.
var ErrUnreachable = errors.New("the object storage is unreachable")

// RunFile is one opened file of an index.
type RunFile interface {
	io.ReaderAt
	io.Closer
	Name() string
}

// RunStorage holds the files of one index. It is safe for concurrent use.
type RunStorage interface {
	ListFiles() (names []string, _ error)
	// OpenFile returns a file whose reads wrap ErrUnreachable if they may succeed later.
	OpenFile(name string) (_ RunFile, fileBytes int64, _ error)
	// WriteFile durably replaces a file with at most maxBytes.
	WriteFile(ctx context.Context, name string, maxBytes int64, write func(io.Writer) error) error
	RemoveFiles(names []string) error
	// GetMaxFileBytes bounds the output of the next merge.
	GetMaxFileBytes() (int64, error)
}

// freeSpaceDivisor leaves half of the free space to the other files while a merge writes its output.
const freeSpaceDivisor = 2

// runDirectory is the RunStorage on the local disk.
type runDirectory struct {
	path string
	disk diskio.Disk
}

func (d runDirectory) ListFiles() ([]string, error) { return d.disk.PrepareDirectory(d.path) }

func (d runDirectory) OpenFile(name string) (RunFile, int64, error) {
	return openRunFile(d.disk, filepath.Join(d.path, name))
}

func openRunFile(disk diskio.Disk, path string) (RunFile, int64, error) {
	file, err := disk.Open(path)
	if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, info.Size(), nil
}

func (d runDirectory) WriteFile(_ context.Context, name string, _ int64, write func(io.Writer) error) error {
	return d.disk.WriteFile(filepath.Join(d.path, name), write)
}

func (d runDirectory) RemoveFiles(names []string) error { return removeFiles(d.path, names) }

func (d runDirectory) GetMaxFileBytes() (int64, error) {
	freeBytes, err := diskio.GetFreeBytes(d.path)
	return freeBytes / freeSpaceDivisor, err
}
