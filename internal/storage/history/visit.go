package history

import (
	"errors"
	"io"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
)

// The methods here copy the files of a running store as if no block after last had been added. A chain that restarts
// from such a copy has other blocks at the later heights, so nothing about those heights may be in it.

// FileVisitor receives one file of a copy. write produces its byteCount bytes, and is valid only during the call.
type FileVisitor func(name string, byteCount int64, write func(io.Writer) error) error

// VisitFiles calls visit with segments of the stored blocks up to last, and returns those blocks. Files may be appended
// to, sealed and pruned meanwhile. It fails on damage that was not known.
func (s *Segments) VisitFiles(last uint64, visit FileVisitor) (visited Coverage, _ error) {
	for next := uint64(1); ; {
		remaining := s.blocks.GetCoverage().Intersect(Coverage{{next, last}})
		if len(remaining) == 0 {
			return buildCoverage(visited), nil
		}
		copied, err := s.PlanCopy(remaining[0], nil)
		if errors.Is(err, ErrMissing) {
			continue
		} else if err != nil {
			return nil, err
		}
		if err := visit(FormatSegmentName(copied.Blocks), copied.ByteCount, copied.Write); err != nil {
			return nil, err
		}
		visited = append(visited, copied.Blocks)
		next = copied.Blocks.Last + 1
	}
}

// VisitFiles calls visit with each file that starts below floor at the time of the call, without its items after block last.
func (x *Index) VisitFiles(floor, last uint64, visit FileVisitor) (err error) {
	// A merge may close and delete the files, so all are opened again first.
	var runs []*run
	x.mu.RLock()
	for _, current := range x.mu.runs {
		if current.file != nil && current.blocks.First < floor && current.blocks.First <= last && err == nil {
			var reopened *run
			reopened, err = x.openFile(current.blocks)
			if err == nil {
				runs = append(runs, reopened)
			}
		}
	}
	x.mu.RUnlock()
	for _, current := range runs {
		if err == nil {
			err = x.visitRun(current, last, visit)
		}
		_ = current.file.Close()
	}
	return err
}

func (x *Index) visitRun(input *run, last uint64, visit FileVisitor) error {
	if input.blocks.Last <= last {
		return visit(input.blocks.formatName(runSuffix), input.getFileBytes(), func(output io.Writer) error {
			return input.copyVerified(output, input.file)
		})
	}
	var byteCount int64
	blocks := Range{input.blocks.First, last}
	write := func(output io.Writer) error { return x.writePart(output, input, blocks) }
	err := write(diskio.WriterFunc(func(data []byte) (int, error) {
		byteCount += int64(len(data))
		return len(data), nil
	}))
	if err != nil {
		return err
	}
	return visit(blocks.formatName(runSuffix), byteCount, write)
}

// writePart writes the run file of blocks, which are a part of those of input.
func (x *Index) writePart(output io.Writer, input *run, blocks Range) error {
	if x.isCondensed {
		return condenseRuns(output, []*run{input}, blocks, true)
	}
	return filterRuns(output, []*run{input}, blocks)
}

// filterRuns is mergeRuns without the items outside blocks.
func filterRuns(output io.Writer, inputs []*run, blocks Range) error {
	writer := newRunWriter(output, blocks, inputs)
	var kept []item
	err := mergeItems(inputs, func(items []item) error {
		kept = slices.DeleteFunc(append(kept[:0], items...), func(next item) bool {
			return !blocks.Contains(next.getSlot().Block)
		})
		return writer.add(kept)
	})
	if err != nil {
		return err
	}
	return writer.finish()
}
