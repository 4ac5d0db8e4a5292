package socket

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// timestampReader reads a socket together with the time at which the kernel received the bytes.
type timestampReader struct {
	header  unix.Msghdr
	vector  unix.Iovec
	control struct {
		header unix.Cmsghdr
		time   unix.Timeval
	}
	// receivedAt belongs to the last read that returned bytes. It is zero if that had no timestamp.
	receivedAt time.Time
}

func (r *timestampReader) receive(descriptor uintptr, t *transfer) {
	r.vector.Base, r.header.Iov, r.header.Control = &t.buffer[0], &r.vector, (*byte)(unsafe.Pointer(&r.control))
	r.vector.SetLen(min(len(t.buffer), maxTransferBytes))
	r.header.SetIovlen(1)
	r.header.SetControllen(int(unsafe.Sizeof(r.control)))
	var count uintptr
	for t.errno = syscall.EINTR; t.errno == syscall.EINTR; {
		count, _, t.errno = syscall.RawSyscall(syscall.SYS_RECVMSG, descriptor, uintptr(unsafe.Pointer(&r.header)), 0)
	}
	if r.vector.Base = nil; t.errno != 0 {
		return
	}
	t.count, r.receivedAt = int(count), time.Time{}
	if r.header.Controllen != 0 && r.control.header.Level == unix.SOL_SOCKET && r.control.header.Type == unix.SCM_TIMESTAMP {
		r.receivedAt = time.Unix(r.control.time.Unix())
	}
}

// GetReceiveTime returns the wall-clock time at which the kernel received the last bytes that Read returned. The first call
// turns the timestamps on, so it reports false, as does every call on a kernel without them. It waits for a Read in progress.
func (c *Conn) GetReceiveTime() (receivedAt time.Time, isKnown bool) {
	c.read.Lock()
	defer c.read.Unlock()
	if c.timestamps == nil {
		c.timestamps = new(timestampReader)
		_ = c.raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1)
		})
	}
	return c.timestamps.receivedAt, !c.timestamps.receivedAt.IsZero()
}
