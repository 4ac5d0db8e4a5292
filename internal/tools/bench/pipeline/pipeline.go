// Package pipeline sends JSON-RPC calls without waiting for their answers, over WebSocket or HTTP.
// It allocates nothing per call on a WebSocket: a call is an integer that its Handler encodes.
package pipeline

import (
	"slices"
	"strconv"
	"time"

	"github.com/tidwall/gjson"
)

// Handler encodes calls and receives their results. Each call that is passed to Send ends in exactly
// one HandleResponse or HandleFailure. The methods are called concurrently.
type Handler interface {
	// AppendCall appends the members "method" and "params" of a call, just before it is written.
	AppendCall(buffer []byte, id uint32) []byte
	// HandleResponse receives the response object, which is valid only until it returns.
	HandleResponse(id uint32, response gjson.Result)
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

// dispatchResponses hands each response in message to the Handler, if claim returns true for its id.
func (o *Options) dispatchResponses(message []byte, claim func(id uint32) bool) {
	dispatch := func(_, response gjson.Result) bool {
		if id, err := strconv.ParseUint(response.Get("id").Raw, 10, 32); err == nil && claim(uint32(id)) {
			o.Handler.HandleResponse(uint32(id), response)
		}
		return true
	}
	if root := ParseJSON(message); root.IsArray() {
		root.ForEach(dispatch)
	} else {
		dispatch(gjson.Result{}, root)
	}
}

func (o *Options) failCalls(ids []uint32, mayBeSent bool) {
	// In ascending order, so that a sender's lowest nonce is seen first.
	for _, id := range slices.Sorted(slices.Values(ids)) {
		o.Handler.HandleFailure(id, mayBeSent)
	}
}
