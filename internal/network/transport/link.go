package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zamora-pay/zanzibar/internal/network/socket"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// maxQueuedBytes bounds the estimated size of the messages that wait for one link.
	maxQueuedBytes = 64 << 20
	// writeChunkBytes is the amount of encoded messages after which the writer stops to write.
	writeChunkBytes = 256 << 10
	// maxInlineWriteBytes is the largest queue that Outbox.Flush encodes and writes on its caller's goroutine.
	maxInlineWriteBytes = 16 << 10
)

var (
	errSilent   = errors.New("nothing received within the silence timeout")
	errReplaced = errors.New("replaced by a new connection")
	errClosed   = errors.New("mesh closed")
)

// link is one established connection, with a reader and a writer goroutine.
type link struct {
	mesh   *Mesh
	remote wire.Address
	// messageVersion is the wire.FormatVersion that the handshake selected. A renewal joins the same two processes.
	messageVersion int
	// connection and socket are those that the link writes to. They are guarded by writer.
	connection *ownedConnection
	socket     *socket.Conn
	renewal    renewal
	frames     *FrameReader
	metrics    *laneMetrics
	// remoteHello is what the other side sent, at establishedAt.
	remoteHello   hello
	establishedAt time.Time

	// ctx ends, with the reason as its cause, when the link closes.
	ctx   context.Context
	close context.CancelCauseFunc
	// wake tells the writer to empty the queue, or to send a keepalive if it is empty.
	wake chan struct{}
	// silent tells the dialer that the link has been silent for suspectTicks.
	silent chan struct{}

	// hasRead and hasWritten are set by the reader and the writer, and cleared at each tick.
	hasRead, hasWritten atomic.Bool
	// isHandling is set while the reader is in the Handler and cannot see what arrives.
	isHandling  atomic.Bool
	silentTicks atomic.Int32
	// timeoutTicks is the silence after which the link closes.
	timeoutTicks int32

	// writer is held while the queue is taken and written, which keeps the messages in order.
	writer struct {
		sync.Mutex
		buffer   bytes.Buffer
		messages []wire.Message
	}

	queuedBytes atomic.Int64
	// writingBytes is the size of the write in progress, and writingSocket repeats socket for readers without the lock.
	writingBytes  atomic.Int64
	writingSocket atomic.Pointer[socket.Conn]
	mu            struct {
		sync.Mutex
		queue []wire.Message
	}
}

func newLink(mesh *Mesh, remote wire.Address, connection *tls.Conn) *link {
	l := &link{
		mesh: mesh, remote: remote, metrics: &mesh.metrics.lanes[remote.Lane],
		wake: make(chan struct{}, 1), silent: make(chan struct{}, 1),
	}
	protocol, _ := mesh.options.Credentials.findProtocol(connection.ConnectionState().NegotiatedProtocol)
	l.messageVersion = protocol.messageVersion
	l.socket, l.frames = connection.NetConn().(*socket.Conn), NewFrameReader(l)
	l.writingSocket.Store(l.socket)
	l.ctx, l.close = context.WithCancelCause(context.Background())
	l.connection = l.takeOwnership(connection)
	l.renewal.reading, l.renewal.successors = l.connection, make(chan *ownedConnection, 1)
	return l
}

// Read reads from the connection and records the progress, so that a large frame on a slow link is not silence.
func (l *link) Read(buffer []byte) (int, error) {
	byteCount, err := l.readConnections(buffer)
	if byteCount > 0 {
		l.hasRead.Store(true)
		l.metrics.receivedBytes.Add(float64(byteCount))
	}
	return byteCount, err
}

