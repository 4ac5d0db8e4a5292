package history

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// maxFailedPageCount ends the attempts on one range of a file, because a disk may take seconds to fail each read.
const maxFailedPageCount = 16

// unfinishedFile is an active file of an earlier process, whose intact blocks have been copied to other files. It is
// kept until every block that it could hold is stored or pruned.
type unfinishedFile struct {
	name  string
	first uint64
	// hasFailedRead is set if the file is read again once the byte at failedOffset is readable.
	hasFailedRead bool
	failedOffset  int64
}

func (f unfinishedFile) getPossibleBlocks() Range { return Range{f.first, f.first + maxFileBlocks - 1} }

// recoverFile finishes a file that was being written, without its torn records at the end. It reads the disk:
// if the last sync of the previous process failed, the page cache holds records that no later sync writes.
//
// It changes the file only if all of it was read, and no intact block follows those records.
func (b *Blocks) recoverFile(name string, first uint64) error {
	path := filepath.Join(b.directory, name)
	stored, err := b.disk.OpenUncached(context.Background(), path, nil)
	if diskio.IsUnreadable(err) {
		return b.keepUnfinishedFile(unfinishedFile{name, first, true, 0}, err)
	} else if err != nil {
		return err
	}
	defer stored.Close()
	if err := checkBlockFormat(stored); err != nil {
		return err
	}
	if stored.Size == 0 {
		return os.Remove(path)
	}
	records := scanBlockRecords(stored, stored.Size, first)
	for len(records) > 0 && records[len(records)-1].verify() != nil {
		records = records[:len(records)-1]
	}
	source := &blockFile{blocks: Range{first, first + uint64(len(records)) - 1}, name: name}
	offsets, end := listRecordOffsets(records)
	source.offsets = offsets
	salvagedCount, err := b.salvageBlocks(readLeniently(stored, end, stored.Size), source.blocks.Last)
	if err != nil {
		return fmt.Errorf("store the intact blocks after offset %d again: %w", end, err)
	}
	if stored.Failure == nil && len(records) > 0 && salvagedCount == 0 && !b.hasFinishedFile(source.blocks) {
		return b.finishRecoveredFile(source, end)
	}
	if _, err := b.salvageBlocks(readLeniently(stored, 0, end), first-1); err != nil {
		return fmt.Errorf("store the intact blocks before offset %d again: %w", end, err)
	}
	return b.keepUnfinishedFile(unfinishedFile{name, first, stored.Failure != nil, stored.FailedOffset}, stored.Failure)
}

func (b *Blocks) hasFinishedFile(blocks Range) bool {
	return slices.Contains(b.listFileNames(blocks), blocks.formatName(finishedSuffix))
}

func (b *Blocks) listFileNames(blocks Range) (names []string) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	for _, source := range b.listOverlappingFiles(blocks) {
		names = append(names, source.name)
	}
	return names
}

