package history

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	// A finished file ends in a table with the offset of each record. Its name gives its range.
	finishedSuffix = ".blocks"
	tableItemBytes = 8
	// An active file has no table. Its name is its first block and a random number.
	activeNameFormat = "%012d-*.active"
	// maxFileBlocks and maxFileBytes end a file. Retention deletes whole files.
	maxFileBlocks = 1024
	maxFileBytes  = 128 << 20
)

// blockFile is a file of consecutive blocks. Files overlap where a corrupt block was stored again.
type blockFile struct {
	blocks Range
	name   string
	// offsets is nil once the file is finished.
	offsets []int64
	// corrupt lists, in order, the blocks that failed a read or a check, and no Recheck since. unreadable is the part
	// of it whose bytes have not been seen.
	corrupt, unreadable []uint64
	// isSealed is set for a segment.
	isSealed bool
	// finishedAt is zero if an earlier process finished the file.
	finishedAt time.Time
	// isTrailerCorrupt is set if a table or a proof has failed a check.
	isTrailerCorrupt bool
	// hasUnreadProofs is set if the read of a proof has failed.
	hasUnreadProofs bool
	// isCounted is set once Blocks.damagedFileCount includes the file.
	isCounted bool
}

// Blocks is the set of block files. It is safe for concurrent use.
type Blocks struct {
	directory        string
	logger           *slog.Logger
	disk             diskio.Disk
	options          BlocksOptions
	coverage         atomic.Pointer[Coverage]
	damagedFileCount atomic.Uint64
	mu               struct {
		sync.RWMutex
		// files is ordered by first block.
		files []*blockFile
		// unfinished holds the active files of earlier processes that could not be finished.
		unfinished []unfinishedFile
		// suspectNames holds the replaced segments whose proofs were unreadable.
		suspectNames []string
	}
}

// PaymentLocation is a payment in a final block.
type PaymentLocation struct {
	Payment   *chain.Payment
	Slot      chain.Slot
	BlockHash common.Hash
	BlockTime uint64
}

// BlocksOptions configures OpenBlocks.
type BlocksOptions struct {
	Verifier *chain.Verifier
	Logger   *slog.Logger
	Disk     diskio.Disk
	// ReadProofs lets a start salvage the blocks after a corrupt header of an active file. It may be nil.
	ReadProofs func(number uint64) BlockProofs
	// IsStrict makes a failed read an error of the caller. Otherwise the block counts as missing until Recheck.
	IsStrict bool
}

// parseFinishedName returns the finished block file or the segment with name, or nil.
func parseFinishedName(name string) *blockFile {
	for _, suffix := range []string{finishedSuffix, SegmentSuffix} {
		if blocks, isValid := ParseRangeName(name, suffix); isValid {
			return &blockFile{blocks: blocks, name: name, isSealed: suffix == SegmentSuffix}
		}
	}
	return nil
}

// OpenBlocks opens the block files and the segments in directory, and finishes the files that were being written.
func OpenBlocks(directory string, options BlocksOptions) (*Blocks, error) {
	names, err := options.Disk.PrepareDirectory(directory)
	if err != nil {
		return nil, err
	}
	blocks := &Blocks{directory: directory, logger: options.Logger, disk: options.Disk, options: options}
	for _, name := range names {
		if file := parseFinishedName(name); file != nil {
			blocks.insertFile(file)
		} else if _, isSuspect := ParseRangeName(parseSuspectName(name), SegmentSuffix); isSuspect {
			blocks.mu.suspectNames = append(blocks.mu.suspectNames, name)
		}
	}
	blocks.rebuildCoverage()
	for _, name := range names {
		var first uint64
		if _, err := fmt.Sscanf(name, "%d", &first); err == nil && filepath.Ext(name) == filepath.Ext(activeNameFormat) {
			if err := blocks.recoverFile(name, first); err != nil {
				return nil, fmt.Errorf("recover block file %s: %w", name, err)
			}
		}
	}
	return blocks, nil
}

func (b *Blocks) insertFile(file *blockFile) {
	b.mu.files = slices.Insert(b.mu.files, b.countFilesFrom(file.blocks.First), file)
}

// countFilesFrom returns the number of files that start at or before number.
func (b *Blocks) countFilesFrom(number uint64) int {
	return sort.Search(len(b.mu.files), func(index int) bool { return b.mu.files[index].blocks.First > number })
}

