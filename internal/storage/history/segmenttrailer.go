package history

import "bytes"

// GetProofsOffset returns the offset of the proofs of the first block, in any segment of the same blocks.
func (c *SegmentCopy) GetProofsOffset() int64 {
	return c.ByteCount - int64(len(c.trailer)) + tableItemBytes*c.Blocks.countBlocks()
}

// ParseProofs returns the proofs of a block from the bytes of its segment that start at GetProofsOffset. It checks
// their checksum, and no signature.
func ParseProofs(contents []byte, number uint64) (BlockProofs, error) {
	reader := segmentReader{file: bytes.NewReader(contents), fileBytes: int64(len(contents))}
	proofs, _, err := reader.readProofsAt(0, number)
	return proofs, err
}
