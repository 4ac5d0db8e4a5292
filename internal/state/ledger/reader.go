package ledger

import (
	"runtime"
	"sync/atomic"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"
)

// Reader reads the checkpoints of a ledger from any goroutine while the writer goes on. The writer takes no lock and
// never waits for a reader. A reader waits only for a Revert in progress.
//
// The writer changes an account in three steps, each with atomic stores:
//
//  1. It appends an undo record with the old value, and raises the journal's end.
//  2. It points the account's newestUndo at that record.
//  3. It stores the words of the new value.
//
// A reader loads in the opposite order. If it saw any word that is newer than its version, it therefore also finds the
// undo record, and uses that instead. Otherwise the words have not changed since the version.
//
// Undo records below the end are immutable, so they need no atomic access. Three things would break that:
//
//   - Revert reuses journal positions and account records. It continues on a copy of the last chunk, with a new end.
//     A reader that finds another end than it began with starts again.
//   - Release reuses chunks, but only if no read is in progress. Otherwise it leaves them to the garbage collector.
//   - A table that grows is replaced. The old one stays unchanged, and is unmapped once no reader refers to it.
//
// A stalled reader so retains at most the memory that the ledger had when its read began. See journal/one-executor.md.
type Reader struct {
	// tables is nil during a Revert.
	tables atomic.Pointer[sharedTables]
	// activeCount is the number of reads in progress.
	activeCount atomic.Int32
	// suppliedEnd is the journal position up to which the instances of chunkSupplier have supplied chunks.
	suppliedEnd atomic.Uint64
}

// sharedTables locates the memory of a ledger. It is immutable.
type sharedTables struct {
	// accounts and records have only pages and index. They hold all of the checkpoints so far.
	accounts, records accountTable
	// journal has no end of its own. That is journalEnd, which all tables between two reverts share.
	journal    chunkList[undoRecord]
	journalEnd *atomic.Uint64
	// revertedEnd is that of the ledger.
	revertedEnd uint64
}

// getTable returns the accounts, or the records if flag is recordFlag.
func (s *sharedTables) getTable(flag uint32) *accountTable {
	if flag == recordFlag {
		return &s.records
	}
	return &s.accounts
}

// Share returns the Reader of the ledger. From then on the ledger writes with atomic stores, which are
// slower. It must not be funded, replayed or closed while a read is in progress.
func (l *Ledger) Share() *Reader {
	if l.reader == nil {
		l.reader = new(Reader)
		l.accounts.isShared = true
		l.records.table.isShared = true
		l.resumeReads()
	}
	return l.reader
}

// Unshare ends all use of the Reader, whose reads must have returned.
func (l *Ledger) Unshare() {
	l.reader = nil
	l.accounts.isShared = false
	l.records.table.isShared = false
}

func (l *Ledger) describeTables(journalEnd *atomic.Uint64) *sharedTables {
	// A reader indexes only the chunks below journalEnd, so it can have the slots of the later ones already.
	chunks := l.journal.chunks[:cap(l.journal.chunks)]
	return &sharedTables{
		accounts:    accountTable{pages: l.accounts.pages, index: l.accounts.index},
		records:     accountTable{pages: l.records.table.pages, index: l.records.table.index},
		journal:     chunkList[undoRecord]{chunks: chunks, start: l.journal.start, dropped: l.journal.dropped},
		journalEnd:  journalEnd,
		revertedEnd: l.revertedEnd,
	}
}

// publishTables must follow each change of the journal's chunks but an append within their capacity, and precede a
// checkpoint after the accounts have moved.
func (l *Ledger) publishTables() {
	l.accounts.hasMoved = false
	l.records.table.hasMoved = false
	if l.reader != nil {
		l.reader.tables.Store(l.describeTables(l.sharedJournalEnd))
	}
}

// suspendReads makes the reads in progress start again, and holds all reads until resumeReads.
func (l *Ledger) suspendReads() {
	if l.reader != nil {
		l.reader.tables.Store(nil)
	}
}

func (l *Ledger) resumeReads() {
	if l.reader != nil {
		l.sharedJournalEnd = new(atomic.Uint64)
		l.sharedJournalEnd.Store(l.journal.end)
		l.publishTables()
	}
}

// isBeingRead reports whether a read may still use tables from before the last publishTables.
func (l *Ledger) isBeingRead() bool { return l.reader != nil && l.reader.activeCount.Load() > 0 }

