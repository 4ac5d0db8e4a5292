// Package diskio holds the file operations that the stores share: durable creation, retries on a
// full disk, and writes that leave room for the latency-critical users of the same disk.
package diskio

import (
	"context"
	"errors"
	"hash"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
)

// Modes of everything that a node creates.
const (
	FileMode      = 0o600
	DirectoryMode = 0o700
)

const fullDiskRetryInterval = 50 * time.Millisecond

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC-32C of data.
func ComputeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

// NewChecksum returns the incremental form of ComputeChecksum.
func NewChecksum() hash.Hash32 { return crc32.New(castagnoliTable) }

// SyncPath makes the contents of a file, or the entries of a directory, durable.
func SyncPath(path string) error { return Disk{}.SyncPath(path) }

// CreateDirectory durably creates path and its missing parents.
func CreateDirectory(path string) error {
	path = filepath.Clean(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(path)
	if err := CreateDirectory(parent); err != nil {
		return err
	}
	if err := os.Mkdir(path, DirectoryMode); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return SyncPath(parent)
}

// RenameDurably renames a file or directory within one directory, and syncs that directory.
func RenameDurably(oldPath, newPath string) error {
	if err := os.Rename(oldPath, newPath); err != nil {
		return err
	}
	return SyncPath(filepath.Dir(newPath))
}

// IsDiskFull reports whether err means that the file system or the quota has no space.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

type withoutRetryKey struct{}

// WithoutRetry returns a context with which RetryWhileFull returns the first error.
func WithoutRetry(ctx context.Context) context.Context {
	return context.WithValue(ctx, withoutRetryKey{}, true)
}

// RetryWhileFull repeats operation while it fails for lack of space, until ctx ends. It logs one line
// at the first such failure and one at the recovery.
func RetryWhileFull(ctx context.Context, logger *slog.Logger, operation func() error) error {
	err := operation()
	if !IsDiskFull(err) || ctx.Value(withoutRetryKey{}) != nil {
		return err
	}
	logger.Error("disk is full; retrying until space is available", "error", err)
	for IsDiskFull(err) {
		if err := ctxtime.Sleep(ctx, fullDiskRetryInterval); err != nil {
			return err
		}
		err = operation()
	}
	if err == nil {
		logger.Info("disk has space again")
	}
	return err
}
