package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
)

// A slot file has one slot of a fixed size per block: checksum, version, length, and one RLP value.
const (
	certificatesPerFile    = 4096
	certificateHeaderBytes = 8
)

// getSlotFileRange returns the blocks that share a slot file with block number.
func getSlotFileRange(number uint64) Range {
	first := number - number%certificatesPerFile
	return Range{first, first + certificatesPerFile - 1}
}

func locateSlot(directory string, number uint64, suffix string, slotBytes int) (path string, offset int64) {
	blocks := getSlotFileRange(number)
	return filepath.Join(directory, blocks.formatName(suffix)), int64(number-blocks.First) * int64(slotBytes)
}

// listMatchingFiles returns the names in directory that have one of suffixes, and a range that matches.
func listMatchingFiles(directory string, suffixes []string, matches func(Range) bool) ([]string, error) {
	entries, err := os.ReadDir(directory)
	var names []string
	for _, entry := range entries {
		for _, suffix := range suffixes {
			if blocks, isValid := ParseRangeName(entry.Name(), suffix); isValid && matches(blocks) {
				names = append(names, entry.Name())
			}
		}
	}
	return names, err
}

// openSlotFile opens the file at path for writing, and creates it durably if it is missing. If the sync of the
// directory fails, it removes the file, so that the next call creates it again. Calls for one path must not overlap.
func openSlotFile(path string, syncPath func(string) error) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if !errors.Is(err, fs.ErrNotExist) {
		return file, err
	}
	if file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, diskio.FileMode); err != nil {
		return nil, err
	}
	if err := syncPath(filepath.Dir(path)); err != nil {
		return nil, errors.Join(err, file.Close(), os.Remove(path))
	}
	return file, nil
}

// encodeSlot returns the slot that holds encoded, or an error if encoded does not fit.
func encodeSlot(encoded []byte, slotBytes int) ([]byte, error) {
	if len(encoded) > slotBytes-certificateHeaderBytes {
		return nil, fmt.Errorf("the value has %d bytes, but a slot holds %d", len(encoded), slotBytes-certificateHeaderBytes)
	}
	slot := make([]byte, slotBytes)
	binary.BigEndian.PutUint16(slot[4:], FormatVersion)
	binary.BigEndian.PutUint16(slot[6:], uint16(len(encoded)))
	copy(slot[certificateHeaderBytes:], encoded)
	binary.BigEndian.PutUint32(slot, diskio.ComputeChecksum(slot[4:]))
	return slot, nil
}

// decodeSlot decodes slot into value, and reports false if slot is empty or corrupt.
func decodeSlot(slot []byte, value any) bool {
	end := certificateHeaderBytes + int(binary.BigEndian.Uint16(slot[6:]))
	return hasValidChecksum(slot) && isReadableVersion(binary.BigEndian.Uint16(slot[4:])) &&
		end <= len(slot) && rlp.DecodeBytes(slot[certificateHeaderBytes:end], value) == nil
}
