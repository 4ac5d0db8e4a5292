package jsonrpc

import (
	"bufio"
	"sync/atomic"
	"time"
)

const (
	responsePrefix = `{"jsonrpc":"2.0","id":`
	resultMember   = `,"result":`
	errorMember    = `,"error":`
)

// exchange is one message, a single call or a batch, and its response.
type exchange struct {
	session     *session
	arrivalTime time.Time
	calls       []Call
	// single is the storage of calls for a message that is not a batch.
	single          [1]Call
	isBatch         bool
	unfinishedCount atomic.Int32
	// largeRequestBytes and largeResultBytes are held from the server's byte budgets until release.
	largeRequestBytes int
	largeResultBytes  atomic.Int64
}

func (e *exchange) finishCall() {
	if e.unfinishedCount.Add(-1) > 0 {
		return
	}
	if e.session.conn == nil {
		close(e.session.httpDone)
		return
	}
	e.session.conn.enqueue(frame{response: e, length: e.measureResponse()})
	for index := range e.calls {
		if call := &e.calls[index]; call.subscription != nil {
			call.subscription.start(call.hasFailed || call.request.id == "")
		}
	}
}

// release returns the byte budgets once the response is written or dropped.
func (e *exchange) release() {
	if e.largeRequestBytes > 0 {
		e.session.server.requestBytes.release(e.largeRequestBytes)
	}
	if byteCount := e.largeResultBytes.Load(); byteCount > 0 {
		e.session.server.responseBytes.release(int(byteCount))
	}
}

func (c *Call) getMember() string {
	if c.hasFailed {
		return errorMember
	}
	return resultMember
}

// measureResponse returns the number of bytes that writeResponse writes: 0 if all calls are notifications.
func (e *exchange) measureResponse() int {
	length, responseCount := 0, 0
	for index := range e.calls {
		if call := &e.calls[index]; call.request.id != "" {
			length += len(responsePrefix) + len(call.request.id) + len(call.getMember()) + len(call.body) + len("}")
			responseCount++
		}
	}
	if e.isBatch && responseCount > 0 {
		length += responseCount + 1
	}
	return length
}

// writeResponse writes the responses in the order of the calls. The writer keeps its first error.
func (e *exchange) writeResponse(writer *bufio.Writer) {
	separator := byte('[')
	for index := range e.calls {
		call := &e.calls[index]
		if call.request.id == "" {
			continue
		}
		if e.isBatch {
			_ = writer.WriteByte(separator)
			separator = ','
		}
		_, _ = writer.WriteString(responsePrefix)
		_, _ = writer.WriteString(call.request.id)
		_, _ = writer.WriteString(call.getMember())
		_, _ = writer.Write(call.body)
		_ = writer.WriteByte('}')
	}
	if separator == ',' {
		_ = writer.WriteByte(']')
	}
}
