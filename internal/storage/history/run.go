package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
)

// A run file is pages of items and then a footer page. A page is: checksum, item count, page index, items.
const (
	// runFormatVersion 1 had no items for the ends of payment hashes, and is still read.
	runFormatVersion = 2
	runSuffix        = ".index"
	runMagic         = "ZNZINDEX"
	pageHeaderBytes  = 16
	itemBytes        = 16
	itemsPerPage     = (diskio.PageBytes - pageHeaderBytes) / itemBytes
	// maxPivotCount bounds the memory of a run at 32 KiB.
	maxPivotCount = 4096
	// mergeReadPages is the number of pages that a merge reads at a time from each input.
	mergeReadPages = 32
)

// run holds the items of a range of blocks, in order. It is immutable, and either in memory or in a file.
type run struct {
	blocks    Range
	itemCount int64
	items     []item
	file      *os.File
	// pivots caches the last key of the pages that the first steps of a binary search visit, in heap order.
	// Zero means not read yet.
	pivots []atomic.Uint64
	// earlierFormatHeight caches computeEarlierFormatHeight.
	earlierFormatHeight atomic.Pointer[uint64]
}

// runError reports a run whose file is unreadable.
type runError struct {
	run   *run
	cause error
}

func (e *runError) Error() string {
	return fmt.Sprintf("index file %s: %s", e.run.file.Name(), e.cause)
}

func (r *run) getPageCount() int64 { return (r.itemCount + itemsPerPage - 1) / itemsPerPage }

func encodeFooter(blocks Range, itemCount int64) []byte {
	return encodeFooterOfVersion(runFormatVersion, blocks, itemCount)
}

// isFooterValid reports whether footer is that of r in a version that this program reads.
func (r *run) isFooterValid(footer []byte) bool {
	version := binary.BigEndian.Uint64(footer[len(runMagic):])
	return version >= 1 && version <= runFormatVersion && slices.Equal(footer, encodeFooterOfVersion(version, r.blocks, r.itemCount))
}

func encodeFooterOfVersion(version uint64, blocks Range, itemCount int64) []byte {
	footer := binary.BigEndian.AppendUint64([]byte(runMagic), version)
	footer = binary.BigEndian.AppendUint64(footer, blocks.First)
	footer = binary.BigEndian.AppendUint64(footer, blocks.Last)
	footer = binary.BigEndian.AppendUint64(footer, uint64(itemCount))
	return binary.BigEndian.AppendUint32(footer, diskio.ComputeChecksum(footer))
}

func openRun(path string, blocks Range) (*run, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	opened := &run{blocks: blocks, file: file}
	if err := opened.readFooter(); err != nil {
		return nil, errors.Join(fmt.Errorf("index file %s: %w", path, err), file.Close())
	}
	opened.pivots = make([]atomic.Uint64, min(2*opened.getPageCount(), maxPivotCount))
	return opened, nil
}

func (r *run) readFooter() error {
	info, err := r.file.Stat()
	if err != nil {
		return err
	}
	footer := encodeFooter(r.blocks, 0)
	footerOffset := info.Size() - int64(len(footer))
	if err := readAt(r.file, footer, footerOffset); err != nil {
		return err
	}
	r.itemCount = int64(binary.BigEndian.Uint64(footer[32:]))
	if r.itemCount < 0 || r.itemCount > info.Size() || !r.isFooterValid(footer) || footerOffset != r.getPageCount()*diskio.PageBytes {
		return fmt.Errorf("%w: footer does not match the name, the size or a version up to %d", errCorrupt, runFormatVersion)
	}
	return nil
}

// page is a checked page of a run file.
type page []byte

func (p page) getCount() int { return int(binary.BigEndian.Uint32(p[4:])) }

func (p page) getItem(index int) item {
	encoded := p[pageHeaderBytes+index*itemBytes:]
	return item{Key(binary.BigEndian.Uint64(encoded)), binary.BigEndian.Uint64(encoded[8:])}
}

