package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// recoverFile finishes a file that was being written, without its torn records at the end. It reads the disk:
// if the last sync of the previous process failed, the page cache holds records that no later sync writes.
func (b *Blocks) recoverFile(name string, first uint64, options BlocksOptions) error {
	path := filepath.Join(b.directory, name)
	stored, err := diskio.OpenUncached(context.Background(), path, nil)
	if err != nil {
		return err
	}
	defer stored.Close()
	if err := checkBlockFormat(stored); err != nil {
		return err
	}
	records := scanBlockRecords(stored, stored.Size, first)
	for len(records) > 0 && records[len(records)-1].verify() != nil {
		records = records[:len(records)-1]
	}
	source, end := &blockFile{blocks: Range{first, first + uint64(len(records)) - 1}, name: name}, int64(0)
	for _, record := range records {
		source.offsets, end = append(source.offsets, record.offset), record.getEnd()
	}
	if err := b.salvageBlocks(readLeniently(stored, end, stored.Size), source.blocks.Last, options); err != nil {
		return fmt.Errorf("store the intact blocks after offset %d again: %w", end, err)
	}
	if len(records) == 0 {
		return os.Remove(path)
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	b.insertFile(source)
	if err := b.disk.Sync(file); err != nil {
		return err
	}
	// On a full disk the file stays readable through its offsets in memory.
	if err := b.finishFile(source, file, end); !diskio.IsDiskFull(err) {
		return err
	}
	return nil
}

// readLeniently returns the bytes from start to end, with zeros in place of unreadable ones.
func readLeniently(file io.ReaderAt, start, end int64) []byte {
	data := make([]byte, end-start)
	for offset := start; offset < end; offset = offset&^(diskio.PageBytes-1) + diskio.PageBytes {
		count, _ := file.ReadAt(data[offset-start:], offset)
		offset += int64(count)
	}
	return data
}

// salvageBlocks writes to new files each final block after previousNumber whose body is intact in data, the part of
// a file that the chain of headers does not reach. A corrupt header then loses no block, not even its own.
//
// A payment's data can hold a whole record of an abandoned block, validly signed. So a body counts only if it belongs to
// the record that starts data or follows such a record, or if the archive has a finality certificate of its block.
func (b *Blocks) salvageBlocks(data []byte, previousNumber uint64, options BlocksOptions) error {
	// A start does not wait for space.
	ctx, cancel := context.WithCancelCause(context.Background())
	cancel(errors.New("the disk is full"))
	writer := b.NewWriter()
	defer writer.Close()
	for offset, recordOffset := 0, 0; offset < len(data); {
		block, rest := decodeLeadingBlock(data[offset:])
		if block == nil || block.Number() <= previousNumber || !options.Verifier.VerifyEntry(block.SealEntry()) {
			offset++
			continue
		}
		if end := len(data) - len(rest); isRecordOfBlock(data[recordOffset:end], block) {
			recordOffset = end
		} else if !options.hasFinalityCertificate(block) {
			offset++
			continue
		}
		b.logger.Warn("salvaged a block after a corrupt record", "block", block.Number(), "directory", b.directory)
		if err := writer.Append(ctx, block); err != nil {
			return err
		}
		offset, previousNumber = len(data)-len(rest), block.Number()
	}
	return writer.Finish(ctx)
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
