package ledger

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/holiman/uint256"
	"golang.org/x/sync/errgroup"
)

// The caller's goroutine of a load reads and checks the frames, and hands each page of encoded accounts to a worker.
// That decodes the page, and indexes it while it is in the CPU's cache and the disk reads the next ones. The first
// touch of a page can take 10 ms in a virtual machine, far longer than decoding it, so no two workers fault on the
// same page. See journal/restart.md.

// maxPagesPerMapping bounds the address space that a load maps for accounts that the header announces and the file may lack.
const maxPagesPerMapping = 128

// accountReader joins the payloads of the account frames.
type accountReader struct {
	frames *frameReader
	// remainingCount is the number of accounts in the unread frames.
	remainingCount uint64
	payload        []byte
}

func (r *accountReader) fill(buffer []byte) (err error) {
	for len(buffer) > 0 {
		if len(r.payload) == 0 {
			if r.payload, err = r.frames.readFrame(); err != nil {
				return err
			}
			count := uint64(len(r.payload) / EncodedAccountBytes)
			if count == 0 || len(r.payload)%EncodedAccountBytes != 0 || count > r.remainingCount {
				return fmt.Errorf("%w: frame of %d bytes, expected 1 to %d accounts", ErrCorruptSnapshot, len(r.payload), r.remainingCount)
			}
			r.remainingCount -= count
		}
		copied := copy(buffer, r.payload)
		buffer, r.payload = buffer[copied:], r.payload[copied:]
	}
	return nil
}

// readAccounts fills the empty table with accountCount records, and sums their balances.
func (l *Ledger) readAccounts(frames *frameReader, accountCount uint64) (err error) {
	reader := &accountReader{frames: frames, remainingCount: accountCount}
	var workers errgroup.Group
	var supplyMutex sync.Mutex
	buffers := make(chan []byte, getWorkerCount()+1)
	for range cap(buffers) {
		buffers <- nil
	}
	pageCount := int((accountCount + uint64(recordsPerPage) - 1) / uint64(recordsPerPage))
	pageLength := minRecordCount
	for uint64(pageLength) < min(accountCount, uint64(recordsPerPage)) {
		pageLength *= 2
	}
	table := &l.accounts
	// The workers read pages, so it must not move.
	table.pages = make([]array[accountRecord], pageCount)
	for pageIndex := range pageCount {
		first := table.count
		count := int(min(accountCount-uint64(first), uint64(recordsPerPage)))
		buffer := <-buffers
		if buffer == nil {
			buffer = make([]byte, count*EncodedAccountBytes)
		}
		encoded := buffer[:count*EncodedAccountBytes]
		if err = reader.fill(encoded); err != nil {
			break
		}
		if pageIndex == 0 {
			table.allocateIndex(uint32(accountCount))
		}
		if pageIndex%maxPagesPerMapping == 0 {
			mappedCount := min(pageCount-pageIndex, maxPagesPerMapping)
			copy(table.pages[pageIndex:], allocateArrays[accountRecord](mappedCount, pageLength))
		}
		table.count += uint32(count)
		workers.Go(func() error {
			defer func() { buffers <- buffer }()
			supply, isOverflow := decodeAccounts(encoded, table.pages[pageIndex].elements[:count])
			if duplicate := table.indexShared(int(first), int(first)+count, 0); duplicate != nil {
				return fmt.Errorf("%w: %w: %s", ErrCorruptSnapshot, ErrDuplicateAccount, duplicate.address)
			}
			supplyMutex.Lock()
			defer supplyMutex.Unlock()
			if _, isTotalOverflow := l.totalSupply.AddOverflow(&l.totalSupply, &supply); isOverflow || isTotalOverflow {
				return fmt.Errorf("%w: %w", ErrCorruptSnapshot, ErrSupplyOverflow)
			}
			return nil
		})
	}
	if workerErr := workers.Wait(); err == nil {
		return workerErr
	}
	return err
}

func decodeAccounts(encoded []byte, records []accountRecord) (supply uint256.Int, isOverflow bool) {
	for index := range records {
		decodeAccount((*[EncodedAccountBytes]byte)(encoded[index*EncodedAccountBytes:]), &records[index])
		if _, isOverflow := supply.AddOverflow(&supply, &records[index].Balance); isOverflow {
			return supply, true
		}
	}
	return supply, false
}

// allocateIndex gives a table that has no index an empty one for recordCount records.
func (t *accountTable) allocateIndex(recordCount uint32) {
	slotCount := minSlotCount
	for isOverloaded(recordCount, slotCount) {
		slotCount *= 2
	}
	t.index = newAccountIndex(slotCount, forThroughput)
	runInParallel(slotCount, t.index.getHugePageLength(), func(first, end int) { clear(t.index.elements[first:end]) })
}

// indexShared indexes the records from first up to end while other goroutines index others. It returns a record that
// is a duplicate, or nil. flag is 0, or recordFlag for a recordTable.
//
// The order within a probe sequence depends on the scheduler. Only removeNewest depends on that order, and it never
// removes a loaded account.
func (t *accountTable) indexShared(first, end int, flag uint32) *accountRecord {
	var hashes [prefetchCount]uint64
	for ; first < end; first += prefetchCount {
		group := hashes[:min(prefetchCount, end-first)]
		for offset := range group {
			group[offset] = t.getRecord(uint32(first + offset)).computeHash(flag)
		}
		t.index.loadSharedSlots(group)
		for offset, hash := range group {
			if index := uint32(first + offset); !t.tryInsertShared(hash, index, flag) {
				return t.getRecord(index)
			}
		}
	}
	return nil
}

// computeHash returns the hash of the address, or with recordFlag of the key.
func (a *accountRecord) computeHash(flag uint32) uint64 {
	if flag == recordFlag {
		key := a.decodeKey()
		return hashKey(&key)
	}
	return hashAddress(&a.address)
}

// loadSharedSlots prefetches the slots of hashes while other goroutines insert.
func (x *accountIndex) loadSharedSlots(hashes []uint64) {
	for _, hash := range hashes {
		atomic.LoadUint32(&x.elements[uint32(hash)&x.getMask()])
	}
}

// tryInsertShared indexes a record while other goroutines do too. It returns false if its address or key is already
// indexed. Two such records probe the same slots, so the later insertion meets the earlier.
func (t *accountTable) tryInsertShared(hash uint64, index, flag uint32) bool {
	mask := t.index.getMask()
	for slot, tag := splitHash(hash, mask); ; slot = (slot + 1) & mask {
		element := &t.index.elements[slot]
		if atomic.LoadUint32(element) == 0 && atomic.CompareAndSwapUint32(element, 0, tag|(index+1)) {
			return true
		}
		value := atomic.LoadUint32(element)
		if value&^mask != tag {
			continue
		}
		other, record := t.getRecord(value&mask-1), t.getRecord(index)
		if other.address == record.address && (flag != recordFlag || other.decodeKey() == record.decodeKey()) {
			return false
		}
	}
}
