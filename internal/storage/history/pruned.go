package history

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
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
func OpenPrunedIndex(directory string, logger *slog.Logger) (PrunedIndex, error) {
	index, err := OpenIndex(directory, logger)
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
	// pending is the last item so far of an address. Its key is 0 if there is none.
	pending item
}

func (c *condenser) add(next item) error {
	kind := next.key & VoidKey
	if kind == addressKind && c.isInputCondensed {
		next.slot = min(next.slot, packSlot(chain.Slot{Block: c.blocks.Last + 1})-1)
	}
	if next.key == VoidKey || !c.blocks.Contains(next.getSlot().Block) {
		return nil
	}
	if next.key != c.pending.key {
		if err := c.flush(); err != nil {
			return err
		}
	}
	if kind != addressKind {
		return c.writer.add(next)
	}
	c.pending = next
	return nil
}

func (c *condenser) flush() error {
	pending := c.pending
	if c.pending = (item{}); pending.key == 0 {
		return nil
	}
	return c.writer.add(pending)
}

// condenseRuns is mergeRuns for a PrunedIndex.
func condenseRuns(output io.Writer, inputs []*run, blocks Range, isInputCondensed bool) error {
	filter := &condenser{writer: &runWriter{output: output}, blocks: blocks, isInputCondensed: isInputCondensed}
	if err := mergeItems(inputs, filter.add); err != nil {
		return err
	}
	if err := filter.flush(); err != nil {
		return err
	}
	return filter.writer.finish(blocks)
}

// addRuns durably adds those blocks of inputs that p lacks.
func (p PrunedIndex) addRuns(ctx context.Context, inputs []*run, blocks Range, isInputCondensed bool) error {
	p.flushMutex.Lock()
	defer p.flushMutex.Unlock()
	for gap, hasGap := p.GetCoverage().FindGap(blocks.First, blocks.Last); hasGap; gap, hasGap = p.GetCoverage().FindGap(gap.Last+1, blocks.Last) {
		err := p.writeRun(ctx, gap, p.flushLimiter, func(output io.Writer) error { return condenseRuns(output, inputs, gap, isInputCondensed) })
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

// TakeRuns moves the runs of source that end below floor to p. A block enters the coverage of p before it
// leaves that of source, so a lookup searches source first. It must not run concurrently with source.Compact.
func (p PrunedIndex) TakeRuns(ctx context.Context, source *Index, floor uint64) error {
	for {
		inputs, blocks := selectAdjacent(source.listRuns(), func(current *run) bool { return current.blocks.Last < floor })
		if inputs == nil {
			return nil
		}
		err := p.addRuns(ctx, inputs, blocks, false)
		if corrupt, isCorrupt := errors.AsType[*runError](err); isCorrupt {
			return errors.Join(err, source.dropCorruptRun(corrupt))
		} else if err != nil {
			return err
		}
		if err := source.removeRuns(func(current *run) bool { return slices.Contains(inputs, current) }); err != nil {
			return err
		}
	}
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
	file, err := diskio.CreatePendingFile(p.directory)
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
