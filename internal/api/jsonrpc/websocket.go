package jsonrpc

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"github.com/zamora-pay/zanzibar/internal/network/socket"
)

// closeTimeout bounds the sending of the last frames and the wait for the client's close frame.
const closeTimeout = time.Second

var errClosedByClient = errors.New("the client closed the connection")

// getTCPConn returns the socket.Conn that carries connection, or nil.
func getTCPConn(connection net.Conn) *socket.Conn {
	connection = unwrapDetachable(connection)
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		connection = secured.NetConn()
	}
	tcp, _ := connection.(*socket.Conn)
	return tcp
}

// serveWebSocket may return before the connection has ended, and calls release when nothing uses socket any more.
// received holds the bytes that were read with the handshake.
func (s *session) serveWebSocket(socket net.Conn, received []byte, release func()) {
	ctx, cancelCalls := context.WithCancel(s.conn.ctx)
	s.ctx = ctx
	stopCancelling := context.AfterFunc(s.server.callContext, cancelCalls)
	stopClosing := context.AfterFunc(s.server.drained, func() {
		s.conn.closeWithStatus(ws.StatusGoingAway, errShuttingDown.Message)
	})
	source := &frameSource{session: s, socket: socket, received: received, release: func() {
		stopClosing()
		stopCancelling()
		release()
	}}
	source.serveBurst()
}

// readFrames returns nil between two messages, if buffered is empty and the connection is not busy.
func (s *session) readFrames(source *frameSource, buffered *bufio.Reader) error {
	reader := &wsutil.Reader{Source: buffered, State: ws.StateServerSide, OnIntermediate: s.handleControlFrame}
	for {
		maxQueueBytes := s.server.options.Limits.MaxConnectionQueueBytes
		if s.isOverLimit(s.server.responseBytes) {
			maxQueueBytes = min(maxQueueBytes, crowdedQueueBytes)
		}
		if s.conn.QueuedBytes() > maxQueueBytes {
			s.prepareToBlock()
			_ = s.conn.WaitForDrain(s.conn.ctx, maxQueueBytes) // A closed connection is handled below.
		}
		source.messageDeadline = time.Time{}
		if source.shouldRelease(buffered) {
			return nil
		}
		_, err := buffered.Peek(1)
		if err == nil && !s.receiveBufferedMessage(buffered) {
			err = s.receiveFrame(source, reader)
		}
		if err != nil {
			return err
		}
		s.paceInput(minInputCostBytes)
		s.payForWaste()
	}
}

// receiveBufferedMessage starts the next message if it is one frame that buffered holds whole, and reports whether it did.
// That is the common case, which needs no deadline, no budget and no chain of readers.
func (s *session) receiveBufferedMessage(buffered *bufio.Reader) bool {
	received, _ := buffered.Peek(buffered.Buffered()) // It reads nothing.
	payload, mask, frameBytes := cutDataFrame(received)
	if frameBytes == 0 || len(payload) > s.server.options.Limits.MaxRequestBytes || s.conn.ctx.Err() != nil {
		return false
	}
	message := bytes.Clone(payload)
	ws.Cipher(message, mask, 0)
	_, _ = buffered.Discard(frameBytes)
	s.startMessage(s.newExchange(), message)
	return true
}

// receiveFrame reads the next control frame or message.
func (s *session) receiveFrame(source *frameSource, reader *wsutil.Reader) error {
	header, err := reader.NextFrame()
	if err != nil {
		return err
	}
	source.messageDeadline = time.Now().Add(s.server.getTimeout())
	switch {
	case header.OpCode.IsControl():
		err = s.handleControlFrame(header, reader)
	case s.conn.ctx.Err() != nil:
		// Unread bytes would reset the connection before the client has read the close frame.
		err = s.discardMessage(&messageReader{reader: reader})
	case header.Fin:
		_, err = s.receiveMessage(&messageReader{reader: reader}, header.Length)
	default:
		_, err = s.receiveMessage(&messageReader{reader: reader}, -1)
	}
	return err
}

// messageReader repeats io.EOF at the end of a message, where wsutil.Reader reports a usage error.
type messageReader struct {
	reader *wsutil.Reader
	err    error
}

func (m *messageReader) Read(buffer []byte) (byteCount int, err error) {
	if m.err == nil {
		byteCount, m.err = m.reader.Read(buffer)
	}
	return byteCount, m.err
}

func (s *session) handleControlFrame(header ws.Header, reader io.Reader) error {
	payload, err := io.ReadAll(reader)
	if err != nil {
		return err
	}
	if header.OpCode == ws.OpClose {
		return errClosedByClient
	}
	if header.OpCode == ws.OpPing {
		s.conn.enqueuePong(bytes.Clone(payload))
	}
	if header.OpCode == ws.OpPong {
		s.conn.handlePong(payload)
	}
	return nil
}
