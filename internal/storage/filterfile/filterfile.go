// Package filterfile stores a producer's cursors of the filters of eth_newFilter.
//
// The file is an array of slots of 64 bytes, so none crosses a sector. A slot holds FormatVersion (4), the key (16), the
// five fields of the cursor (8 each) and a checksum (4), all big-endian. Only Close syncs it, because each poll writes.
package filterfile

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

const (
	// FormatVersion is the first field of each slot.
	FormatVersion = 1

	slotBytes      = 64
	checksumOffset = slotBytes - 4
)

// Record is the content of a slot.
type Record struct {
	Key    chainview.FilterKey
	Cursor chainview.FilterCursor
}

type slot struct {
	Version uint32
	Record  Record
}

// File is an open file of cursors.
type File struct{ file *os.File }

// Open creates the file at path if it is missing. It returns the valid records of the first maxSlotCount slots, with
// distinct keys, and moves each to the slot of its index. The peers have what is unreadable, so that is no error.
func Open(path string, maxSlotCount int) (*File, []Record, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, diskio.FileMode)
	if err != nil {
		return nil, nil, err
	}
	contents, _ := io.ReadAll(io.LimitReader(file, int64(maxSlotCount)*slotBytes))
	var records []Record
	var compacted []byte
	isRead := map[chainview.FilterKey]bool{}
	for encoded := range slices.Chunk(contents, slotBytes) {
		if record, isValid := decodeSlot(encoded); isValid && !isRead[record.Key] {
			records, compacted, isRead[record.Key] = append(records, record), append(compacted, encoded...), true
		}
	}
	if len(compacted) < len(contents) {
		_, err := file.WriteAt(compacted, 0)
		if err := errors.Join(err, file.Truncate(int64(len(compacted)))); err != nil {
			return nil, nil, errors.Join(err, file.Close())
		}
	}
	return &File{file}, records, nil
}

func decodeSlot(encoded []byte) (_ Record, isValid bool) {
	if len(encoded) < slotBytes || binary.BigEndian.Uint32(encoded[checksumOffset:]) != diskio.ComputeChecksum(encoded[:checksumOffset]) {
		return Record{}, false
	}
	var decoded slot
	_, err := binary.Decode(encoded, binary.BigEndian, &decoded)
	return decoded.Record, err == nil && decoded.Version == FormatVersion
}

// Write stores record in the slot with slotIndex.
func (f *File) Write(slotIndex int, record Record) error {
	encoded, err := binary.Append(nil, binary.BigEndian, slot{FormatVersion, record})
	if err != nil {
		return err
	}
	_, err = f.file.WriteAt(binary.BigEndian.AppendUint32(encoded, diskio.ComputeChecksum(encoded)), int64(slotIndex)*slotBytes)
	return err
}

// Close syncs and closes the file.
func (f *File) Close() error { return errors.Join(f.file.Sync(), f.file.Close()) }
