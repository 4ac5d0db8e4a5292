package jsonrpc

import (
	"bufio"
	"bytes"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"

	"github.com/zamora-pay/zanzibar/internal/api/access"
)

const (
	responsePrefix    = `{"jsonrpc":"2.0","id":`
	resultMember      = `,"result":`
	staleResultMember = `,"stale":true` + resultMember
	errorMember       = `,"error":`
)

// exchange is one message, a single call or a batch, and its response.
type exchange struct {
	session     *session
	arrivalTime time.Time
	calls       []Call
	// single is the storage of calls for a message that is not a batch.
	single          [1]Call
	isBatch         bool
	messageBytes    int
	unfinishedCount atomic.Int32
	// largeRequestBytes and largeResultBytes are held from the server's byte budgets until release.
	largeRequestBytes int
	largeResultBytes  atomic.Int64
	// smallRequestBytes is held from Server.smallRequestBytes until the last call has finished.
	smallRequestBytes int
	// callRefusal is set if a budget of request bytes had no room. Each call that could wait gets it, with its own id.
	callRefusal *Error
	// grant is nil without a token, and if tokenError says why the token gives no rights.
	grant      *access.Grant
	tokenError error
	// isUnauthorized is set if every call is refused for tokenError, with HTTP status 401.
	isUnauthorized bool
	// isShed is set if the calls of PrioritySheddable are refused.
	isShed bool
	// delaysResponse is set by delayPolls.
	delaysResponse bool
	// hasDeliveryHook is set by Call.OnDelivery.
	hasDeliveryHook atomic.Bool
}

// acquireRequestBytes counts what the parsed message holds until its last call has finished, and readMessage has not counted.
func (e *exchange) acquireRequestBytes(callCount int, isBatch bool) *Error {
	server, smallBytes := e.session.server, 0
	if e.largeRequestBytes == 0 {
		smallBytes = e.messageBytes
	}
	if callCount > largeBatchCalls {
		if refusal := e.session.acquire(server.requestBytes, callCount*batchCallBytes); refusal != nil {
			if callCount > stockBatchCalls {
				return refusal
			}
			e.callRefusal = refusal
			return nil
		}
		e.largeRequestBytes += callCount * batchCallBytes
	} else if isBatch {
		smallBytes += callCount * batchCallBytes
	}
	if smallBytes > freeMessageBytes {
		if e.callRefusal = e.session.acquire(server.smallRequestBytes, smallBytes); e.callRefusal == nil {
			e.smallRequestBytes = smallBytes
		}
	}
	return nil
}

// getFreeResultBytes returns the length above which a result needs room in the response budget.
func (e *exchange) getFreeResultBytes() int {
	if e.isBatch {
		return batchResultBytes
	}
	return largeMessageBytes
}

func (e *exchange) finishCall(mode flushMode) {
	if e.unfinishedCount.Add(-1) > 0 {
		return
	}
	if e.hasDeliveryHook.Load() {
		e.runDeliveryHooks()
	}
	if e.smallRequestBytes > 0 {
		e.session.release(e.session.server.smallRequestBytes, e.smallRequestBytes)
	}
	if e.session.conn == nil {
		e.session.httpDone.Done()
		return
	}
	e.session.conn.enqueue(e.buildResponseFrame(), mode)
	for index := range e.calls {
		if call := &e.calls[index]; call.subscription != nil {
			call.subscription.start(call.hasFailed || call.request.id == "")
		}
	}
}

// buildResponseFrame takes an exchange whose calls have all finished.
//
// A frame normally keeps the exchange, which saves a copy. But the calls of a batch take more memory than short results,
// and each connection may add one response to a budget that is used up. So near its limit such a response is copied.
func (e *exchange) buildResponseFrame() frame {
	response := frame{
		opCode: ws.OpText, response: e, length: e.measureResponse(),
		retainedBytes: e.messageBytes + len(e.calls)*callBytes,
	}
	isShort := e.isBatch && response.length > 0 && response.length < response.retainedBytes
	if isShort && e.session.server.responseBytes.isInReserve() {
		payload := bytes.NewBuffer(make([]byte, 0, response.length))
		_ = writeBuffered(payload, e.writeResponse) // It appends to memory.
		e.release()
		response = newFrame(ws.OpText, payload.Bytes())
		response.chargedBytes = response.getMemoryBytes()
		return response
	}
	// What acquire has not counted yet.
	response.chargedBytes = response.getMemoryBytes() - int(e.largeResultBytes.Load())
	return response
}

// release returns the byte budgets and the result buffers once the response is written or dropped.
func (e *exchange) release() {
	for index := range e.calls {
		e.calls[index].releaseResultBuffer()
	}
	if e.largeRequestBytes > 0 {
		e.session.release(e.session.server.requestBytes, e.largeRequestBytes)
	}
	if byteCount := e.largeResultBytes.Load(); byteCount > 0 {
		e.session.release(e.session.server.responseBytes, int(byteCount))
	}
}

func (c *Call) getMember() string {
	if c.hasFailed {
		return errorMember
	}
	if c.isStale {
		return staleResultMember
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
