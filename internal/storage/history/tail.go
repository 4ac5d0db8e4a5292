package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
		// isUnread is set if OpenTail could not read all of the file. The first write then keeps it as a suspect.
		isUnread bool
		// suspectPaths holds those files.
		suspectPaths []string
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

// OpenTail reads the tail of the archive in directory, which may be missing. It changes no file. A failed read is no
// error: see CheckFullyRead.
func OpenTail(directory string, disk diskio.Disk) (*Tail, error) {
	tail := &Tail{path: filepath.Join(directory, TailName), disk: disk}
	stored, isDamaged, err := tail.readFile(context.Background(), tail.path, nil)
	// The first write replaces the file, whose last sync may have failed.
	tail.mu.entries, tail.writer.hasUnreportedDamage = stored, isDamaged
	tail.writer.isUnread = errors.Is(err, diskio.ErrReadFailed)
	if err != nil && !tail.writer.isUnread {
		return tail, err
	}
	files, err := os.ReadDir(directory)
	for _, file := range files {
		if parseSuspectName(file.Name()) != TailName {
			continue
		}
		path := filepath.Join(directory, file.Name())
		tail.writer.suspectPaths = append(tail.writer.suspectPaths, path)
		// recheck reports a failure.
		kept, _, _ := tail.readFile(context.Background(), path, nil)
		addTailEntries(stored, listProofs(kept))
	}
	return tail, ignoreNotExist(err)
}

func listProofs(entries map[uint64]tailEntry) (proofs []BlockProofs) {
	for _, number := range slices.Sorted(maps.Keys(entries)) {
		proofs = append(proofs, entries[number].proofs)
	}
	return proofs
}

// CheckFullyRead fails if the file may hold proofs that the tail lacks.
func (t *Tail) CheckFullyRead() error {
	t.writer.Lock()
	defer t.writer.Unlock()
	if t.writer.isUnread {
		return fmt.Errorf("%s: %w", t.path, diskio.ErrReadFailed)
	}
	return nil
}

// recheck passes the proofs of each suspect file to store once it can read all of it, and then deletes it.
func (t *Tail) recheck(ctx context.Context, store func([]BlockProofs) error) (failures error) {
	t.writer.Lock()
	// After a rename by rewriteFile, only a suspect may hold the proofs that are in memory.
	if t.writer.isUnread || len(t.writer.suspectPaths) > 0 && t.writer.end == 0 {
		failures = t.rewriteFile(nil)
	}
	paths := slices.Clone(t.writer.suspectPaths)
	t.writer.Unlock()
	if failures != nil {
		return failures
	}
	for _, path := range paths {
		kept, _, err := t.readFile(ctx, path, nil)
		if err == nil {
			err = store(listProofs(kept))
		}
		if err == nil {
			err = ignoreNotExist(os.Remove(path))
		}
		if err != nil {
			failures = errors.Join(failures, err)
			continue
		}
		t.writer.Lock()
		isDeleted := func(other string) bool { return other == path }
		t.writer.suspectPaths = slices.DeleteFunc(t.writer.suspectPaths, isDeleted)
		t.writer.Unlock()
	}
	return failures
}

// setAsideUnreadFile precedes the replacement of the file.
func (t *Tail) setAsideUnreadFile() error {
	if !t.writer.isUnread {
		return nil
	}
	path := filepath.Join(filepath.Dir(t.path), formatSuspectName(TailName))
	if err := os.Rename(t.path, path); ignoreNotExist(err) != nil {
		return err
	}
	t.writer.isUnread, t.writer.suspectPaths = false, append(t.writer.suspectPaths, path)
	return t.disk.SyncPath(filepath.Dir(t.path))
}

// readFile reads the disk: after a failed sync, the page cache holds records that no later sync writes. With
// diskio.ErrReadFailed it returns the readable entries.
func (t *Tail) readFile(
	ctx context.Context, path string, pace diskio.Pacer,
) (entries map[uint64]tailEntry, isDamaged bool, _ error) {
	entries = map[uint64]tailEntry{}
	file, err := t.disk.OpenUncached(ctx, path, pace)
	if diskio.IsUnreadable(err) {
		return entries, false, fmt.Errorf("%w: %w", diskio.ErrReadFailed, err)
	} else if err != nil {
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
	return entries, isDamaged, cmp.Or(ctx.Err(), file.Failure)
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

func (t *Tail) holds(proofs BlockProofs) bool {
	return t.Read(proofs.Certificates.Block).Includes(proofs)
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
	// Another caller may have stored the same proofs while this one waited.
	if !slices.ContainsFunc(added, func(proofs BlockProofs) bool { return !t.holds(proofs) }) {
		return nil
	}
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
	if err := t.setAsideUnreadFile(); err != nil {
		return err
	}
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
	// The memory holds whatever a failed read hides.
	stored, _, err := t.readFile(ctx, t.path, pace)
	if err != nil && !errors.Is(err, diskio.ErrReadFailed) {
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
