package ledger

import (
	"fmt"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"
)

const (
	recordsPerPage = uint32(hugePageBytes / unsafe.Sizeof(accountRecord{}))
	minRecordCount = 8
	minSlotCount   = 16
	// maxAccountCount keeps an account index below noticeSubject, and the slot count within 32 bits.
	maxAccountCount = 1 << 30

	// Growth starts at a load of 5/8. Each account creation then does one step of it, and these step
	// sizes end it before a load of 3/4.
	touchedSlotsPerStep  = 32
	movedAccountsPerStep = 16
)

// accountRecord fills one 64-byte cache line.
type accountRecord struct {
	Account
	address common.Address
	// newestUndo is described at findNewestUndo.
	newestUndo uint32
}

// accountTable holds the accounts in creation order, with a hash index. The zero value is empty.
//
// Growth never pauses the caller. Records are added a page at a time. A larger index is filled in the
// course of many account creations, while the current one stays complete and serves all lookups.
type accountTable struct {
	// pages have recordsPerPage records each, except that an only page doubles until it has that many.
	pages []array[accountRecord]
	count uint32
	index accountIndex

	// nextIndex is empty unless the index is growing. First the touchedSlotCount rises, in order to spread
	// the page faults. Then the movedCount does: nextIndex holds the accounts below it.
	nextIndex        accountIndex
	touchedSlotCount int
	movedCount       uint32

	// isShared is set if a Reader may load from pages and index. hasMoved is set when either has been replaced or
	// extended.
	isShared, hasMoved bool
}

func (t *accountTable) getRecord(index uint32) *accountRecord {
	return &t.pages[index/recordsPerPage].elements[index%recordsPerPage]
}

// setAccount sets the value of a record.
func (t *accountTable) setAccount(record *accountRecord, value *Account) {
	if t.isShared {
		record.storeShared(value)
	} else {
		record.Account = *value
	}
}

func (t *accountTable) findAccount(address *common.Address) (index uint32, exists bool) {
	return t.findHashedAccount(address, hashAddress(address))
}

func (t *accountTable) findHashedAccount(address *common.Address, hash uint64) (index uint32, exists bool) {
	if len(t.index.elements) == 0 {
		return 0, false
	}
	mask := t.index.getMask()
	slot, tag := splitHash(hash, mask)
	for ; t.index.elements[slot] != 0; slot = (slot + 1) & mask {
		value := t.index.elements[slot]
		if value&^mask == tag && isSameAddress(&t.getRecord(value&mask-1).address, address) {
			return value&mask - 1, true
		}
	}
	return 0, false
}

// createAccount adds a zero account for an address that the table lacks, and returns its index.
func (t *accountTable) createAccount(address *common.Address, mode growthMode) uint32 {
	if len(t.index.elements) == 0 {
		t.index = newAccountIndex(minSlotCount, mode)
	}
	index := t.count
	record := t.appendRecord(mode)
	if t.isShared {
		record.initializeShared(address)
	} else {
		*record = accountRecord{address: *address}
	}
	t.index.insertAccount(hashAddress(address), index, t.isShared)
	t.advanceGrowth(mode)
	return index
}

// appendRecord adds a record with undefined contents, and does not index it.
func (t *accountTable) appendRecord(mode growthMode) *accountRecord {
	switch {
	case t.count == maxAccountCount:
		panic(fmt.Errorf("the ledger is full at %d accounts", t.count))
	case len(t.pages) == 0:
		t.setPages(append(t.pages, allocateArray[accountRecord](minRecordCount, mode)))
	case t.count == uint32(len(t.pages))*recordsPerPage:
		t.pages[len(t.pages)-1].adviseHugePages()
		t.setPages(append(t.pages, allocateArray[accountRecord](int(recordsPerPage), mode)))
	case t.count < recordsPerPage && int(t.count) == len(t.pages[0].elements):
		t.setPages([]array[accountRecord]{t.pages[0].copyWithLength(2*int(t.count), mode)})
	}
	t.count++
	return t.getRecord(t.count - 1)
}

// setPages takes a slice that has changed no element of the previous one, which a Reader may hold.
func (t *accountTable) setPages(pages []array[accountRecord]) {
	t.pages = pages
	t.hasMoved = true
}

func isOverloaded(accountCount uint32, slotCount int) bool { return 8*int(accountCount) > 5*slotCount }

func (t *accountTable) advanceGrowth(mode growthMode) {
	if len(t.nextIndex.elements) == 0 {
		if !isOverloaded(t.count, len(t.index.elements)) {
			return
		}
		t.nextIndex = newAccountIndex(2*len(t.index.elements), mode)
	}
	if t.touchNextSlots() {
		return
	}
	for _, hash := range t.prefetchSlots(&t.nextIndex, t.movedCount, new([movedAccountsPerStep]uint64)[:]) {
		t.nextIndex.insertAccount(hash, t.movedCount, false)
		t.movedCount++
	}
	if t.movedCount == t.count {
		t.switchIndex(mode)
	}
}

// touchNextSlots does one step of the page faults of nextIndex, and reports false if none is left.
func (t *accountTable) touchNextSlots() bool {
	untouched := t.nextIndex.elements[t.touchedSlotCount:]
	if len(untouched) > 0 {
		untouched[0] = 0
		t.touchedSlotCount += min(touchedSlotsPerStep, len(untouched))
	}
	return len(untouched) > 0
}

// switchIndex replaces index with the complete nextIndex.
func (t *accountTable) switchIndex(mode growthMode) {
	// Unmapping many small pages is slow, so forLatency leaves it to the mapping's cleanup.
	if mode == forThroughput {
		t.index.free()
	}
	t.nextIndex.adviseHugePages()
	t.index, t.nextIndex, t.touchedSlotCount, t.movedCount = t.nextIndex, accountIndex{}, 0, 0
	t.hasMoved = true
}

func (t *accountTable) removeNewest() {
	t.count--
	hash := hashAddress(&t.getRecord(t.count).address)
	t.index.removeNewest(hash, t.count, t.isShared)
	if t.movedCount > t.count {
		t.nextIndex.removeNewest(hash, t.count, false)
		t.movedCount = t.count
	}
}

func (t *accountTable) clone() accountTable {
	clone := *t
	clone.isShared = false
	clone.index.array, clone.nextIndex.array = t.index.clone(), t.nextIndex.clone()
	if len(t.pages) > 0 {
		clone.pages = allocateArrays[accountRecord](len(t.pages), len(t.pages[0].elements))
		runInParallel(len(t.pages), 1, func(index, _ int) { copy(clone.pages[index].elements, t.pages[index].elements) })
	}
	return clone
}

func (t *accountTable) free() {
	for index := range t.pages {
		t.pages[index].free()
	}
	t.index.free()
	t.nextIndex.free()
}