func (b *Blocks) rebuildCoverage() {
	var ranges []Range
	for _, file := range b.mu.files {
		first := file.blocks.First
		for _, number := range append(slices.Clip(file.corrupt), file.blocks.Last+1) {
			if first < number {
				ranges = append(ranges, Range{first, number - 1})
			}
			first = number + 1
		}
	}
	b.coverage.Store(new(buildCoverage(ranges)))
}

// GetCoverage returns the blocks that are durable and not known to be corrupt.
func (b *Blocks) GetCoverage() Coverage { return *b.coverage.Load() }

// Prune deletes the finished files that hold only blocks below floor.
func (b *Blocks) Prune(floor uint64) error {
	var names []string
	b.mu.Lock()
	b.mu.files = slices.DeleteFunc(b.mu.files, func(file *blockFile) bool {
		isExpired := file.offsets == nil && file.blocks.Last < floor
		if isExpired {
			names = append(names, file.name)
		}
		return isExpired
	})
	names = append(names, b.forgetSuspects(func(blocks Range) bool { return blocks.Last < floor })...)
	if len(names) > 0 {
		b.rebuildCoverage()
	}
	b.mu.Unlock()
	return removeFiles(b.directory, names)
}

// LinkFiles durably gives each file that may hold a block from first on a second name, in directory.
func (b *Blocks) LinkFiles(directory string, first uint64) error {
	failures := diskio.CreateDirectory(directory)
	b.mu.RLock()
	var names []string
	for _, source := range b.listOverlappingFiles(Range{first, math.MaxInt64}) {
		names = append(names, source.name)
	}
	for _, kept := range b.mu.unfinished {
		names = append(names, kept.name)
	}
	b.mu.RUnlock()
	for _, name := range names {
		err := os.Link(filepath.Join(b.directory, name), filepath.Join(directory, name))
		if !errors.Is(err, fs.ErrExist) {
			failures = errors.Join(failures, err)
		}
	}
	return errors.Join(failures, b.disk.SyncPath(directory))
}

