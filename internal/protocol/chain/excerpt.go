package chain

import (
	"fmt"
	"sync"

	"github.com/ethereum/go-ethereum/common"
)

// Excerpt is an entry without the payments of other nodes. A light gateway follows the chain through excerpts.
//
// Nothing proves that an excerpt matches its Hash, so only a producer or a broker may be its source. It is a type of
// its own so that no decoder of entries accepts one.
type Excerpt struct {
	// Whole is set for an entry that is no batch. The other fields are then empty.
	Whole *Entry `proto:"1,optional"`
	// Header is the encoded EntryHeader, and EntryBytes the length of the whole entry.
	Header     []byte       `proto:"2"`
	EntryBytes uint32       `proto:"3"`
	Hash       common.Hash  `proto:"4"`
	Runs       []ExcerptRun `proto:"5"`
}

// ExcerptRun is a Run, with the gas that its block had used before it.
type ExcerptRun struct {
	Origin     Origin `proto:"1"`
	FirstIndex uint32 `proto:"2"`
	Count      uint32 `proto:"3"`
	GasUsed    uint64 `proto:"4"`
	Records    []byte `proto:"5"`
}

// excerptSource caches the runs of a batch, from which all of its excerpts are selected.
type excerptSource struct {
	once sync.Once
	runs []ExcerptRun
	err  error
}

// NewExcerpt returns the excerpt of e for the node with that role and index. It has the runs of all its incarnations.
func NewExcerpt(e *Entry, role uint8, index uint16) *Excerpt {
	if e.Kind != KindBatch {
		return &Excerpt{Whole: e}
	}
	source := &e.excerptSource
	source.once.Do(func() { source.runs, source.err = e.listExcerptRuns() })
	if source.err != nil {
		// The receiver refuses it, as it would the batch.
		return &Excerpt{Whole: e}
	}
	excerpt := &Excerpt{Header: e.Encoded[:e.getEncodedBytes()], EntryBytes: uint32(len(e.Encoded)), Hash: e.Hash}
	for _, run := range source.runs {
		if run.Origin.Role == role && run.Origin.Index == index {
			excerpt.Runs = append(excerpt.Runs, run)
		}
	}
	return excerpt
}

func (e *Entry) listExcerptRuns() ([]ExcerptRun, error) {
	table, err := e.locateRecords()
	if err != nil {
		return nil, err
	}
	runs, gasUsed := make([]ExcerptRun, 0, len(table.runs)), table.firstGasUsed
	for run := range e.Runs() {
		runs = append(runs, ExcerptRun{
			Origin: run.Origin, FirstIndex: run.FirstIndex, Count: run.Count, GasUsed: gasUsed, Records: run.Records,
		})
		if run.Count > 0 {
			gasUsed = table.rows[run.FirstIndex+run.Count-1-e.FirstIndex].cumulativeGasUsed
		}
	}
	return runs, nil
}

// EstimateBytes returns the approximate encoded size.
func (x *Excerpt) EstimateBytes() int {
	if x.Whole != nil {
		return len(x.Whole.Encoded)
	}
	const runOverheadBytes = 40
	byteCount := len(x.Header) + common.HashLength
	for index := range x.Runs {
		byteCount += runOverheadBytes + len(x.Runs[index].Records)
	}
	return byteCount
}

// BuildEntry returns the entry of the excerpt. For a batch, see Entry.IsExcerpt.
func (x *Excerpt) BuildEntry() (*Entry, error) {
	if x.Whole != nil {
		return x.Whole, nil
	}
	entry := &Entry{Hash: x.Hash}
	err := entry.decodeWithin(x.Header, int(x.EntryBytes))
	if err == nil {
		err = entry.GetProtocolVersion().CheckSupport(entry.Block)
	}
	if err == nil {
		entry.records, err = x.buildRecordTable(&entry.EntryHeader)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: excerpt of %s: %w", ErrMalformedEntry, x.Hash, err)
	}
	entry.scanOnce.Do(func() {})
	entry.decodeOnce.Do(func() {})
	return entry, nil
}

func (x *Excerpt) buildRecordTable(header *EntryHeader) (*RecordTable, error) {
	if header.Kind != KindBatch {
		return nil, fmt.Errorf("kind is %d, expected a batch", header.Kind)
	}
	table, nextIndex := &RecordTable{header: *header}, header.FirstIndex
	for _, run := range x.Runs {
		if run.FirstIndex < nextIndex || uint64(run.FirstIndex)+uint64(run.Count) > uint64(header.Count) {
			return nil, fmt.Errorf("a run has %d payments from index %d, expected indexes from %d to below %d",
				run.Count, run.FirstIndex, nextIndex, header.Count)
		}
		nextIndex = run.FirstIndex + run.Count
		added := Run{Origin: run.Origin, FirstIndex: run.FirstIndex, Count: run.Count, Records: run.Records}
		_, err := table.addRun(added, len(table.encoded), run.GasUsed)
		if err != nil {
			return nil, err
		}
		table.encoded = append(table.encoded, run.Records...)
	}
	table.computeMissingPrefixes()
	return table, nil
}

// IsExcerpt reports whether the entry is a batch from Excerpt.BuildEntry. Such an entry has only its header, its Hash
// and the Records of one node. It has no Payments, no Runs and no encoding.
func (e *Entry) IsExcerpt() bool { return e.Encoded == nil && e.records != nil }
