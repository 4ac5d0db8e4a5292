// Package socket is a TCP connection for paths on which a wake-up costs more than the I/O itself.
//
// The net package announces every read and write to the Go scheduler as a system call that may block.
// In a process that is idle between messages, that wakes the runtime's monitor thread each time. A
// socket is non-blocking, so Conn makes the same calls unannounced, and still waits in the runtime's poller.
package socket

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxTransferBytes bounds one system call, during which the thread cannot be preempted.
const maxTransferBytes = 256 << 10

// transfer is the state of one direction. Its callback is bound once, so that a call allocates nothing.
type transfer struct {
	sync.Mutex
	buffer   []byte
	count    int
	errno    syscall.Errno
	callback func(descriptor uintptr) bool
}

// Conn implements net.Conn.
type Conn struct {
	net.Conn
	// BeforeRead, if it is not nil, is called by Read, which may then wait. Only the reader may set it.
	BeforeRead func()
	// BurstCost is the reader's count of its work since it last waited for the peer: such a Read sets it to 0. Only the reader may use it.
	BurstCost int

	raw         syscall.RawConn
	read, write transfer
	// isBuffering and backlog are guarded by write.
	isBuffering bool
	backlog     []byte
}

// Wrap takes over connection, which must be or embed a *net.TCPConn.
func Wrap(connection net.Conn) *Conn {
	// SyscallConn fails only for a nil connection.
	raw, _ := connection.(syscall.Conn).SyscallConn()
	c := &Conn{Conn: connection, raw: raw}
	c.read.callback, c.write.callback = c.receive, c.send
	return c
}

// NetConn returns the connection that Wrap took over.
func (c *Conn) NetConn() net.Conn { return c.Conn }

// GetSendQueueBytes returns the number of written bytes that the peer has not acknowledged, or 0 once the connection is closed.
func (c *Conn) GetSendQueueBytes() (byteCount int) {
	_ = c.raw.Control(func(descriptor uintptr) { byteCount, _ = getSendQueueBytes(int(descriptor)) })
	return byteCount
}

// HasPeerClosed reports whether the peer has ended its side of the connection, even if unread bytes precede that.
func (c *Conn) HasPeerClosed() bool {
	hasClosed := true
	_ = c.raw.Control(func(descriptor uintptr) {
		polled := []unix.PollFd{{Fd: int32(descriptor), Events: peerClosedEvent}}
		readyCount, _ := unix.Poll(polled, 0)
		hasClosed = readyCount > 0
	})
	return hasClosed
}

func (t *transfer) call(trap, descriptor, flags uintptr) {
	remaining := t.buffer[t.count:]
	for t.errno = syscall.EINTR; t.errno == syscall.EINTR; {
		var count uintptr
		count, _, t.errno = syscall.RawSyscall6(trap, descriptor,
			uintptr(unsafe.Pointer(&remaining[0])), uintptr(min(len(remaining), maxTransferBytes)), flags, 0, 0)
		if t.errno == 0 {
			t.count += int(count)
		}
	}
}

func (c *Conn) receive(descriptor uintptr) (isDone bool) {
	c.read.call(syscall.SYS_RECVFROM, descriptor, 0)
	if isDone = c.read.errno != syscall.EAGAIN; !isDone {
		c.BurstCost = 0
	}
	return isDone
}

func (c *Conn) send(descriptor uintptr) (isDone bool) {
	w := &c.write
	for w.errno = 0; w.errno == 0 && w.count < len(w.buffer); {
		w.call(syscall.SYS_SENDTO, descriptor, unix.MSG_NOSIGNAL)
	}
	return w.errno != syscall.EAGAIN || c.isBuffering
}

// Read implements net.Conn.
func (c *Conn) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	if c.BeforeRead != nil {
		c.BeforeRead()
	}
	r := &c.read
	r.Lock()
	defer r.Unlock()
	r.buffer, r.count = buffer, 0
	err := c.raw.Read(r.callback)
	r.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case r.errno != 0:
		return 0, c.newError("read", r.errno)
	case r.count == 0:
		return 0, io.EOF
	}
	return r.count, nil
}

// Write implements net.Conn. It first writes the backlog.
func (c *Conn) Write(buffer []byte) (int, error) {
	c.write.Lock()
	defer c.write.Unlock()
	if len(c.backlog) > 0 && !c.isBuffering {
		count, err := c.writeLocked(c.backlog)
		if c.backlog = c.backlog[count:]; err != nil {
			return 0, err
		}
		c.backlog = nil
	}
	count := 0
	if len(c.backlog) == 0 {
		var err error
		if count, err = c.writeLocked(buffer); err != nil {
			return count, err
		}
	}
	c.backlog = append(c.backlog, buffer[count:]...)
	return len(buffer), nil
}

func (c *Conn) writeLocked(buffer []byte) (int, error) {
	w := &c.write
	w.buffer, w.count = buffer, 0
	err := c.raw.Write(w.callback)
	if w.buffer = nil; err == nil && w.errno != 0 && !errors.Is(w.errno, syscall.EAGAIN) {
		err = c.newError("write", w.errno)
	}
	return w.count, err
}

func (c *Conn) newError(operation string, errno syscall.Errno) error {
	return &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(operation, errno)}
}

// WriteWithoutWaiting calls write, during which Write keeps what the socket does not take at once. It
// reports whether there is such a backlog, which the next Write outside it sends first. It reports
// true without calling write if another Write is in progress or a backlog exists.
func (c *Conn) WriteWithoutWaiting(write func()) (isIncomplete bool) {
	if !c.write.TryLock() {
		return true
	}
	c.isBuffering = len(c.backlog) == 0
	isIncomplete = !c.isBuffering
	c.write.Unlock()
	if isIncomplete {
		return true
	}
	write()
	c.write.Lock()
	defer c.write.Unlock()
	c.isBuffering = false
	return len(c.backlog) > 0
}

// Listener accepts connections as Conn.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return Wrap(connection), nil
}
