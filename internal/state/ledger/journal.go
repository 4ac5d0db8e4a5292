package ledger

import (
	"fmt"
	"runtime"
	"slices"
)

const (
	// Level n of an undo record's links skips the account's other records in the same aligned segment of
	// 2^(n*skipLevelBits) journal positions, so a read follows at most 2^skipLevelBits links per level.
	skipLevelCount = 5
	skipLevelBits  = 5
	// A previous record beyond nearDistance has left the CPU's cache, so a new one links to it on all levels without
	// reading it. That adds at most one link for each nearDistance positions to a read.
	nearDistance = 1 << 15

	// createdFlag marks the undo record of an account that did not exist before.
	createdFlag = 1 << 31
	// noticeSubject marks the undo record of a notice. It is no valid account index.
	noticeSubject = createdFlag - 1
)

// undoRecord is the value of an account before its first change after a checkpoint. It takes 64 bytes.
type undoRecord struct {
	before Account
	// subject is the account index, possibly with createdFlag; or a record's index with recordFlag; or noticeSubject.
	subject uint32
	// distances[n] leads back to the account's newest record in an earlier segment of level n, or is 0
	// for none. So distances[0] leads to its previous record. A target may have been released. A link beyond
	// nearDistance may skip less, and has a target of another subject if it stems from a stale newestUndo.
	distances [skipLevelCount]uint32
}

func (u *undoRecord) getAccountIndex() uint32 { return u.subject &^ createdFlag }

// findLinkTarget returns the position that a link of the record at position leads to, if that is at or after minimum.
func (u *undoRecord) findLinkTarget(level int, position, minimum uint64) (uint64, bool) {
	distance := uint64(u.distances[level])
	return position - distance, distance != 0 && distance <= position-minimum
}

// undoJournal holds the undo records from the oldest readable version on.
type undoJournal struct {
	chunkList[undoRecord]
}

// findNewestUndo returns the newest undo record of an account, or nil if none is at or after minimum.
//
// record.newestUndo holds only the low 32 bits of a position, and Release does not clear it. A stale
// value that wraps around into the journal always meets a record of another subject, because appending
// a record for this account would have replaced the value.
func (j *undoJournal) findNewestUndo(index uint32, record *accountRecord, minimum uint64) (*undoRecord, uint64) {
	position, isRetained := j.locateNewestUndo(record, minimum)
	if !isRetained {
		return nil, 0
	}
	undo := j.getElement(position)
	if undo.getAccountIndex() != index {
		return nil, 0
	}
	return undo, position
}

// locateNewestUndo returns the position that record.newestUndo stands for, and whether it is in the journal at or after minimum.
func (j *undoJournal) locateNewestUndo(record *accountRecord, minimum uint64) (position uint64, isRetained bool) {
	age := uint64(uint32(j.end) - record.newestUndo)
	// An age of 0 wraps around, and so is not retained.
	return j.end - age, age-1 < j.end-minimum
}

// followLink returns the record that a link of undo, which is at position, leads to, or nil if its account has none
// there at or after minimum.
func (j *undoJournal) followLink(undo *undoRecord, level int, position, minimum uint64) (*undoRecord, uint64) {
	target, isRetained := undo.findLinkTarget(level, position, minimum)
	if !isRetained || j.getElement(target).getAccountIndex() != undo.getAccountIndex() {
		return nil, 0
	}
	return j.getElement(target), target
}

// getNearStart returns the first position within nearDistance of the end.
func (j *undoJournal) getNearStart() uint64 { return j.end - min(j.end-j.start, nearDistance) }

// findOldestUndo returns the undo record that holds the value of an account at a readable version, or
// nil if the account has not changed since.
func (j *undoJournal) findOldestUndo(index uint32, record *accountRecord, at Version) *undoRecord {
	undo, position := j.findNewestUndo(index, record, uint64(at))
	if undo == nil {
		return nil
	}
	for level := skipLevelCount - 1; level >= 0; {
		if earlier, target := j.followLink(undo, level, position, uint64(at)); earlier != nil {
			undo, position = earlier, target
		} else {
			level--
		}
	}
	return undo
}

func (j *undoJournal) containsVersion(at Version) bool {
	return j.start <= uint64(at) && uint64(at) <= j.end
}

// restoreRecord gives a copy of the record of an account its value at a readable version.
func (j *undoJournal) restoreRecord(index uint32, record *accountRecord, at Version) {
	if undo := j.findOldestUndo(index, record, at); undo != nil {
		record.Account = undo.before
	}
}

// getSubject returns the account with that index, or the record if the index has recordFlag.
func (l *Ledger) getSubject(index uint32) *accountRecord {
	if index&recordFlag != 0 {
		return l.records.table.getRecord(index &^ recordFlag)
	}
	return l.accounts.getRecord(index)
}

// readAccount returns the value of a subject at a readable version.
func (l *Ledger) readAccount(index uint32, at Version) *Account {
	record := l.getSubject(index)
	if undo := l.journal.findOldestUndo(index, record, at); undo != nil {
		return &undo.before
	}
	return &record.Account
}

