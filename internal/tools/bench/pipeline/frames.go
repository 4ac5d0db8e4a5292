package pipeline

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/gobwas/ws"
)

// The first two bytes of a frame header, from RFC 6455.
const (
	finalBit, opCodeBits = 0x80, 0x0f
	maskBit, lengthBits  = 0x80, 0x7f
	length16, length64   = 126, 127
)

const maxMessageBytes = 1 << 30

// appendFrameHeader appends the header of a masked, unfragmented frame.
func appendFrameHeader(buffer []byte, header ws.Header) []byte {
	buffer = append(buffer, finalBit|byte(header.OpCode))
	switch {
	case header.Length < length16:
		buffer = append(buffer, maskBit|byte(header.Length))
	case header.Length <= math.MaxUint16:
		buffer = binary.BigEndian.AppendUint16(append(buffer, maskBit|length16), uint16(header.Length))
	default:
		buffer = binary.BigEndian.AppendUint64(append(buffer, maskBit|length64), uint64(header.Length))
	}
	return append(buffer, header.Mask[:]...)
}

// frameParser splits a server's byte stream into messages. It copies only what straddles two reads or frames.
type frameParser struct {
	handleControl func(opCode ws.OpCode, payload []byte) error
	// partial is the start of a frame, and fragments the start of a message of several frames.
	partial, fragments []byte
	isBinary           bool
}

// measureFrame returns the lengths of the header and the payload, or a header length of 0 if data lacks part of the header.
func measureFrame(data []byte) (headerBytes int, payloadBytes uint64) {
	switch {
	case len(data) >= 2 && data[1]&lengthBits < length16:
		return 2, uint64(data[1] & lengthBits)
	case len(data) >= 4 && data[1]&lengthBits == length16:
		return 4, uint64(binary.BigEndian.Uint16(data[2:]))
	case len(data) >= 10:
		return 10, binary.BigEndian.Uint64(data[2:])
	}
	return 0, 0
}

// parse continues the stream with data, and calls handleMessage for each message that is then complete.
func (p *frameParser) parse(data []byte, handleMessage func(message []byte, isBinary bool) error) error {
	isContinued := len(p.partial) > 0
	if isContinued {
		p.partial = append(p.partial, data...)
		data = p.partial
	}
	for totalBytes := len(data); ; {
		headerBytes, payloadBytes := measureFrame(data)
		if headerBytes > 0 && (data[1]&maskBit != 0 || payloadBytes > uint64(maxMessageBytes-len(p.fragments))) {
			return fmt.Errorf("frame of %d bytes is masked, or its message exceeds %d bytes", payloadBytes, maxMessageBytes)
		}
		end := headerBytes + int(payloadBytes)
		if headerBytes == 0 || end > len(data) {
			if !isContinued || len(data) < totalBytes {
				p.partial = append(p.partial[:0], data...)
			}
			return nil
		}
		if err := p.handleFrame(data[0], data[headerBytes:end], handleMessage); err != nil {
			return err
		}
		data = data[end:]
	}
}

func (p *frameParser) handleFrame(firstByte byte, payload []byte, handleMessage func([]byte, bool) error) error {
	opCode := ws.OpCode(firstByte & opCodeBits)
	if opCode.IsControl() {
		return p.handleControl(opCode, payload)
	}
	if opCode != ws.OpContinuation {
		p.isBinary = opCode == ws.OpBinary
	}
	if firstByte&finalBit == 0 {
		p.fragments = append(p.fragments, payload...)
		return nil
	}
	if len(p.fragments) > 0 {
		payload, p.fragments = append(p.fragments, payload...), nil
	}
	return handleMessage(payload, p.isBinary)
}
