package pipeline

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/valyala/fastjson"
)

const timeoutScanInterval = 100 * time.Millisecond

type webSocketConnection struct {
	Options
	cancel  context.CancelFunc
	workers sync.WaitGroup
	wake    chan struct{}
	created time.Time

	mu struct {
		sync.Mutex
		isConnected bool
		queue       []uint32
		// pending holds every call without a result, with its time since created.
		pending pendingCalls
	}
}

// NewWebSocket returns a Connection that writes all queued calls in one system call. It returns
// after the first attempt to connect; calls fail at once while there is no connection.
func NewWebSocket(options Options) Connection {
	ctx, cancel := context.WithCancel(context.Background())
	c := &webSocketConnection{Options: options, cancel: cancel, wake: make(chan struct{}, 1), created: time.Now()}
	socket := c.connect(ctx)
	c.workers.Go(func() {
		for ; ctx.Err() == nil || socket != nil; socket = c.connect(ctx) {
			if socket != nil {
				c.serve(ctx, socket)
			}
			select {
			case <-ctx.Done():
			case <-time.After(ReconnectDelay):
			}
		}
	})
	return c
}

func (c *webSocketConnection) connect(ctx context.Context) *Socket {
	socket, err := DialSocket(ctx, c.URL, c.Token)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.mu.isConnected = err == nil
	return socket
}

func (c *webSocketConnection) Send(ids []uint32) {
	c.mu.Lock()
	if !c.mu.isConnected {
		c.mu.Unlock()
		c.failCalls(ids, false)
		return
	}
	now := time.Since(c.created)
	for _, id := range ids {
		c.mu.pending.add(id, now)
	}
	c.mu.queue = append(c.mu.queue, ids...)
	c.mu.Unlock()
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// serve returns when socket has failed and every call on it has its result.
func (c *webSocketConnection) serve(ctx context.Context, socket *Socket) {
	ctx, cancel := context.WithCancel(ctx)
	var loops sync.WaitGroup
	loops.Go(func() {
		c.writeCalls(ctx, socket)
		socket.Close()
	})
	loops.Go(func() {
		for ticks := time.Tick(timeoutScanInterval); ; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
				c.failCallsOlderThan(c.Timeout)
			}
		}
	})
	c.readResponses(socket)
	c.mu.Lock()
	c.mu.isConnected, c.mu.queue = false, nil
	c.mu.Unlock()
	cancel()
	socket.Close()
	loops.Wait()
	c.failCallsOlderThan(0)
}

// readResponses returns when socket has failed.
func (c *webSocketConnection) readResponses(socket *Socket) {
	var parser fastjson.Parser
	var yieldResponse func(uint32, Response) bool
	_ = socket.ReadMessages(Receiver{
		AroundRead: func(_ int, handleMessages func()) {
			c.Handler.HandleResponses(func(yield func(uint32, Response) bool) {
				yieldResponse = yield
				handleMessages()
			})
		},
		HandleMessage: func(message []byte, _ bool) error {
			yieldResponses(&parser, message, c.claimCall, yieldResponse)
			return nil
		},
	})
}

func (c *webSocketConnection) writeCalls(ctx context.Context, socket *Socket) {
	var ids []uint32
	var message, frames []byte
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.wake:
		}
		c.mu.Lock()
		ids, c.mu.queue = c.mu.queue, ids[:0]
		c.mu.Unlock()
		if len(ids) == 0 {
			continue
		}
		c.Handler.RecordSends(ids)
		frames = frames[:0]
		for batch := range slices.Chunk(ids, c.BatchSize) {
			message = c.appendMessage(message[:0], batch)
			frames = AppendFrame(frames, message)
		}
		if socket.WriteFrames(frames, c.Timeout) != nil {
			return
		}
	}
}

func (c *webSocketConnection) claimCall(id uint32) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.mu.pending.remove(id)
}

func (c *webSocketConnection) failCallsOlderThan(age time.Duration) {
	c.mu.Lock()
	expired := c.mu.pending.removeUntil(time.Since(c.created) - age)
	c.mu.Unlock()
	c.failCalls(expired, true)
}

func (c *webSocketConnection) Close() {
	c.cancel()
	c.workers.Wait()
}
