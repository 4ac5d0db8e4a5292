package jsonrpc

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"
	"time"
)

// The ALPN names of a light gateway's connections to a replica. One of httpProtocol carries a subscription. One of
// callProtocol carries calls: each frame is a header in big-endian order, and the bytes that it announces. Responses
// may come in any order.
const (
	callProtocol = "zanzibar-calls/1"
	httpProtocol = "http/1.1"
)

// ReplicaProtocols lists the ALPN names that ServeLightGateways needs.
var ReplicaProtocols = []string{callProtocol, httpProtocol}

const (
	// maxForwardedBytes bounds a token and a request. A payment of the greatest size takes a quarter of it.
	maxForwardedBytes = 1 << 20
	linkBufferBytes   = 64 << 10
	// maxQueuedFrameCount bounds the frames that wait for a link's writer.
	maxQueuedFrameCount = 1024
	// pingID is the ID of a request without a call, whose response reports only the replica's state.
	pingID = 0
)

// forwardedRequest precedes the client's token and one JSON-RPC request.
type forwardedRequest struct {
	ID, ConnectionID uint64
	// Delay is the time since the first node or balancer received the call.
	Delay                 time.Duration
	Client                [16]byte
	Path                  apiPath
	TokenBytes, BodyBytes uint32
}

// forwardedResponse precedes the result or the error object of a call.
type forwardedResponse struct {
	ID                                uint64
	BodyBytes                         uint64
	HasFailed, IsStale, NeedsFailover bool
	// Level and IsPrivate describe the replica.
	Level     ServiceLevel
	IsPrivate bool
}

// linkFrame is a frame that waits for its write. release may be nil.
type linkFrame struct {
	header  any
	body    []byte
	release func()
}

// linkWriter writes the frames of many goroutines to one connection, with one system call for all that are queued.
type linkWriter struct {
	// ctx ends with the link.
	ctx    context.Context
	frames chan linkFrame
}

// send queues frame, or releases it once the link has ended.
func (w *linkWriter) send(frame linkFrame) {
	select {
	case w.frames <- frame:
	case <-w.ctx.Done():
		frame.finish()
	}
	if w.ctx.Err() != nil {
		w.discardQueued()
	}
}

func (f *linkFrame) finish() {
	if f.release != nil {
		f.release()
	}
}

func (w *linkWriter) discardQueued() {
	for {
		select {
		case frame := <-w.frames:
			frame.finish()
		default:
			return
		}
	}
}

// startLinkWriter returns the writer of conn, and the function that ends the link and closes conn. The link also ends
// with ctx, and if a write makes no progress for timeout.
func startLinkWriter(ctx context.Context, conn net.Conn, timeout time.Duration) (*linkWriter, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	w := &linkWriter{ctx: ctx, frames: make(chan linkFrame, maxQueuedFrameCount)}
	go func() {
		defer w.discardQueued()
		defer cancel()
		w.writeFrames(bufio.NewWriterSize(deadlineConn{conn, timeout}, linkBufferBytes))
	}()
	return w, cancel
}

func (w *linkWriter) writeFrames(writer *bufio.Writer) {
	for {
		select {
		case <-w.ctx.Done():
			return
		case frame := <-w.frames:
			// The writer keeps its first error.
			_ = binary.Write(writer, binary.BigEndian, frame.header)
			_, err := writer.Write(frame.body)
			frame.finish()
			if err != nil || len(w.frames) == 0 && writer.Flush() != nil {
				return
			}
		}
	}
}

// deadlineConn fails a read or a write that makes no progress for timeout.
type deadlineConn struct {
	conn    net.Conn
	timeout time.Duration
}

func (c deadlineConn) Read(buffer []byte) (int, error) {
	_ = c.conn.SetReadDeadline(time.Now().Add(c.timeout))
	return c.conn.Read(buffer)
}

func (c deadlineConn) Write(buffer []byte) (writtenBytes int, err error) {
	for writtenBytes < len(buffer) && err == nil {
		var byteCount int
		_ = c.conn.SetWriteDeadline(time.Now().Add(c.timeout))
		byteCount, err = c.conn.Write(buffer[writtenBytes:min(len(buffer), writtenBytes+linkBufferBytes)])
		writtenBytes += byteCount
	}
	return writtenBytes, err
}

func readBody(reader io.Reader, byteCount int) ([]byte, error) {
	body := make([]byte, byteCount)
	_, err := io.ReadFull(reader, body)
	return body, err
}
