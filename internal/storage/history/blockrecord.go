package history

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// A block record is a header, a directory with one item per entry, and the RLP encoding of the block.
// Integers are big-endian, checksums are CRC-32C, and numbers in parentheses are sizes in bytes.
//
//   - Header: blockMagic, version (1), number (8), timestamp (8), block hash (32), entry count (4), body length (4),
//     directory checksum (4), body checksum (4), checksum (4).
//   - Directory item: offset in the body (4), payments in the block up to and including the entry (4), checksum of the
//     entry (4).
//   - Body: an RLP list with one item, the list of the block's entries.
//
// A block file, FIRST-LAST.blocks, holds the records of consecutive blocks and then the offset (8) of each.
// FIRST-RANDOM.active is being appended to, and has no offsets.
const (
	blockMagic         = "ZNB"
	blockHeaderBytes   = 72
	directoryItemBytes = 12
)

// blockRecord is the header of a record, with the location of the record.
type blockRecord struct {
	file   io.ReaderAt
	offset int64
	header [blockHeaderBytes]byte

	number            uint64
	time              uint64
	hash              common.Hash
	entryCount        uint32
	bodyBytes         uint32
	directoryChecksum uint32
	bodyChecksum      uint32
}

// encodeBlockRecord replaces the contents of buffer with the record of block.
func encodeBlockRecord(buffer *bytes.Buffer, block *chain.Block) error {
	bodyOffset := blockHeaderBytes + directoryItemBytes*len(block.Entries)
	buffer.Reset()
	buffer.Write(make([]byte, bodyOffset))
	// Encoding the block in one call would build a second copy of it, in a buffer that grows by small steps.
	var entryBytes uint64
	for _, entry := range block.Entries {
		entryBytes += rlp.BytesSize(entry.Encoded)
	}
	buffer.Grow(int(rlp.ListSize(rlp.ListSize(entryBytes))))
	buffer.Write(chain.AppendListHeader(chain.AppendListHeader(nil, int(rlp.ListSize(entryBytes))), int(entryBytes)))
	record := buffer.Bytes()
	directory := record[blockHeaderBytes:blockHeaderBytes]
	for _, entry := range block.Entries {
		start := buffer.Len()
		if err := entry.EncodeRLP(buffer); err != nil {
			return err
		}
		directory = binary.BigEndian.AppendUint32(directory, uint32(start-bodyOffset))
		directory = binary.BigEndian.AppendUint32(directory, entry.Count)
		directory = binary.BigEndian.AppendUint32(directory, diskio.ComputeChecksum(buffer.Bytes()[start:]))
	}
	body := buffer.Bytes()[bodyOffset:]
	seal := block.SealEntry().Seal()
	header := append(append(record[:0], blockMagic...), FormatVersion)
	header = binary.BigEndian.AppendUint64(header, block.Number())
	header = binary.BigEndian.AppendUint64(header, seal.Header.Time)
	header = append(header, seal.BlockHash[:]...)
	header = binary.BigEndian.AppendUint32(header, uint32(len(block.Entries)))
	header = binary.BigEndian.AppendUint32(header, uint32(len(body)))
	header = binary.BigEndian.AppendUint32(header, diskio.ComputeChecksum(directory))
	header = binary.BigEndian.AppendUint32(header, diskio.ComputeChecksum(body))
	binary.BigEndian.PutUint32(record[len(header):], diskio.ComputeChecksum(header))
	return nil
}

// readAt fills data. A file that ends too early is corrupt, but any other failure says nothing about its contents.
func readAt(file io.ReaderAt, data []byte, offset int64) error {
	// The kernel would refuse such an offset, which only a corrupt table gives.
	if offset < 0 || offset > math.MaxInt64-int64(len(data)) {
		return fmt.Errorf("%w: invalid offset %d", errCorrupt, offset)
	}
	count, err := file.ReadAt(data, offset)
	switch {
	case count == len(data):
		return nil
	case errors.Is(err, ErrUnreachable) || errors.Is(err, diskio.ErrReadFailed):
		return err
	case errors.Is(err, io.EOF):
		return fmt.Errorf("%w: file ends before offset %d", errCorrupt, offset+int64(len(data)))
	case diskio.IsUnreadable(err):
		return fmt.Errorf("%w: %w", diskio.ErrReadFailed, err)
	}
	return fmt.Errorf("%w: %w", errCorrupt, err)
}

