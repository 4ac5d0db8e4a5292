package faultproxy

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"time"
)

const (
	// maxHeldBytes stands for the TCP window. Above it the sender is blocked.
	maxHeldBytes = 16 << 20
	// segmentBytes is the most that one loss decision covers: a segment on loopback.
	segmentBytes = 64 << 10
	// A lost segment is sent again after a round trip and lossProbeTimeout. If that is lost as well,
	// the wait is the retransmission timeout, which starts at Linux's minimum and doubles.
	lossProbeTimeout         = 10 * time.Millisecond
	minRetransmissionTimeout = 200 * time.Millisecond
	maxRetransmissionTimeout = 3200 * time.Millisecond
	// forever is a wait that only a change of conditions ends.
	forever = 24 * time.Hour
)

// chunk is the data of one Write, or the end of the stream if data is nil.
type chunk struct {
	data      []byte
	writtenAt time.Time
}

// shapedConnection applies the conditions of a path to what is written to a connection. Without a
// fault, Write goes straight through. Calls of Write must not overlap.
type shapedConnection struct {
	net.Conn
	path *path
	// ctx is the lifetime of the relay, and endRelay closes both of its connections.
	ctx      context.Context
	endRelay context.CancelFunc
	// released is signalled when held bytes have been delivered.
	released chan struct{}

	mu struct {
		sync.Mutex
		queue     []chunk
		heldBytes int
		// isDelivering is set while the goroutine that empties the queue runs.
		isDelivering bool
	}
}

func newShapedConnection(ctx context.Context, endRelay context.CancelFunc, connection net.Conn, path *path) *shapedConnection {
	context.AfterFunc(ctx, func() { connection.Close() })
	return &shapedConnection{Conn: connection, path: path, ctx: ctx, endRelay: endRelay, released: make(chan struct{}, 1)}
}

// Write does not report a failure of the connection, because that would cross a cut. The opposite
// direction of the relay reads the failure and passes it on under its own conditions.
func (s *shapedConnection) Write(data []byte) (int, error) {
	current := s.path.Load()
	s.mu.Lock()
	isDirect := !s.mu.isDelivering && !current.isWithholding() && current.delay == 0 && current.lossPercent == 0
	s.mu.Unlock()
	if isDirect || len(data) == 0 {
		_, _ = s.Conn.Write(data)
		return len(data), s.ctx.Err()
	}
	s.enqueue(bytes.Clone(data))
	for s.isFull() && s.ctx.Err() == nil {
		select {
		case <-s.released:
		case <-s.ctx.Done():
		}
	}
	return len(data), s.ctx.Err()
}

// Close ends the whole relay once the data before it, and the end of the stream itself, have passed.
func (s *shapedConnection) Close() error {
	s.enqueue(nil)
	return nil
}

func (s *shapedConnection) isFull() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.mu.heldBytes > maxHeldBytes
}

func (s *shapedConnection) enqueue(data []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.queue = append(s.mu.queue, chunk{data: data, writtenAt: time.Now()})
	s.mu.heldBytes += len(data)
	if !s.mu.isDelivering {
		s.mu.isDelivering = true
		go s.deliverQueue()
	}
}

func (s *shapedConnection) deliverQueue() {
	for {
		s.mu.Lock()
		if len(s.mu.queue) == 0 {
			s.mu.queue, s.mu.isDelivering = nil, false
			s.mu.Unlock()
			return
		}
		first := s.mu.queue[0]
		s.mu.Unlock()
		if !s.waitForDelivery(first.writtenAt) || first.data == nil {
			s.endRelay()
			return
		}
		segment := s.takeSegment(time.Now().Add(-s.path.Load().delay))
		_, _ = segment.WriteTo(s.Conn)
		select {
		case s.released <- struct{}{}:
		default:
		}
	}
}

// takeSegment removes the first chunk, and those after it that were written by deadline and fit into one segment.
func (s *shapedConnection) takeSegment(deadline time.Time) net.Buffers {
	s.mu.Lock()
	defer s.mu.Unlock()
	var segment net.Buffers
	byteCount := 0
	for index, next := range s.mu.queue {
		if index > 0 && (next.data == nil || next.writtenAt.After(deadline) || byteCount+len(next.data) > segmentBytes) {
			break
		}
		segment, byteCount = append(segment, next.data), byteCount+len(next.data)
	}
	clear(s.mu.queue[:len(segment)])
	s.mu.queue, s.mu.heldBytes = s.mu.queue[len(segment):], s.mu.heldBytes-byteCount
	return segment
}

// waitForDelivery waits until a segment written at writtenAt gets through, and returns false if the relay ends first.
func (s *shapedConnection) waitForDelivery(writtenAt time.Time) bool {
	var retransmitAt time.Time
	for lossCount := 0; ; {
		current := s.path.Load()
		wait := time.Until(writtenAt.Add(current.delay))
		if current.isWithholding() {
			wait = forever
		} else if current.lossPercent > 0 {
			wait = max(wait, time.Until(retransmitAt))
		}
		if wait <= 0 {
			if rand.Float64()*100 >= current.lossPercent {
				return true
			}
			retransmitAt = time.Now().Add(2*current.delay + getRetransmissionTimeout(lossCount))
			lossCount++
			continue
		}
		select {
		case <-s.ctx.Done():
			return false
		case <-current.replaced:
		case <-time.After(wait):
		}
	}
}

func getRetransmissionTimeout(earlierLossCount int) time.Duration {
	if earlierLossCount == 0 {
		return lossProbeTimeout
	}
	const maxDoublings = 16
	return min(minRetransmissionTimeout<<min(earlierLossCount-1, maxDoublings), maxRetransmissionTimeout)
}
