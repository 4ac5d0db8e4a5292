package diskio

import (
	"errors"
	"fmt"
	"io"
	"os"
)

// ErrReadFailed reports that the disk has not supplied the stored bytes. They may be intact, so the caller must keep
// the file.
var ErrReadFailed = errors.New("read failed")

// File is an open file whose ReadAt wraps ErrReadFailed in every error but io.EOF.
type File struct {
	*os.File
	device Device
}

// Open is os.Open.
func (d Disk) Open(path string) (*File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	return d.WrapFile(file), nil
}

// WrapFile returns file with its reads through d.
func (d Disk) WrapFile(file *os.File) *File { return &File{file, d.Device} }

// ReadAt implements io.ReaderAt.
func (f *File) ReadAt(data []byte, offset int64) (count int, err error) {
	if f.device != nil {
		err = f.device.CheckRead(f.File, offset, len(data))
	}
	if err == nil {
		count, err = f.File.ReadAt(data, offset)
	}
	return count, markFailedRead(err)
}

func markFailedRead(err error) error {
	if err == nil || errors.Is(err, io.EOF) || errors.Is(err, ErrReadFailed) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrReadFailed, err)
}

// TrackedReader tells a failed read from corruption, for a parser that reports both alike.
type TrackedReader struct {
	Reader io.Reader
	// Failure is the last error of Reader other than io.EOF. It wraps ErrReadFailed.
	Failure error
}

func (r *TrackedReader) Read(data []byte) (int, error) {
	count, err := r.Reader.Read(data)
	if err != nil && !errors.Is(err, io.EOF) {
		r.Failure = markFailedRead(err)
	}
	return count, err
}

// Classify returns Failure in place of the error of a parser, if there are both.
func (r *TrackedReader) Classify(parseErr error) error {
	if parseErr != nil && r.Failure != nil {
		return r.Failure
	}
	return parseErr
}
