package history

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
)

const (
	// TailName is the file of a Tail in an archive.
	TailName = "proofs.tail"
	// minCompactedTailBytes is the growth of the file, beyond twice its size after the last compaction, that makes the
	// next one due.
	minCompactedTailBytes = 4 << 20
)

// Tail holds the proofs that are in no segment yet: those of the newest blocks, and those that came late. It keeps all
// of them in memory, and is safe for concurrent use.
//
// Its file is a log of checked records, each a list of BlockProofs. A record starts on a new page, so a torn write
// damages no earlier one, and a reader finds the records after a corrupt one. Proofs only grow, so their order does
// not matter.
type Tail struct {
	path string
	disk diskio.Disk
	// writer is held for each change of the file.
	writer struct {
		sync.Mutex
		// end is where the next record goes. It is 0 if the file must be written anew.
		end, compactedEnd int64
		// hasUnreportedDamage is set if OpenTail has skipped a record that was not the last.
		hasUnreportedDamage bool
	}
	// mu holds only what is durable.
	mu struct {
		sync.RWMutex
		entries map[uint64]tailEntry
	}
}

type tailEntry struct {
	proofs    BlockProofs
	writtenAt time.Time
}

// OpenTail reads the tail of the archive in directory, which may be missing. It changes no file.
func OpenTail(directory string, disk diskio.Disk) (*Tail, error) {
	tail := &Tail{path: filepath.Join(directory, TailName), disk: disk}
	stored, isDamaged, err := readTailFile(context.Background(), tail.path, nil)
	// The first write replaces the file, whose last sync may have failed.
	tail.mu.entries, tail.writer.hasUnreportedDamage = stored, isDamaged
	return tail, err
}

// readTailFile reads the disk: after a failed sync, the page cache holds records that no later sync writes.
func readTailFile(
	ctx context.Context, path string, pace diskio.Pacer,
) (entries map[uint64]tailEntry, isDamaged bool, _ error) {
	entries = map[uint64]tailEntry{}
	file, err := diskio.OpenUncached(ctx, path, pace)
	if err != nil {
		return entries, false, ignoreNotExist(err)
	}
	defer file.Close()
	hasSkipped := false
	for offset := int64(0); offset < file.Size && ctx.Err() == nil; {
		var added []BlockProofs
		end, err := readCheckedRecord(file, file.Size, offset, &added)
		if err != nil {
			hasSkipped = true
			offset += diskio.PageBytes
			continue
		}
		isDamaged = hasSkipped
		addTailEntries(entries, added)
		offset = int64(diskio.RoundUpToPage(int(end)))
	}
	return entries, isDamaged, ctx.Err()
}

func addTailEntries(entries map[uint64]tailEntry, added []BlockProofs) {
	now := time.Now()
	for _, proofs := range added {
		number := proofs.Certificates.Block
		entries[number] = tailEntry{entries[number].proofs.Merge(proofs), now}
	}
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// Read returns the proofs of a block that the tail holds.
func (t *Tail) Read(number uint64) BlockProofs {
	if entry, isHeld := t.getEntry(number); isHeld {
		return entry.proofs
	}
	return NewBlockProofs(number)
}

func (t *Tail) getEntry(number uint64) (tailEntry, bool) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	entry, isHeld := t.mu.entries[number]
	return entry, isHeld
}

func (t *Tail) cloneEntries() map[uint64]tailEntry {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return maps.Clone(t.mu.entries)
}

func (t *Tail) getCoverage() Coverage {
	t.mu.RLock()
	defer t.mu.RUnlock()
	ranges := make([]Range, 0, len(t.mu.entries))
	for number := range t.mu.entries {
		ranges = append(ranges, Range{number, number})
	}
	return buildCoverage(ranges)
}

// CountBlocks returns the number of blocks of which the tail holds proofs.
func (t *Tail) CountBlocks() int {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return len(t.mu.entries)
}

