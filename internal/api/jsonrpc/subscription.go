package jsonrpc

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"strconv"

	"github.com/gobwas/ws"
	"github.com/tidwall/gjson"
)

// Subscription is a stream of notifications on one WebSocket. It is safe for concurrent use.
type Subscription struct {
	conn *Conn
	id   string
	// envelope is a notification without its payload.
	envelope frame
	// filterBytes is its part of Server.filterBytes.
	filterBytes int
	// isRemoved is guarded by conn.mu.
	isRemoved bool
	ctx       context.Context
	cancel    context.CancelFunc
	run       func(*Subscription)
}

// Subscribe creates a subscription whose notifications have the method notificationMethod, and returns
// its encoded id. A Handler calls it once and returns its results.
//
// Unless Subscribe fails, run is called exactly once, on a new goroutine, after the response is queued,
// so the response precedes every notification. The subscription may have ended by then. It outlives
// run: it ends by Cancel, by Unsubscribe or with the connection.
func (c *Call) Subscribe(notificationMethod string, run func(*Subscription)) ([]byte, error) {
	if !c.IsOnWebSocket() {
		return nil, c.newNeedsWebSocketError()
	}
	var random [16]byte
	_, _ = rand.Read(random[:]) // It never fails.
	random[0] |= 0x10           // A quantity has no leading zero.
	id := "0x" + hex.EncodeToString(random[:])
	prefix := fmt.Sprintf(`{"jsonrpc":"2.0","method":%q,"params":{"subscription":%q,"result":`, notificationMethod, id)
	return c.subscribeWithID(id, frame{opCode: ws.OpText, prefix: prefix, suffix: "}}"}, run)
}

func (c *Call) newNeedsWebSocketError() *Error {
	return Errorf(CodeMethodNotFound, "notifications not supported: %s needs a WebSocket", c.request.method)
}

func (c *Call) subscribeWithID(id string, envelope frame, run func(*Subscription)) ([]byte, error) {
	conn := c.exchange.session.conn
	subscription := &Subscription{conn: conn, id: id, envelope: envelope, run: run}
	conn.mu.Lock()
	defer conn.mu.Unlock()
	if conn.mu.isClosed {
		return nil, ErrClosed
	}
	if conn.mu.subscriptions[id] != nil {
		return nil, Errorf(CodeInternalError, "the replica has repeated the subscription ID %s", id)
	}
	if limit := conn.server.options.Limits.MaxConnectionSubscriptions; len(conn.mu.subscriptions) >= limit {
		return nil, newLimitError("max_connection_subscriptions", limit)
	}
	if refusal := conn.session.acquire(conn.server.subscriptions, 1); refusal != nil {
		return nil, refusal
	}
	// What a handler keeps of the parameters is smaller than their JSON.
	if byteCount := len(c.request.params); byteCount > freeMessageBytes {
		if refusal := conn.session.acquire(conn.server.filterBytes, byteCount); refusal != nil {
			conn.session.release(conn.server.subscriptions, 1)
			return nil, refusal
		}
		subscription.filterBytes = byteCount
	}
	subscription.ctx, subscription.cancel = context.WithCancel(conn.ctx)
	conn.mu.subscriptions[subscription.id] = subscription
	c.subscription = subscription
	if !c.method.selectRule(c.request.params).IsPublic() {
		conn.closeWhenTokenEnds()
	}
	return strconv.AppendQuote(nil, subscription.id), nil
}

// start calls run. isUnannounced is set if the client did not get the id.
func (s *Subscription) start(isUnannounced bool) {
	if isUnannounced {
		s.Cancel()
	}
	go func() {
		defer func() {
			if value := recover(); value != nil {
				s.conn.server.logPanic("subscription", value)
				s.conn.closeAfterPanic()
			}
		}()
		s.run(s)
	}()
}

// Unsubscribe is the Handler of a method that cancels the subscription with the given id on the
// caller's connection. Its result says whether there was one. No notification follows the response.
func Unsubscribe(call *Call) ([]byte, error) {
	var id gjson.Result
	if err := call.ParseParams(1, &id); err != nil {
		return nil, err
	}
	conn := call.exchange.session.conn
	return strconv.AppendBool(nil, conn != nil && conn.removeSubscription(id.Str)), nil
}

func (c *Conn) removeSubscription(id string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	subscription, found := c.mu.subscriptions[id]
	if found {
		delete(c.mu.subscriptions, id)
		subscription.releaseBudgets()
		subscription.isRemoved = true
		subscription.cancel()
	}
	return found
}

func (s *Subscription) releaseBudgets() {
	s.conn.session.release(s.conn.server.subscriptions, 1)
	if s.filterBytes > 0 {
		s.conn.session.release(s.conn.server.filterBytes, s.filterBytes)
	}
}

// ID returns the id that the client received, without quotes.
func (s *Subscription) ID() string { return s.id }

