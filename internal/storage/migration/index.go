package migration

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// An index file of version 1 or 2 is leaf pages and a footer.
const (
	indexSuffix      = ".index"
	indexMagic       = "ZNZINDEX"
	indexFooterBytes = 44
	pageHeaderBytes  = 16
	itemBytes        = 16
	itemsPerPage     = (diskio.PageBytes - pageHeaderBytes) / itemBytes
	slotIndexBits    = 24
	// A key below firstAddressKey is the start of a payment hash, and one above hasSuffixesKey is its end.
	firstAddressKey = 1 << 62
	hasSuffixesKey  = uint64(history.VoidKey) + 1
)

var errCorruptPage = errors.New("corrupt page")

// listRangeFiles returns the blocks of each file in directory whose name ends in suffix, by path.
func listRangeFiles(directory, suffix string) (map[string]history.Range, error) {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	files := map[string]history.Range{}
	for _, entry := range entries {
		if blocks, isValid := history.ParseRangeName(entry.Name(), suffix); isValid {
			files[filepath.Join(directory, entry.Name())] = blocks
		}
	}
	return files, err
}

// convertIndexFiles leaves a corrupt file as it is. The index then drops it like any other.
func (c *conversion) convertIndexFiles(directory string) error {
	files, err := listRangeFiles(directory, indexSuffix)
	if err != nil {
		return err
	}
	for path, blocks := range files {
		if err := c.convertIndexFile(path, blocks); err != nil && !errors.Is(err, errCorruptPage) {
			return err
		}
	}
	return nil
}

// earlierIndexFile is an index file of version 1 or 2.
type earlierIndexFile struct {
	file      *diskio.File
	blocks    history.Range
	itemCount int64
}

func (c *conversion) convertIndexFile(path string, blocks history.Range) error {
	file, err := c.Disk.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	earlier := earlierIndexFile{file: file, blocks: blocks}
	isEarlier, err := earlier.readFooter(info.Size())
	if !isEarlier {
		return err
	}
	c.Logger.Info("converting an index file", "path", path)
	unverifiedHeight, err := earlier.findVersion1Height()
	if err != nil {
		return err
	}
	return c.Disk.WriteFile(path, func(output io.Writer) error {
		return history.EncodeRun(output, blocks, unverifiedHeight, earlier.readPages())
	})
}

// readFooter reports whether the file has an intact footer of an earlier version.
func (f *earlierIndexFile) readFooter(fileBytes int64) (bool, error) {
	var footer [indexFooterBytes]byte
	if fileBytes < indexFooterBytes {
		return false, nil
	}
	if _, err := f.file.ReadAt(footer[:], fileBytes-indexFooterBytes); err != nil {
		return false, err
	}
	version := binary.BigEndian.Uint64(footer[8:])
	blocks := history.Range{First: binary.BigEndian.Uint64(footer[16:]), Last: binary.BigEndian.Uint64(footer[24:])}
	f.itemCount = int64(binary.BigEndian.Uint64(footer[32:]))
	isIntact := binary.BigEndian.Uint32(footer[40:]) == diskio.ComputeChecksum(footer[:40])
	isEarlier := string(footer[:8]) == indexMagic && version < history.RunFormatVersion
	return isIntact && isEarlier && blocks == f.blocks, nil
}

// readPages yields the encoded items of each page.
func (f *earlierIndexFile) readPages() iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		const maxFileBytes = 1 << 62
		input := bufio.NewReaderSize(io.NewSectionReader(f.file, 0, maxFileBytes), diskio.ChunkBytes)
		page := make([]byte, diskio.PageBytes)
		for pageIndex := int64(0); pageIndex*itemsPerPage < f.itemCount; pageIndex++ {
			count := min(itemsPerPage, f.itemCount-pageIndex*itemsPerPage)
			_, err := io.ReadFull(input, page)
			if errors.Is(err, diskio.ErrReadFailed) {
				yield(nil, err)
				return
			}
			isIntact := err == nil && binary.BigEndian.Uint32(page) == diskio.ComputeChecksum(page[4:]) &&
				int64(
					binary.BigEndian.Uint32(page[4:]),
				) == count && int64(binary.BigEndian.Uint64(page[8:])) == pageIndex
			if !isIntact {
				yield(nil, fmt.Errorf("%w %d of %s", errCorruptPage, pageIndex, f.file.Name()))
				return
			}
			if !yield(page[pageHeaderBytes:][:count*itemBytes], nil) {
				return
			}
		}
	}
}

// findVersion1Height returns the last block whose items a release with index format 1 wrote, or 0. A merge kept such
// items in a file of version 2, so it counts: version 2 has one item for the end of each payment hash, and 1 has none.
func (f *earlierIndexFile) findVersion1Height() (uint64, error) {
	var startCount, endCount int64
	var firstVersion2Block uint64
	for items, err := range f.readPages() {
		if err != nil {
			return 0, err
		}
		for item := range slices.Chunk(items, itemBytes) {
			switch key := binary.BigEndian.Uint64(item); {
			case key < firstAddressKey:
				startCount++
			case key > hasSuffixesKey:
				endCount++
			case key == hasSuffixesKey && firstVersion2Block == 0:
				firstVersion2Block = binary.BigEndian.Uint64(item[8:]) >> slotIndexBits
			}
		}
	}
	switch {
	case startCount <= endCount:
		return 0, nil
	case firstVersion2Block > f.blocks.First:
		// The blocks of version 1 precede those of version 2, unless one was indexed again.
		return firstVersion2Block - 1, nil
	default:
		return f.blocks.Last, nil
	}
}
