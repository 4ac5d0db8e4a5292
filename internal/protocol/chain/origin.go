package chain

import (
	"encoding/binary"
	"fmt"
	"iter"
)

// RunBytes is the size of one run in sectionOrigins: role (1), index (2), incarnation (4), the number of payments (4)
// and the bytes of their records (4).
const RunBytes = 15

// Origin identifies the process whose copy of a payment was sequenced. The zero value means that it is not recorded.
// It has no influence on the state, on a block's hash or on a proof.
type Origin struct {
	// Role and Index are those of the node.
	Role  uint8  `proto:"1"`
	Index uint16 `proto:"2"`
	// Incarnation is drawn at random at each start of the node. It may instead be the tag of a client's request.
	Incarnation uint32 `proto:"3"`
}

// Run is a sequence of consecutive payments of a batch with one origin.
type Run struct {
	Origin Origin
	// FirstIndex is the index of the first payment in its block.
	FirstIndex uint32
	Count      uint32
	// Records holds the encoded payments. It is a part of Entry.Encoded.
	Records []byte
}

// Runs yields the runs of a batch in order, and decodes no payment. A batch that records no origins is one run with
// the zero Origin. Any other entry, and a batch with malformed sections, has no runs.
func (e *Entry) Runs() iter.Seq[Run] {
	return func(yield func(Run) bool) {
		body, err := e.getBody()
		if err != nil || body.section != sectionPayments {
			return
		}
		if len(body.origins) == 0 {
			yield(Run{FirstIndex: e.FirstIndex, Count: e.Count - e.FirstIndex, Records: body.content})
			return
		}
		firstIndex, records := e.FirstIndex, body.content
		for origins := body.origins; len(origins) > 0; origins = origins[RunBytes:] {
			origin, count, byteCount := decodeRun(origins)
			if !yield(Run{Origin: origin, FirstIndex: firstIndex, Count: count, Records: records[:byteCount]}) {
				return
			}
			firstIndex += count
			records = records[byteCount:]
		}
	}
}

func decodeRun(encoded []byte) (origin Origin, count, byteCount uint32) {
	origin = Origin{
		Role:        encoded[0],
		Index:       binary.BigEndian.Uint16(encoded[1:]),
		Incarnation: binary.BigEndian.Uint32(encoded[3:]),
	}
	return origin, binary.BigEndian.Uint32(encoded[7:]), binary.BigEndian.Uint32(encoded[11:])
}

// encodeRuns returns the content of sectionOrigins, or nil if no payment has an origin.
func encodeRuns(payments []*Payment) (encoded []byte) {
	for start := 0; start < len(payments); {
		origin := payments[start].Origin
		end, byteCount := start, 0
		for ; end < len(payments) && payments[end].Origin == origin; end++ {
			byteCount += GetBatchRecordBytes(payments[end])
		}
		if origin == (Origin{}) && end-start == len(payments) {
			return nil
		}
		encoded = append(encoded, origin.Role)
		encoded = binary.BigEndian.AppendUint16(encoded, origin.Index)
		encoded = binary.BigEndian.AppendUint32(encoded, origin.Incarnation)
		encoded = binary.BigEndian.AppendUint32(encoded, uint32(end-start))
		encoded = binary.BigEndian.AppendUint32(encoded, uint32(byteCount))
		start = end
	}
	return encoded
}

// checkRuns checks that the content of sectionOrigins covers exactly paymentCount records of recordBytes in all.
func checkRuns(origins []byte, paymentCount uint32, recordBytes int) error {
	if len(origins)%RunBytes != 0 {
		return fmt.Errorf("the origins have %d bytes, expected a multiple of %d", len(origins), RunBytes)
	}
	var totalCount, totalBytes uint64
	for ; len(origins) > 0; origins = origins[RunBytes:] {
		_, count, byteCount := decodeRun(origins)
		totalCount += uint64(count)
		totalBytes += uint64(byteCount)
	}
	if totalCount != uint64(paymentCount) || totalBytes != uint64(recordBytes) {
		return fmt.Errorf("the origins cover %d payments of %d bytes, expected %d of %d",
			totalCount, totalBytes, paymentCount, recordBytes)
	}
	return nil
}
