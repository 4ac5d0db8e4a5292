package entrystore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// The first page of a segment is its header. Each record starts on a new page, so a torn write cannot damage an earlier
// one. Integers are big-endian, checksums are CRC-32C, and numbers in parentheses are sizes in bytes.
//
//   - Segment header: segmentMagic, version (4), segment number (8), salt (8), size (8), checksum (4).
//   - Record header: salt (8), segment number (8), record number (8), first required record (8), payload length (4),
//     payload checksum (4), checksum (4).
//   - Payload: length (4) and state, then length (4) and encoding of each entry.
//
// journal/rules-of-the-storage.md says when a store counts as damaged.

// FormatVersion is the version of the segment format. Version 1 has the same layout, and its releases read only the
// entry formats 1 and 2.
const FormatVersion = 2

const (
	segmentMagic       = "ZNZENTRY"
	segmentNameFormat  = "%016d.segment"
	segmentHeaderBytes = 40
	recordHeaderBytes  = 44
	lengthBytes        = 4
)

// ErrNewerFormat reports a segment that a newer version of the program wrote.
var ErrNewerFormat = errors.New("segment has a newer format")

// segmentHeader starts the first page of a segment.
type segmentHeader struct {
	version uint32
	number  uint64
	// salt is random and is repeated in every record. It tells a record from the contents of a recycled
	// file, and from a payment memo that imitates a record.
	salt uint64
	// size is the length of the file when it was prepared. Records may extend the file.
	size uint64
}

func (h *segmentHeader) encode(page []byte) {
	buffer := append(page[:0], segmentMagic...)
	buffer = binary.BigEndian.AppendUint32(buffer, h.version)
	buffer = binary.BigEndian.AppendUint64(buffer, h.number)
	buffer = binary.BigEndian.AppendUint64(buffer, h.salt)
	buffer = binary.BigEndian.AppendUint64(buffer, h.size)
	binary.BigEndian.PutUint32(page[len(buffer):], diskio.ComputeChecksum(buffer))
}

func decodeSegmentHeader(data []byte) (segmentHeader, bool) {
	if !hasValidChecksum(data, segmentHeaderBytes) || string(data[:len(segmentMagic)]) != segmentMagic {
		return segmentHeader{}, false
	}
	return segmentHeader{
		version: binary.BigEndian.Uint32(data[8:]), number: binary.BigEndian.Uint64(data[12:]),
		salt: binary.BigEndian.Uint64(data[20:]), size: binary.BigEndian.Uint64(data[28:]),
	}, true
}

// hasValidChecksum reports whether the first headerBytes of data end in the checksum of the rest of them.
func hasValidChecksum(data []byte, headerBytes int) bool {
	return len(data) >= headerBytes && binary.BigEndian.Uint32(data[headerBytes-4:]) == diskio.ComputeChecksum(data[:headerBytes-4])
}

// recordHeader starts a record, at a page boundary. The payload is the state and then the entries,
// each after its length.
type recordHeader struct {
	salt    uint64
	segment uint64
	// number counts the records of the store from 1.
	number uint64
	// firstRequired is the oldest record that must exist while this record is the newest. No record has
	// number 0, so that value keeps a store marked as damaged.
	firstRequired   uint64
	payloadBytes    uint32
	payloadChecksum uint32
}

func (h *recordHeader) encode(record []byte) {
	buffer := binary.BigEndian.AppendUint64(record[:0], h.salt)
	buffer = binary.BigEndian.AppendUint64(buffer, h.segment)
	buffer = binary.BigEndian.AppendUint64(buffer, h.number)
	buffer = binary.BigEndian.AppendUint64(buffer, h.firstRequired)
	buffer = binary.BigEndian.AppendUint32(buffer, h.payloadBytes)
	buffer = binary.BigEndian.AppendUint32(buffer, h.payloadChecksum)
	binary.BigEndian.PutUint32(record[len(buffer):], diskio.ComputeChecksum(buffer))
}

func decodeRecordHeader(data []byte) (recordHeader, bool) {
	if !hasValidChecksum(data, recordHeaderBytes) {
		return recordHeader{}, false
	}
	return recordHeader{
		salt: binary.BigEndian.Uint64(data), segment: binary.BigEndian.Uint64(data[8:]),
		number: binary.BigEndian.Uint64(data[16:]), firstRequired: binary.BigEndian.Uint64(data[24:]),
		payloadBytes: binary.BigEndian.Uint32(data[32:]), payloadChecksum: binary.BigEndian.Uint32(data[36:]),
	}, true
}

func appendField(buffer, field []byte) []byte {
	return append(binary.BigEndian.AppendUint32(buffer, uint32(len(field))), field...)
}

// decodePayload returns copies of the state and the entries.
func decodePayload(payload []byte) (state []byte, entries []*chain.Entry, err error) {
	for isState := true; isState || len(payload) > 0; isState = false {
		if len(payload) < lengthBytes || uint64(binary.BigEndian.Uint32(payload)) > uint64(len(payload)-lengthBytes) {
			return nil, nil, fmt.Errorf("field is truncated at %d bytes", len(payload))
		}
		end := lengthBytes + int(binary.BigEndian.Uint32(payload))
		field := bytes.Clone(payload[lengthBytes:end])
		payload = payload[end:]
		if isState {
			if len(field) > 0 {
				state = field
			}
			continue
		}
		entry, err := chain.DecodeEntry(field)
		if err != nil {
			return nil, nil, err
		}
		entries = append(entries, entry)
	}
	return state, entries, nil
}
