package jsonrpc

import (
	"bufio"
	"encoding/binary"
	"math"

	"github.com/gobwas/ws"
)

// frame is one queued WebSocket message: a response, or else prefix, payload and suffix.
type frame struct {
	length int
	// retainedBytes is the memory of the request that a response keeps, and chargedBytes its part of the response budget.
	retainedBytes, chargedBytes int
	response                    *exchange
	opCode                      ws.OpCode
	prefix, suffix              string
	payload                     []byte
}

func newFrame(opCode ws.OpCode, payload []byte) frame {
	return frame{opCode: opCode, payload: payload, length: len(payload)}
}

func (f *frame) getMemoryBytes() int { return f.length + f.retainedBytes + frameMemoryBytes }

func (f *frame) release(holder *session) {
	if f.chargedBytes != 0 {
		holder.release(holder.server.responseBytes, f.chargedBytes)
	}
	if f.response != nil {
		f.response.release()
	}
}

// write relies on writer to keep its first error.
func (f *frame) write(writer *bufio.Writer) {
	_, _ = writer.Write(appendFrameHeader(writer.AvailableBuffer(), f.opCode, f.length))
	if f.response != nil {
		f.response.writeResponse(writer)
		return
	}
	_, _ = writer.WriteString(f.prefix)
	_, _ = writer.Write(f.payload)
	_, _ = writer.WriteString(f.suffix)
}

// appendFrameHeader appends the header of an unmasked, unfragmented frame. ws.WriteHeader would allocate.
func appendFrameHeader(buffer []byte, opCode ws.OpCode, length int) []byte {
	const finalBit, length16, length64 = 0x80, 126, 127
	buffer = append(buffer, finalBit|byte(opCode))
	switch {
	case length < length16:
		return append(buffer, byte(length))
	case length <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(buffer, length16), uint16(length))
	}
	return binary.BigEndian.AppendUint64(append(buffer, length64), uint64(length))
}
