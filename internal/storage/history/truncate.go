package history

import (
	"context"
	"io"
	"math"
	"os"
	"path/filepath"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
)

// The methods here durably delete everything about the blocks after last. Nothing else may use the store meanwhile.

// Truncate deletes the blocks after last. Open the directory again before the next use.
func (b *Blocks) Truncate(last uint64) error {
	for _, source := range b.listFiles() {
		if source.blocks.Last <= last {
			continue
		}
		// VisitFiles would refuse damage that is not marked yet.
		if _, err := b.scrubFile(context.Background(), source, nil); err != nil {
			return err
		}
		_, err := b.visitFile(source, last, func(name string, _ int64, write func(io.Writer) error) error {
			return diskio.WriteFile(filepath.Join(b.directory, name), write)
		})
		if err == nil {
			err = removeFiles(b.directory, []string{source.name})
		}
		if err != nil {
			return err
		}
	}
	return diskio.SyncPath(b.directory)
}

// Truncate deletes the items of the blocks after last.
func (x *Index) Truncate(ctx context.Context, last uint64) error {
	return x.RemoveBlocks(ctx, Range{last + 1, math.MaxUint64})
}

// Truncate deletes the certificates of the blocks after last.
func (c *Certificates) Truncate(last uint64) error {
	names, err := c.listFiles(func(blocks Range) bool { return blocks.First > last })
	if err == nil {
		err = removeFiles(c.directory, names)
	}
	if err == nil {
		names, err = c.listFiles(func(blocks Range) bool { return blocks.Last > last })
	}
	if err != nil {
		return err
	}
	for _, name := range names {
		path := filepath.Join(c.directory, name)
		info, err := os.Stat(path)
		if err == nil {
			err = os.Truncate(path, min(info.Size(), c.getPrefixBytes(name, last)))
		}
		if err == nil {
			err = c.syncPath(path)
		}
		if err != nil {
			return err
		}
	}
	return c.syncPath(c.directory)
}

// getPrefixBytes returns a bound on the bytes of the file name that belong to the blocks up to last. The file must start at or before last.
func (c *Certificates) getPrefixBytes(name string, last uint64) int64 {
	for _, suffix := range slotSuffixes {
		if path, offset := c.locateSlot(last, suffix); filepath.Base(path) == name {
			return offset + int64(c.slotBytes)
		}
	}
	return math.MaxInt64
}