// Conn returns the connection of the subscription.
func (s *Subscription) Conn() *Conn { return s.conn }

// Context ends when the subscription ends.
func (s *Subscription) Context() context.Context { return s.ctx }

// Cancel ends the subscription without telling the client.
func (s *Subscription) Cancel() { s.conn.removeSubscription(s.id) }

// UseBinaryMessages makes each later notification a binary WebSocket message that consists of prefix and
// the payload. It must not run concurrently with Notify or Queue.
func (s *Subscription) UseBinaryMessages(prefix []byte) {
	s.envelope = frame{opCode: ws.OpBinary, prefix: string(prefix)}
}

// Notify queues a notification whose params.result is payload, which nobody may modify afterwards. It does not block.
// It returns ErrClosed if the subscription has ended. If more than Limits.MaxConnectionQueueBytes are queued already,
// or the response budget has no room, it closes the connection and returns ErrClosed.
func (s *Subscription) Notify(payload []byte) error {
	return s.send(payload, cap(payload), flushByWriter)
}

// Queue is Notify, but leaves the write to the caller's next Conn.Flush.
func (s *Subscription) Queue(payload []byte) error {
	return s.send(payload, cap(payload), flushByCaller)
}

// NotifyShared is Notify for a payload that all subscribers get, so that the response budget counts only its frame.
func (s *Subscription) NotifyShared(payload []byte) error { return s.send(payload, 0, flushByWriter) }

// QueueShared is Queue for such a payload.
func (s *Subscription) QueueShared(payload []byte) error { return s.send(payload, 0, flushByCaller) }

// send charges every notification. ownBytes is the memory that only this one keeps.
func (s *Subscription) send(payload []byte, ownBytes int, mode flushMode) error {
	conn := s.conn
	if limit := conn.server.options.Limits.MaxConnectionQueueBytes; conn.QueuedBytes() > limit {
		conn.Close(fmt.Sprintf("the reader is too slow: max_connection_queue_bytes is %d", limit))
		return ErrClosed
	}
	frame := s.envelope
	frame.payload, frame.length = payload, len(frame.prefix)+len(payload)+len(frame.suffix)
	frame.chargedBytes = ownBytes + frameMemoryBytes
	if err := conn.HoldBytes(frame.chargedBytes); err != nil {
		return err
	}
	conn.mu.Lock()
	defer conn.mu.Unlock()
	if s.isRemoved || !conn.enqueueLocked(frame, mode) {
		frame.release(conn.session)
		return ErrClosed
	}
	return nil
}

// HoldBytes takes room in the response budget for notifications, until ReleaseBytes. A handler calls it for those
// that it keeps before it queues them. Without room it closes the connection and returns ErrClosed.
func (c *Conn) HoldBytes(byteCount int) error {
	if c.session.acquireUnsent(byteCount) == nil {
		return nil
	}
	c.Close(fmt.Sprintf("the reader is too slow: max_buffered_response_bytes is %d", c.server.responseBytes.limit))
	return ErrClosed
}

// IsCrowded reports whether the connection has a backlog while a quarter of the response budget is in use. A handler
// that can pause then does, before a notification closes the connection.
func (c *Conn) IsCrowded() bool {
	budget := c.server.responseBytes
	return c.QueuedBytes() > crowdedQueueBytes/2 && budget.used.Load() > budget.limit/4
}

// WaitUntilUncrowded returns once the backlog no longer counts for IsCrowded, or ctx has ended.
func (c *Conn) WaitUntilUncrowded(ctx context.Context) error {
	return c.WaitForDrain(ctx, crowdedQueueBytes/2)
}

// ReleaseBytes returns the room of HoldBytes.
func (c *Conn) ReleaseBytes(byteCount int) { c.session.release(c.server.responseBytes, byteCount) }

// maxTurnBacklogBytes is the backlog of a connection at which RunInTurn waits.
const maxTurnBacklogBytes = 256 << 10

// RunInTurn calls produce, which builds notifications, once no other subscription of the connection does and its
// client has read most earlier ones. So many subscriptions take no more memory or CPU time at once than one.
func (s *Subscription) RunInTurn(produce func() error) error {
	s.conn.notifierTurn.Lock()
	defer s.conn.notifierTurn.Unlock()
	if err := s.conn.WaitForDrain(s.ctx, maxTurnBacklogBytes); err != nil {
		return err
	}
	if s.ctx.Err() != nil {
		return ErrClosed
	}
	return produce()
}

// AcquireComputeSlot is Call.AcquireComputeSlot within RunInTurn. ReleaseComputeSlot must follow once.
func (s *Subscription) AcquireComputeSlot() { s.conn.session.acquireComputeSlot() }

// ReleaseComputeSlot returns the slot of AcquireComputeSlot.
func (s *Subscription) ReleaseComputeSlot() { <-s.conn.server.computeSlots }
