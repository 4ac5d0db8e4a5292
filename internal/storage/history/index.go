package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	// maxMemoryItems and maxMemoryRuns bound the adjacent runs in memory, which a restart has to rebuild.
	maxMemoryItems = 1 << 20
	maxMemoryRuns  = 128
)

// Index maps keys to slots. It is safe for concurrent use.
//
// It is a list of immutable sorted runs, each for its own range of blocks. A new block is a run in memory.
// Adjacent runs are flushed to one file, and adjacent files are merged. Nothing is ever updated, so it
// needs no log: whatever a crash or a corrupt file loses is a gap in the coverage, and the caller adds
// those blocks again.
type Index struct {
	// directory is empty if isRemote is set.
	directory     string
	isRemote      bool
	storage       RunStorage
	logger        *slog.Logger
	load          *Load
	disk          diskio.Disk
	maxMemoryRuns int
	// isCondensed is set for a PrunedIndex.
	isCondensed      bool
	isStrict         bool
	suspects         suspectRuns
	coverage         atomic.Pointer[Coverage]
	damagedFileCount atomic.Uint64
	// flushMutex lets one caller at a time flush.
	flushMutex sync.Mutex
	// replaceMutex lets one new file at a time replace runs.
	replaceMutex sync.Mutex
	// mu is held for reading during a lookup, so that no file is closed under it.
	mu struct {
		sync.RWMutex
		// runs are in block order and do not overlap.
		runs []*run
	}
}

// IndexOptions configures OpenIndex.
type IndexOptions struct {
	Logger *slog.Logger
	// Load is shared by the indexes of an archive. It defaults to that of an idle chain.
	Load *Load
	Disk diskio.Disk
	// IsStrict is described at BlocksOptions.
	IsStrict bool
}

// OpenIndex opens the index files in directory. It deletes those that are superseded, and keeps those that are
// corrupt or unreadable for Recheck.
func OpenIndex(directory string, options IndexOptions) (*Index, error) {
	return loadIndex(&Index{directory: directory, storage: runDirectory{directory, options.Disk}}, options)
}

// OpenRemoteIndex is OpenIndex for files that are slow to reach. It reads each new file back before it relies on it.
// It gets its blocks from TakeRuns, and supports no scrub or backup.
func OpenRemoteIndex(storage RunStorage, options IndexOptions) (*Index, error) {
	return loadIndex(&Index{isRemote: true, storage: storage}, options)
}

func loadIndex(index *Index, options IndexOptions) (*Index, error) {
	names, err := index.storage.ListFiles()
	if err != nil {
		return nil, err
	}
	var ranges []Range
	for _, name := range names {
		if blocks, isValid := ParseRangeName(name, runSuffix); isValid {
			ranges = append(ranges, blocks)
		} else if blocks, isSuspect := ParseRangeName(parseSuspectName(name), runSuffix); isSuspect {
			index.suspects.add(name, blocks)
		}
	}
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(b.Last, a.Last)) })
	index.logger, index.disk, index.isStrict = options.Logger, options.Disk, options.IsStrict
	index.load = cmp.Or(options.Load, NewLoad())
	index.maxMemoryRuns = maxMemoryRuns
	for _, blocks := range ranges {
		if err := index.loadFile(blocks); err != nil {
			return nil, errors.Join(err, index.Close())
		}
	}
	index.rebuildCoverage()
	return index, nil
}

// loadFile adds the file of blocks to an index that is being opened. No loaded file starts after it.
func (x *Index) loadFile(blocks Range) error {
	if len(x.mu.runs) > 0 {
		previous := x.mu.runs[len(x.mu.runs)-1].blocks
		if blocks.Last <= previous.Last {
			return x.storage.RemoveFiles([]string{blocks.formatName(runSuffix)})
		} else if blocks.First <= previous.Last {
			return x.setAside(blocks)
		}
	}
	opened, err := x.openFile(blocks)
	if err == nil {
		x.mu.runs = append(x.mu.runs, opened)
	}
	if !isDamage(err) || x.isStrict && errors.Is(err, diskio.ErrReadFailed) {
		return err
	}
	x.reportDamage(err)
	return x.setAside(blocks)
}

func (x *Index) rebuildCoverage() {
	ranges := make([]Range, len(x.mu.runs))
	for position, current := range x.mu.runs {
		ranges[position] = current.blocks
	}
	x.coverage.Store(new(buildCoverage(ranges)))
}

// GetCoverage returns the blocks that are indexed.
func (x *Index) GetCoverage() Coverage { return *x.coverage.Load() }

// Add indexes block in memory, unless it is indexed already. Call Flush after it.
func (x *Index) Add(block *chain.Block) { x.Prepare(block)() }

// Prepare does the work of Add, and returns the function that makes the result visible.
func (x *Index) Prepare(block *chain.Block) (publish func()) {
	return x.PrepareAtPace(block, func(float64) {})
}

// Pace may delay a task, which calls it with the share of its work that is done, from 0 to 1.
type Pace func(doneShare float64)

