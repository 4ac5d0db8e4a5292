package diskio

import (
	"errors"
	"slices"
	"syscall"
)

// IsUnreadable reports whether err means that the disk or the file system cannot supply the stored bytes.
func IsUnreadable(err error) bool {
	errno, isErrno := errors.AsType[syscall.Errno](err)
	return isErrno && slices.Contains(unreadableErrnos, errno)
}
