package ledger

import (
	"fmt"
	"math/bits"
	"runtime"
	"sync/atomic"
)

// checksumStep is 2^64 divided by the golden ratio. Its multiples distinguish the words of a record.
const checksumStep = 0x9e3779b97f4a7c15

// mixWords returns the XOR of the halves of a product. first and second are the words number and number+1.
func mixWords(number, first, second uint64) uint64 {
	high, low := bits.Mul64(first+number*checksumStep, second+(number+1)*checksumStep)
	return high ^ low
}

// loadChecksum returns the checksum of an account, or with recordFlag of a record, which is 0 if that is deleted. It
// detects a bug, and no forgery. Like loadShared, it may run beside the writer.
func (a *accountRecord) loadChecksum(flag uint32) uint64 {
	word1, word2 := atomic.LoadUint64(&a.Balance[0]), atomic.LoadUint64(&a.Balance[1])
	word3, word4 := atomic.LoadUint64(&a.Balance[2]), atomic.LoadUint64(&a.Balance[3])
	if flag == recordFlag && word1|word2|word3|word4 == 0 {
		return 0
	}
	address := a.getAddressWords()
	word6 := uint64(atomic.LoadUint32(&address[0])) | uint64(atomic.LoadUint32(&address[1]))<<32
	word7 := uint64(atomic.LoadUint32(&address[2])) | uint64(atomic.LoadUint32(&address[3]))<<32
	word5, word8 := atomic.LoadUint64(&a.Nonce), uint64(atomic.LoadUint32(&address[4]))
	return mixWords(9,
		mixWords(1, word1, word2)^mixWords(3, word3, word4), mixWords(5, word5, word6)^mixWords(7, word7, word8))
}

// CheckDeltas follows the last ApplyDelta. It reads the whole ledger on all cores, and fails unless each account and
// record is that of the ledger which wrote that delta.
func (l *Ledger) CheckDeltas() error {
	defer runtime.KeepAlive(l)
	var sum atomic.Uint64
	for flag, table := range map[uint32]*accountTable{0: &l.accounts, recordFlag: &l.records.table.accountTable} {
		runInParallel(int(table.count), int(recordsPerPage), func(first, end int) {
			var pageSum uint64
			page := table.pages[first/int(recordsPerPage)].elements[:end-first]
			for offset := range page {
				pageSum += page[offset].loadChecksum(flag)
			}
			sum.Add(pageSum)
		})
	}
	if sum.Load() != l.deltaChecksum {
		return fmt.Errorf("%w: the state has the checksum %016x, expected %016x",
			ErrInapplicableDelta, sum.Load(), l.deltaChecksum)
	}
	return nil
}
