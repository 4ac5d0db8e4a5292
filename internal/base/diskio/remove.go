package diskio

import (
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"
)

const (
	// A file system that discards freed blocks stalls every write of the disk for about 0.2 ms per MB. So space is freed
	// in steps of truncateStepBytes, at about 400 MB/s. See journal/disk-stalls.md.
	truncateStepBytes = 4 << 20
	truncateStepPause = 8 * time.Millisecond
	// maxPendingRemovalCount bounds the open files whose space is not freed yet. Further ones are freed at once.
	maxPendingRemovalCount = 256
	// minFreeBytesForPacing is the free space below which no removal is delayed.
	minFreeBytesForPacing = 1 << 30
	// A removal waits for the other readers of its file for up to readerTimeout. The last of them then frees it at once.
	readerTimeout     = 10 * time.Minute
	readerCheckPeriod = 100 * time.Millisecond
)

var (
	pendingRemovals = make(chan struct{}, maxPendingRemovalCount)
	// truncateMutex is held for a step and its pause, so that all removals of the process share one rate.
	truncateMutex sync.Mutex
)

// RemoveGradually is os.Remove that frees the space of a large file in the background, in steps. The name is gone when
// it returns. Other links to the file, and other open descriptors, keep all of its contents.
func RemoveGradually(path string) error {
	file := openLargeFile(path)
	err := os.Remove(path)
	if file == nil {
		return err
	}
	if err == nil {
		select {
		case pendingRemovals <- struct{}{}:
			go func() {
				truncateGradually(file)
				_ = file.Close()
				<-pendingRemovals
			}()
			return nil
		default:
		}
	}
	_ = file.Close()
	return err
}

// openLargeFile returns nil unless path is a writable regular file that is worth a gradual removal.
func openLargeFile(path string) *os.File {
	info, err := os.Lstat(path)
	if err != nil || !info.Mode().IsRegular() || info.Size() <= truncateStepBytes || !hasSpareSpace(filepath.Dir(path)) {
		return nil
	}
	file, _ := os.OpenFile(path, os.O_WRONLY, 0) // After an error, os.Remove frees the space.
	return file
}

func hasSpareSpace(directory string) bool {
	freeBytes, err := GetFreeBytes(directory)
	return err == nil && freeBytes >= minFreeBytesForPacing
}

// truncateGradually empties file, whose name has been removed. After any failure it leaves the rest to the last Close.
func truncateGradually(file *os.File) {
	info, err := file.Stat()
	if err != nil || info.Sys().(*syscall.Stat_t).Nlink > 0 {
		return
	}
	directory := filepath.Dir(file.Name())
	// Otherwise a power loss could restore the name of a truncated file.
	if SyncPath(directory) != nil {
		return
	}
	deadline := time.Now().Add(readerTimeout)
	for size := info.Size(); size > 0 && hasSpareSpace(directory); {
		isShared, err := isOpenElsewhere(file)
		if err != nil || isShared && time.Now().After(deadline) {
			return
		}
		if isShared {
			time.Sleep(readerCheckPeriod)
			continue
		}
		size = max(0, size-truncateStepBytes)
		if truncateAndPause(file, size) != nil {
			return
		}
	}
}

func truncateAndPause(file *os.File, size int64) error {
	truncateMutex.Lock()
	defer truncateMutex.Unlock()
	err := file.Truncate(size)
	time.Sleep(truncateStepPause)
	return err
}