// GetAccount returns the state of address at a checkpoint, or false if that is released. If the writer reverts the
// checkpoint before the call returns, the result is undefined, and the caller must find that out and discard it.
func (r *Reader) GetAccount(address common.Address, at Version) (Account, bool) {
	var records [1]accountRecord
	isReadable := r.readRecords(records[:], 0, at, func(table *accountTable) (uint32, bool) {
		return table.findSharedAccount(&address)
	})
	return records[0].Account, isReadable
}

// readRecords fills records with consecutive accounts at a checkpoint, and reports whether that is readable.
// findFirst returns the index of the first, or false for accounts that do not exist. flag is 0, or recordFlag to
// read the recordTable instead.
func (r *Reader) readRecords(
	records []accountRecord, flag uint32, at Version, findFirst func(*accountTable) (uint32, bool),
) bool {
	r.activeCount.Add(1)
	defer r.activeCount.Add(-1)
	for ; ; runtime.Gosched() {
		tables := r.tables.Load()
		if tables == nil {
			continue
		}
		table := tables.getTable(flag)
		first, exists := findFirst(table)
		clear(records)
		for offset := 0; exists && offset < len(records); offset++ {
			table.getRecord(first + uint32(offset)).loadShared(&records[offset])
		}
		journal, isCurrent := r.loadJournal(tables)
		if !isCurrent {
			continue
		}
		if !journal.containsVersion(at) {
			return false
		}
		for offset := 0; exists && offset < len(records); offset++ {
			journal.restoreRecord((first+uint32(offset))|flag, &records[offset], at)
		}
		return true
	}
}

// loadJournal returns the journal for the records that have been loaded from tables, or false after a Revert.
func (r *Reader) loadJournal(tables *sharedTables) (undoJournal, bool) {
	end := tables.journalEnd.Load()
	newest := r.tables.Load()
	if newest == nil || newest.journalEnd != tables.journalEnd {
		return undoJournal{}, false
	}
	journal := undoJournal{newest.journal}
	journal.end = end
	return journal, true
}

// addressWords is an address in the units of atomic access.
type addressWords [common.AddressLength / 4]uint32

// getAddressWords relies on the alignment of the field, which follows 64-bit words.
func (a *accountRecord) getAddressWords() *addressWords {
	return (*addressWords)(unsafe.Pointer(&a.address))
}

// loadShared copies the record while the writer may change it. newestUndo comes last, as Reader explains.
func (a *accountRecord) loadShared(result *accountRecord) {
	for index := range a.Balance {
		result.Balance[index] = atomic.LoadUint64(&a.Balance[index])
	}
	result.Nonce = atomic.LoadUint64(&a.Nonce)
	for index := range len(addressWords{}) {
		result.getAddressWords()[index] = atomic.LoadUint32(&a.getAddressWords()[index])
	}
	result.newestUndo = atomic.LoadUint32(&a.newestUndo)
}

// storeShared sets the value while readers may load it. It skips the words that stay the same.
func (a *Account) storeShared(value *Account) {
	for index := range a.Balance {
		if a.Balance[index] != value.Balance[index] {
			atomic.StoreUint64(&a.Balance[index], value.Balance[index])
		}
	}
	if a.Nonce != value.Nonce {
		atomic.StoreUint64(&a.Nonce, value.Nonce)
	}
}

// initializeShared makes the record that of a zero account. After a revert, a reader may still load its former
// contents.
func (a *accountRecord) initializeShared(address *common.Address) {
	initial := accountRecord{address: *address}
	a.storeShared(&initial.Account)
	for index, word := range initial.getAddressWords() {
		atomic.StoreUint32(&a.getAddressWords()[index], word)
	}
	atomic.StoreUint32(&a.newestUndo, 0)
}

// findSharedAccount is findAccount while the writer may create accounts. It ignores those beyond the pages of t.
func (t *accountTable) findSharedAccount(address *common.Address) (index uint32, exists bool) {
	if len(t.index.elements) == 0 {
		return 0, false
	}
	recordCount := uint32(len(t.pages) * len(t.pages[0].elements))
	mask := t.index.getMask()
	for slot, tag := splitHash(hashAddress(address), mask); ; slot = (slot + 1) & mask {
		value := atomic.LoadUint32(&t.index.elements[slot])
		if value == 0 {
			return 0, false
		}
		candidate := value&mask - 1
		if value&^mask != tag || candidate >= recordCount {
			continue
		}
		var record accountRecord
		t.getRecord(candidate).loadShared(&record)
		if record.address == *address {
			return candidate, true
		}
	}
}
