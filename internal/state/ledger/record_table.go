package ledger

import (
	"encoding/binary"
	"math"
	"math/bits"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

const (
	// recordFlag marks the subject of an undo record that is an index of the recordTable.
	recordFlag = maxAccountCount
	// kindShift locates the kind in the nonce of a stored record.
	kindShift = 56
	// tombstone is the slot of a removed key in the index, which a probe must pass.
	tombstone = math.MaxUint32
	// reclaimsPerCreation exceeds 1, so that the deletions that wait for it do not accumulate.
	reclaimsPerCreation = 2
	// noIndex is the index of no record.
	noIndex = math.MaxUint32
)

// recordTable holds the state beside the accounts. The zero value is empty.
//
// A record is stored as an accountRecord, so it shares the pages, the undo journal, the Reader, the snapshot encoding
// and the state root of accounts. Its value is the balance. The first 4 bytes of its key and its expiry are the nonce,
// and the other 20 bytes the address. No account has such a nonce, whose top byte, the kind, is not 0.
//
// Unlike accounts, records are deleted. A deletion is a journaled write of the value 0. Once no readable version has
// another value, the key leaves the index, and the next new key takes its memory. A Reader that still looks at that
// memory finds the new key's first undo record, and so the value 0.
type recordTable struct {
	// accountTable has the records. A free one has the nonce 0. The table's own methods for its index are not used.
	accountTable
	// usedSlotCount and nextUsedSlotCount count the slots of index and nextIndex that hold a key or a tombstone.
	usedSlotCount, nextUsedSlotCount int
	freeIndexes                      chunkList[uint32]
	deletions                        chunkList[deletion]
}

// deletion says that the record at index had the value 0 at version. It may have changed since.
type deletion struct {
	index   uint32
	version Version
}

// keyPrefixFactor is odd, and 2^64 divided by the golden ratio.
const keyPrefixFactor = 0x9e3779b97f4a7c15

func hashKey(key *effects.Key) uint64 { return hashKeyParts(getKeyPrefix(key), key.GetAccount()) }

// hashKeyParts lets the key of a balance be found without assembling it, whose narrow stores would stall the hash.
func hashKeyParts(prefix uint32, account *common.Address) uint64 {
	high, low := bits.Mul64(hashAddress(account)^uint64(prefix), keyPrefixFactor)
	return high ^ low
}

func getBalancePrefix(asset uint32) uint32 { return uint32(effects.KindBalance)<<24 | asset }

func getKeyPrefix(key *effects.Key) uint32 { return binary.BigEndian.Uint32(key[:]) }

func encodeRecord(key *effects.Key, record *effects.Record) Account {
	return Account{Balance: record.Value, Nonce: uint64(getKeyPrefix(key))<<32 | uint64(record.ExpiresAt)}
}

func (a *Account) decodeRecord() effects.Record {
	return effects.Record{Value: a.Balance, ExpiresAt: uint32(a.Nonce)}
}

func (a *accountRecord) decodeKey() (key effects.Key) {
	binary.BigEndian.PutUint32(key[:], uint32(a.Nonce>>32))
	*key.GetAccount() = a.address
	return key
}

func (a *accountRecord) hasKey(prefix uint32, account *common.Address) bool {
	return uint32(a.Nonce>>32) == prefix && isSameAddress(&a.address, account)
}

// findKey returns the index of the record of key, whose value may be 0, or noIndex.
func (t *recordTable) findKey(key *effects.Key) uint32 {
	return t.findKeyParts(getKeyPrefix(key), key.GetAccount())
}

func (t *recordTable) findKeyParts(prefix uint32, account *common.Address) uint32 {
	if t.count == 0 {
		return noIndex
	}
	mask := t.index.getMask()
	slot, tag := splitHash(hashKeyParts(prefix, account), mask)
	for ; t.index.elements[slot] != 0; slot = (slot + 1) & mask {
		value := t.index.elements[slot]
		if value&^mask == tag && value != tombstone && t.getRecord(value&mask-1).hasKey(prefix, account) {
			return value&mask - 1
		}
	}
	return noIndex
}

// findSharedKey is findKey while the writer may change the table. It skips the record at skippedIndex.
func (t *accountTable) findSharedKey(key *effects.Key, skippedIndex uint32) uint32 {
	if len(t.pages) == 0 {
		return noIndex
	}
	recordCount := uint32(len(t.pages) * len(t.pages[0].elements))
	mask := t.index.getMask()
	for slot, tag := splitHash(hashKey(key), mask); ; slot = (slot + 1) & mask {
		value := atomic.LoadUint32(&t.index.elements[slot])
		if value == 0 {
			return noIndex
		}
		candidate := value&mask - 1
		if value&^mask != tag || value == tombstone || candidate >= recordCount || candidate == skippedIndex {
			continue
		}
		var record accountRecord
		t.getRecord(candidate).loadShared(&record)
		if record.hasKey(getKeyPrefix(key), key.GetAccount()) {
			return candidate
		}
	}
}

// createKey adds a record with the value 0 for a key that the table lacks, and returns its index.
func (t *recordTable) createKey(key *effects.Key, mode growthMode) uint32 {
	if t.count == 0 {
		t.index = newAccountIndex(minSlotCount, mode)
	}
	index := t.count
	if free := &t.freeIndexes; free.end > free.start {
		index = *free.getElement(free.start)
		free.dropBefore(free.start + 1)
	} else {
		t.appendRecord(mode)
	}
	record := t.getRecord(index)
	if t.isShared {
		record.initializeShared(key.GetAccount())
	} else {
		*record = accountRecord{address: *key.GetAccount()}
	}
	t.setAccount(record, new(encodeRecord(key, &effects.Record{})))
	hash := hashKey(key)
	t.usedSlotCount += t.index.insertKey(hash, index, t.isShared)
	if index < t.movedCount {
		t.nextUsedSlotCount += t.nextIndex.insertKey(hash, index, false)
	}
	t.advanceRebuild(mode)
	return index
}

// insertKey returns the number of empty slots that it has used, which is 0 if it replaces a tombstone.
func (x *accountIndex) insertKey(hash uint64, index uint32, isShared bool) (usedCount int) {
	mask := x.getMask()
	slot, tag := splitHash(hash, mask)
	for x.elements[slot] != 0 && x.elements[slot] != tombstone {
		slot = (slot + 1) & mask
	}
	if x.elements[slot] == 0 {
		usedCount = 1
	}
	storeWord(&x.elements[slot], tag|(index+1), isShared)
	return usedCount
}

// reclaimDeleted frees the next few records that have the value 0 in every version of journal.
func (t *recordTable) reclaimDeleted(journal *undoJournal) {
	for range reclaimsPerCreation {
		position := t.deletions.start
		if position == t.deletions.end || uint64(t.deletions.getElement(position).version) > journal.start {
			return
		}
		index := t.deletions.getElement(position).index
		t.deletions.dropBefore(position + 1)
		record := t.getRecord(index)
		undo, _ := journal.findNewestUndo(index|recordFlag, record, journal.start)
		if undo == nil && record.Nonce != 0 && record.Balance.IsZero() {
			t.removeKey(index)
		}
	}
}

func (t *recordTable) removeKey(index uint32) {
	record := t.getRecord(index)
	hash := hashKey(new(record.decodeKey()))
	storeWord(t.index.findSlot(hash, index+1), tombstone, t.isShared)
	if index < t.movedCount {
		*t.nextIndex.findSlot(hash, index+1) = tombstone
	}
	t.setAccount(record, &Account{})
	*t.freeIndexes.appendElement() = index
}

// advanceRebuild is advanceGrowth for an index with tombstones. If they are half of its load, it keeps its size.
func (t *recordTable) advanceRebuild(mode growthMode) {
	if len(t.nextIndex.elements) == 0 {
		slotCount := len(t.index.elements)
		if !isOverloaded(uint32(t.usedSlotCount), slotCount) {
			return
		}
		if isOverloaded(2*t.count, slotCount) {
			slotCount *= 2
		}
		t.nextIndex = newAccountIndex(slotCount, mode)
	}
	if t.touchNextSlots() {
		return
	}
	for end := min(t.movedCount+movedAccountsPerStep, t.count); t.movedCount < end; t.movedCount++ {
		if record := t.getRecord(t.movedCount); record.Nonce != 0 {
			t.nextUsedSlotCount += t.nextIndex.insertKey(hashKey(new(record.decodeKey())), t.movedCount, false)
		}
	}
	if t.movedCount == t.count {
		t.switchIndex(mode)
		t.usedSlotCount = t.nextUsedSlotCount
		t.nextUsedSlotCount = 0
	}
}

func (t *recordTable) clone() recordTable {
	clone := *t
	clone.accountTable = t.accountTable.clone()
	clone.freeIndexes = t.freeIndexes.clone()
	clone.deletions = t.deletions.clone()
	return clone
}