// readPages fills buffer with the pages from firstIndex on, and checks them.
func (r *run) readPages(buffer []byte, firstIndex int64) error {
	return r.readPagesFrom(r.file, buffer, firstIndex)
}

func (r *run) readPagesFrom(file io.ReaderAt, buffer []byte, firstIndex int64) error {
	if err := readAt(file, buffer, firstIndex*diskio.PageBytes); err != nil {
		return &runError{r, err}
	}
	for index := firstIndex; len(buffer) > 0; index, buffer = index+1, buffer[diskio.PageBytes:] {
		if binary.BigEndian.Uint32(buffer) != diskio.ComputeChecksum(buffer[4:diskio.PageBytes]) || binary.BigEndian.Uint64(buffer[8:]) != uint64(index) ||
			int64(page(buffer).getCount()) != min(itemsPerPage, r.itemCount-index*itemsPerPage) {
			return &runError{r, fmt.Errorf("%w: page %d", errCorrupt, index)}
		}
	}
	return nil
}

// findPage returns the index of the first page whose last item is not before start, or the page count.
func (r *run) findPage(start item, buffer page) (int64, error) {
	low, high := int64(0), r.getPageCount()
	for node := 1; low < high; {
		middle := (low + high) / 2
		var last item
		if node < len(r.pivots) {
			last.key = Key(r.pivots[node].Load())
		}
		if last.key == 0 || last.key == start.key {
			if err := r.readPages(buffer, middle); err != nil {
				return 0, err
			}
			if last = buffer.getItem(buffer.getCount() - 1); node < len(r.pivots) {
				r.pivots[node].Store(uint64(last.key))
			}
		}
		if last.isBefore(start) {
			low, node = middle+1, 2*node+1
		} else {
			high, node = middle, 2*node
		}
	}
	return low, nil
}

// scan calls visit with the items from start on, until it returns false. buffer has the size of a page.
func (r *run) scan(start item, buffer page, visit func(item) bool) error {
	if r.file == nil {
		index, _ := slices.BinarySearchFunc(r.items, start, compareItems)
		for index < len(r.items) && visit(r.items[index]) {
			index++
		}
		return nil
	}
	pageIndex, err := r.findPage(start, buffer)
	for ; err == nil && pageIndex < r.getPageCount(); pageIndex++ {
		if err := r.readPages(buffer, pageIndex); err != nil {
			return err
		}
		index := sort.Search(buffer.getCount(), func(index int) bool { return !buffer.getItem(index).isBefore(start) })
		for ; index < buffer.getCount(); index++ {
			if !visit(buffer.getItem(index)) {
				return nil
			}
		}
	}
	return err
}

// runWriter encodes items, which arrive in order, as a run file.
type runWriter struct {
	output    io.Writer
	page      [diskio.PageBytes]byte
	itemCount int64
}

func (w *runWriter) add(next item) error {
	encoded := w.page[pageHeaderBytes+w.itemCount%itemsPerPage*itemBytes:]
	binary.BigEndian.PutUint64(encoded, uint64(next.key))
	binary.BigEndian.PutUint64(encoded[8:], next.slot)
	if w.itemCount++; w.itemCount%itemsPerPage == 0 {
		return w.writePage(itemsPerPage)
	}
	return nil
}

func (w *runWriter) writePage(count int64) error {
	clear(w.page[pageHeaderBytes+count*itemBytes:])
	binary.BigEndian.PutUint32(w.page[4:], uint32(count))
	binary.BigEndian.PutUint64(w.page[8:], uint64((w.itemCount-1)/itemsPerPage))
	binary.BigEndian.PutUint32(w.page[:], diskio.ComputeChecksum(w.page[4:]))
	_, err := w.output.Write(w.page[:])
	return err
}

func (w *runWriter) finish(blocks Range) error {
	if count := w.itemCount % itemsPerPage; count != 0 {
		if err := w.writePage(count); err != nil {
			return err
		}
	}
	_, err := w.output.Write(encodeFooter(blocks, w.itemCount))
	return err
}
