//go:build !linux

package diskio

import "os"

// writeBack leaves the writeback to the kernel: only Linux can start it for a range.
func writeBack(*os.File, int64, int64) error { return nil }

// SyncData makes the data of file durable.
func SyncData(file *os.File) error { return file.Sync() }

// OpenDirect is os.OpenFile. Only the Linux version bypasses the page cache.
func OpenDirect(path string, flags int) (*os.File, error) { return os.OpenFile(path, flags, FileMode) }
