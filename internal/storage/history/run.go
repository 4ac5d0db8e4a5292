package history

import (
	"bytes"
	"cmp"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
)

// A run file is a static B-tree of three levels: groups of pages, a directory and a footer.
//
//   - A leaf page holds items. A page is: checksum, item count, page index, items.
//   - A group is up to leavesPerGroup leaves, and a fence page with the last item of each. A full group ends with the
//     XOR of its pages, so that one bad sector does not discard a file that holds a year.
//   - The directory has the last item of each group. It stays in memory, at 16 bytes per MiB of the file.
//
// So a search reads two pages of a file of any size, and one if the fence page is cached.
// Integers are big-endian, checksums are CRC-32C, and numbers in parentheses are sizes in bytes.
//
//   - Item: Key (8), block (5), index in the block (3).
//   - Page header: checksum (4), item count (4), page index (8).
//   - Footer: runMagic, version (8), first block (8), last block (8), item count (8), unverifiedHeight (8), directory
//     checksum (4), checksum (4).
const (
	// RunFormatVersion is the only version that is read. Package migration converts the earlier ones.
	RunFormatVersion = 3
	runSuffix        = ".index"
	runMagic         = "ZNZINDEX"
	runFooterBytes   = 56
	pageHeaderBytes  = 16
	itemBytes        = 16
	itemsPerPage     = (diskio.PageBytes - pageHeaderBytes) / itemBytes
	pagesPerGroup    = 256
	leavesPerGroup   = pagesPerGroup - 2
	itemsPerGroup    = leavesPerGroup * itemsPerPage
	groupBytes       = pagesPerGroup * diskio.PageBytes
	// maxCachedGroupCount is the size of the largest file whose fence pages are cached: 16 MiB for 4 GiB.
	maxCachedGroupCount = 4096
)

// run holds the items of a range of blocks, in order. It is immutable, and either in memory or in a file.
type run struct {
	blocks    Range
	itemCount int64
	// unverifiedHeight is the last of blocks whose items may be those of a replaced chain, or 0.
	unverifiedHeight uint64
	items            []item
	file             RunFile
	// directory has the last item of each group.
	directory []item
	// fencePages is nil unless the file has at most maxCachedGroupCount groups.
	fencePages []atomic.Pointer[page]
	// repairPage stores a page that was rebuilt from its group. It may be nil.
	repairPage func(contents []byte, offset int64)
	// isClaimed is set while a merge or a move reads the run in order to remove it.
	isClaimed atomic.Bool
}

// runError reports a run whose file is unreadable.
type runError struct {
	run   *run
	cause error
}

func (e *runError) Error() string {
	return fmt.Sprintf("index file %s: %s", e.run.file.Name(), e.cause)
}

func (e *runError) Unwrap() error { return e.cause }

func (r *run) getLeafCount() int64 { return (r.itemCount + itemsPerPage - 1) / itemsPerPage }

func (r *run) getGroupCount() int64 { return (r.itemCount + itemsPerGroup - 1) / itemsPerGroup }

func (r *run) countLeaves(groupIndex int64) int64 {
	return min(leavesPerGroup, r.getLeafCount()-groupIndex*leavesPerGroup)
}

// countGroupPages includes the fence page, and the parity page of a full group.
func (r *run) countGroupPages(groupIndex int64) int64 {
	leafCount := r.countLeaves(groupIndex)
	if leafCount == leavesPerGroup {
		return pagesPerGroup
	}
	return leafCount + 1
}

func (r *run) getDirectoryOffset() int64 {
	lastGroup := r.getGroupCount() - 1
	if lastGroup < 0 {
		return 0
	}
	return lastGroup*groupBytes + r.countGroupPages(lastGroup)*diskio.PageBytes
}

func (r *run) getFileBytes() int64 {
	return r.getDirectoryOffset() + r.getGroupCount()*itemBytes + runFooterBytes
}

// countSearchedPages returns the number of pages that a search reads once the cache is warm.
func (r *run) countSearchedPages() int {
	switch {
	case r.file == nil:
		return 0
	case r.getGroupCount() <= maxCachedGroupCount:
		return 1
	default:
		return 2
	}
}

