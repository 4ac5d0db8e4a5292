package archiveapi

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// EncodeSegmentHeader returns the start of the answer to SegmentMethod: the first and the last block of the segment.
func EncodeSegmentHeader(blocks history.Range) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, blocks.First), blocks.Last)
}

// ReadSegmentHeader returns the blocks of the segment that follows, which must be the start of requested.
func ReadSegmentHeader(answer io.Reader, requested history.Range) (blocks history.Range, _ error) {
	if err := binary.Read(answer, binary.BigEndian, &blocks); err != nil {
		return blocks, err
	}
	if blocks.First != requested.First || !requested.Contains(blocks.Last) {
		return blocks, fmt.Errorf("the segment has the blocks %d to %d, expected the start of %d to %d",
			blocks.First, blocks.Last, requested.First, requested.Last)
	}
	return blocks, nil
}
