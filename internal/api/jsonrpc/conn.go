package jsonrpc

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"

	"github.com/zamora-pay/zanzibar/internal/base/broadcast"
	"github.com/zamora-pay/zanzibar/internal/network/socket"
)

const (
	// frameMemoryBytes is what a queued frame counts for beyond its payload.
	frameMemoryBytes    = 128
	maxCloseReasonBytes = 123
	maxQueuedPongCount  = 16
)

// ErrClosed reports that a connection or a subscription has ended.
var ErrClosed = errors.New("the connection or subscription is closed")

// Conn is the sending side of one WebSocket. It is safe for concurrent use.
type Conn struct {
	server  *Server
	session *session
	socket  net.Conn
	// tcp is the connection beneath socket, or nil if it cannot write without waiting.
	tcp    *socket.Conn
	ctx    context.Context
	cancel context.CancelFunc
	// writerDone ends when the close frame has been written or dropped.
	writerDone  sync.WaitGroup
	queuedBytes atomic.Int64
	// isWithholding is set by handlePong.
	isWithholding atomic.Bool
	// The goroutine that has the right to write owns these: the frames that it writes, whether
	// tcp has kept bytes that the socket did not accept, and whether runWriter has failed to write.
	writing        []frame
	hasBacklog     bool
	hasWriteFailed bool
	tokenWatchOnce sync.Once
	// notifierTurn is held by the one subscription that is in Subscription.RunInTurn.
	notifierTurn sync.Mutex

	mu struct {
		sync.Mutex
		queue []frame
		// pongCount is the number of pongs in queue. If there is one, the newest is at lastPongIndex.
		pongCount, lastPongIndex int
		// isWriting is set while a goroutine has the right to write. It is cleared only on an empty queue.
		isWriting bool
		// isClosed is set once the close frame is queued. No frame follows it.
		isClosed bool
		// progress is notified after a write.
		progress      broadcast.Signal
		subscriptions map[string]*Subscription
		// writtenAt is the end of the last write. pingTimer runs until isClosed is set.
		writtenAt time.Time
		pingTimer *time.Timer
	}
}

func newConn(owner *session, hijacked net.Conn, tcp *socket.Conn) *Conn {
	conn := &Conn{server: owner.server, session: owner, socket: hijacked, tcp: tcp}
	conn.ctx, conn.cancel = context.WithCancel(context.Background())
	conn.writerDone.Add(1)
	conn.mu.Lock()
	defer conn.mu.Unlock()
	conn.mu.subscriptions = map[string]*Subscription{}
	conn.mu.pingTimer = time.AfterFunc(conn.getPingInterval(), conn.pingIfSilent)
	return conn
}

// ID returns a number that no other connection of the server has. Numbers are consecutive.
func (c *Conn) ID() uint64 { return c.session.connectionID }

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
		progress := c.mu.progress.GetChannel()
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

func (c *Conn) closeAfterPanic() { c.closeWithStatus(ws.StatusInternalServerError, panicMessage) }

func (c *Conn) closeWithStatus(status ws.StatusCode, reason string) {
	reason = strings.ToValidUTF8(reason[:min(len(reason), maxCloseReasonBytes)], "")
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.enqueueLocked(newFrame(ws.OpClose, ws.NewCloseFrameBody(status, reason)), flushByWriter) {
		return
	}
	c.mu.isClosed = true
	c.mu.pingTimer.Stop()
	c.cancel()
	for _, subscription := range c.mu.subscriptions {
		subscription.releaseBudgets()
	}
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

// enqueuePong answers a ping. Past maxQueuedPongCount it replaces the newest queued pong, as section 5.5.3 of RFC 6455 permits.
func (c *Conn) enqueuePong(payload []byte) {
	pong := newFrame(ws.OpPong, payload)
	// All pongs count for the same memory, so a replacement leaves queuedBytes right.
	pong.retainedBytes = ws.MaxControlFramePayloadSize - len(payload)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.mu.pongCount == maxQueuedPongCount {
		c.mu.queue[c.mu.lastPongIndex] = pong
	} else if c.enqueueLocked(pong, flushByCaller) {
		c.mu.pongCount, c.mu.lastPongIndex = c.mu.pongCount+1, len(c.mu.queue)-1
	}
}

// enqueue queues the answer to a message.
func (c *Conn) enqueue(frame frame, mode flushMode) {
	c.session.charge(c.server.responseBytes, frame.chargedBytes)
	c.mu.Lock()
	defer c.mu.Unlock()
	isEmptyResponse := frame.response != nil && frame.length == 0
	if isEmptyResponse || !c.enqueueLocked(frame, mode) {
		frame.release(c.session)
	}
}

func (c *Conn) enqueueLocked(frame frame, mode flushMode) bool {
	if c.mu.isClosed {
		return false
	}
	c.mu.queue = append(c.mu.queue, frame)
	if c.queuedBytes.Add(int64(frame.getMemoryBytes())) > maxInlineWriteBytes || mode == flushByWriter {
		c.startWriterLocked()
	}
	return true
}