func notify(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// enqueue reports whether message is the first in the queue.
func (l *link) enqueue(message wire.Message) bool {
	byteCount := int64(wire.EstimateBytes(message))
	if l.queuedBytes.Add(byteCount) > maxQueuedBytes {
		l.queuedBytes.Add(-byteCount)
		l.metrics.droppedQueueFull.Inc()
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.mu.queue = append(l.mu.queue, message)
	return len(l.mu.queue) == 1
}

// writeInline writes a small queue without waiting, and leaves anything else to the writer goroutine.
func (l *link) writeInline() {
	isIncomplete := l.queuedBytes.Load() > maxInlineWriteBytes || !l.writer.TryLock()
	if !isIncomplete {
		isIncomplete = l.socket.WriteWithoutWaiting(l.writeQueue)
		l.writer.Unlock()
	}
	if isIncomplete {
		notify(l.wake)
	}
}

// writeQueue writes the queued messages, or a keepalive if there are none. The caller holds l.writer.
func (l *link) writeQueue() {
	w := &l.writer
	l.mu.Lock()
	w.messages, l.mu.queue = l.mu.queue, w.messages[:0]
	l.mu.Unlock()
	if err := l.writeMessages(&w.buffer, w.messages); err != nil {
		l.close(err)
	}
	clear(w.messages)
	if w.buffer.Cap() > retainedBufferBytes {
		w.buffer = bytes.Buffer{}
	}
}

// runWriter writes until the link fails, or until the mesh closes and the queue is flushed.
func (l *link) runWriter() {
	for {
		<-l.wake
		if l.ctx.Err() != nil {
			return
		}
		isClosing := l.mesh.isClosing.Load()
		l.writer.Lock()
		l.writeQueue()
		connection := l.connection
		l.writer.Unlock()
		if isClosing {
			// The reader ends the link when the other side closes in turn.
			_ = connection.CloseWrite()
			return
		}
	}
}

func (l *link) writeMessages(buffer *bytes.Buffer, messages []wire.Message) error {
	if len(messages) == 0 {
		AppendFrame(buffer, nil)
	}
	for _, message := range messages {
		if buffer.Len() >= writeChunkBytes {
			if err := l.flush(buffer); err != nil {
				return err
			}
		}
		l.queuedBytes.Add(-int64(wire.EstimateBytes(message)))
		if err := AppendMessageFrame(buffer, message); err != nil {
			l.mesh.logger.Error("dropped a message that cannot be encoded", "to", l.remote.String(), "error", err)
		}
	}
	l.metrics.sentMessages.Add(float64(len(messages)))
	return l.flush(buffer)
}

func (l *link) flush(buffer *bytes.Buffer) error {
	l.hasWritten.Store(true)
	l.writingBytes.Store(int64(buffer.Len()))
	byteCount, err := buffer.WriteTo(l.connection)
	l.writingBytes.Store(0)
	l.metrics.sentBytes.Add(float64(byteCount))
	return err
}

// runReader passes messages to the Handler until the link fails.
func (l *link) runReader() error {
	isIdleDue := false
	// One read of the socket may bring several TLS records, which then share one call.
	l.renewal.reading.getSocket().BeforeRead = func() {
		if isIdleDue {
			isIdleDue = false
			l.mesh.options.OnIdle(l.remote)
		}
	}
	for l.ctx.Err() == nil {
		payload, err := l.frames.ReadFrame()
		if err != nil {
			return err
		}
		if len(payload) == 0 || l.mesh.isClosing.Load() {
			continue
		}
		message, err := wire.Decode(payload)
		if errors.Is(err, wire.ErrUnknownMessage) {
			l.metrics.skippedMessages.Inc()
			continue
		}
		if err != nil {
			return err
		}
		l.isHandling.Store(true)
		l.mesh.options.Handler(l.remote, message)
		l.isHandling.Store(false)
		isIdleDue = l.mesh.options.OnIdle != nil
	}
	return nil
}

// isAlive reports whether the other side has shown recent progress.
func (l *link) isAlive() bool {
	return l.ctx.Err() == nil && (l.hasRead.Load() || l.isHandling.Load() || l.silentTicks.Load() < suspectTicks)
}

// tick sends a keepalive on an idle link and counts silence. Silence is counted in ticks rather than
// in time, so a process that was paused or starved reads its pending input before it blames the link.
func (l *link) tick() {
	if !l.hasWritten.Swap(false) {
		notify(l.wake)
	}
	if l.hasRead.Load() || l.isHandling.Load() {
		l.silentTicks.Store(0)
		l.hasRead.Store(false)
		return
	}
	switch silentTicks := l.silentTicks.Add(1); {
	case silentTicks >= l.timeoutTicks:
		l.close(errSilent)
	case silentTicks >= suspectTicks:
		notify(l.silent)
	}
}