// PrepareAtPace is Prepare with calls of pace.
func (x *Index) PrepareAtPace(block *chain.Block, pace Pace) (publish func()) {
	number := block.Number()
	if x.GetCoverage().Covers(number, number) {
		return func() {}
	}
	items := buildItemsAtPace(block, pace)
	return func() { x.addRun(number, items) }
}

// GetUnverifiedHeight returns the last block whose items may be those of a replaced chain, or 0.
func (x *Index) GetUnverifiedHeight() (height uint64) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	for _, current := range x.mu.runs {
		height = max(height, current.unverifiedHeight)
	}
	return height
}

func (x *Index) addRun(number uint64, items []item) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if !x.GetCoverage().Covers(number, number) {
		x.insertRuns(&run{blocks: Range{number, number}, items: items, itemCount: int64(len(items))})
	}
}

func (x *Index) insertRuns(runs ...*run) {
	for _, added := range runs {
		position := sort.Search(len(x.mu.runs), func(position int) bool { return x.mu.runs[position].blocks.First > added.blocks.First })
		x.mu.runs = slices.Insert(x.mu.runs, position, added)
	}
	x.rebuildCoverage()
}

// Flush writes the runs in memory to files once they reach their bound. It blocks while the disk is full.
func (x *Index) Flush(ctx context.Context) error { return x.flushRuns(ctx, true) }

// FlushAtBound is Flush for a caller that adds blocks in descending order. It leaves the runs before a file in memory,
// each of which would otherwise become a file of its own.
func (x *Index) FlushAtBound(ctx context.Context) error { return x.flushRuns(ctx, false) }

func (x *Index) flushRuns(ctx context.Context, flushesBeforeFile bool) error {
	x.flushMutex.Lock()
	defer x.flushMutex.Unlock()
	for inputs := x.chooseFlush(flushesBeforeFile); inputs != nil; inputs = x.chooseFlush(flushesBeforeFile) {
		err := diskio.RetryWhileFull(
			ctx,
			x.logger,
			func() error { return x.replaceRuns(ctx, inputs, x.load.flushLimiter) },
		)
		if err != nil {
			return fmt.Errorf("flush the index: %w", err)
		}
	}
	return nil
}

// FlushAll writes all runs that are in memory at the time of the call to files. It fails if the disk is full.
func (x *Index) FlushAll(ctx context.Context) error {
	x.flushMutex.Lock()
	defer x.flushMutex.Unlock()
	for runs := x.listRuns(); ; {
		inputs, _ := selectAdjacent(runs, func(current *run) bool { return current.file == nil })
		if inputs == nil {
			return nil
		}
		if err := x.replaceRuns(ctx, inputs, x.load.flushLimiter); err != nil {
			return fmt.Errorf("flush the index: %w", err)
		}
		runs = runs[slices.Index(runs, inputs[0])+len(inputs):]
	}
}

// chooseFlush returns adjacent runs in memory that have reached a bound, or that a file follows if flushesBeforeFile is
// set.
func (x *Index) chooseFlush(flushesBeforeFile bool) []*run {
	x.mu.RLock()
	defer x.mu.RUnlock()
	var group []*run
	var itemCount int64
	for _, next := range x.mu.runs {
		if len(group) > 0 && next.blocks.First != group[len(group)-1].blocks.Last+1 {
			group, itemCount = nil, 0
		}
		if next.file == nil {
			group, itemCount = append(group, next), itemCount+next.itemCount
		}
		isAtBound := itemCount >= maxMemoryItems || len(group) >= x.maxMemoryRuns
		if len(group) > 0 && (isAtBound || next.file != nil && flushesBeforeFile) {
			return group
		}
	}
	return nil
}

// replaceRuns replaces adjacent runs with one file.
func (x *Index) replaceRuns(ctx context.Context, inputs []*run, limiter *rate.Limiter) error {
	blocks := Range{inputs[0].blocks.First, inputs[len(inputs)-1].blocks.Last}
	return x.writeRun(ctx, blocks, inputs, limiter, func(output io.Writer) error {
		if x.isCondensed {
			return condenseRuns(output, inputs, blocks, true)
		}
		return mergeRuns(output, inputs, blocks)
	})
}

// writeRun stores what write produces as the file of blocks, in place of the runs in that range.
func (x *Index) writeRun(
	ctx context.Context, blocks Range, inputs []*run, limiter *rate.Limiter, write func(io.Writer) error,
) error {
	merged, err := x.createRun(ctx, blocks, inputs, limiter, write)
	if err != nil {
		return err
	}
	x.replaceMutex.Lock()
	defer x.replaceMutex.Unlock()
	// If a corrupt input is dropped during a merge and indexed again, two files are written for its blocks.
	isSuperseded := slices.ContainsFunc(x.listRuns(), func(other *run) bool {
		return blocks.overlapsRun(other) && (other.blocks.First < blocks.First || other.blocks.Last > blocks.Last)
	})
	if isSuperseded {
		return errors.Join(merged.file.Close(), x.storage.RemoveFiles([]string{blocks.formatName(runSuffix)}))
	}
	return x.removeRuns(blocks.overlapsRun, merged)
}

