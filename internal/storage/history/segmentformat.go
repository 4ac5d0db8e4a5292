package history

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// A segment is a finished block file followed by its proof section: one checked record of BlockProofs for each block,
// a table with their offsets, and the table of the blocks again. So a block file becomes a segment by an append, and
// both kinds end with the table of their blocks.
//
// A checked record is a CRC-32C (4 bytes), a length (4 bytes) and RLP. An offset has 8 bytes. All are big-endian.

const (
	// SegmentSuffix follows the range in the name of a segment.
	SegmentSuffix = ".segment"
	// MaxSegmentBytes bounds a segment whose last block has the greatest size, with its proofs.
	MaxSegmentBytes = maxFileBytes + 4*chain.MaxBlockByteLimit
)

// FormatSegmentName returns the file name of the segment of blocks.
func FormatSegmentName(blocks Range) string { return blocks.formatName(SegmentSuffix) }

func (r Range) countBlocks() int64 { return int64(r.Last - r.First + 1) }

// encodeProofSection returns what follows the block file whose records start at recordOffsets and end at recordsEnd.
func encodeProofSection(recordOffsets []int64, recordsEnd int64, proofs []BlockProofs) (section []byte) {
	start := recordsEnd + tableItemBytes*int64(len(recordOffsets))
	var proofOffsets []int64
	for index := range proofs {
		proofOffsets = append(proofOffsets, start+int64(len(section)))
		section = append(section, encodeCheckedRecord(&proofs[index])...)
	}
	return slices.Concat(section, encodeTable(proofOffsets), encodeTable(recordOffsets))
}

// segmentReader reads the proofs of one segment.
type segmentReader struct {
	file      io.ReaderAt
	fileBytes int64
	blocks    Range
}

func (r segmentReader) readProofsAt(offset int64, number uint64) (_ BlockProofs, end int64, _ error) {
	var stored BlockProofs
	end, err := readCheckedRecord(r.file, r.fileBytes, offset, &stored)
	if err == nil && stored.Certificates.Block != number {
		err = fmt.Errorf("%w: no proofs of block %d at offset %d", errCorrupt, number, offset)
	}
	if err != nil {
		return NewBlockProofs(number), 0, err
	}
	return NewBlockProofs(number).Merge(stored), end, nil
}

// readProofs finds the proofs of a block through the table.
func (r segmentReader) readProofs(number uint64) (_ BlockProofs, end int64, _ error) {
	var item [tableItemBytes]byte
	itemsFromEnd := r.blocks.countBlocks() + int64(r.blocks.Last-number+1)
	if err := readAt(r.file, item[:], r.fileBytes-tableItemBytes*itemsFromEnd); err != nil {
		return NewBlockProofs(number), 0, err
	}
	return r.readProofsAt(int64(binary.BigEndian.Uint64(item[:])), number)
}

// salvageProofs returns the proofs of every block, which are empty where they are corrupt. It finds each after the
// previous one or through the table, so one damaged byte loses the proofs of at most one block. failures has the
// error of each block whose proofs are empty because a read has failed, and nil for the others.
func (r segmentReader) salvageProofs() (salvaged []BlockProofs, failures []error) {
	offset := int64(-1)
	records, previousErr := scanReadableRecords(r.file, r.fileBytes, r.blocks.First)
	if int64(len(records)) == r.blocks.countBlocks() {
		offset, previousErr = records[len(records)-1].getEnd()+tableItemBytes*r.blocks.countBlocks(), nil
	}
	for number := r.blocks.First; number <= r.blocks.Last; number++ {
		proofs, end, sequentialErr := r.readProofsAt(offset, number)
		var failure error
		if sequentialErr != nil {
			var err error
			proofs, end, err = r.readProofs(number)
			if err != nil {
				failure = selectFailedRead(err, sequentialErr, previousErr)
			}
		}
		salvaged, failures = append(salvaged, proofs), append(failures, failure)
		offset, previousErr = end, failure
	}
	return salvaged, failures
}