// writeAccount sets the value of an account. Reader explains the order of the stores.
func (l *Ledger) writeAccount(index uint32, isCreated bool, value *Account) {
	record := l.accounts.getRecord(index)
	l.journalAccount(index, record, isCreated)
	l.accounts.setAccount(record, value)
}

// journalAccount appends the undo record of an account, unless the open group has one. A replay only notes the
// position, for a delta.
func (l *Ledger) journalAccount(index uint32, record *accountRecord, isCreated bool) {
	if l.isReplaying {
		record.newestUndo = uint32(l.journal.end)
		return
	}
	readStart := min(l.journal.getNearStart(), uint64(l.checkpoint))
	previous, previousPosition := l.journal.findNewestUndo(index, record, readStart)
	if previous != nil && previousPosition >= uint64(l.checkpoint) {
		return
	}
	farPosition, isRetained := l.journal.locateNewestUndo(record, l.journal.start)
	position := l.journal.end
	undo := l.beginUndo()
	undo.before, undo.subject = record.Account, index
	if isCreated {
		undo.subject |= createdFlag
	}
	if isRetained && farPosition < readStart {
		for level := range undo.distances {
			undo.distances[level] = uint32(position - farPosition)
		}
	}
	for level := 0; previous != nil && level < skipLevelCount; level++ {
		if shift := level * skipLevelBits; position>>shift != previousPosition>>shift {
			undo.distances[level] = uint32(position - previousPosition)
		} else if target, found := previous.findLinkTarget(level, previousPosition, l.journal.start); found {
			undo.distances[level] = uint32(position - target)
		}
	}
	l.finishUndo()
	storeWord(&record.newestUndo, uint32(position), l.accounts.isShared)
}

func (l *Ledger) appendNoticeUndo() {
	l.beginUndo().subject = noticeSubject
	l.finishUndo()
}

// beginUndo appends a zero undo record, which no Reader sees before finishUndo.
func (l *Ledger) beginUndo() *undoRecord {
	chunkCapacity := cap(l.journal.chunks)
	undo := l.journal.appendElement()
	if cap(l.journal.chunks) != chunkCapacity {
		l.publishTables()
	}
	return undo
}

func (l *Ledger) finishUndo() {
	if l.reader != nil {
		l.sharedJournalEnd.Store(l.journal.end)
	}
}

// Checkpoint ends the open group of changes, and returns the version of the newest state.
func (l *Ledger) Checkpoint() Version {
	defer runtime.KeepAlive(l)
	l.creditCollectedFees()
	if l.accounts.hasMoved || l.records.table.hasMoved {
		l.publishTables()
	}
	l.checkpoint = Version(l.journal.end)
	return l.checkpoint
}

// Revert undoes all changes after a version, those of the open group included. It panics if the version
// is released or in the future.
func (l *Ledger) Revert(to Version) {
	defer runtime.KeepAlive(l)
	l.requireReadable(to)
	l.discardCollectedFees()
	l.checkpoint = to
	if l.journal.end == uint64(to) {
		return
	}
	l.suspendReads()
	defer l.resumeReads()
	l.revertedEnd = max(l.revertedEnd, l.journal.end)
	l.records.deletionLog.revertTo(to)
	for position := l.journal.end; position > uint64(to); {
		position--
		switch undo := l.journal.getElement(position); {
		case undo.subject == noticeSubject:
			l.notices.removeNewest()
		case undo.subject&createdFlag != 0:
			l.accounts.removeNewest()
		default:
			if undo.subject&recordFlag != 0 {
				l.records.indexChange(undo.subject&^recordFlag, &undo.before, to)
			}
			record := l.getSubject(undo.subject)
			l.accounts.setAccount(record, &undo.before)
			storeWord(&record.newestUndo, uint32(position)-undo.distances[0], l.accounts.isShared)
		}
	}
	l.journal.truncateCopyAt(uint64(to))
}

// Release makes the versions below oldest unreadable, and frees their undo records. The newest
// checkpoint always stays readable.
func (l *Ledger) Release(oldest Version) {
	position := uint64(min(oldest, l.checkpoint))
	if position <= l.journal.start {
		return
	}
	dropped := l.journal.dropBefore(position)
	l.publishTables()
	if !l.isBeingRead() {
		l.journal.recycleChunks(dropped)
		return
	}
	// The array of the chunks still refers to the dropped ones, and would retain them.
	l.journal.chunks = slices.Clone(l.journal.chunks)
	l.publishTables()
}

// checkReadable returns an ErrVersionUnavailable that names the readable range, or nil.
func (l *Ledger) checkReadable(version Version) error {
	if l.isReadable(version) {
		return nil
	}
	return fmt.Errorf("%w: version %d, readable %d to %d, closed %t",
		ErrVersionUnavailable, version, l.journal.start, l.checkpoint, l.isClosed)
}

func (l *Ledger) requireReadable(version Version) {
	if err := l.checkReadable(version); err != nil {
		panic(err)
	}
}
