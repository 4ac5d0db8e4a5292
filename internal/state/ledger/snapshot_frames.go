package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
)

// A frame is: payload length (4 bytes), payload, checksum (4 bytes). The checksum covers the lengths and
// payloads of all frames so far, so it also detects a frame that is missing or out of order.
const (
	frameLengthBytes   = 4
	frameChecksumBytes = 4
	maxFrameBytes      = 8 << 20
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

type frameWriter struct {
	writer   io.Writer
	checksum uint32
	buffer   []byte
}

// writeFrame writes the payload that appendPayload appends to its argument.
func (w *frameWriter) writeFrame(appendPayload func([]byte) []byte) error {
	frame := appendPayload(binary.LittleEndian.AppendUint32(w.buffer[:0], 0))
	binary.LittleEndian.PutUint32(frame, uint32(len(frame)-frameLengthBytes))
	w.checksum = crc32.Update(w.checksum, checksumTable, frame)
	w.buffer = binary.LittleEndian.AppendUint32(frame, w.checksum)
	_, err := w.writer.Write(w.buffer)
	return err
}

type frameReader struct {
	reader   io.Reader
	checksum uint32
	buffer   []byte
}

// readBytes returns the next byteCount bytes, which are valid until the next read.
func (r *frameReader) readBytes(byteCount int) ([]byte, error) {
	r.buffer = slices.Grow(r.buffer[:0], byteCount)[:byteCount]
	_, err := io.ReadFull(r.reader, r.buffer)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, fmt.Errorf("%w: %w", ErrCorruptSnapshot, io.ErrUnexpectedEOF)
	}
	return r.buffer, err
}

// readFrame returns the next payload, which is valid until the next read.
func (r *frameReader) readFrame() ([]byte, error) {
	prefix, err := r.readBytes(frameLengthBytes)
	if err != nil {
		return nil, err
	}
	length := binary.LittleEndian.Uint32(prefix)
	if length > maxFrameBytes {
		return nil, fmt.Errorf("%w: frame of %d bytes, limit %d", ErrCorruptSnapshot, length, maxFrameBytes)
	}
	r.checksum = crc32.Update(r.checksum, checksumTable, prefix)
	frame, err := r.readBytes(int(length) + frameChecksumBytes)
	if err != nil {
		return nil, err
	}
	r.checksum = crc32.Update(r.checksum, checksumTable, frame[:length])
	if stored := binary.LittleEndian.Uint32(frame[length:]); stored != r.checksum {
		return nil, fmt.Errorf("%w: frame checksum %08x, expected %08x", ErrCorruptSnapshot, stored, r.checksum)
	}
	return frame[:length], nil
}
