package ledger

import (
	"encoding/binary"
	"iter"
	"runtime"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

// frozenFilterBits keeps the filter in the CPU's cache. With 10,000 frozen accounts, 2% of the payments pass it.
const frozenFilterBits = 1 << 20

// recordState is the state beside the accounts, with the indexes that follow from it.
type recordState struct {
	table recordTable
	// timers has every record of effects.KindTimer, and expiries every other one with an expiry.
	expiries, timers expiryQueue
	// frozenFilter has a bit for each account that has been frozen since the load. It is nil if there is none.
	frozenFilter *[frozenFilterBits / 64]uint64
	deletionLog  deletionLog
}

func getFilterBit(address *common.Address) uint32 {
	return binary.BigEndian.Uint32(address[common.AddressLength-4:]) % frozenFilterBits
}

// mayBeFrozen is false for nearly every account that has no record of effects.KindFrozen, and for no other.
func (s *recordState) mayBeFrozen(address *common.Address) bool {
	if s.frozenFilter == nil {
		return false
	}
	bit := getFilterBit(address)
	return s.frozenFilter[bit/64]&(1<<(bit%64)) != 0
}

// getNewest returns the record of key after the open group of changes.
func (s *recordState) getNewest(key *effects.Key) effects.Record {
	if key.GetKind() == effects.KindFrozen && !s.mayBeFrozen(key.GetAccount()) {
		return effects.Record{}
	}
	index := s.table.findKey(key)
	if index == noIndex {
		return effects.Record{}
	}
	return s.table.getRecord(index).decodeRecord()
}

// indexChange must precede each change of the record at index to value. at is the lowest version with that value.
func (s *recordState) indexChange(index uint32, value *Account, at Version) {
	stored := s.table.getRecord(index)
	previousExpiry, expiresAt := getLiveExpiry(&stored.Account), getLiveExpiry(value)
	if previousExpiry != 0 && previousExpiry != expiresAt {
		s.selectQueue(effects.Kind(stored.Nonce >> kindShift)).markStale(previousExpiry)
	}
	if value.Balance.IsZero() {
		*s.table.deletions.appendElement() = deletion{index: index, version: at}
		return
	}
	if expiresAt == 0 && effects.Kind(value.Nonce>>kindShift) != effects.KindFrozen {
		return
	}
	key := stored.decodeKey()
	if key.GetKind() == effects.KindFrozen {
		if s.frozenFilter == nil {
			s.frozenFilter = new([frozenFilterBits / 64]uint64)
		}
		bit := getFilterBit(key.GetAccount())
		s.frozenFilter[bit/64] |= 1 << (bit % 64)
	}
	if expiresAt != 0 && expiresAt != previousExpiry {
		s.selectQueue(key.GetKind()).addKey(&key, expiresAt)
	}
}

// getLiveExpiry returns the expiry of a stored record, or 0 if that is deleted.
func getLiveExpiry(stored *Account) uint32 {
	if stored.Balance.IsZero() {
		return 0
	}
	return stored.decodeRecord().ExpiresAt
}

func (s *recordState) selectQueue(kind effects.Kind) *expiryQueue {
	if kind == effects.KindTimer {
		return &s.timers
	}
	return &s.expiries
}

func (s *recordState) clone() recordState {
	clone := recordState{table: s.table.clone(), expiries: s.expiries.clone(), timers: s.timers.clone()}
	clone.deletionLog = deletionLog{chunkList: s.deletionLog.clone(), droppedVersion: s.deletionLog.droppedVersion}
	if s.frozenFilter != nil {
		clone.frozenFilter = new(*s.frozenFilter)
	}
	return clone
}

// writeRecord sets the record of key, which is at index, or is not in the table if that is noIndex.
func (l *Ledger) writeRecord(key *effects.Key, index uint32, record effects.Record) {
	table := &l.records.table
	if record.Value.IsZero() {
		if index == noIndex || table.getRecord(index).Balance.IsZero() {
			return
		}
		record.ExpiresAt = 0
	}
	if index == noIndex {
		table.reclaimDeleted(&l.journal)
		index = table.createKey(key, l.getGrowthMode())
	}
	stored := table.getRecord(index)
	l.journalAccount(index|recordFlag, stored, false)
	if record.Value.IsZero() {
		// A replay advances the journal after the batch.
		l.records.deletionLog.addKey(key, Version(l.journal.end)+Version(convertToInt(l.isReplaying)), table.count)
	}
	value := encodeRecord(key, &record)
	l.records.indexChange(index, &value, Version(l.journal.end))
	table.setAccount(stored, &value)
}

func (l *Ledger) setRecord(key *effects.Key, record effects.Record) {
	l.writeRecord(key, l.records.table.findKey(key), record)
}

// deleteExpired deletes the first recordCount records that have expired by the selected block, as far as they exist.
func (l *Ledger) deleteExpired(recordCount int) {
	for recordCount > 0 {
		key, expiresAt, isDue := l.records.expiries.getFirst(l.block.Timestamp)
		if !isDue {
			return
		}
		l.records.expiries.removeFirst()
		index := l.records.table.findKey(&key)
		if index != noIndex && l.records.table.getRecord(index).decodeRecord().ExpiresAt == expiresAt {
			l.writeRecord(&key, index, effects.Record{})
			recordCount--
		}
	}
}

// findDueTimer returns the first timer that is due in the selected block. It gives up after it has dropped
// maxDroppedCount keys of deleted timers.
func (l *Ledger) findDueTimer(maxDroppedCount int) (effects.Key, bool) {
	for range maxDroppedCount {
		key, expiresAt, isDue := l.records.timers.getFirst(l.block.Timestamp)
		if !isDue || l.records.getNewest(&key).ExpiresAt == expiresAt {
			return key, isDue
		}
		l.records.timers.removeFirst()
	}
	return effects.Key{}, false
}

// GetRecord returns the record of key at a version, or false if that version is released or in the future. The record
// may have expired.
func (l *Ledger) GetRecord(key effects.Key, at Version) (effects.Record, bool) {
	defer runtime.KeepAlive(l)
	if !l.isReadable(at) {
		return effects.Record{}, false
	}
	index := l.records.table.findKey(&key)
	if index == noIndex {
		return effects.Record{}, true
	}
	return l.readAccount(index|recordFlag, at).decodeRecord(), true
}

// GetRecord is GetAccount for the record of key.
func (r *Reader) GetRecord(key effects.Key, at Version) (effects.Record, bool) {
	var records [1]accountRecord
	index, skippedIndex := uint32(noIndex), uint32(noIndex)
	findKey := func(table *accountTable) (uint32, bool) {
		index = table.findSharedKey(&key, skippedIndex)
		return index, index != noIndex
	}
	isReadable := r.readRecords(records[:], recordFlag, at, findKey)
	if isReadable && index != noIndex && records[0].Balance.IsZero() {
		// The words of a record that was being reused may have formed key by chance.
		skippedIndex = index
		isReadable = r.readRecords(records[:], recordFlag, at, findKey)
	}
	return records[0].decodeRecord(), isReadable
}

// Records yields the records of the newest state, expired or not, in no defined order.
func (l *Ledger) Records() iter.Seq2[effects.Key, effects.Record] {
	return func(yield func(effects.Key, effects.Record) bool) {
		defer runtime.KeepAlive(l)
		for index := range l.records.table.count {
			stored := l.records.table.getRecord(index)
			if !stored.Balance.IsZero() && !yield(stored.decodeKey(), stored.decodeRecord()) {
				return
			}
		}
	}
}

// ElementCount returns the number of accounts and of records, free ones included, in the memory of the ledger.
func (l *Ledger) ElementCount() int { return int(l.accounts.count + l.records.table.count) }

// GetElement is GetAccountByIndex for an index below ElementCount. A record has the form that Change describes.
func (l *Ledger) GetElement(index int) (common.Address, Account) {
	defer runtime.KeepAlive(l)
	if index < l.AccountCount() {
		return l.GetAccountByIndex(index)
	}
	stored := l.records.table.getRecord(uint32(index - l.AccountCount()))
	return stored.address, clearDeletedRecord(stored.Account)
}

// clearDeletedRecord removes the part of the key from a record with the value 0, so that the state root omits it.
func clearDeletedRecord(stored Account) Account {
	if stored.Balance.IsZero() {
		return Account{}
	}
	return stored
}

// GetKey returns the key of a change of a record, or false for that of an account.
func (c *Change) GetKey() (effects.Key, bool) {
	key := (&accountRecord{Account: Account{Nonce: c.Before.Nonce | c.After.Nonce}, address: c.Address}).decodeKey()
	return key, key.GetKind() != 0
}
