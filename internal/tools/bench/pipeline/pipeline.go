// Package pipeline sends JSON-RPC calls without waiting for their answers, over WebSocket or HTTP.
// It allocates nothing per call on a WebSocket: a call is an integer that its Handler encodes.
package pipeline

import (
	"iter"
	"slices"
	"strconv"
	"time"
)

// Handler encodes calls and receives their results. Each call that is passed to Send ends in exactly
// one response or HandleFailure. The methods are called concurrently.
type Handler interface {
	// RecordSends is called just before the calls are encoded and written.
	RecordSends(ids []uint32)
	// AppendCall appends the members "method" and "params" of a call.
	AppendCall(buffer []byte, id uint32) []byte
	// HandleResponses must iterate once over all responses of one read. Each is valid only during its iteration.
	HandleResponses(responses iter.Seq2[uint32, Response])
	// HandleFailure reports a call with no response. If mayBeSent is false, the server never got it.
	HandleFailure(id uint32, mayBeSent bool)
}

// Options configure a Connection.
type Options struct {
	URL string
	// Token is sent as a bearer token, unless it is empty.
	Token   string
	Handler Handler
	// BatchSize is the greatest number of calls in one message. A batch size of 1 sends no arrays.
	BatchSize int
	// Timeout bounds the wait for each response.
	Timeout time.Duration
	// HTTPPoolSize, if set, bounds the HTTP connections, and makes further requests wait for one. Otherwise
	// every request in flight gets its own, and a short delay causes a storm of new connections.
	HTTPPoolSize int
	// OpenTLSCount is the number of HTTPS connections that NewHTTP opens before it returns. During a load, each
	// handshake would delay its request, and so make the next requests open more.
	OpenTLSCount int
}

// Connection is a link to one server. It reconnects by itself.
type Connection interface {
	// Send queues calls and does not block. It may call HandleFailure before it returns.
	Send(ids []uint32)
	// Close fails the calls in flight. The Handler is not called after Close returns.
	Close()
}

func (o *Options) appendMessage(buffer []byte, ids []uint32) []byte {
	if o.BatchSize > 1 {
		buffer = append(buffer, '[')
	}
	for index, id := range ids {
		if index > 0 {
			buffer = append(buffer, ',')
		}
		buffer = strconv.AppendUint(append(buffer, `{"jsonrpc":"2.0","id":`...), uint64(id), 10)
		buffer = append(o.Handler.AppendCall(append(buffer, ','), id), '}')
	}
	if o.BatchSize > 1 {
		buffer = append(buffer, ']')
	}
	return buffer
}

func (o *Options) failCalls(ids []uint32, mayBeSent bool) {
	// In ascending order, so that a sender's lowest nonce is seen first.
	for _, id := range slices.Sorted(slices.Values(ids)) {
		o.Handler.HandleFailure(id, mayBeSent)
	}
}
