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

func (c *Call) releaseResultBuffer() {
	if c.resultBuffer != nil {
		resultBuffers[getResultClass(cap(*c.resultBuffer))].Put(c.resultBuffer)
		c.resultBuffer, c.body = nil, nil
	}
}
