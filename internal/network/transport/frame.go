package transport

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// A frame is a big-endian 32-bit length and that many bytes. The first frame in each direction is a
// hello. Each later frame is a wire message, or a keepalive if it is empty.
const (
	frameHeaderBytes = 4
	// readBufferBytes is the size of one TLS record. Frames that fit are decoded without a copy.
	readBufferBytes = 16 << 10
	// retainedBufferBytes is the largest buffer that a link keeps between frames. It has room for a full batch.
	retainedBufferBytes = 3 << 19
)

// AppendFrame appends a frame that holds payload.
func AppendFrame(buffer *bytes.Buffer, payload []byte) {
	buffer.Write(binary.BigEndian.AppendUint32(buffer.AvailableBuffer(), uint32(len(payload))))
	buffer.Write(payload)
}

// AppendMessageFrame appends a frame that holds message. On failure it appends nothing.
func AppendMessageFrame(buffer *bytes.Buffer, message wire.Message) error {
	buffer.Grow(wire.EstimateBytes(message))
	frame := wire.AppendEncoding(append(buffer.AvailableBuffer(), make([]byte, frameHeaderBytes)...), message)
	payloadBytes := len(frame) - frameHeaderBytes
	if payloadBytes > wire.MaxMessageBytes {
		return fmt.Errorf("%T has %d bytes, the limit is %d", message, payloadBytes, wire.MaxMessageBytes)
	}
	binary.BigEndian.PutUint32(frame, uint32(payloadBytes))
	buffer.Write(frame)
	return nil
}

// FrameReader splits a byte stream into frames.
type FrameReader struct {
	reader      *bufio.Reader
	largeBuffer []byte
}

// NewFrameReader returns a FrameReader that reads ahead from reader.
func NewFrameReader(reader io.Reader) *FrameReader {
	return &FrameReader{reader: bufio.NewReaderSize(reader, readBufferBytes)}
}

// ReadFrame returns the payload of the next frame, which is valid until the next call.
func (r *FrameReader) ReadFrame() ([]byte, error) {
	header, err := r.reader.Peek(frameHeaderBytes)
	if err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint32(header)
	if length > wire.MaxMessageBytes {
		return nil, fmt.Errorf("%w: frame of %d bytes, the limit is %d", wire.ErrMalformedMessage, length, wire.MaxMessageBytes)
	}
	payloadBytes := int(length)
	_, _ = r.reader.Discard(frameHeaderBytes) // Discarding peeked bytes cannot fail.
	if payloadBytes <= readBufferBytes {
		payload, err := r.reader.Peek(payloadBytes)
		_, _ = r.reader.Discard(len(payload))
		return payload, err
	}
	payload := r.largeBuffer
	if cap(payload) < payloadBytes {
		payload = make([]byte, payloadBytes)
		if payloadBytes <= retainedBufferBytes {
			r.largeBuffer = payload
		}
	}
	_, err = io.ReadFull(r.reader, payload[:payloadBytes])
	return payload[:payloadBytes], err
}

// HasBufferedFrame reports whether ReadFrame would return a frame without reading.
func (r *FrameReader) HasBufferedFrame() bool {
	buffered, _ := r.reader.Peek(r.reader.Buffered())
	return len(buffered) >= frameHeaderBytes && binary.BigEndian.Uint32(buffered) <= uint32(len(buffered)-frameHeaderBytes)
}
