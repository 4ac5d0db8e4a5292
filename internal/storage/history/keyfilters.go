package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// keyFilterVersion is a part of the name of a filter, so one of another version is deleted and built again.
const keyFilterVersion = 1

type filterID struct {
	run  *run
	kind Key
}

// KeyFilters keeps filters of the files of a remote index on the local disk, so that the lookup of an unknown hash needs
// no request. They are a cache: a lookup searches each file whose filter is absent or damaged.
type KeyFilters struct {
	index     *Index
	directory string
	disk      diskio.Disk
	// maxBytes bounds the filters. It leaves out those of the largest files, which spare the fewest requests per byte.
	maxBytes int64
	filters  atomic.Pointer[map[filterID]*keyFilter]
}

// NewKeyFilters returns no filter until Update has run.
func NewKeyFilters(index *Index, directory string, disk diskio.Disk, maxBytes int64) *KeyFilters {
	created := &KeyFilters{index: index, directory: directory, disk: disk, maxBytes: maxBytes}
	created.filters.Store(&map[filterID]*keyFilter{})
	return created
}

// Lookup is Index.Lookup for all slots of key. It is safe for concurrent use.
func (f *KeyFilters) Lookup(key Key) ([]chain.Slot, Coverage, error) {
	filters := *f.filters.Load()
	slots, coverage, err := f.index.searchRuns(Range{0, math.MaxUint64}, false, math.MaxInt,
		func(current *run, _ int) (slots []chain.Slot, _ error) {
			if filters[filterID{current, key & VoidKey}].excludesKey(key) {
				return nil, nil
			}
			err := current.scan(item{key: key}, func(next item) bool {
				if next.key == key {
					slots = append(slots, next.getSlot())
				}
				return next.key == key
			})
			return slots, err
		})
	return slots, coverage, f.index.handleLookupError(err)
}

// CountSearchedFiles returns the number of files of blocks that a lookup of key must read.
func (f *KeyFilters) CountSearchedFiles(key Key, blocks Range) (fileCount int) {
	filters := *f.filters.Load()
	for _, current := range f.index.listRuns() {
		if blocks.overlapsRun(current) && !filters[filterID{current, key & VoidKey}].excludesKey(key) {
			fileCount++
		}
	}
	return fileCount
}

// formatName differs for each other file of the same blocks.
func (id filterID) formatName() string {
	trailer := id.run.encodeTrailer()
	// The last 4 bytes are a checksum themselves.
	checksum := diskio.ComputeChecksum(trailer[:len(trailer)-4])
	return fmt.Sprintf("v%d.%d.%08x.%s", keyFilterVersion, id.kind/addressKind, checksum, id.run.blocks.formatName(".filter"))
}

// selectFilters returns the filters that fit maxBytes, smallest first.
func (f *KeyFilters) selectFilters() (selected []filterID) {
	runs := f.index.listRuns()
	slices.SortStableFunc(runs, func(a, b *run) int { return cmp.Compare(a.itemCount, b.itemCount) })
	var byteCount int64
	for _, current := range runs {
		byteCount += current.estimateFilterBytes()
		if byteCount > f.maxBytes {
			break
		}
		for _, kind := range filteredKinds {
			selected = append(selected, filterID{current, kind})
		}
	}
	return selected
}

// estimateFilterBytes returns at least the size of the filters of r, from its directory alone.
func (r *run) estimateFilterBytes() (byteCount int64) {
	for _, kind := range filteredKinds {
		first, _ := slices.BinarySearchFunc(r.directory, item{key: kind}, compareItems)
		last, _ := slices.BinarySearchFunc(r.directory, item{key: kind + addressKind}, compareItems)
		byteCount += (min(r.itemCount, int64(last-first+1)*itemsPerGroup)/keysPerBucket + 1) * bucketBytes
	}
	return byteCount
}

// Update deletes the filters that are obsolete or damaged, and builds the missing ones. One caller at a time.
func (f *KeyFilters) Update(ctx context.Context) error {
	selected, current := f.selectFilters(), *f.filters.Load()
	kept := maps.Clone(current)
	maps.DeleteFunc(kept, func(id filterID, filter *keyFilter) bool {
		return filter.isDamaged.Load() || !slices.Contains(selected, id)
	})
	if len(kept) == len(current) && len(kept) == len(selected) {
		return nil
	}
	f.filters.Store(new(maps.Clone(kept)))
	if err := f.removeObsoleteFiles(current, kept, selected); err != nil {
		return err
	}
	for _, id := range selected {
		if kept[id] != nil {
			continue
		}
		filter, err := f.openFilter(ctx, id)
		if corrupt, isCorrupt := errors.AsType[*runError](err); isCorrupt {
			// A merge deletes its inputs.
			return f.index.DropFile(id.run.file, corrupt.cause)
		} else if err != nil {
			return err
		}
		kept[id] = filter
		f.filters.Store(new(maps.Clone(kept)))
	}
	return nil
}

func (f *KeyFilters) removeObsoleteFiles(previous, kept map[filterID]*keyFilter, selected []filterID) error {
	names, err := f.disk.PrepareDirectory(f.directory)
	if err != nil {
		return err
	}
	usableNames := map[string]bool{}
	for _, id := range selected {
		usableNames[id.formatName()] = previous[id] == kept[id]
	}
	for id, filter := range previous {
		if kept[id] == nil {
			// A lookup that still has the filter searches its file.
			_ = filter.file.Close()
		}
	}
	return removeFiles(f.directory, slices.DeleteFunc(names, func(name string) bool { return usableNames[name] }))
}

// openFilter builds the file unless it exists.
func (f *KeyFilters) openFilter(ctx context.Context, id filterID) (*keyFilter, error) {
	path := filepath.Join(f.directory, id.formatName())
	if _, err := os.Stat(path); err != nil {
		if err := f.buildFilter(ctx, id, path); err != nil {
			return nil, err
		}
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &keyFilter{file: file, bucketCount: max(1, info.Size()/bucketBytes)}, nil
}

func (f *KeyFilters) buildFilter(ctx context.Context, id filterID, path string) error {
	freeBytes, err := diskio.GetFreeBytes(f.directory)
	if err != nil {
		return err
	}
	if byteCount := id.run.estimateFilterBytes(); byteCount > freeBytes/freeSpaceDivisor {
		return fmt.Errorf("a filter of %d bytes needs over half of the %d free bytes", byteCount, freeBytes)
	}
	return f.disk.WriteFile(path, func(output io.Writer) error {
		return id.run.writeKeyFilter(output, id.kind, func(byteCount int) error {
			return f.index.load.copyLimiter.WaitN(ctx, byteCount)
		})
	})
}

// Close follows the last Update.
func (f *KeyFilters) Close() {
	for _, filter := range *f.filters.Swap(&map[filterID]*keyFilter{}) {
		_ = filter.file.Close()
	}
}
