package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/ethereum/go-ethereum/rlp"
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

// readHeader checks the magic and the format version of a file, and decodes its first frame into header.
func (r *frameReader) readHeader(expectedMagic string, maxVersion uint32, header any) error {
	preamble, err := r.readBytes(len(expectedMagic) + 4)
	if err != nil {
		return err
	}
	if magic := string(preamble[:len(expectedMagic)]); magic != expectedMagic {
		return fmt.Errorf("%w: magic %q, expected %q", ErrCorruptSnapshot, magic, expectedMagic)
	}
	if version := binary.LittleEndian.Uint32(preamble[len(expectedMagic):]); version < 1 || version > maxVersion {
		return fmt.Errorf("%w: format version %d, expected 1 to %d", ErrIncompatibleSnapshot, version, maxVersion)
	}
	payload, err := r.readFrame()
	if err != nil {
		return err
	}
	if err := rlp.DecodeBytes(payload, header); err != nil {
		return fmt.Errorf("%w: header: %w", ErrCorruptSnapshot, err)
	}
	return nil
}

// readSection passes on each payload up to an empty frame. Each must consist of items of itemBytes.
func (r *frameReader) readSection(itemBytes int, handlePayload func([]byte) error) error {
	for {
		payload, err := r.readFrame()
		if err != nil || len(payload) == 0 {
			return err
		}
		if len(payload)%itemBytes != 0 {
			return fmt.Errorf("%w: a frame of %d bytes, expected items of %d", ErrCorruptSnapshot, len(payload), itemBytes)
		}
		if err := handlePayload(payload); err != nil {
			return err
		}
	}
}
