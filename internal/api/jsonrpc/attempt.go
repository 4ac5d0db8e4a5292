package jsonrpc

import (
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"strconv"
)

// A handler that consumes something, such as the logs of a filter, must not lose it to an attempt that nobody reads.

// GetRequestTag returns a number that is equal on every node for all attempts that a load balancer or a light gateway
// makes at this call, and differs for other calls. Call it once.
func (c *Call) GetRequestTag() uint64 {
	proxy := &c.exchange.session.proxy
	if proxy.isLightGateway {
		// appendRequest has sent the tag as the ID.
		tag, _ := strconv.ParseUint(c.request.id, 10, 64)
		return tag
	}
	if proxy.startSeconds == 0 || c.IsOnWebSocket() {
		return rand.Uint64()
	}
	hash := fnv.New64a()
	_, _ = fmt.Fprint(hash, proxy.startSeconds, c.request.id)
	return hash.Sum64()
}

// IsAbandoned reports whether the client has closed its connection, as it does after a timeout.
func (c *Call) IsAbandoned() bool {
	session := c.exchange.session
	return session.ctx.Err() != nil || session.tcp != nil && session.tcp.HasPeerClosed()
}

// ReserveResult takes room in the response budget for a result of byteCount bytes in all, which is then not refused.
// A handler that builds a large result calls it as that grows. The room is held until the response is written.
func (c *Call) ReserveResult(byteCount int) error {
	if byteCount <= max(c.reservedBytes, c.exchange.getFreeResultBytes()) {
		return nil
	}
	session := c.exchange.session
	if refusal := session.acquire(session.server.responseBytes, byteCount-c.reservedBytes); refusal != nil {
		return refusal
	}
	c.exchange.largeResultBytes.Add(int64(byteCount - c.reservedBytes))
	c.reservedBytes = byteCount
	return nil
}

// releaseReservation returns the room of ReserveResult for a result that is not sent.
func (c *Call) releaseReservation() {
	if session := c.exchange.session; c.reservedBytes > 0 {
		session.release(session.server.responseBytes, c.reservedBytes)
		c.exchange.largeResultBytes.Add(int64(-c.reservedBytes))
		c.reservedBytes = 0
	}
}
