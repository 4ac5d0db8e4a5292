package jsonrpc

import (
	"bufio"
	"encoding/binary"
	"math"

	"github.com/gobwas/ws"
)

// The bits and the length codes of a frame's first two bytes, from section 5.2 of RFC 6455.
const (
	finalBit, maskBit  = 0x80, 0x80
	length16, length64 = 126, 127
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
	buffer = append(buffer, finalBit|byte(opCode))
	switch {
	case length < length16:
		return append(buffer, byte(length))
	case length <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(buffer, length16), uint16(length))
	}
	return binary.BigEndian.AppendUint64(append(buffer, length64), uint64(length))
}

// cutDataFrame returns the masked payload and the length of the frame at the start of received. frameBytes is 0 unless
// that is a whole, unfragmented text or binary frame of a client, with no reserved bit and a length of at most 16 bits.
func cutDataFrame(received []byte) (payload []byte, mask [4]byte, frameBytes int) {
	const shortHeaderBytes, length16HeaderBytes = 2, 4
	if len(received) < length16HeaderBytes || received[1]&maskBit == 0 {
		return nil, mask, 0
	}
	isData := received[0] == finalBit|byte(ws.OpText) || received[0] == finalBit|byte(ws.OpBinary)
	maskOffset, length := shortHeaderBytes, int(received[1]&^maskBit)
	if !isData || length == length64 {
		return nil, mask, 0
	}
	if length == length16 {
		maskOffset, length = length16HeaderBytes, int(binary.BigEndian.Uint16(received[shortHeaderBytes:]))
	}
	payloadOffset := maskOffset + len(mask)
	if len(received) < payloadOffset+length {
		return nil, mask, 0
	}
	return received[payloadOffset : payloadOffset+length], [4]byte(received[maskOffset:]), payloadOffset + length
}
