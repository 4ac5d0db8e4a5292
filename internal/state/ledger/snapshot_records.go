package ledger

import (
	"fmt"
	"slices"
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
	for hasMore := header.HasRecords; hasMore; {
		payload, err := frames.readFrame()
		if err != nil {
			return err
		}
		if len(payload)%EncodedAccountBytes != 0 {
			return fmt.Errorf("%w: a frame of %d bytes, expected whole records", ErrCorruptSnapshot, len(payload))
		}
		var stored accountRecord
		for encoded := range slices.Chunk(payload, EncodedAccountBytes) {
			decodeAccount((*[EncodedAccountBytes]byte)(encoded), &stored)
			if err := handleRecord(&stored); err != nil {
				return err
			}
		}
		hasMore = len(payload) > 0
	}
	return nil
}

func (l *Ledger) loadRecord(stored *accountRecord) error {
	key := stored.decodeKey()
	if key.GetKind() == 0 || stored.Balance.IsZero() || l.records.table.findKey(&key) != noIndex {
		return fmt.Errorf("%w: the record %x has no kind, has the value 0, or is a duplicate", ErrCorruptSnapshot, key)
	}
	index := l.records.table.createKey(&key, forThroughput)
	l.records.indexChange(index, &stored.Account, 0)
	l.records.table.getRecord(index).Account = stored.Account
	return nil
}
