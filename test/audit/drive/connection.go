// Package drive sends load to a cluster, observes it and records every answer. It judges nothing.
package drive

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/gorilla/websocket"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/test/audit/record"
)

const (
	maxPendingCalls   = 50_000
	reconnectInterval = 50 * time.Millisecond
	dialTimeout       = time.Second
	// callTimeout exceeds the 8 s for which eth_sendRawTransaction waits.
	callTimeout = 12 * time.Second
)

// reply is the answer to a call. The code is 0 if the call succeeded or the connection was lost.
type reply struct {
	sentAt, answeredAt int64
	result, errorData  gjson.Result
	code               int64
	err                error
}

type pendingCall struct {
	sentAt  int64
	onReply func(reply)
}

// connection is a JSON-RPC WebSocket that reconnects, and has many calls in flight.
// Each call that it takes gets exactly one reply. If one call exceeds the timeout, the socket is closed and all fail.
type connection struct {
	node    int
	url     string
	timeout time.Duration
	// onConnect and onNotification may be nil.
	onConnect      func()
	onNotification func(gjson.Result)

	mutex   sync.Mutex
	queue   chan []byte // Nil while disconnected.
	pending map[uint64]pendingCall
	lastID  uint64
}

func dialSocket(ctx context.Context, url string) (*websocket.Conn, error) {
	dialer := websocket.Dialer{HandshakeTimeout: dialTimeout, ReadBufferSize: 64 << 10}
	socket, response, err := dialer.DialContext(ctx, url, nil)
	if response != nil {
		response.Body.Close()
	}
	return socket, err
}

// sleepFor reports whether duration passed before ctx ended.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return ctx.Err() == nil
	}
}

// openConnections starts one connection to each of the nodes.
func openConnections(ctx context.Context, cluster record.Cluster, nodes []int, path string) []*connection {
	var connections []*connection
	for _, node := range nodes {
		c := &connection{node: node, url: cluster.GetSocketURL(node, path), timeout: callTimeout}
		connections = append(connections, c)
		go c.keepConnected(ctx)
	}
	return connections
}

func (c *connection) keepConnected(ctx context.Context) {
	for isActive := true; isActive; isActive = sleepFor(ctx, reconnectInterval) {
		if socket, err := dialSocket(ctx, c.url); err == nil {
			c.serveSocket(ctx, socket)
		}
	}
}

func (c *connection) serveSocket(ctx context.Context, socket *websocket.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	queue := make(chan []byte, maxPendingCalls)
	c.mutex.Lock()
	c.queue, c.pending = queue, map[uint64]pendingCall{}
	c.mutex.Unlock()
	go func() {
		defer socket.Close()
		for sleepFor(ctx, c.timeout/4) {
			if c.hasExpiredCall() {
				return
			}
		}
	}()
	go func() {
		for request := range queue {
			if socket.WriteMessage(websocket.TextMessage, request) != nil {
				cancel()
				return
			}
		}
	}()
	if c.onConnect != nil {
		c.onConnect()
	}
	err := c.readReplies(socket)
	c.mutex.Lock()
	pending := c.pending
	c.queue, c.pending = nil, nil
	c.mutex.Unlock()
	close(queue)
	for _, call := range pending {
		call.onReply(reply{sentAt: call.sentAt, answeredAt: record.Now(), err: err})
	}
}

func (c *connection) hasExpiredCall() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	oldestAllowed := record.Now() - int64(c.timeout)
	for _, call := range c.pending {
		if call.sentAt < oldestAllowed {
			return true
		}
	}
	return false
}

func (c *connection) readReplies(socket *websocket.Conn) error {
	for {
		_, data, err := socket.ReadMessage()
		if err != nil {
			return err
		}
		answer := reply{answeredAt: record.Now()}
		var id uint64
		gjson.ParseBytes(data).ForEach(func(key, value gjson.Result) bool {
			switch key.Str {
			case "id":
				id = value.Uint()
			case "result":
				answer.result = value
			case "error":
				answer.code, answer.err = value.Get("code").Int(), errors.New(value.Get("message").Str)
				answer.errorData = value.Get("data")
			case "params":
				if c.onNotification != nil {
					c.onNotification(value.Get("result"))
				}
			}
			return true
		})
		c.mutex.Lock()
		call, isPending := c.pending[id]
		delete(c.pending, id)
		c.mutex.Unlock()
		if isPending {
			answer.sentAt = call.sentAt
			call.onReply(answer)
		}
	}
}

func encodeRequest(id uint64, method, parameters string) []byte {
	return fmt.Appendf(nil, `{"jsonrpc":"2.0","id":%d,"method":"%s","params":[%s]}`, id, method, parameters)
}

// startCall reports whether the call was queued. If not, nothing was sent and onReply is never called.
func (c *connection) startCall(method, parameters string, onReply func(reply)) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.queue == nil || len(c.pending) >= maxPendingCalls {
		return false
	}
	c.lastID++
	c.pending[c.lastID] = pendingCall{sentAt: record.Now(), onReply: onReply}
	c.queue <- encodeRequest(c.lastID, method, parameters)
	return true
}

func (c *connection) callMethod(method, parameters string) reply {
	replies := make(chan reply, 1)
	if !c.startCall(method, parameters, func(answer reply) { replies <- answer }) {
		return reply{sentAt: record.Now(), answeredAt: record.Now(), err: fmt.Errorf("no connection to node %d", c.node)}
	}
	return <-replies
}

// callWithRetries repeats the call until it succeeds or timeout has passed, and returns the last reply.
func (c *connection) callWithRetries(ctx context.Context, timeout time.Duration, method, parameters string) reply {
	deadline := time.Now().Add(timeout)
	for {
		answer := c.callMethod(method, parameters)
		if answer.err == nil || time.Now().After(deadline) || !sleepFor(ctx, 4*reconnectInterval) {
			return answer
		}
	}
}