func (b *Blocks) finishRecoveredFile(source *blockFile, end int64) error {
	file, err := os.OpenFile(filepath.Join(b.directory, source.name), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := b.disk.Sync(file); err != nil {
		return err
	}
	b.mu.Lock()
	b.insertFile(source)
	b.rebuildCoverage()
	b.mu.Unlock()
	// On a full disk the file stays readable through its offsets in memory.
	if err := b.finishFile(source, file, end); !diskio.IsDiskFull(err) {
		return err
	}
	return nil
}

func (b *Blocks) keepUnfinishedFile(kept unfinishedFile, failure error) error {
	if failure != nil && b.options.IsStrict {
		return failure
	} else if failure != nil {
		b.damagedFileCount.Add(1)
		path := filepath.Join(b.directory, kept.name)
		b.logger.Error("block file is unreadable; it is kept", "path", path, "error", failure)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.mu.unfinished = append(b.mu.unfinished, kept)
	return nil
}

// forgetSuspects removes the unfinished files and the suspect segments that match from b, and returns their names. The
// caller holds mu.
func (b *Blocks) forgetSuspects(matches func(possibleBlocks Range) bool) (names []string) {
	b.mu.unfinished = slices.DeleteFunc(b.mu.unfinished, func(kept unfinishedFile) bool {
		isMatch := matches(kept.getPossibleBlocks())
		if isMatch {
			names = append(names, kept.name)
		}
		return isMatch
	})
	b.mu.suspectNames = slices.DeleteFunc(b.mu.suspectNames, func(name string) bool {
		blocks, _ := ParseRangeName(parseSuspectName(name), SegmentSuffix)
		isMatch := matches(blocks)
		if isMatch {
			names = append(names, name)
		}
		return isMatch
	})
	return names
}

// recheckUnfinishedFiles deletes those that have been replaced, and recovers those that have become readable.
func (b *Blocks) recheckUnfinishedFiles() (failures error) {
	b.mu.RLock()
	unfinished := slices.Clone(b.mu.unfinished)
	b.mu.RUnlock()
	for _, kept := range unfinished {
		var err error
		possible := kept.getPossibleBlocks()
		switch {
		case b.GetCoverage().Covers(possible.First, possible.Last):
			err = removeFiles(b.directory, []string{kept.name})
		case kept.hasFailedRead:
			err = ignoreNotExist(b.recoverIfReadable(kept))
		default:
			continue
		}
		failures = errors.Join(failures, err)
		b.mu.Lock()
		// recoverFile may have added a later element for the same file.
		index := slices.Index(b.mu.unfinished, kept)
		if err == nil && index >= 0 {
			b.mu.unfinished = slices.Delete(b.mu.unfinished, index, index+1)
		}
		b.mu.Unlock()
	}
	return failures
}

func (b *Blocks) recoverIfReadable(kept unfinishedFile) error {
	stored, err := b.disk.OpenUncached(context.Background(), filepath.Join(b.directory, kept.name), nil)
	if err != nil {
		return err
	}
	_, _ = stored.ReadAt(make([]byte, 1), kept.failedOffset)
	if err := errors.Join(stored.Failure, stored.Close()); err != nil {
		return err
	}
	// An error after the file was listed has left it readable through its offsets in memory.
	if slices.Contains(b.listFileNames(kept.getPossibleBlocks()), kept.name) {
		return nil
	}
	return b.recoverFile(kept.name, kept.first)
}

// readLeniently returns the bytes from start to end, with zeros in place of unreadable ones.
func readLeniently(file io.ReaderAt, start, end int64) []byte {
	data := make([]byte, end-start)
	for offset, failureCount := start, 0; offset < end && failureCount < maxFailedPageCount; {
		pageEnd := min(end, offset&^(diskio.PageBytes-1)+diskio.PageBytes)
		if readAt(file, data[offset-start:pageEnd-start], offset) != nil {
			failureCount++
		}
		offset = pageEnd
	}
	return data
}

// salvageBlocks writes to new files each final block after previousNumber whose body is intact in data, unless it is
// stored. data starts at a record. A corrupt header then loses no block, not even its own. It returns the number of
// those blocks, stored or not.
//
// A payment's data can hold a whole record of an abandoned block, validly signed. So a body counts only if it belongs to
// the record that starts data or follows such a record, or if the archive has a finality certificate of its block.
func (b *Blocks) salvageBlocks(data []byte, previousNumber uint64) (blockCount int, _ error) {
	// A start does not wait for space.
	ctx := diskio.WithoutRetry(context.Background())
	writer := b.NewWriter()
	defer writer.Close()
	for block := range b.options.findBlocks(data, previousNumber) {
		blockCount++
		if b.GetCoverage().Covers(block.Number(), block.Number()) {
			continue
		}
		b.logger.Warn("salvaged a block after a corrupt record", "block", block.Number(), "directory", b.directory)
		if err := writer.Append(ctx, block); err != nil {
			return blockCount, err
		}
	}
	return blockCount, writer.Finish(ctx)
}

// findBlocks yields the blocks of salvageBlocks. It searches byte by byte only after a corrupt header, so a torn record
// costs nothing, whatever its payments hold.
func (o BlocksOptions) findBlocks(data []byte, previousNumber uint64) iter.Seq[*chain.Block] {
	decodeSigned := func(data []byte) (*chain.Block, []byte) {
		block, rest := decodeLeadingBlock(data)
		if block == nil || block.Number() <= previousNumber || !o.Verifier.VerifyEntry(block.SealEntry()) {
			return nil, nil
		}
		return block, rest
	}
	return func(yield func(*chain.Block) bool) {
		for offset, recordOffset := 0, 0; offset < len(data); {
			var block *chain.Block
			if record := parseLeadingHeader(data[offset:], offset == recordOffset); record != nil {
				if record.getEnd() > int64(len(data)-offset) {
					return
				}
				recordOffset += int(record.getEnd())
				body := data[offset+int(record.getBodyOffset()) : recordOffset]
				if diskio.ComputeChecksum(body) == record.bodyChecksum {
					block, _ = decodeSigned(body)
				}
				offset = recordOffset
			} else {
				var rest []byte
				block, rest = decodeSigned(data[offset:])
				end := len(data) - len(rest)
				switch {
				case block != nil && isRecordOfBlock(data[recordOffset:end], block):
					offset, recordOffset = end, end
				case block != nil && o.hasFinalityCertificate(block):
					offset = end
				default:
					offset++
					continue
				}
			}
			if block == nil {
				continue
			}
			previousNumber = block.Number()
			if !yield(block) {
				return
			}
		}
	}
}

// parseLeadingHeader returns the intact header that starts data, or nil. Only one at the start of a record counts.
func parseLeadingHeader(data []byte, isRecordStart bool) *blockRecord {
	if !isRecordStart || len(data) < blockHeaderBytes {
		return nil
	}
	record, _ := readBlockRecord(bytes.NewReader(data), math.MaxInt64, 0, binary.BigEndian.Uint64(data[4:]))
	return record
}

// isRecordOfBlock reports whether record is that of block, apart from its header.
func isRecordOfBlock(record []byte, block *chain.Block) bool {
	var expected bytes.Buffer
	return encodeBlockRecord(&expected, block) == nil && len(record) == expected.Len() && bytes.Equal(record[blockHeaderBytes:], expected.Bytes()[blockHeaderBytes:])
}

func (o BlocksOptions) hasFinalityCertificate(block *chain.Block) bool {
	return o.ReadProofs != nil && o.ReadProofs(block.Number()).Finality.Block == chain.SummarizeBlock(block.SealEntry())
}

// decodeLeadingBlock returns the block whose encoding starts data, or nil, and the bytes after it.
func decodeLeadingBlock(data []byte) (*chain.Block, []byte) {
	content, rest, err := rlp.SplitList(data)
	if err != nil {
		return nil, nil
	}
	if _, extra, err := rlp.SplitList(content); err != nil || len(extra) > 0 {
		return nil, nil
	}
	block, _ := chain.DecodeBlock(data[:len(data)-len(rest)])
	return block, rest
}
