package ledger

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"runtime"
	"sync/atomic"
)

// checksumMultiplier is 2^64 divided by the golden ratio.
const checksumMultiplier = 0x9e3779b97f4a7c15

func mixWord(checksum, word uint64) uint64 {
	high, low := bits.Mul64(checksum^word, checksumMultiplier)
	return high ^ low
}

// sumChecksums returns the sum of the checksums of accounts, or with recordFlag of the records that are not deleted.
// It detects a bug, and no forgery.
func sumChecksums(records []accountRecord, flag uint32) (sum uint64) {
	for index := range records {
		record := &records[index]
		if flag == recordFlag && record.Balance.IsZero() {
			continue
		}
		checksum := mixWord(checksumMultiplier, binary.LittleEndian.Uint64(record.address[:]))
		checksum = mixWord(checksum, binary.LittleEndian.Uint64(record.address[wordBytes:]))
		checksum = mixWord(checksum, uint64(binary.LittleEndian.Uint32(record.address[2*wordBytes:])))
		checksum = mixWord(checksum, record.Nonce)
		for _, word := range &record.Balance {
			checksum = mixWord(checksum, word)
		}
		sum += checksum
	}
	return sum
}

// CheckDeltas follows the last ApplyDelta. It reads the whole ledger on all cores, and fails unless each account and
// record is that of the ledger which wrote that delta.
func (l *Ledger) CheckDeltas() error {
	defer runtime.KeepAlive(l)
	var sum atomic.Uint64
	for flag, table := range map[uint32]*accountTable{0: &l.accounts, recordFlag: &l.records.table.accountTable} {
		runInParallel(int(table.count), int(recordsPerPage), func(first, end int) {
			sum.Add(sumChecksums(table.pages[first/int(recordsPerPage)].elements[:end-first], flag))
		})
	}
	if sum.Load() != l.deltaChecksum {
		return fmt.Errorf("%w: the state has the checksum %016x, expected %016x",
			ErrInapplicableDelta, sum.Load(), l.deltaChecksum)
	}
	return nil
}
