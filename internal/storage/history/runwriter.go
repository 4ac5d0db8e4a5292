package history

import (
	"crypto/subtle"
	"encoding/binary"
	"io"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
)

// runWriterBufferPages is the number of pages that a runWriter passes on at a time.
const runWriterBufferPages = 32

// runWriter encodes items, which arrive in order, as a run file.
type runWriter struct {
	output io.Writer
	// written describes the items so far.
	written run
	// buffer holds finished pages. The page after its length is the leaf that is being filled.
	buffer    []byte
	pageCount int64
	// fences has the last item of each leaf of the current group.
	fences []item
	parity [diskio.PageBytes]byte
}

// newRunWriter starts the file of blocks, whose items come from inputs.
func newRunWriter(output io.Writer, blocks Range, inputs []*run) *runWriter {
	writer := &runWriter{output: output, buffer: make([]byte, 0, runWriterBufferPages*diskio.PageBytes)}
	writer.written.blocks = blocks
	for _, input := range inputs {
		if input.unverifiedHeight >= blocks.First && input.blocks.First <= blocks.Last {
			writer.written.unverifiedHeight = min(input.unverifiedHeight, blocks.Last)
		}
	}
	return writer
}

func (w *runWriter) getOpenPage() page { return w.buffer[len(w.buffer):][:diskio.PageBytes] }

func (w *runWriter) add(items []item) error {
	for len(items) > 0 {
		filledCount := int(w.written.itemCount % itemsPerPage)
		count := min(len(items), itemsPerPage-filledCount)
		encoded := w.getOpenPage()[pageHeaderBytes+filledCount*itemBytes:]
		for index, next := range items[:count] {
			putItem(encoded[index*itemBytes:], next)
		}
		items = items[count:]
		w.written.itemCount += int64(count)
		if filledCount+count == itemsPerPage {
			if err := w.finishLeaf(itemsPerPage); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *runWriter) finishLeaf(itemCount int) error {
	w.fences = append(w.fences, w.getOpenPage().getItem(itemCount-1))
	if err := w.finishPage(itemCount); err != nil || len(w.fences) < leavesPerGroup {
		return err
	}
	return w.finishGroup()
}

func (w *runWriter) finishPage(itemCount int) error {
	finished := w.getOpenPage()
	clear(finished[pageHeaderBytes+itemCount*itemBytes:])
	binary.BigEndian.PutUint32(finished[4:], uint32(itemCount))
	binary.BigEndian.PutUint64(finished[8:], uint64(w.pageCount))
	binary.BigEndian.PutUint32(finished, diskio.ComputeChecksum(finished[4:]))
	subtle.XORBytes(w.parity[:], w.parity[:], finished)
	return w.openNextPage()
}

func (w *runWriter) openNextPage() error {
	w.pageCount++
	w.buffer = w.buffer[:len(w.buffer)+diskio.PageBytes]
	if len(w.buffer) < cap(w.buffer) {
		return nil
	}
	_, err := w.output.Write(w.buffer)
	w.buffer = w.buffer[:0]
	return err
}

func (w *runWriter) finishGroup() error {
	fences := w.fences
	w.fences = w.fences[:0]
	w.written.directory = append(w.written.directory, fences[len(fences)-1])
	for index, last := range fences {
		putItem(w.getOpenPage()[pageHeaderBytes+index*itemBytes:], last)
	}
	if err := w.finishPage(len(fences)); err != nil || len(fences) < leavesPerGroup {
		return err
	}
	copy(w.getOpenPage(), w.parity[:])
	clear(w.parity[:])
	return w.openNextPage()
}

func (w *runWriter) finish() error {
	if itemCount := w.written.itemCount % itemsPerPage; itemCount != 0 {
		if err := w.finishLeaf(int(itemCount)); err != nil {
			return err
		}
	}
	if len(w.fences) > 0 {
		if err := w.finishGroup(); err != nil {
			return err
		}
	}
	_, err := w.output.Write(append(w.buffer, w.written.encodeTrailer()...))
	return err
}
