//go:build !linux

package diskio

import (
	"errors"
	"os"
	"syscall"
)

// writeBack leaves the dirty pages to the next sync.
func writeBack(*os.File, int64, int64) error { return nil }

// SyncData makes file durable. On macOS, os.File.Sync uses F_FULLFSYNC, which also flushes the disk's cache.
func SyncData(file *os.File) error { return file.Sync() }

// Allocate returns errors.ErrUnsupported, because there is no fallocate.
func Allocate(*os.File, int64) error { return errors.ErrUnsupported }

// OpenDirect is os.OpenFile, because there is no O_DIRECT.
func OpenDirect(path string, flags int) (*os.File, error) { return os.OpenFile(path, flags, FileMode) }

func isLikelyCached(*os.File, int64) bool { return true }

// dropCache does nothing, because there is no posix_fadvise.
func dropCache(*os.File, int64, int64) {}

var unreadableErrnos = []syscall.Errno{syscall.EIO, syscall.ENODATA, syscall.EILSEQ}

// isOpenElsewhere returns errors.ErrUnsupported, because there are no leases.
func isOpenElsewhere(*os.File) (bool, error) { return false, errors.ErrUnsupported }
