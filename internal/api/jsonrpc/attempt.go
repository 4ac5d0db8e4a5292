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
