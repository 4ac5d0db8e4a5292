package jsonrpc

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"strconv"
)

// One call of a client may be several attempts. What only one call gets, such as the logs of a filter or the unmarked
// answer to a payment, must not go to an attempt that nobody reads.

// noRequestTag is the ID with which a light gateway of an earlier release forwards every call.
const noRequestTag = 1

// GetRequestTag returns a number that is equal on every node for all attempts that a load balancer or a light gateway
// makes at this call, and differs for other calls. It is 0 if the attempts cannot be recognized.
func (c *Call) GetRequestTag() uint64 {
	session := c.exchange.session
	proxy := &session.proxy
	if proxy.isLightGateway {
		// appendRequest has sent the tag as the ID.
		tag, _ := strconv.ParseUint(c.request.id, 10, 64)
		if tag == noRequestTag {
			return 0
		}
		return tag
	}
	// Two sends of the same bytes may start in one millisecond, so the time alone does not identify a payment's call.
	isIdentified := len(proxy.requestID) > 0 || proxy.startSeconds != 0 && c.method.class == classRead
	if !isIdentified || session.conn != nil {
		return 0
	}
	var numbers [16]byte
	binary.BigEndian.PutUint64(numbers[:], math.Float64bits(proxy.startSeconds))
	binary.BigEndian.PutUint64(numbers[8:], uint64(c.index))
	hash := sha256.Sum256(slices.Concat(numbers[:], proxy.requestID, []byte(c.request.id)))
	return binary.BigEndian.Uint64(hash[:]) | 1<<63
}

// IsAbandoned reports whether the client has closed its connection, as it does after a timeout.
func (c *Call) IsAbandoned() bool {
	session := c.exchange.session
	return session.ctx.Err() != nil || session.tcp != nil && session.tcp.HasPeerClosed()
}

// OnDelivery calls confirm, which must not block, just before the call's result is written to a client that is still
// connected. It never does on a replica, because only the light gateway knows that.
func (c *Call) OnDelivery(confirm func()) {
	if !c.exchange.session.proxy.isLightGateway {
		c.confirmDelivery = confirm
		c.exchange.hasDeliveryHook.Store(true)
	}
}

// runDeliveryHooks takes an exchange whose calls have all finished. A client discards a response with status 503.
func (e *exchange) runDeliveryHooks() {
	if e.needsFailover() {
		return
	}
	for index := range e.calls {
		call := &e.calls[index]
		if call.confirmDelivery != nil && !call.hasFailed && !call.IsAbandoned() {
			call.confirmDelivery()
		}
	}
}