// add durably stores added. After a failure the tail holds what it held before.
func (t *Tail) add(added []BlockProofs) error {
	t.writer.Lock()
	defer t.writer.Unlock()
	err := fs.ErrNotExist
	if t.writer.end > 0 {
		err = t.appendRecord(added)
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = t.rewriteFile(added)
	}
	if err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	addTailEntries(t.mu.entries, added)
	return nil
}

func encodeTailRecord(proofs []BlockProofs) []byte {
	record := encodeCheckedRecord(proofs)
	return append(record, make([]byte, diskio.RoundUpToPage(len(record))-len(record))...)
}

// appendRecord leaves end as it is after a failure, so the next record replaces the pages that a sync has dropped.
func (t *Tail) appendRecord(added []BlockProofs) error {
	file, err := os.OpenFile(t.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	record := encodeTailRecord(added)
	if err := t.disk.WriteAt(file, record, t.writer.end); err != nil {
		return err
	}
	if err := t.disk.SyncData(file); err != nil {
		return err
	}
	t.writer.end += int64(len(record))
	return nil
}

// rewriteFile replaces the file with the entries and added. A small record bounds what one corrupt page loses.
func (t *Tail) rewriteFile(added []BlockProofs) error {
	const blocksPerRecord = 16
	entries := t.cloneEntries()
	addTailEntries(entries, added)
	var contents []byte
	for numbers := range slices.Chunk(slices.Sorted(maps.Keys(entries)), blocksPerRecord) {
		var proofs []BlockProofs
		for _, number := range numbers {
			proofs = append(proofs, entries[number].proofs)
		}
		contents = append(contents, encodeTailRecord(proofs)...)
	}
	// After a failure, the path may name either file.
	t.writer.end = 0
	err := t.disk.WriteFile(t.path, func(output io.Writer) error {
		_, err := output.Write(contents)
		return err
	})
	if err == nil {
		t.writer.end = int64(len(contents))
		t.writer.compactedEnd = t.writer.end
	}
	return err
}

// remove forgets the entries of which isObsolete approves, unless they have grown since. It compacts the file if due.
func (t *Tail) remove(isObsolete func(BlockProofs) bool) error {
	obsolete := t.cloneEntries()
	maps.DeleteFunc(obsolete, func(_ uint64, entry tailEntry) bool { return !isObsolete(entry.proofs) })
	if len(obsolete) == 0 {
		return nil
	}
	t.writer.Lock()
	defer t.writer.Unlock()
	t.mu.Lock()
	for number, entry := range obsolete {
		if entry.proofs.Includes(t.mu.entries[number].proofs) {
			delete(t.mu.entries, number)
		}
	}
	t.mu.Unlock()
	if t.writer.end < 2*t.writer.compactedEnd+minCompactedTailBytes {
		return nil
	}
	return t.rewriteFile(nil)
}

// Scrub writes the file again if the disk has lost any proof, and reports whether it had.
func (t *Tail) Scrub(ctx context.Context, pace diskio.Pacer) (isDamaged bool, _ error) {
	expected := t.cloneEntries()
	stored, _, err := readTailFile(ctx, t.path, pace)
	if err != nil {
		return false, err
	}
	t.writer.Lock()
	defer t.writer.Unlock()
	isDamaged = t.writer.hasUnreportedDamage
	for number, entry := range expected {
		// An entry that has been removed since may be missing from a compacted file.
		current, isHeld := t.getEntry(number)
		isUnchanged := isHeld && current.writtenAt.Equal(entry.writtenAt)
		isDamaged = isDamaged || isUnchanged && !stored[number].proofs.Includes(entry.proofs)
	}
	if !isDamaged {
		return false, nil
	}
	t.writer.hasUnreportedDamage = false
	return true, t.rewriteFile(nil)
}

// Compact replaces the file with one that has only the proofs that the tail still holds.
func (t *Tail) Compact() error {
	t.writer.Lock()
	defer t.writer.Unlock()
	return t.rewriteFile(nil)
}
