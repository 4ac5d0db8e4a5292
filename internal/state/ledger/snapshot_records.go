package ledger

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

// The records follow the notices, in frames like those of the accounts. An empty frame ends them, because their number
// at an old version is known only once they have been read.

func (r *Reader) writeRecords(frames *frameWriter, snapshot *Snapshot) error {
	if !snapshot.header.HasRecords {
		return nil
	}
	stored := make([]accountRecord, min(accountsPerFrame, snapshot.recordCount))
	for first := uint32(0); first < snapshot.recordCount; first += accountsPerFrame {
		stored = stored[:min(accountsPerFrame, snapshot.recordCount-first)]
		if !r.readRecords(stored, recordFlag, snapshot.at, func(*accountTable) (uint32, bool) { return first, true }) {
			return fmt.Errorf("%w: version %d was released at record %d of %d",
				ErrVersionUnavailable, snapshot.at, first, snapshot.recordCount)
		}
		live := slices.DeleteFunc(stored, func(record accountRecord) bool { return record.Balance.IsZero() })
		if len(live) == 0 {
			continue
		}
		if err := frames.writeAccountFrame(live); err != nil {
			return err
		}
	}
	return frames.writeAccountFrame(nil)
}

func (w *frameWriter) writeAccountFrame(records []accountRecord) error {
	return w.writeFrame(func(buffer []byte) []byte {
		for index := range records {
			buffer = AppendAccount(buffer, &records[index].address, &records[index].Account)
		}
		return buffer
	})
}

// readRecordFrames calls handleRecord for each record of a snapshot with that header.
func readRecordFrames(frames *frameReader, header *snapshotHeader, handleRecord func(*accountRecord) error) error {
	if !header.HasRecords {
		return nil
	}
	var stored accountRecord
	return frames.readSection(EncodedAccountBytes, func(payload []byte) error {
		for encoded := range slices.Chunk(payload, EncodedAccountBytes) {
			decodeAccount((*[EncodedAccountBytes]byte)(encoded), &stored)
			if err := handleRecord(&stored); err != nil {
				return err
			}
		}
		return nil
	})
}

// decodeLiveKey returns the key of a record from a file, which has no deleted one.
func (a *accountRecord) decodeLiveKey() (effects.Key, error) {
	key := a.decodeKey()
	if key.GetKind() == 0 || a.Balance.IsZero() {
		return key, fmt.Errorf("%w: the record %x has no kind, or has the value 0", ErrCorruptSnapshot, key)
	}
	return key, nil
}

// readRecords fills the empty table of records, and then indexes it on all cores.
func (l *Ledger) readRecords(frames *frameReader, header *snapshotHeader) error {
	table := &l.records.table
	if err := readRecordFrames(frames, header, l.appendLoadedRecord); err != nil || table.count == 0 {
		return err
	}
	table.allocateIndex(table.count)
	table.usedSlotCount = int(table.count)
	var duplicate atomic.Pointer[accountRecord]
	runInParallel(int(table.count), int(recordsPerPage), func(first, end int) {
		if record := table.indexShared(first, end, recordFlag); record != nil {
			duplicate.Store(record)
		}
	})
	if record := duplicate.Load(); record != nil {
		return fmt.Errorf("%w: the record %x is a duplicate", ErrCorruptSnapshot, record.decodeKey())
	}
	return nil
}

// appendLoadedRecord adds a record to the table, but not to its index.
func (l *Ledger) appendLoadedRecord(stored *accountRecord) error {
	key, err := stored.decodeLiveKey()
	if err != nil {
		return err
	}
	table := &l.records.table
	record := table.appendRecord(forThroughput)
	*record = accountRecord{Account: encodeRecord(&key, &effects.Record{}), address: stored.address, newestUndo: loadedUndo}
	l.records.indexChange(table.count-1, &stored.Account, 0)
	record.Account = stored.Account
	return nil
}
