package jsonrpc

import (
	"bufio"
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"
)

const (
	// frameMemoryBytes is what a queued frame counts for beyond its payload.
	frameMemoryBytes = 128
	// writeChunkBytes is the progress that a client must make within the timeout.
	writeChunkBytes     = 256 << 10
	maxCloseReasonBytes = 123
)

// ErrClosed reports that a connection or a subscription has ended.
var ErrClosed = errors.New("the connection or subscription is closed")

// frame is one queued WebSocket message: a response, or else the parts, which a subscription wraps.
type frame struct {
	length       int
	response     *exchange
	opCode       ws.OpCode
	subscription *Subscription
	parts        [][]byte
}

func newFrame(opCode ws.OpCode, parts ...[]byte) frame {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	return frame{opCode: opCode, parts: parts, length: length}
}

// Conn is the sending side of one WebSocket. It is safe for concurrent use.
type Conn struct {
	server *Server
	socket net.Conn
	ctx    context.Context
	cancel context.CancelFunc
	// wakeWriter holds a token while the queue may have frames that the writer has not seen.
	wakeWriter  chan struct{}
	queuedBytes atomic.Int64

	mu struct {
		sync.Mutex
		queue []frame
		// isClosed is set once the close frame is queued. No frame follows it.
		isClosed bool
		// progress is closed and cleared after a write. It exists only while WaitForDrain waits.
		progress      chan struct{}
		subscriptions map[string]*Subscription
	}
}

func newConn(server *Server, socket net.Conn) *Conn {
	conn := &Conn{server: server, socket: socket, wakeWriter: make(chan struct{}, 1)}
	conn.ctx, conn.cancel = context.WithCancel(context.Background())
	conn.mu.subscriptions = map[string]*Subscription{}
	return conn
}

// Context ends when the connection closes.
func (c *Conn) Context() context.Context { return c.ctx }

// QueuedBytes returns the number of bytes that are queued and not yet written to the socket.
func (c *Conn) QueuedBytes() int { return int(c.queuedBytes.Load()) }

// WaitForDrain waits until QueuedBytes is at most maxBytes. It fails if ctx ends or the connection closes.
func (c *Conn) WaitForDrain(ctx context.Context, maxBytes int) error {
	for {
		c.mu.Lock()
		if c.QueuedBytes() <= maxBytes && !c.mu.isClosed {
			c.mu.Unlock()
			return nil
		}
		if c.mu.progress == nil {
			c.mu.progress = make(chan struct{})
		}
		progress := c.mu.progress
		c.mu.Unlock()
		select {
		case <-progress:
		case <-ctx.Done():
			return ctx.Err()
		case <-c.ctx.Done():
			return ErrClosed
		}
	}
}

// Close ends all subscriptions and sends, after the queued frames, a close frame with status 1013
// (try again later) and the first 123 bytes of reason. It does not block. A client that does not read
// these frames within a second loses them.
func (c *Conn) Close(reason string) {
	const statusTryAgainLater = 1013
	c.closeWithStatus(statusTryAgainLater, reason)
}

func (c *Conn) closeWithStatus(status ws.StatusCode, reason string) {
	reason = strings.ToValidUTF8(reason[:min(len(reason), maxCloseReasonBytes)], "")
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.enqueueLocked(newFrame(ws.OpClose, ws.NewCloseFrameBody(status, reason))) {
		return
	}
	c.mu.isClosed = true
	c.cancel()
	c.server.subscriptions.release(len(c.mu.subscriptions))
	c.mu.subscriptions = nil
	_ = c.socket.SetDeadline(time.Now().Add(closeTimeout))
}

// setReadDeadline and setWriteDeadline keep the deadline of a closing connection.
func (c *Conn) setReadDeadline(deadline time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.mu.isClosed {
		_ = c.socket.SetReadDeadline(deadline)
	}
}

func (c *Conn) setWriteDeadline(deadline time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.mu.isClosed {
		_ = c.socket.SetWriteDeadline(deadline)
	}
}

func (c *Conn) enqueue(frame frame) {
	c.mu.Lock()
	defer c.mu.Unlock()
	isEmptyResponse := frame.response != nil && frame.length == 0
	if isEmptyResponse || !c.enqueueLocked(frame) {
		frame.release()
	}
}

func (c *Conn) enqueueLocked(frame frame) bool {
	if c.mu.isClosed {
		return false
	}
	c.queuedBytes.Add(int64(frame.length + frameMemoryBytes))
	if c.mu.queue = append(c.mu.queue, frame); len(c.mu.queue) == 1 {
		select {
		case c.wakeWriter <- struct{}{}:
		default:
		}
	}
	return true
}

// writeFrames writes the queue until it has passed the close frame. After a failed write it discards frames.
func (c *Conn) writeFrames() {
	var frames []frame
	var err error
	for isClosed := false; !isClosed; {
		<-c.wakeWriter
		c.mu.Lock()
		frames, c.mu.queue, isClosed = c.mu.queue, frames[:0], c.mu.isClosed
		c.mu.Unlock()
		if err == nil {
			err = writeBuffered(socketWriter{c}, func(writer *bufio.Writer) {
				for index := range frames {
					frames[index].write(writer)
				}
			})
		}
		if err != nil {
			c.Close(err.Error())
		}
		c.releaseFrames(frames)
	}
}

func (c *Conn) releaseFrames(frames []frame) {
	byteCount := 0
	for index := range frames {
		byteCount += frames[index].length + frameMemoryBytes
		frames[index].release()
	}
	clear(frames)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.queuedBytes.Add(-int64(byteCount))
	if c.mu.progress != nil {
		close(c.mu.progress)
		c.mu.progress = nil
	}
}

func (f *frame) release() {
	if f.response != nil {
		f.response.release()
	}
}

// write relies on writer to keep its first error.
func (f *frame) write(writer *bufio.Writer) {
	header := ws.Header{Fin: true, OpCode: f.opCode, Length: int64(f.length)}
	if f.response != nil {
		header.OpCode = ws.OpText
		_ = ws.WriteHeader(writer, header)
		f.response.writeResponse(writer)
		return
	}
	_ = ws.WriteHeader(writer, header)
	if f.subscription != nil {
		_, _ = writer.WriteString(f.subscription.notificationPrefix)
	}
	for _, part := range f.parts {
		_, _ = writer.Write(part)
	}
	if f.subscription != nil {
		_, _ = writer.WriteString(notificationSuffix)
	}
}

// socketWriter fails when a client stops reading, however long the whole write takes.
type socketWriter struct{ conn *Conn }

func (w socketWriter) Write(data []byte) (int, error) {
	total := 0
	for chunk := range slices.Chunk(data, writeChunkBytes) {
		w.conn.setWriteDeadline(time.Now().Add(w.conn.server.getTimeout()))
		byteCount, err := w.conn.socket.Write(chunk)
		if total += byteCount; err != nil {
			return total, err
		}
	}
	return total, nil
}
