package ledger

import "io"

const (
	// maxSpareChunkCount is what 500,000 payments a second fill in 250 ms, which covers a stall of the disk.
	maxSpareChunkCount = 4096
	// elementsPerSpareChunk keeps the spare chunks of a small ledger below a 64th of its memory.
	elementsPerSpareChunk = 64 * chunkLength
)

// chunkSupplier is the output of a snapshot or a delta. While that is written the journal releases nothing, so it needs
// new memory, and each page fault would delay the ledger's writer. Before each frame, the supplier takes those faults
// on its own goroutine, and puts the chunks into the journal's pool. See journal/snapshot-deltas.md.
type chunkSupplier struct {
	output io.Writer
	reader *Reader
	// spareLength is the number of undo records that the supply is ahead of the journal.
	spareLength uint64
}

func (r *Reader) newChunkSupplier(output io.Writer, snapshot *Snapshot) *chunkSupplier {
	elementCount := snapshot.header.AccountCount + uint64(snapshot.recordCount)
	spareCount := min(maxSpareChunkCount, elementCount/elementsPerSpareChunk)
	return &chunkSupplier{output: output, reader: r, spareLength: spareCount * chunkLength}
}

func (s *chunkSupplier) Write(frame []byte) (int, error) {
	s.supplyChunks()
	return s.output.Write(frame)
}

func (s *chunkSupplier) supplyChunks() {
	tables := s.reader.tables.Load()
	if tables == nil || tables.journal.dropped == nil {
		return
	}
	end, suppliedEnd := tables.journalEnd.Load(), s.reader.suppliedEnd.Load()
	// The writer has allocated what the supply has lacked.
	start := max(suppliedEnd, end)
	chunkCount := (max(start, end+s.spareLength) - start) / chunkLength
	if !s.reader.suppliedEnd.CompareAndSwap(suppliedEnd, start+chunkCount*chunkLength) {
		return
	}
	for range chunkCount {
		chunk := new([chunkLength]undoRecord)
		// A chunk is one page, which new may not have touched. The journal clears it.
		chunk[0].subject = noticeSubject
		tables.journal.dropped.Put(chunk)
	}
}