func putItem(encoded []byte, value item) {
	binary.BigEndian.PutUint64(encoded[8:], value.slot)
	binary.BigEndian.PutUint64(encoded, uint64(value.key))
}

func decodeItem(encoded []byte) item {
	return item{slot: binary.BigEndian.Uint64(encoded[8:]), key: Key(binary.BigEndian.Uint64(encoded))}
}

// encodeTrailer returns the directory and the footer.
func (r *run) encodeTrailer() []byte {
	directory := make([]byte, len(r.directory)*itemBytes, len(r.directory)*itemBytes+runFooterBytes)
	for index, last := range r.directory {
		putItem(directory[index*itemBytes:], last)
	}
	footer := binary.BigEndian.AppendUint64([]byte(runMagic), RunFormatVersion)
	footer = binary.BigEndian.AppendUint64(footer, r.blocks.First)
	footer = binary.BigEndian.AppendUint64(footer, r.blocks.Last)
	footer = binary.BigEndian.AppendUint64(footer, uint64(r.itemCount))
	footer = binary.BigEndian.AppendUint64(footer, r.unverifiedHeight)
	footer = binary.BigEndian.AppendUint32(footer, diskio.ComputeChecksum(directory))
	footer = binary.BigEndian.AppendUint32(footer, diskio.ComputeChecksum(footer))
	return append(directory, footer...)
}

func openRun(path string, blocks Range) (*run, error) {
	file, fileBytes, err := openRunFile(diskio.Disk{}, path)
	if err != nil {
		return nil, err
	}
	return loadRun(file, fileBytes, blocks)
}

// loadRun reads the trailer of file, which it closes on failure.
func loadRun(file RunFile, fileBytes int64, blocks Range) (*run, error) {
	loaded := &run{blocks: blocks, file: file}
	if err := loaded.readTrailer(fileBytes); err != nil {
		return nil, errors.Join(fmt.Errorf("index file %s: %w", file.Name(), err), file.Close())
	}
	if loaded.getGroupCount() <= maxCachedGroupCount {
		loaded.fencePages = make([]atomic.Pointer[page], loaded.getGroupCount())
	}
	return loaded, nil
}

func (r *run) readTrailer(fileBytes int64) error {
	errMismatch := fmt.Errorf("%w: the trailer does not match the name, the size or version %d",
		errCorrupt, RunFormatVersion)
	var footer [runFooterBytes]byte
	if err := readAt(r.file, footer[:], fileBytes-runFooterBytes); err != nil {
		return err
	}
	r.itemCount = int64(binary.BigEndian.Uint64(footer[32:]))
	r.unverifiedHeight = binary.BigEndian.Uint64(footer[40:])
	if r.itemCount < 0 || r.itemCount > fileBytes || r.getFileBytes() != fileBytes {
		return errMismatch
	}
	trailer := make([]byte, fileBytes-r.getDirectoryOffset())
	if err := readAt(r.file, trailer, r.getDirectoryOffset()); err != nil {
		return err
	}
	r.directory = make([]item, r.getGroupCount())
	for index := range r.directory {
		r.directory[index] = decodeItem(trailer[index*itemBytes:])
	}
	if !bytes.Equal(trailer, r.encodeTrailer()) {
		return errMismatch
	}
	return nil
}

// page is a checked page of a run file.
type page []byte

func (p page) getCount() int { return int(binary.BigEndian.Uint32(p[4:])) }

func (p page) getItem(index int) item { return decodeItem(p[pageHeaderBytes+index*itemBytes:]) }

func getPage(group []byte, pageIndex int64) page {
	return group[pageIndex*diskio.PageBytes:][:diskio.PageBytes]
}

// isPageIntact checks the leaf or the fence page at pageIndex of a group.
func (r *run) isPageIntact(contents page, groupIndex, pageIndex int64) bool {
	expectedCount := r.countLeaves(groupIndex)
	if pageIndex < expectedCount {
		expectedCount = min(itemsPerPage, r.itemCount-groupIndex*itemsPerGroup-pageIndex*itemsPerPage)
	}
	return hasValidChecksum(contents) && int64(contents.getCount()) == expectedCount &&
		binary.BigEndian.Uint64(contents[8:]) == uint64(groupIndex*pagesPerGroup+pageIndex)
}

