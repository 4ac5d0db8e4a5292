package pipeline

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"github.com/gobwas/ws"
)

const (
	handshakeTimeout = 2 * time.Second
	readBufferBytes  = 128 << 10
	// deadlineSlack is how much later than its timeout a silent socket may fail. It spares a timer update per read.
	deadlineSlack = 250 * time.Millisecond
	// ReconnectDelay is the pause before a lost WebSocket is dialed again.
	ReconnectDelay = 50 * time.Millisecond
)

// readBuffers are shared by all sockets, so that thousands of them read into memory that is in the CPU's cache.
var readBuffers = sync.Pool{New: func() any { return new([readBufferBytes]byte) }}

// Socket is a client WebSocket that hands out messages in place.
type Socket struct {
	conn         net.Conn
	frames       frameParser
	stopWatching func() bool
	deadline     time.Time
}

// Receiver takes the messages of a Socket.
type Receiver struct {
	// HandleMessage gets a message that is valid until it returns. An error ends the reading.
	HandleMessage func(message []byte, isBinary bool) error
	// AroundRead, if set, must call handleMessages, which handles the byteCount bytes of one read.
	AroundRead func(byteCount int, handleMessages func())
	// Timeout ends a silent connection. Zero means none.
	Timeout time.Duration
}

// DialSocket connects to url, with token unless that is empty. The socket is closed when ctx ends.
func DialSocket(ctx context.Context, url, token string) (*Socket, error) {
	dialer := ws.Dialer{Timeout: handshakeTimeout}
	if token != "" {
		dialer.Header = ws.HandshakeHeaderHTTP{"Authorization": {"Bearer " + token}}
	}
	conn, buffered, _, err := dialer.Dial(ctx, url)
	if err != nil {
		return nil, err
	}
	socket := &Socket{conn: conn, stopWatching: context.AfterFunc(ctx, func() { _ = conn.Close() })}
	if buffered != nil {
		socket.frames.partial, _ = buffered.Peek(buffered.Buffered())
	}
	socket.frames.handleControl = socket.handleControlFrame
	return socket, nil
}

// AppendFrame appends a masked text frame.
func AppendFrame(buffer, message []byte) []byte { return appendMaskedFrame(buffer, ws.OpText, message) }

func appendMaskedFrame(buffer []byte, opCode ws.OpCode, payload []byte) []byte {
	header := ws.Header{Fin: true, OpCode: opCode, Length: int64(len(payload)), Masked: true}
	binary.LittleEndian.PutUint32(header.Mask[:], rand.Uint32())
	buffer = append(appendFrameHeader(buffer, header), payload...)
	ws.Cipher(buffer[len(buffer)-len(payload):], header.Mask, 0)
	return buffer
}

// WriteFrames sends the output of AppendFrame in one system call.
func (s *Socket) WriteFrames(frames []byte, timeout time.Duration) error {
	_ = s.conn.SetWriteDeadline(time.Now().Add(timeout))
	_, err := s.conn.Write(frames)
	return err
}

func (s *Socket) handleControlFrame(opCode ws.OpCode, payload []byte) error {
	switch opCode {
	case ws.OpPing:
		return s.WriteFrames(appendMaskedFrame(nil, ws.OpPong, payload), handshakeTimeout)
	case ws.OpClose:
		status, reason := ws.ParseCloseFrameData(payload)
		return fmt.Errorf("the server closed the WebSocket with status %d: %s", status, reason)
	}
	return nil
}

// ReadMessages passes messages to receiver until the connection fails, and returns why it did.
func (s *Socket) ReadMessages(receiver Receiver) error {
	var received []byte
	var err error
	handleMessages := func() { err = s.frames.parse(received, receiver.HandleMessage) }
	handleRead := func(data []byte) {
		if received = data; receiver.AroundRead != nil {
			receiver.AroundRead(len(data), handleMessages)
		} else {
			handleMessages()
		}
		s.extendDeadline(receiver.Timeout)
	}
	s.extendDeadline(receiver.Timeout)
	if _, isTLS := s.conn.(*tls.Conn); isTLS {
		for buffer := make([]byte, readBufferBytes/4); err == nil; {
			byteCount, readError := s.conn.Read(buffer)
			if readError != nil {
				return readError
			}
			handleRead(buffer[:byteCount])
		}
		return err
	}
	raw, err := s.conn.(syscall.Conn).SyscallConn()
	// A buffer is taken only while there is something to read.
	tryRead := func(descriptor uintptr) (isDone bool) {
		buffer := readBuffers.Get().(*[readBufferBytes]byte)
		defer readBuffers.Put(buffer)
		byteCount, _, errno := syscall.RawSyscall6(syscall.SYS_RECVFROM, descriptor, uintptr(unsafe.Pointer(buffer)), readBufferBytes, 0, 0, 0)
		switch {
		case errno == syscall.EAGAIN || errno == syscall.EINTR:
			return errno == syscall.EINTR
		case errno != 0:
			err = os.NewSyscallError("recvfrom", errno)
		case byteCount == 0:
			err = io.EOF
		default:
			handleRead(buffer[:byteCount])
		}
		return true
	}
	for err == nil {
		if pollError := raw.Read(tryRead); pollError != nil {
			return pollError
		}
	}
	return err
}

func (s *Socket) extendDeadline(timeout time.Duration) {
	if timeout > 0 && time.Until(s.deadline) < timeout {
		s.deadline = time.Now().Add(timeout + deadlineSlack)
		_ = s.conn.SetReadDeadline(s.deadline)
	}
}

// Close closes the socket.
func (s *Socket) Close() {
	s.stopWatching()
	_ = s.conn.Close()
}