func removeFiles(directory string, names []string) error {
	for _, name := range names {
		err := diskio.RemoveGradually(filepath.Join(directory, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// readRecord calls read with the record of a block, from the first file that has an intact copy.
func (b *Blocks) readRecord(number uint64, read func(*blockRecord) error) error {
	for {
		source, file, offsets, err := b.openFile(number)
		if err == nil {
			err = readRecordInFile(file, source.blocks.First, offsets, number, read)
			_ = file.Close()
		}
		hasFailedRead := errors.Is(err, diskio.ErrReadFailed)
		if !isDamage(err) && !errors.Is(err, fs.ErrNotExist) || hasFailedRead && b.options.IsStrict {
			return err
		}
		b.logger.Error("stored block is unreadable", "block", number, "directory", b.directory, "error", err)
		if hasFailedRead {
			b.markUnreadable(source, number)
		} else {
			b.markCorrupt(source, number)
		}
		if errors.Is(err, fs.ErrNotExist) {
			b.markLost(source)
		}
	}
}

func readRecordInFile(
	file *diskio.File, firstNumber uint64, offsets recordOffsets, number uint64, read func(*blockRecord) error,
) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	record, err := locateRecord(file, info.Size(), firstNumber, offsets, number)
	if err != nil {
		return err
	}
	return read(record)
}

// recordOffsets says where the offset of a record is: in memory, or in the table that ends at lastNumber.
type recordOffsets struct {
	active     []int64
	lastNumber uint64
}

func (b *Blocks) openFile(number uint64) (*blockFile, *diskio.File, recordOffsets, error) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	for _, source := range slices.Backward(b.mu.files[:b.countFilesFrom(number)]) {
		if source.blocks.First+maxFileBlocks <= number {
			break
		}
		if _, isCorrupt := slices.BinarySearch(source.corrupt, number); source.blocks.Contains(number) && !isCorrupt {
			file, err := b.disk.Open(filepath.Join(b.directory, source.name))
			return source, file, recordOffsets{source.offsets, source.blocks.Last}, err
		}
	}
	return nil, nil, recordOffsets{}, fmt.Errorf("block %d: %w", number, ErrMissing)
}

func locateRecord(file io.ReaderAt, fileBytes int64, firstNumber uint64, offsets recordOffsets, number uint64) (*blockRecord, error) {
	if offsets.active != nil {
		return readBlockRecord(file, fileBytes, offsets.active[number-firstNumber], number)
	}
	var item [tableItemBytes]byte
	err := readAt(file, item[:], fileBytes-tableItemBytes*int64(offsets.lastNumber-number+1))
	if err == nil {
		var record *blockRecord
		if record, err = readBlockRecord(file, fileBytes, int64(binary.BigEndian.Uint64(item[:])), number); err == nil {
			return record, nil
		}
	}
	// The table may be corrupt or cut off while the record is intact.
	records, failure := scanReadableRecords(file, fileBytes, firstNumber)
	if number-firstNumber < uint64(len(records)) {
		return records[number-firstNumber], nil
	}
	return nil, cmp.Or(failure, err)
}

func (b *Blocks) markCorrupt(file *blockFile, numbers ...uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	file.corrupt = mergeSorted(file.corrupt, numbers)
	if !file.isCounted {
		file.isCounted = true
		b.damagedFileCount.Add(1)
	}
	b.rebuildCoverage()
}

func (b *Blocks) markUnreadable(file *blockFile, numbers ...uint64) {
	b.mu.Lock()
	file.unreadable = mergeSorted(file.unreadable, numbers)
	b.mu.Unlock()
	b.markCorrupt(file, numbers...)
}

// CountDamagedFiles returns the number of files in which a read, a write or a scrub has found damage since OpenBlocks.
func (b *Blocks) CountDamagedFiles() uint64 { return b.damagedFileCount.Load() }

// markLost marks every block of a file that no longer exists.
func (b *Blocks) markLost(file *blockFile) {
	var numbers []uint64
	b.mu.RLock()
	for number := file.blocks.First; number <= file.blocks.Last; number++ {
		numbers = append(numbers, number)
	}
	b.mu.RUnlock()
	b.markCorrupt(file, numbers...)
}

// ReadEncodedBlock returns the input of chain.DecodeBlock.
func (b *Blocks) ReadEncodedBlock(number uint64) (encoded []byte, err error) {
	err = b.readRecord(number, func(record *blockRecord) error {
		encoded, err = record.readBody()
		return err
	})
	return encoded, err
}

// ReadBlock returns a block with all its bodies decoded.
func (b *Blocks) ReadBlock(number uint64) (*chain.Block, error) {
	return b.readBlock(number, chain.DecodeBlock)
}

// ReadUndecodedBlock returns a block as chain.SplitBlock does.
func (b *Blocks) ReadUndecodedBlock(number uint64) (*chain.Block, error) {
	return b.readBlock(number, chain.SplitBlock)
}

func (b *Blocks) readBlock(number uint64, decode func([]byte) (*chain.Block, error)) (block *chain.Block, err error) {
	err = b.readRecord(number, func(record *blockRecord) error {
		block, err = record.readBlock(decode)
		return err
	})
	return block, err
}

// ReadBlockHash reads only the header of a record.
func (b *Blocks) ReadBlockHash(number uint64) (hash common.Hash, err error) {
	err = b.readRecord(number, func(record *blockRecord) error {
		hash = record.hash
		return nil
	})
	return hash, err
}

// ReadSeal reads only the last entry of a block.
func (b *Blocks) ReadSeal(number uint64) (seal *chain.Entry, err error) {
	err = b.readRecord(number, func(record *blockRecord) error {
		directory, err := record.readDirectory()
		if err == nil {
			seal, err = record.readEntry(directory, int(record.entryCount)-1)
		}
		return err
	})
	return seal, err
}

// ContainsPrefixes reports whether each of prefixes is that of an entry of a block. It reads only those entries and the seal.
func (b *Blocks) ContainsPrefixes(number uint64, prefixes []chain.Prefix) (isContained bool, err error) {
	seal, err := b.ReadSeal(number)
	if err != nil {
		return false, err
	}
	err = b.readRecord(number, func(record *blockRecord) error {
		directory, err := record.readDirectory()
		isContained = err == nil && !slices.ContainsFunc(prefixes, func(prefix chain.Prefix) bool {
			distance := seal.Sequence - prefix.Position.Sequence
			if distance >= uint64(record.entryCount) {
				return true
			}
			var entry *chain.Entry
			entry, err = record.readEntry(directory, int(record.entryCount)-1-int(distance))
			return err != nil || entry.Prefix() != prefix
		})
		return err
	})
	return isContained, err
}

// ReadPayments reads only the entries that hold the payments at slots, which are in order and in one
// block. The payments share no memory with those entries.
func (b *Blocks) ReadPayments(slots []chain.Slot) (locations []PaymentLocation, err error) {
	err = b.readRecord(slots[0].Block, func(record *blockRecord) error {
		locations, err = record.readPayments(slots)
		return err
	})
	return locations, err
}