// createRun stores what write produces from inputs as the file of blocks, and opens it.
func (x *Index) createRun(
	ctx context.Context, blocks Range, inputs []*run, limiter *rate.Limiter, write func(io.Writer) error,
) (*run, error) {
	var largest run
	for _, input := range inputs {
		largest.itemCount += input.itemCount
	}
	name := blocks.formatName(runSuffix)
	err := x.storage.WriteFile(ctx, name, largest.getFileBytes(), func(output io.Writer) error {
		return write(diskio.LimitWriter(ctx, output, limiter))
	})
	if !x.isRemote {
		if err != nil {
			return nil, err
		}
		return x.openFile(blocks)
	}
	var created *run
	if err == nil {
		created, err = x.readBack(ctx, blocks, limiter)
	}
	if err != nil {
		// The next start would prefer the file to its inputs.
		return nil, errors.Join(err, x.storage.RemoveFiles([]string{name}))
	}
	return created, nil
}

func (x *Index) readBack(ctx context.Context, blocks Range, limiter *rate.Limiter) (*run, error) {
	created, err := x.openFile(blocks)
	if err == nil {
		err = created.copyVerified(diskio.LimitWriter(ctx, io.Discard, limiter), created.file)
	}
	if _, isCorrupt := errors.AsType[*runError](err); isCorrupt || isDamage(err) {
		x.damagedFileCount.Add(1)
		// It is no error of an input.
		return nil, fmt.Errorf("a new index file is corrupt: %s", err.Error())
	}
	return created, err
}

// RemoveForeignFiles drops each file that lacks the hash which getBlockHash gives for its last block. That hash covers
// the earlier blocks too. It takes the newest file first, so getBlockHash may rely on the files after number.
func (x *Index) RemoveForeignFiles(getBlockHash func(number uint64) (_ common.Hash, isKnown bool, _ error)) error {
	for _, current := range slices.Backward(x.listRuns()) {
		last := chain.Slot{Block: current.blocks.Last}
		hash, isKnown, err := getBlockHash(last.Block)
		if err != nil {
			return err
		} else if !isKnown {
			continue
		}
		slots, _, err := x.Lookup(GetBlockKey(hash), last, last.Block, 1)
		if err == nil && len(slots) == 0 {
			x.logger.Warn("deleting the index of a replaced chain", "path", current.file.Name())
			err = x.removeRuns(func(other *run) bool { return other == current })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (x *Index) openFile(blocks Range) (*run, error) {
	file, fileBytes, err := x.storage.OpenFile(blocks.formatName(runSuffix))
	if err != nil {
		return nil, err
	}
	opened, err := loadRun(file, fileBytes, blocks)
	if err != nil {
		return nil, err
	}
	opened.repairPage = func(contents []byte, offset int64) {
		x.damagedFileCount.Add(1)
		// After a failure, the next read rebuilds the page again.
		err := x.overwritePage(opened, contents, offset)
		x.logger.Error("rebuilt a corrupt index page", "path", opened.file.Name(), "offset", offset, "write_error", err)
	}
	return opened, nil
}

func (x *Index) overwritePage(target *run, contents []byte, offset int64) error {
	if x.isRemote {
		return errors.ErrUnsupported
	}
	file, err := os.OpenFile(x.getPath(target.blocks), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	current, err := file.Stat()
	if err != nil {
		return err
	}
	// The path may name a newer file of the same blocks.
	original, err := target.file.(*diskio.File).Stat()
	if err != nil || !os.SameFile(current, original) {
		return err
	}
	return errors.Join(x.disk.WriteAt(file, contents, offset), x.disk.Sync(file))
}

func (r Range) overlapsRun(other *run) bool {
	return other.blocks.Last >= r.First && other.blocks.First <= r.Last
}

// removeRuns removes the runs that match and inserts replacements, in one step.
func (x *Index) removeRuns(matches func(*run) bool, replacements ...*run) error {
	var removed []*run
	x.mu.Lock()
	x.mu.runs = slices.DeleteFunc(x.mu.runs, func(current *run) bool {
		isMatch := matches(current)
		if isMatch && current.file != nil {
			removed = append(removed, current)
		}
		return isMatch
	})
	x.insertRuns(replacements...)
	x.mu.Unlock()
	var names []string
	for _, current := range removed {
		_ = current.file.Close()
		if !slices.ContainsFunc(replacements, func(replacement *run) bool { return replacement.blocks == current.blocks }) {
			names = append(names, current.blocks.formatName(runSuffix))
		}
	}
	return x.storage.RemoveFiles(names)
}

// CountDamagedFiles returns the number of files that OpenIndex, a lookup, a merge or a scrub has dropped as corrupt.
func (x *Index) CountDamagedFiles() uint64 { return x.damagedFileCount.Load() }

// Close closes the files. Afterwards the index covers nothing.
func (x *Index) Close() error {
	x.mu.Lock()
	defer x.mu.Unlock()
	var err error
	for _, current := range x.mu.runs {
		if current.file != nil {
			err = errors.Join(err, current.file.Close())
		}
	}
	x.mu.runs = nil
	x.rebuildCoverage()
	return err
}
