package history

import (
	"context"
	"io"
	"os"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// RemoveBlocks durably deletes the items of blocks, which leaves a gap in the coverage. It must not run concurrently with Compact or TakeRuns.
func (x *Index) RemoveBlocks(ctx context.Context, blocks Range) error {
	for _, input := range x.listRuns() {
		if blocks.overlapsRun(input) {
			if err := x.splitRun(ctx, input, blocks); err != nil {
				return err
			}
		}
	}
	return diskio.SyncPath(x.directory)
}

// splitRun replaces input with its parts outside removed. Until its file is deleted, OpenIndex prefers that to the parts.
func (x *Index) splitRun(ctx context.Context, input *run, removed Range) error {
	var kept []Range
	if input.blocks.First < removed.First {
		kept = append(kept, Range{input.blocks.First, removed.First - 1})
	}
	if input.blocks.Last > removed.Last {
		kept = append(kept, Range{removed.Last + 1, input.blocks.Last})
	}
	var parts []*run
	for _, blocks := range kept {
		part, err := x.createRun(ctx, blocks, x.load.mergeLimiter, func(output io.Writer) error { return x.writePart(output, input, blocks) })
		if err != nil {
			for _, unused := range parts {
				_ = unused.file.Close()
			}
			return err
		}
		parts = append(parts, part)
	}
	return x.removeRuns(input.blocks.overlapsRun, parts...)
}

// RemoveAttached durably empties each slot of a block whose certificate matches, and reports whether it found one.
func (c *Certificates) RemoveAttached(number uint64, matches func(*chain.Certificate) bool) (isRemoved bool, _ error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	slots, err := c.readSlots(number)
	for index, slot := range slots {
		if err == nil && slot.certificate != nil && matches(slot.certificate) {
			isRemoved, err = true, c.clearSlot(c.locateSlot(number, slotSuffixes[index]))
		}
	}
	return isRemoved, err
}

func (c *Certificates) clearSlot(path string, offset int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	c.mu.Lock()
	_, err = file.WriteAt(make([]byte, c.slotBytes), offset)
	c.mu.Unlock()
	if err != nil {
		return err
	}
	return c.syncPath(path)
}
