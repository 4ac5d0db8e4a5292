package jsonrpc

import (
	"bufio"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/gobwas/ws"
)

const (
	// readBufferBytes must not exceed largeMessageBytes, because a buffered message takes nothing from that budget.
	readBufferBytes = largeMessageBytes
	// A WebSocket is busy once it has emptied its read buffer more than maxIdleBurstCount times within burstWindow.
	maxIdleBurstCount = 8
	burstWindow       = time.Second
)

var readerPool = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, readBufferBytes) }}

// frameSource reads the socket of a WebSocket. Before it may block, it submits the payments that are already parsed.
//
// A read buffer and the stack that the handlers have grown are most of a connection's memory. So only a busy
// connection keeps them while it waits. Any other waits for one byte on a new goroutine.
type frameSource struct {
	session *session
	socket  net.Conn
	// release is called once, when nothing uses socket any more.
	release func()
	// received, and then receivedError unless that is nil, precede the bytes of socket.
	received      []byte
	receivedError error
	firstByte     [1]byte
	// burstCount counts the times since windowStart that the read buffer was empty between two messages.
	burstCount  int
	windowStart time.Time
	// messageDeadline is set while a message is being read.
	messageDeadline time.Time
	socketDeadline  time.Time
}

// serveBurst reads frames until the connection is idle or has ended.
func (f *frameSource) serveBurst() {
	if f.readUntilIdle() {
		go f.waitForBurst()
		return
	}
	f.session.conn.writerDone.Wait()
	f.release()
}

func (f *frameSource) waitForBurst() {
	byteCount, err := f.socket.Read(f.firstByte[:])
	f.received, f.receivedError = f.firstByte[:byteCount], err
	f.serveBurst()
}

// readUntilIdle closes the connection unless it returns true.
func (f *frameSource) readUntilIdle() (isIdle bool) {
	s := f.session
	defer s.containPanic(s.conn.closeAfterPanic)
	buffered := readerPool.Get().(*bufio.Reader)
	buffered.Reset(f)
	err := s.readFrames(f, buffered)
	buffered.Reset(nil)
	readerPool.Put(buffered)
	f.prepareToRead()
	switch {
	case err == nil:
		return true
	case errors.Is(err, errClosedByClient):
		s.conn.closeWithStatus(ws.StatusNormalClosure, "")
	default:
		s.conn.closeWithStatus(ws.StatusProtocolError, err.Error())
	}
	return false
}

// shouldRelease is called between two messages. It reports whether the next one should be awaited without buffered.
func (f *frameSource) shouldRelease(buffered *bufio.Reader) bool {
	if buffered.Buffered() > 0 || len(f.received) > 0 || f.receivedError != nil {
		return false
	}
	if f.session.readAt.Sub(f.windowStart) > burstWindow {
		f.windowStart = f.session.readAt
		f.burstCount = 0
	}
	f.burstCount++
	return f.burstCount <= maxIdleBurstCount
}

func (f *frameSource) prepareToRead() {
	f.session.prepareToBlock()
	if !f.socketDeadline.Equal(f.messageDeadline) {
		f.socketDeadline = f.messageDeadline
		f.session.conn.setReadDeadline(f.socketDeadline)
	}
}

func (f *frameSource) Read(buffer []byte) (int, error) {
	if len(f.received) > 0 {
		byteCount := copy(buffer, f.received)
		f.received = f.received[byteCount:]
		f.session.readAt = time.Now()
		return byteCount, nil
	}
	if f.receivedError != nil {
		return 0, f.receivedError
	}
	f.prepareToRead()
	byteCount, err := f.socket.Read(buffer)
	f.session.readAt = time.Now()
	return byteCount, err
}
