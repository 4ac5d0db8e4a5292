package jsonrpc

import (
	"math/bits"
	"sync"
)

// resultClassCount covers the receipt of an envelope of 50 transfers with their logs.
const resultClassCount = 7

// resultBuffers[class] holds buffers of batchResultBytes<<class.
var resultBuffers [resultClassCount]sync.Pool

func getResultClass(byteCount int) int { return bits.Len(uint(max(byteCount-1, 0) / batchResultBytes)) }

// GetResultBuffer returns an empty slice with room for expectedBytes, to which the caller may append the result of this
// call. The server reuses the memory of the last such slice once the response is written, so the caller must keep no
// part of it.
func (c *Call) GetResultBuffer(expectedBytes int) []byte {
	class := getResultClass(expectedBytes)
	if class >= resultClassCount {
		return make([]byte, 0, expectedBytes)
	}
	c.resultBuffer, _ = resultBuffers[class].Get().(*[]byte)
	if c.resultBuffer == nil {
		c.resultBuffer = new(make([]byte, 0, batchResultBytes<<class))
	}
	return *c.resultBuffer
}

// ReserveResult takes room in the response budget for a result of byteCount bytes in all, which is then not refused.
// Every result passes it when its call finishes. A handler calls it earlier, before it builds a large one. The room is
// held until the response is written. A refusal ends the earlier reservation too, and is the error to answer with.
func (c *Call) ReserveResult(byteCount int) error {
	if byteCount <= max(c.reservedBytes, c.exchange.getFreeResultBytes()) {
		return nil
	}
	// An unused budget grants any amount, but only at once.
	c.releaseReservation()
	session := c.exchange.session
	if c.method.class == classRead {
		if refusal := session.acquire(session.server.responseBytes, byteCount); refusal != nil {
			return refusal
		}
	} else if refusal := session.acquireUnsent(byteCount); refusal != nil {
		// The refusal's own code would say that the payment was not taken.
		return &Error{
			Code: CodeOutcomeUnknown, Data: refusal.Data,
			Message: "outcome unknown, send the same bytes again: the payment is taken, but its receipt does not fit: " +
				refusal.Message,
		}
	}
	c.exchange.largeResultBytes.Add(int64(byteCount))
	c.reservedBytes = byteCount
	return nil
}

func (c *Call) releaseReservation() {
	if session := c.exchange.session; c.reservedBytes > 0 {
		session.release(session.server.responseBytes, c.reservedBytes)
		c.exchange.largeResultBytes.Add(int64(-c.reservedBytes))
		c.reservedBytes = 0
	}
}

func (c *Call) releaseResultBuffer() {
	if c.resultBuffer != nil {
		resultBuffers[getResultClass(cap(*c.resultBuffer))].Put(c.resultBuffer)
		c.resultBuffer, c.body = nil, nil
	}
}