// selectFailedRead returns the first of causes that is a failed read, or nil.
func selectFailedRead(causes ...error) error {
	for _, cause := range causes {
		if errors.Is(cause, diskio.ErrReadFailed) {
			return cause
		}
	}
	return nil
}

// readProofSection checks every byte after the block file, and returns the proofs.
func (r segmentReader) readProofSection(recordOffsets []int64, recordsEnd int64) ([]BlockProofs, error) {
	offset := recordsEnd + tableItemBytes*r.blocks.countBlocks()
	var section []BlockProofs
	var proofOffsets []int64
	for number := r.blocks.First; number <= r.blocks.Last; number++ {
		proofs, end, err := r.readProofsAt(offset, number)
		if err != nil {
			return nil, err
		}
		section = append(section, proofs)
		proofOffsets = append(proofOffsets, offset)
		offset = end
	}
	tables := encodeTable(slices.Concat(proofOffsets, recordOffsets))
	if offset+int64(len(tables)) != r.fileBytes || !hasBytesAt(r.file, tables, offset) {
		return nil, fmt.Errorf("%w: the tables at offset %d", errCorrupt, offset)
	}
	return section, nil
}

func hasBytesAt(file io.ReaderAt, expected []byte, offset int64) bool {
	actual := make([]byte, len(expected))
	return readAt(file, actual, offset) == nil && bytes.Equal(actual, expected)
}

func listRecordOffsets(records []*blockRecord) (offsets []int64, end int64) {
	for _, record := range records {
		offsets = append(offsets, record.offset)
		end = record.getEnd()
	}
	return offsets, end
}

// VerifySegment checks every byte of the segment of blocks in file, and the hash links of all its entries. It passes
// each block to visit, parsed by chain.SplitBlock, with those of its proofs that name that block. It checks no
// signature.
func VerifySegment(
	file io.ReaderAt, fileBytes int64, blocks Range, visit func(*chain.Block, BlockProofs) error,
) error {
	records := scanBlockRecords(file, fileBytes, blocks.First)
	if len(records) == 0 || len(records) > maxFileBlocks || int64(len(records)) != blocks.countBlocks() {
		return fmt.Errorf("%w: the segment has %d records, expected the blocks %d to %d, and at most %d",
			errCorrupt, len(records), blocks.First, blocks.Last, maxFileBlocks)
	}
	offsets, end := listRecordOffsets(records)
	if !hasBytesAt(file, encodeTable(offsets), end) {
		return fmt.Errorf("%w: the table at offset %d", errCorrupt, end)
	}
	section, err := segmentReader{file, fileBytes, blocks}.readProofSection(offsets, end)
	if err != nil {
		return err
	}
	var previous *chain.Entry
	for index, record := range records {
		block, err := record.readBlock(chain.SplitBlock)
		if err != nil {
			return err
		}
		if _, err := record.readDirectory(); err != nil {
			return err
		}
		seal := block.SealEntry()
		isLinked := previous == nil || block.Entries[0].Parent == previous.Hash
		if !isLinked || seal.Block != record.number || seal.Seal().BlockHash != record.hash {
			return fmt.Errorf(
				"%w: block %d does not match its header or the block before it",
				errCorrupt,
				record.number,
			)
		}
		if err := visit(block, section[index].OmitForeign(block)); err != nil {
			return err
		}
		previous = seal
	}
	return nil
}

// OmitForeign returns p without an attached certificate and a finality certificate that name another block.
func (p BlockProofs) OmitForeign(block *chain.Block) BlockProofs {
	if p.Finality.Block != chain.SummarizeBlock(block.SealEntry()) {
		p.Finality = chain.FinalityCertificate{}
	}
	if attached := p.Certificates.Attached; attached != nil {
		isPromised := func(entry *chain.Entry) bool { return entry.Hash == attached.Prefix.Position.Hash }
		if !slices.ContainsFunc(block.Entries, isPromised) {
			p.Certificates.Attached = nil
		}
	}
	return p
}
