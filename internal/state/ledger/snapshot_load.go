package ledger

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/holiman/uint256"
	"golang.org/x/sync/errgroup"
)

// A load has two steps, each on all cores. First the caller's goroutine reads and checks the frames, and hands each
// page of encoded accounts to a worker. Then the workers fill the index. The first touch of a page can take 10 ms in a
// virtual machine, far longer than decoding it, so no two workers fault on the same page. See journal/restart.md.

// maxPagesPerMapping bounds the address space that a load maps for accounts that the header announces and the file may lack.
const maxPagesPerMapping = 128

func (l *Ledger) readAccounts(frames *frameReader, accountCount uint64) error {
	if err := l.readPages(&accountReader{frames: frames, remainingCount: accountCount}, accountCount); err != nil {
		return err
	}
	if err := l.accounts.buildIndex(); err != nil {
		return fmt.Errorf("%w: %w", ErrCorruptSnapshot, err)
	}
	return nil
}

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

// readPages fills the empty table with accountCount records, and sums their balances.
func (l *Ledger) readPages(reader *accountReader, accountCount uint64) (err error) {
	var workers errgroup.Group
	var supplyMutex sync.Mutex
	buffers := make(chan []byte, getWorkerCount()+1)
	for range cap(buffers) {
		buffers <- nil
	}
	pageCount, pageLength := int((accountCount+uint64(recordsPerPage)-1)/uint64(recordsPerPage)), minRecordCount
	for uint64(pageLength) < min(accountCount, uint64(recordsPerPage)) {
		pageLength *= 2
	}
	for table := &l.accounts; uint64(table.count) < accountCount; {
		count, buffer := int(min(accountCount-uint64(table.count), uint64(recordsPerPage))), <-buffers
		if buffer == nil {
			buffer = make([]byte, count*EncodedAccountBytes)
		}
		encoded := buffer[:count*EncodedAccountBytes]
		if err = reader.fill(encoded); err != nil {
			break
		}
		pageIndex := int(table.count / recordsPerPage)
		if pageIndex == len(table.pages) {
			table.pages = append(table.pages, allocateArrays[accountRecord](min(pageCount-pageIndex, maxPagesPerMapping), pageLength)...)
		}
		page := table.pages[pageIndex]
		table.count += uint32(count)
		workers.Go(func() error {
			supply, isOverflow := decodeAccounts(encoded, page.elements[:count])
			buffers <- buffer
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

// buildIndex indexes the records of a table that has no index. The order within a probe sequence depends on the
// scheduler. Only removeNewest depends on that order, and it never removes a loaded account.
func (t *accountTable) buildIndex() error {
	slotCount := minSlotCount
	for isOverloaded(t.count, slotCount) {
		slotCount *= 2
	}
	t.index = newAccountIndex(slotCount, forThroughput)
	runInParallel(slotCount, t.index.getHugePageLength(), func(first, end int) { clear(t.index.elements[first:end]) })
	var duplicate atomic.Pointer[accountRecord]
	runInParallel(int(t.count), int(recordsPerPage), func(first, end int) {
		var hashes [prefetchCount]uint64
		for ; first < end; first += prefetchCount {
			group := hashes[:min(prefetchCount, end-first)]
			for offset := range group {
				group[offset] = hashAddress(&t.getRecord(uint32(first + offset)).address)
			}
			t.index.loadSharedSlots(group)
			for offset, hash := range group {
				if index := uint32(first + offset); !t.tryInsertShared(hash, index) {
					duplicate.Store(t.getRecord(index))
				}
			}
		}
	})
	if record := duplicate.Load(); record != nil {
		return fmt.Errorf("%w: %s", ErrDuplicateAccount, record.address)
	}
	return nil
}

// loadSharedSlots prefetches the slots of hashes while other goroutines insert.
func (x *accountIndex) loadSharedSlots(hashes []uint64) {
	for _, hash := range hashes {
		atomic.LoadUint32(&x.elements[uint32(hash)&x.getMask()])
	}
}

// tryInsertShared indexes a record while other goroutines do too. It returns false if the address is already indexed.
// Two records with one address probe the same slots, so the later insertion meets the earlier.
func (t *accountTable) tryInsertShared(hash uint64, index uint32) bool {
	mask := t.index.getMask()
	for slot, tag := splitHash(hash, mask); ; slot = (slot + 1) & mask {
		element := &t.index.elements[slot]
		if atomic.LoadUint32(element) == 0 && atomic.CompareAndSwapUint32(element, 0, tag|(index+1)) {
			return true
		}
		if value := atomic.LoadUint32(element); value&^mask == tag && t.getRecord(value&mask-1).address == t.getRecord(index).address {
			return false
		}
	}
}
