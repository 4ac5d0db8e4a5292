package history

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// maxTransferHeaderBytes bounds the RLP of a transferHeader.
const maxTransferHeaderBytes = 32

// PrunedIndex outlasts the blocks that it covers, so that a pruned payment is never taken for an absent one.
//
// Its files are condensed: they keep every payment hash and block hash, but of each address only the last
// slot, and no void mark. So an address with no slot from some slot on has no payment from there on.
// It cannot be rebuilt from blocks: a gap is filled by Import, from a peer's Export.
type PrunedIndex struct{ *Index }

// OpenPrunedIndex is OpenIndex for condensed files.
func OpenPrunedIndex(directory string, options IndexOptions) (PrunedIndex, error) {
	index, err := OpenIndex(directory, options)
	if err == nil {
		index.isCondensed = true
	}
	return PrunedIndex{index}, err
}

// condenser passes on those items of a range that a PrunedIndex keeps.
type condenser struct {
	writer *runWriter
	blocks Range
	// isInputCondensed means that the slot of an address may stand for earlier slots too.
	isInputCondensed bool
	// kept holds the items that are not written yet. A later item of the same address may replace the last.
	kept []item
}

func (c *condenser) add(items []item) error {
	lastSlot := packSlot(chain.Slot{Block: c.blocks.Last + 1}) - 1
	for _, next := range items {
		isAddress := next.key&VoidKey == addressKind
		if isAddress && c.isInputCondensed {
			next.slot = min(next.slot, lastSlot)
		}
		switch {
		case next.key == VoidKey || !c.blocks.Contains(next.getSlot().Block):
		case isAddress && len(c.kept) > 0 && c.kept[len(c.kept)-1].key == next.key:
			c.kept[len(c.kept)-1] = next
		default:
			c.kept = append(c.kept, next)
		}
	}
	settledCount := max(0, len(c.kept)-1)
	err := c.writer.add(c.kept[:settledCount])
	c.kept = append(c.kept[:0], c.kept[settledCount:]...)
	return err
}

// condenseRuns is mergeRuns for a PrunedIndex.
func condenseRuns(output io.Writer, inputs []*run, blocks Range, isInputCondensed bool) error {
	writer := newRunWriter(output, blocks, inputs)
	filter := &condenser{writer: writer, blocks: blocks, isInputCondensed: isInputCondensed}
	if err := mergeItems(inputs, filter.add); err != nil {
		return err
	}
	if err := writer.add(filter.kept); err != nil {
		return err
	}
	return writer.finish()
}

// addRuns durably adds those blocks of inputs that x lacks.
func (x *Index) addRuns(ctx context.Context, inputs []*run, blocks Range, isInputCondensed bool) error {
	x.flushMutex.Lock()
	defer x.flushMutex.Unlock()
	for _, gap := range (Coverage{blocks}).Subtract(x.GetCoverage()) {
		err := x.writeRun(ctx, gap, inputs, x.load.flushLimiter, func(output io.Writer) error {
			if x.isCondensed {
				return condenseRuns(output, inputs, gap, isInputCondensed)
			}
			return filterRuns(output, inputs, gap)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// selectAdjacent returns the first run that matches, and the adjacent runs in memory after it that do.
func selectAdjacent(runs []*run, matches func(*run) bool) ([]*run, Range) {
	first := slices.IndexFunc(runs, matches)
	if first < 0 {
		return nil, Range{}
	}
	end := first + 1
	for end < len(runs) && runs[end].file == nil && matches(runs[end]) && runs[end].blocks.First == runs[end-1].blocks.Last+1 {
		end++
	}
	return runs[first:end], Range{runs[first].blocks.First, runs[end-1].blocks.Last}
}

// TakeRuns moves the runs of source that end below floor to x, but for those that are being merged. A block enters the
// coverage of x before it leaves that of source, so a lookup searches source first.
func (x *Index) TakeRuns(ctx context.Context, source *Index, floor uint64) error {
	isDue := func(current *run) bool { return current.blocks.Last < floor && !current.isClaimed.Load() }
	for {
		inputs, blocks := selectAdjacent(source.listRuns(), isDue)
		if inputs == nil {
			return nil
		}
		if err := x.moveRuns(ctx, source, inputs, blocks); err != nil {
			return err
		}
	}
}

func (x *Index) moveRuns(ctx context.Context, source *Index, inputs []*run, blocks Range) error {
	release, isClaimed := source.claimRuns(inputs)
	if !isClaimed {
		return nil
	}
	defer release()
	err := x.addRuns(ctx, inputs, blocks, false)
	if corrupt, isCorrupt := errors.AsType[*runError](err); isCorrupt {
		return errors.Join(err, source.dropCorruptRun(corrupt))
	} else if err != nil {
		return err
	}
	return source.removeRuns(func(current *run) bool { return slices.Contains(inputs, current) })
}

// GetDurableCoverage returns the blocks that are indexed in files.
func (x *Index) GetDurableCoverage() Coverage {
	var ranges []Range
	for _, current := range x.listRuns() {
		if current.file != nil {
			ranges = append(ranges, current.blocks)
		}
	}
	return buildCoverage(ranges)
}

// transferHeader precedes the run file in the output of Export.
type transferHeader struct {
	Blocks      Range
	IsCondensed bool
}

// Export writes the input of Import for the first indexed part of blocks. If there is none, it writes nothing
// and returns ErrMissing. It fails if a merge deletes the file meanwhile.
func (x *Index) Export(output io.Writer, blocks Range) error {
	inputs, exported := selectAdjacent(x.listRuns(), blocks.overlapsRun)
	if inputs == nil {
		return fmt.Errorf("index of blocks %d to %d: %w", blocks.First, blocks.Last, ErrMissing)
	}
	if err := rlp.Encode(output, &transferHeader{exported, x.isCondensed}); err != nil {
		return err
	}
	return mergeRuns(output, inputs, exported)
}

// Import checks the output of Export for blocks, and adds the part of it that lies in blocks.
func (p PrunedIndex) Import(ctx context.Context, input io.Reader, blocks Range) error {
	var header transferHeader
	buffered := bufio.NewReader(input)
	if err := rlp.NewStream(buffered, maxTransferHeaderBytes).Decode(&header); err != nil {
		return err
	}
	shared := Range{max(blocks.First, header.Blocks.First), min(blocks.Last, header.Blocks.Last)}
	if shared.First > shared.Last {
		return fmt.Errorf("index has blocks %d to %d, expected a part of %d to %d", header.Blocks.First, header.Blocks.Last, blocks.First, blocks.Last)
	}
	file, err := p.disk.CreatePendingFile(p.directory)
	if err != nil {
		return err
	}
	defer file.Discard()
	if _, err := io.Copy(file, buffered); err != nil {
		return err
	}
	path, err := file.Flush()
	if err != nil {
		return err
	}
	received, err := openRun(path, header.Blocks)
	if err != nil {
		return err
	}
	return errors.Join(p.addRuns(ctx, []*run{received}, shared, header.IsCondensed), received.file.Close())
}
