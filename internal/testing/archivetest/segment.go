package archivetest

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// Segment is the contents of a segment file, with one element for each block.
type Segment []segmentBlock

type segmentBlock struct {
	encoded []byte
	proofs  history.BlockProofs
}

// ReadSegment fails unless every byte of the segment at path is intact.
func ReadSegment(path string) (segment Segment, _ error) {
	blocks, isValid := history.ParseRangeName(filepath.Base(path), history.SegmentSuffix)
	if !isValid {
		return nil, fmt.Errorf("%s is not the path of a segment", path)
	}
	contents, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	addBlock := func(block *chain.Block, proofs history.BlockProofs) error {
		segment = append(segment, segmentBlock{chain.MustEncodeRLP(block), proofs})
		return nil
	}
	err = history.VerifySegment(bytes.NewReader(contents), int64(len(contents)), blocks, addBlock)
	return segment, err
}

// CheckIncludes returns nil if s has the same blocks as other, byte for byte, and proves all that other does.
func (s Segment) CheckIncludes(other Segment) error {
	if len(s) != len(other) {
		return fmt.Errorf("the segment has %d blocks, expected %d", len(s), len(other))
	}
	for index, expected := range other {
		number := expected.proofs.Certificates.Block
		if !bytes.Equal(s[index].encoded, expected.encoded) {
			return fmt.Errorf("block %d differs", number)
		}
		if !s[index].proofs.Includes(expected.proofs) {
			return fmt.Errorf("block %d lacks a proof", number)
		}
	}
	return nil
}