// readBlockRecord reads the header at offset of a file of fileBytes, which must be that of block number.
func readBlockRecord(file io.ReaderAt, fileBytes, offset int64, number uint64) (*blockRecord, error) {
	var header [blockHeaderBytes]byte
	if err := readAt(file, header[:], offset); err != nil {
		return nil, err
	}
	record := &blockRecord{
		file: file, offset: offset, header: header,
		number: binary.BigEndian.Uint64(header[4:]), time: binary.BigEndian.Uint64(header[12:]), hash: common.Hash(header[20:52]),
		entryCount: binary.BigEndian.Uint32(header[52:]), bodyBytes: binary.BigEndian.Uint32(header[56:]),
		directoryChecksum: binary.BigEndian.Uint32(header[60:]), bodyChecksum: binary.BigEndian.Uint32(header[64:]),
	}
	if !isHeaderIntact(&header) || !isReadableVersion(uint16(header[3])) ||
		record.number != number || record.entryCount == 0 || record.getEnd() > fileBytes {
		return nil, fmt.Errorf("%w: no record of block %d at offset %d", errCorrupt, number, offset)
	}
	return record, nil
}

// checkBlockFormat fails if file starts with an intact header of a newer format.
func checkBlockFormat(file io.ReaderAt) error {
	var header [blockHeaderBytes]byte
	if readAt(file, header[:], 0) == nil && isHeaderIntact(&header) && header[3] > FormatVersion {
		return fmt.Errorf("it has format version %d, this program reads version %d", header[3], FormatVersion)
	}
	return nil
}

func isHeaderIntact(header *[blockHeaderBytes]byte) bool {
	return binary.BigEndian.Uint32(header[68:]) == diskio.ComputeChecksum(header[:68]) && string(header[:3]) == blockMagic
}

// scanBlockRecords follows the headers from the start of a file, and returns those before the first bad one.
func scanBlockRecords(file io.ReaderAt, fileBytes int64, firstNumber uint64) []*blockRecord {
	records, _ := scanReadableRecords(file, fileBytes, firstNumber)
	return records
}

// scanReadableRecords is scanBlockRecords that also fails if the read of the next header has.
func scanReadableRecords(file io.ReaderAt, fileBytes int64, firstNumber uint64) (records []*blockRecord, _ error) {
	for offset := int64(0); offset < fileBytes; {
		record, err := readBlockRecord(file, fileBytes, offset, firstNumber+uint64(len(records)))
		if errors.Is(err, errCorrupt) {
			break
		} else if err != nil {
			return records, err
		}
		records, offset = append(records, record), record.getEnd()
	}
	return records, nil
}

func (r *blockRecord) getBodyOffset() int64 {
	return r.offset + blockHeaderBytes + directoryItemBytes*int64(r.entryCount)
}

func (r *blockRecord) getEnd() int64 { return r.getBodyOffset() + int64(r.bodyBytes) }

func (r *blockRecord) readChecked(offset, byteCount int64, checksum uint32) ([]byte, error) {
	return r.readCheckedInto(make([]byte, byteCount), offset, checksum)
}

// readCheckedInto fills data and returns it.
func (r *blockRecord) readCheckedInto(data []byte, offset int64, checksum uint32) ([]byte, error) {
	if err := readAt(r.file, data, offset); err != nil {
		return nil, err
	}
	if diskio.ComputeChecksum(data) != checksum {
		return nil, fmt.Errorf("%w: checksum of %d bytes at offset %d", errCorrupt, len(data), offset)
	}
	return data, nil
}

func (r *blockRecord) readBody() ([]byte, error) {
	return r.readChecked(r.getBodyOffset(), int64(r.bodyBytes), r.bodyChecksum)
}

// verify checks the directory and the body, in bounded memory.
func (r *blockRecord) verify() error {
	if _, err := r.readDirectory(); err != nil {
		return err
	}
	checksum := diskio.NewChecksum()
	if _, err := io.Copy(checksum, io.NewSectionReader(r.file, r.getBodyOffset(), int64(r.bodyBytes))); err != nil {
		return err
	} else if checksum.Sum32() != r.bodyChecksum {
		return fmt.Errorf("%w: checksum of the body of block %d", errCorrupt, r.number)
	}
	return nil
}

