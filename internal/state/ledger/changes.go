package ledger

import (
	"fmt"
	"runtime"
)

// GetChanges returns one Change for each account or record that was written between two checkpoints, in the order
// of first write. It panics if either is released or in the future.
func (l *Ledger) GetChanges(from, to Version) []Change {
	defer runtime.KeepAlive(l)
	l.requireReadable(from)
	l.requireReadable(to)
	return listChanges(l.describeTables(nil), from, to, func() undoJournal { return l.journal })
}

// DeferChanges returns a function for GetChanges, which any goroutine may call while the writer goes on. The writer
// must neither revert nor release anything from the version from on, until that call has returned.
func (l *Ledger) DeferChanges(from, to Version) func() []Change {
	reader := l.reader
	if reader == nil {
		changes := l.GetChanges(from, to)
		return func() []Change { return changes }
	}
	return func() []Change {
		reader.activeCount.Add(1)
		defer reader.activeCount.Add(-1)
		tables := reader.tables.Load()
		return listChanges(tables, from, to, func() undoJournal {
			journal, isCurrent := reader.loadJournal(tables)
			if !isCurrent || !journal.containsVersion(from) {
				panic(fmt.Errorf("%w: the changes from version %d to %d", ErrVersionUnavailable, from, to))
			}
			return journal
		})
	}
}

// listChanges works in groups, whose cache misses overlap. As Reader explains, it loads the records of a group before
// the journal that gives their values at the version to.
func listChanges(tables *sharedTables, from, to Version, loadJournal func() undoJournal) []Change {
	if from >= to {
		return nil
	}
	changes := make([]Change, 0, to-from)
	journal := loadJournal()
	var undos [prefetchCount]*undoRecord
	var stored [prefetchCount]*accountRecord
	var records [prefetchCount]accountRecord
	for position := uint64(from); position < uint64(to); {
		count := 0
		for ; count < prefetchCount && position < uint64(to); position++ {
			undo := journal.getElement(position)
			if earlier, _ := journal.followLink(undo, 0, position, uint64(from)); earlier != nil {
				continue
			}
			if undo.subject != noticeSubject {
				index := undo.getAccountIndex()
				undos[count] = undo
				stored[count] = tables.getTable(index & recordFlag).getRecord(index &^ recordFlag)
				count++
			}
		}
		for offset, record := range stored[:count] {
			record.loadShared(&records[offset])
		}
		journal = loadJournal()
		for offset, undo := range undos[:count] {
			record := &records[offset]
			journal.restoreRecord(undo.getAccountIndex(), record, to)
			changes = changes[:len(changes)+1]
			change := &changes[len(changes)-1]
			change.Address = record.address
			change.Before = undo.before
			change.After = record.Account
			if undo.subject&recordFlag != 0 {
				change.Before = clearDeletedRecord(change.Before)
				change.After = clearDeletedRecord(change.After)
			}
		}
	}
	return changes
}
