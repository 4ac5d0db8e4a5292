// Package notefile keeps one small record in memory that outlives the process, and that no copy or rollback of a disk includes.
package notefile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
)

const (
	// Directory is the memory-backed file system of Linux.
	Directory = "/dev/shm"
	// FormatVersion is the first byte of the file. The length of the record (1), the record and a checksum (4) follow.
	FormatVersion = 1

	headerBytes   = 2
	checksumBytes = 4
)

// File is an open note.
type File struct {
	file   *os.File
	buffer []byte
}

// GetPath returns the path in Directory of this user's file with that name.
func GetPath(name string) string {
	return filepath.Join(Directory, fmt.Sprintf("zanzibar-%d-%s", os.Geteuid(), name))
}

// Open creates the file at path if it is missing. It returns the record in it, or nil if there is no whole one.
func Open(path string) (*File, []byte, error) {
	file, contents, err := OpenPrivate(path, os.O_CREATE)
	if err != nil {
		return nil, nil, err
	}
	return &File{file: file}, decodeRecord(contents), nil
}

// OpenPrivate opens the file at path for reading and writing, with the additional flags, and returns its contents.
// All users can create files in Directory, so it refuses a file that another user can write.
func OpenPrivate(path string, flags int) (*os.File, []byte, error) {
	file, err := os.OpenFile(path, os.O_RDWR|syscall.O_NOFOLLOW|flags, 0o600)
	if err != nil {
		return nil, nil, err
	}
	contents, err := readOwnFile(file)
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return file, contents, nil
}

func readOwnFile(file *os.File) ([]byte, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if owner := info.Sys().(*syscall.Stat_t).Uid; int(owner) != os.Geteuid() || info.Mode() != 0o600 {
		return nil, fmt.Errorf("%s has owner %d and mode %s, expected a regular file with owner %d and mode 0600", file.Name(), owner, info.Mode(), os.Geteuid())
	}
	return io.ReadAll(file)
}

func decodeRecord(contents []byte) []byte {
	if len(contents) < headerBytes || contents[0] != FormatVersion {
		return nil
	}
	end := headerBytes + int(contents[1])
	if len(contents) < end+checksumBytes || binary.BigEndian.Uint32(contents[end:]) != diskio.ComputeChecksum(contents[:end]) {
		return nil
	}
	return contents[headerBytes:end]
}

// Write replaces the record, which has at most 255 bytes, with one system call.
func (f *File) Write(record []byte) error {
	f.buffer = append(append(f.buffer[:0], FormatVersion, byte(len(record))), record...)
	f.buffer = binary.BigEndian.AppendUint32(f.buffer, diskio.ComputeChecksum(f.buffer))
	_, err := f.file.WriteAt(f.buffer, 0)
	return err
}

// Close leaves the file for the next process.
func (f *File) Close() error { return f.file.Close() }
