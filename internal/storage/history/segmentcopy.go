package history

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// SegmentCopy is a segment of stored blocks that can be written anywhere.
type SegmentCopy struct {
	Blocks    Range
	ByteCount int64
	// Proofs has one element for each block.
	Proofs []BlockProofs
	source *Blocks
	// trailer is all that follows the records.
	trailer []byte
}

// PlanCopy returns the segment of the stored blocks at the start of blocks, as many as one segment takes. It fails with
// ErrMissing if the first is not stored. amend may add to the proofs, and may be nil.
func (s *Segments) PlanCopy(blocks Range, amend func([]BlockProofs)) (*SegmentCopy, error) {
	var offsets []int64
	var end int64
	for number := blocks.First; number <= blocks.Last && len(offsets) < maxFileBlocks && end < maxFileBytes; number++ {
		err := s.blocks.readRecord(number, func(record *blockRecord) error {
			offsets = append(offsets, end)
			end += record.getEnd() - record.offset
			return nil
		})
		if errors.Is(err, ErrMissing) {
			break
		} else if err != nil {
			return nil, err
		}
	}
	if len(offsets) == 0 {
		return nil, fmt.Errorf("block %d: %w", blocks.First, ErrMissing)
	}
	blocks.Last = blocks.First + uint64(len(offsets)) - 1
	proofs, err := s.ReadProofs(blocks)
	if err != nil {
		return nil, err
	}
	if amend != nil {
		amend(proofs)
	}
	trailer := append(encodeTable(offsets), encodeProofSection(offsets, end, proofs)...)
	return &SegmentCopy{
		Blocks: blocks, ByteCount: end + int64(len(trailer)), Proofs: proofs, source: s.blocks, trailer: trailer,
	}, nil
}

// Write writes the segment in bounded memory. It fails if a block has been pruned, or turns out to be corrupt.
func (c *SegmentCopy) Write(output io.Writer) error {
	buffer := make([]byte, diskio.ChunkBytes)
	for number := c.Blocks.First; number <= c.Blocks.Last; number++ {
		err := c.source.streamRecord(number, func(record *blockRecord) error {
			directory, err := record.readDirectory()
			if err != nil {
				return err
			}
			if _, err := output.Write(append(record.header[:], directory...)); err != nil {
				return err
			}
			return record.copyBody(output, buffer)
		})
		if err != nil {
			return fmt.Errorf("copy block %d, which may be corrupt: %w", number, err)
		}
	}
	_, err := output.Write(c.trailer)
	return err
}

// AcceptFunc is called for each block of an imported segment, which chain.SplitBlock has parsed. It returns the proofs
// to store. An error refuses the segment.
type AcceptFunc func(*chain.Block, BlockProofs) (BlockProofs, error)

// Import stores the segment of blocks that write produces, whole or not at all, once VerifySegment has checked it. The
// stored segment also has the proofs that were held before, and replaces the finished files within blocks.
func (s *Segments) Import(blocks Range, write func(io.Writer) error, accept AcceptFunc) error {
	disk := s.blocks.disk
	file, err := os.CreateTemp(s.blocks.directory, "*"+diskio.TemporarySuffix)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	var fileBytes int64
	buffered := bufio.NewWriterSize(diskio.WriterFunc(func(data []byte) (int, error) {
		offset := fileBytes
		fileBytes += int64(len(data))
		if fileBytes > MaxSegmentBytes {
			return 0, fmt.Errorf("the segment has over %d bytes", MaxSegmentBytes)
		}
		return len(data), disk.WriteSmoothly(file, data, offset)
	}), diskio.ChunkBytes)
	if err := write(buffered); err != nil {
		return err
	}
	if err := buffered.Flush(); err != nil {
		return err
	}
	var received []BlockProofs
	err = VerifySegment(file, fileBytes, blocks, func(block *chain.Block, proofs BlockProofs) (err error) {
		proofs, err = accept(block, proofs)
		received = append(received, proofs)
		return err
	})
	if err != nil {
		return err
	}
	return s.install(file, fileBytes, blocks, received)
}

// install makes the block file or the segment in file the segment of blocks, with the held proofs and with received,
// which may be nil.
func (s *Segments) install(file *os.File, fileBytes int64, blocks Range, received []BlockProofs) error {
	records := scanBlockRecords(file, fileBytes, blocks.First)
	offsets, end := listRecordOffsets(records)
	table := encodeTable(offsets)
	if int64(len(records)) != blocks.countBlocks() || !hasBytesAt(file, table, end) {
		return fmt.Errorf("%w: a header or the table of %s", errCorrupt, file.Name())
	}
	s.installMutex.Lock()
	defer s.installMutex.Unlock()
	proofs, err := s.ReadProofs(blocks)
	if err != nil && (s.blocks.options.IsStrict || !errors.Is(err, diskio.ErrReadFailed)) {
		return err
	}
	if err := s.blocks.keepUnreadProofs(blocks); err != nil {
		return err
	}
	for index := range received {
		proofs[index] = proofs[index].Merge(received[index])
	}
	disk, tableEnd := s.blocks.disk, end+int64(len(table))
	section := encodeProofSection(offsets, end, proofs)
	if err := disk.WriteAt(file, section, tableEnd); err != nil {
		return errors.Join(err, file.Truncate(tableEnd))
	}
	if err := errors.Join(file.Truncate(tableEnd+int64(len(section))), disk.Sync(file)); err != nil {
		return errors.Join(err, file.Truncate(tableEnd))
	}
	if err := s.blocks.listSegment(file.Name(), blocks); err != nil {
		return err
	}
	return s.tail.remove(func(held BlockProofs) bool {
		number := held.Certificates.Block
		return blocks.Contains(number) && proofs[number-blocks.First].Includes(held)
	})
}

// listSegment durably gives the file at path the name of the segment of blocks. It then deletes the finished files
// within blocks.
func (b *Blocks) listSegment(path string, blocks Range) error {
	added := &blockFile{blocks: blocks, name: FormatSegmentName(blocks), isSealed: true}
	b.mu.Lock()
	err := os.Rename(path, filepath.Join(b.directory, added.name))
	isRenamed := func(file *blockFile) bool { return file.name == added.name || file.name == filepath.Base(path) }
	// New blocks enter the coverage only once the name is durable. One that was listed stays so.
	isListed := err == nil && slices.ContainsFunc(b.mu.files, isRenamed)
	if isListed {
		b.mu.files = slices.DeleteFunc(b.mu.files, isRenamed)
		b.insertFile(added)
	}
	b.mu.Unlock()
	if err == nil {
		err = b.disk.SyncPath(b.directory)
	}
	if err != nil {
		return err
	}
	var supersededNames []string
	b.mu.Lock()
	b.mu.files = slices.DeleteFunc(b.mu.files, func(file *blockFile) bool {
		isSuperseded := file != added && file.offsets == nil &&
			blocks.Contains(file.blocks.First) && blocks.Contains(file.blocks.Last)
		if isSuperseded {
			supersededNames = append(supersededNames, file.name)
		}
		return isSuperseded
	})
	if !isListed {
		b.insertFile(added)
	}
	b.rebuildCoverage()
	b.mu.Unlock()
	return removeFiles(b.directory, supersededNames)
}
