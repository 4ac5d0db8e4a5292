package pipeline

import (
	"bytes"
	"context"
	"net"
	"sync"
	"time"

	"github.com/gorilla/websocket"
)

const (
	handshakeTimeout  = 2 * time.Second
	socketBufferBytes = 32 << 10
	// ReconnectDelay is the pause before a lost WebSocket is dialed again.
	ReconnectDelay = 50 * time.Millisecond
)

// Socket is a client WebSocket that reuses its read buffer.
type Socket struct {
	conn         *websocket.Conn
	writer       *coalescingConn
	message      bytes.Buffer
	stopWatching func() bool
}

// DialSocket connects to url. The socket is closed when ctx ends.
func DialSocket(ctx context.Context, url string) (*Socket, error) {
	socket := new(Socket)
	dialer := websocket.Dialer{
		HandshakeTimeout: handshakeTimeout, ReadBufferSize: socketBufferBytes, WriteBufferSize: socketBufferBytes,
		NetDialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			if err != nil {
				return nil, err
			}
			socket.writer = &coalescingConn{Conn: conn}
			return socket.writer, nil
		},
	}
	conn, response, err := dialer.DialContext(ctx, url, nil)
	if err != nil {
		return nil, err
	}
	_ = response.Body.Close()
	socket.conn = conn
	socket.stopWatching = context.AfterFunc(ctx, func() { _ = conn.Close() })
	return socket, nil
}

// ReadMessage returns the next message, which is valid until the next call. A zero timeout means none.
func (s *Socket) ReadMessage(timeout time.Duration) (message []byte, isBinary bool, err error) {
	if timeout > 0 {
		_ = s.conn.SetReadDeadline(time.Now().Add(timeout))
	}
	messageType, reader, err := s.conn.NextReader()
	if err != nil {
		return nil, false, err
	}
	s.message.Reset()
	_, err = s.message.ReadFrom(reader)
	return s.message.Bytes(), messageType == websocket.BinaryMessage, err
}

// WriteJSON sends value as one message.
func (s *Socket) WriteJSON(value any) error { return s.conn.WriteJSON(value) }

// Close closes the socket.
func (s *Socket) Close() {
	s.stopWatching()
	_ = s.conn.Close()
}

// coalescingConn joins the writes between cork and flush into one system call.
type coalescingConn struct {
	net.Conn
	mu       sync.Mutex
	isCorked bool
	pending  []byte
}

func (c *coalescingConn) Write(data []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.isCorked {
		return c.Conn.Write(data)
	}
	c.pending = append(c.pending, data...)
	return len(data), nil
}

func (c *coalescingConn) cork() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.isCorked = true
}

func (c *coalescingConn) flush(timeout time.Duration) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	_ = c.SetWriteDeadline(time.Now().Add(timeout))
	_, err := c.Conn.Write(c.pending)
	c.isCorked, c.pending = false, c.pending[:0]
	return err
}