func (r *blockRecord) readBlock(decode func([]byte) (*chain.Block, error)) (*chain.Block, error) {
	encoded, err := r.readBody()
	if err != nil {
		return nil, err
	}
	block, err := decode(encoded)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errCorrupt, err)
	}
	return block, nil
}

// entryDirectory has, for each entry, its offset in the body, its Count and its checksum.
type entryDirectory []byte

func (d entryDirectory) getField(entryIndex, fieldIndex int) uint32 {
	return binary.BigEndian.Uint32(d[entryIndex*directoryItemBytes+fieldIndex*4:])
}

// findEntry returns the index of the entry that holds the payment with paymentIndex, or the entry count.
func (d entryDirectory) findEntry(paymentIndex uint32) int {
	return sort.Search(len(d)/directoryItemBytes, func(entryIndex int) bool { return d.getField(entryIndex, 1) > paymentIndex })
}

func (r *blockRecord) readDirectory() (entryDirectory, error) {
	return r.readChecked(r.offset+blockHeaderBytes, directoryItemBytes*int64(r.entryCount), r.directoryChecksum)
}

// readEncodedEntry returns the checked bytes of one entry.
func (r *blockRecord) readEncodedEntry(directory entryDirectory, entryIndex int) ([]byte, error) {
	start, end := directory.getField(entryIndex, 0), r.bodyBytes
	if entryIndex+1 < int(r.entryCount) {
		end = directory.getField(entryIndex+1, 0)
	}
	if start > end || end > r.bodyBytes {
		return nil, fmt.Errorf("%w: entry %d spans offsets %d to %d", errCorrupt, entryIndex, start, end)
	}
	data, err := r.readChecked(r.getBodyOffset()+int64(start), int64(end-start), directory.getField(entryIndex, 2))
	if err != nil {
		return nil, err
	}
	encoded, _, err := rlp.SplitString(data)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errCorrupt, err)
	}
	return encoded, nil
}

func (r *blockRecord) readEntry(directory entryDirectory, entryIndex int) (*chain.Entry, error) {
	encoded, err := r.readEncodedEntry(directory, entryIndex)
	if err != nil {
		return nil, err
	}
	entry, err := chain.DecodeEntry(encoded)
	if err == nil {
		err = entry.DecodeBody()
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errCorrupt, err)
	}
	return entry, nil
}

// directoryBuffers spares a lookup the allocation of its largest read.
var directoryBuffers = sync.Pool{New: func() any { return new(entryDirectory) }}

// readPayments returns the payments at slots of the record's block, in the order of slots.
func (r *blockRecord) readPayments(slots []chain.Slot) ([]PaymentLocation, error) {
	buffer := directoryBuffers.Get().(*entryDirectory)
	defer directoryBuffers.Put(buffer)
	directoryBytes := directoryItemBytes * int(r.entryCount)
	*buffer = slices.Grow((*buffer)[:0], directoryBytes)
	directory := (*buffer)[:directoryBytes]
	if _, err := r.readCheckedInto(directory, r.offset+blockHeaderBytes, r.directoryChecksum); err != nil {
		return nil, err
	}
	locations := make([]PaymentLocation, 0, len(slots))
	for len(locations) < len(slots) {
		remaining := slots[len(locations):]
		entryIndex, indexes := directory.findEntry(remaining[0].Index), []uint32{remaining[0].Index}
		if entryIndex == int(r.entryCount) {
			return nil, fmt.Errorf("index %d of block %d: %w", remaining[0].Index, r.number, ErrMissing)
		}
		for _, slot := range remaining[1:] {
			if slot.Index <= indexes[len(indexes)-1] || slot.Index >= directory.getField(entryIndex, 1) {
				break
			}
			indexes = append(indexes, slot.Index)
		}
		encoded, err := r.readEncodedEntry(directory, entryIndex)
		if err != nil {
			return nil, err
		}
		payments, err := chain.SelectPayments(encoded, indexes)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", errCorrupt, err)
		}
		for offset := range payments {
			locations = append(locations, PaymentLocation{Payment: &payments[offset], Slot: remaining[offset], BlockHash: r.hash, BlockTime: r.time})
		}
	}
	return locations, nil
}