// readPage fills buffer with a checked page.
func (r *run) readPage(buffer page, groupIndex, pageIndex int64) error {
	err := readAt(r.file, buffer, groupIndex*groupBytes+pageIndex*diskio.PageBytes)
	if errors.Is(err, ErrUnreachable) || err == nil && r.isPageIntact(buffer, groupIndex, pageIndex) {
		return err
	}
	group, err := r.readGroup(r.file, make([]byte, groupBytes), groupIndex)
	if err == nil {
		copy(buffer, getPage(group, pageIndex))
	}
	return err
}

// readGroup returns the pages of a group in buffer, with its leaves and its fence page checked. It rebuilds a single
// corrupt page of a full group.
func (r *run) readGroup(file io.ReaderAt, buffer []byte, groupIndex int64) ([]byte, error) {
	start := groupIndex * groupBytes
	group := buffer[:r.countGroupPages(groupIndex)*diskio.PageBytes]
	failure := readAt(file, group, start)
	if errors.Is(failure, ErrUnreachable) {
		return nil, failure
	} else if errors.Is(failure, diskio.ErrReadFailed) {
		copy(group, readLeniently(file, start, start+int64(len(group))))
	} else if failure != nil {
		return nil, &runError{r, failure}
	}
	corruptIndex := int64(-1)
	for pageIndex := range r.countLeaves(groupIndex) + 1 {
		if r.isPageIntact(getPage(group, pageIndex), groupIndex, pageIndex) {
			continue
		}
		if corruptIndex >= 0 || len(group) < groupBytes {
			return nil, r.reportCorruptPage(groupIndex, pageIndex, failure)
		}
		corruptIndex = pageIndex
	}
	if corruptIndex >= 0 {
		rebuilt := page(computeParity(group, corruptIndex))
		if !r.isPageIntact(rebuilt, groupIndex, corruptIndex) {
			return nil, r.reportCorruptPage(groupIndex, corruptIndex, failure)
		}
		r.replacePage(group, groupIndex, corruptIndex, rebuilt)
	}
	return group, nil
}

// reportCorruptPage returns the error for a page that fails its check. failure is that of its read, or nil.
func (r *run) reportCorruptPage(groupIndex, pageIndex int64, failure error) error {
	return &runError{r, fmt.Errorf("%w: page %d", cmp.Or(failure, errCorrupt), groupIndex*pagesPerGroup+pageIndex)}
}

func (r *run) replacePage(group []byte, groupIndex, pageIndex int64, contents []byte) {
	copy(getPage(group, pageIndex), contents)
	if r.repairPage != nil {
		r.repairPage(contents, groupIndex*groupBytes+pageIndex*diskio.PageBytes)
	}
}

// computeParity returns the XOR of the pages of a full group, without the one at excludedIndex.
func computeParity(group []byte, excludedIndex int64) []byte {
	parity := make([]byte, diskio.PageBytes)
	for pageIndex := range int64(pagesPerGroup) {
		if pageIndex != excludedIndex {
			subtle.XORBytes(parity, parity, getPage(group, pageIndex))
		}
	}
	return parity
}

// copyVerified checks every byte of the copy of r in file, and writes them to output.
func (r *run) copyVerified(output io.Writer, file io.ReaderAt) error {
	buffer := make([]byte, min(groupBytes, r.getDirectoryOffset()))
	for groupIndex := range r.getGroupCount() {
		group, err := r.readGroup(file, buffer, groupIndex)
		if err != nil {
			return err
		}
		if len(group) == groupBytes {
			parity := computeParity(group, pagesPerGroup-1)
			if !bytes.Equal(parity, getPage(group, pagesPerGroup-1)) {
				r.replacePage(group, groupIndex, pagesPerGroup-1, parity)
			}
		}
		if _, err := output.Write(group); err != nil {
			return err
		}
	}
	expected := r.encodeTrailer()
	stored := make([]byte, len(expected))
	if err := readAt(file, stored, r.getDirectoryOffset()); errors.Is(err, ErrUnreachable) {
		return err
	} else if err != nil || !bytes.Equal(stored, expected) {
		return &runError{r, fmt.Errorf("%w: trailer", cmp.Or(err, errCorrupt))}
	}
	_, err := output.Write(expected)
	return err
}
