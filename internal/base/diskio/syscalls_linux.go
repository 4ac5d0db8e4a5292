package diskio

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// writeBack sends a range of dirty pages to the disk and waits. It flushes neither the disk's cache
// nor the metadata. It consumes a writeback error, which a later fsync would not report again.
func writeBack(file *os.File, offset, length int64) error {
	err := retryOnInterrupt(func() error {
		return unix.SyncFileRange(int(file.Fd()), offset, length, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	})
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return os.NewSyscallError("sync_file_range", err)
}

// SyncData makes the data of file durable, with the metadata that is needed to read it.
func SyncData(file *os.File) error {
	return os.NewSyscallError("fdatasync", retryOnInterrupt(func() error { return unix.Fdatasync(int(file.Fd())) }))
}

// OpenDirect is os.OpenFile that bypasses the page cache if the file system can. Buffers, offsets
// and lengths must be multiples of PageBytes.
func OpenDirect(path string, flags int) (*os.File, error) {
	file, err := os.OpenFile(path, flags|unix.O_DIRECT, FileMode)
	if errors.Is(err, unix.EINVAL) {
		return os.OpenFile(path, flags, FileMode)
	}
	return file, err
}

func retryOnInterrupt(call func() error) error {
	for {
		if err := call(); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

// isLikelyCached reports whether the page cache holds most of a file. Kernels before 6.5 cannot tell, and count as yes.
func isLikelyCached(file *os.File, size int64) bool {
	var counts unix.Cachestat_t
	return unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &counts, 0) != nil || int64(counts.Cache)*int64(os.Getpagesize()) > size/2
}

// dropCache frees the clean cached pages of a range of file. A writer that calls it reuses the same few pages.
func dropCache(file *os.File, offset, length int64) {
	_ = unix.Fadvise(int(file.Fd()), offset, length, unix.FADV_DONTNEED) // It is only advice.
}

// unreadableErrnos has what a direct read reports for a failed request: a medium error (ENODATA), a failed integrity
// check (EILSEQ), and a failure of the device or its link. A file system reports corrupt metadata with the last two.
var unreadableErrnos = []syscall.Errno{
	syscall.EIO, syscall.ENODATA, syscall.EILSEQ, syscall.EREMOTEIO, syscall.ENOLINK, syscall.ETIMEDOUT,
	syscall.EBADMSG, syscall.EUCLEAN,
}

// fallocate is replaced in tests.
var fallocate = unix.Fallocate

// Allocate extends file to size bytes that read as zeros and have their space reserved, without writing them.
func Allocate(file *os.File, size int64) error {
	err := retryOnInterrupt(func() error { return fallocate(int(file.Fd()), 0, 0, size) })
	return os.NewSyscallError("fallocate", err)
}

// isOpenElsewhere reports whether any process has opened or mapped file separately. The kernel grants a write lease only
// if none has.
func isOpenElsewhere(file *os.File) (bool, error) {
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
	if errors.Is(err, unix.EAGAIN) {
		return true, nil
	}
	if err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	}
	return false, os.NewSyscallError("fcntl", err)
}
