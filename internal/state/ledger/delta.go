package ledger

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"runtime"
	"sort"
	"sync/atomic"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

// A delta holds the values, after one seal, of all that has changed since an earlier seal, its base. They are values
// and not differences, so a delta applies to the state after any block from its base on.
//
// The writer of the ledger keeps no list of changed accounts. The newestUndo of an account or a record is the journal
// position of its last change, also after the journal has released it, so a Reader finds the changes by a scan. That
// may find too many, which is harmless, but misses none:
//
//   - A Revert leaves the position of the previous change, or of the reverted one. Both are below revertedEnd.
//   - A Replayer writes no undo record. It stores the journal's end instead, and then advances that.
//   - A position has only 32 bits, so after each 2^32 changes an unchanged account is included once.
//
// A deleted record loses its memory to another key, so deletionLog keeps its key.
//
// A write that forgets the position would make a start load an old value. So the scan also takes a checksum of the whole
// state, which does not depend on the positions of released changes. See journal/snapshot-deltas.md.
//
// The file is deltaMagic, the format version, and the frames of a snapshot. The first holds the RLP of deltaHeader. An
// empty frame ends each of the sections after it:
//
//   - Changed accounts, by index. Each is the number of indexes skipped in its frame and the nonce, as varints, and the
//     length (1 byte) and the little-endian bytes of the balance. A frame ends with the CRC-32C of their addresses.
//   - New accounts, and then notices, as in a snapshot, from the base's counts on.
//   - The keys of deleted records.
//   - Records, as in a snapshot. A key may also be among the deleted ones.
//   - The state checksum (8 bytes): the sum, modulo 2^64, of loadChecksum over all accounts and records.
//
// A reader refuses a delta that numbers an account differently, or that changes the total supply.

const (
	// DeltaFormatVersion is the version of the format above.
	DeltaFormatVersion = 1
	deltaMagic         = "ZNZBDLTA"
	// deltaSectionCount counts the changed accounts, the new accounts, the notices, the deleted keys, the records and the
	// checksum of the state.
	deltaSectionCount = 6
	// loadedUndo is the newestUndo of a loaded account or record: the position before version 0.
	loadedUndo = math.MaxUint32
	wordBytes  = 8
	// scanLength bounds the accounts of one read of a scan, so that they stay in the CPU's cache.
	scanLength = 512
	// minLoggedDeletionCount is the capacity of the deletionLog of an empty table.
	minLoggedDeletionCount = 64
)

// deltaBase describes the state from which a delta starts.
type deltaBase struct {
	Block, AccountCount, NoticeCount uint64
}

type deltaHeader struct {
	Base deltaBase
	// ReplacesRecords says that the delta has all records, and no deleted keys.
	ReplacesRecords bool
	Target          snapshotHeader
}

// Delta describes a delta that has been written. It is immutable, and keeps no table of its ledger in memory.
type Delta struct {
	// BaseBlock and Block are the first and the last block to whose state the delta refers.
	BaseBlock, Block uint64
	// origin identifies the ledger. end and endVersion are the base of its next delta.
	origin     *deltaBase
	end        deltaBase
	endVersion Version
}

// deletionLog holds the keys of the newest deletions of records, in the order of their versions.
type deletionLog struct {
	chunkList[loggedDeletion]
	// droppedVersion bounds the versions of the deletions that the log no longer has.
	droppedVersion Version
}

type loggedDeletion struct {
	key effects.Key
	// version is the lowest one without the record.
	version Version
}

// addKey keeps at most half as many keys as the table has records. Beyond that, all records are about as small.
func (d *deletionLog) addKey(key *effects.Key, version Version, recordCount uint32) {
	*d.appendElement() = loggedDeletion{key: *key, version: version}
	if d.end-d.start > uint64(minLoggedDeletionCount+recordCount/2) {
		d.droppedVersion = max(d.droppedVersion, d.getElement(d.start).version)
		d.dropBefore(d.start + 1)
	}
}

// findFirstAfter returns the position of the first deletion with a greater version, or the end.
func (d *deletionLog) findFirstAfter(version Version) uint64 {
	return d.start + uint64(sort.Search(int(d.end-d.start), func(offset int) bool {
		return d.getElement(d.start+uint64(offset)).version > version
	}))
}

// revertTo changes no memory that a Snapshot refers to.
func (d *deletionLog) revertTo(version Version) {
	if position := d.findFirstAfter(version); position < d.end {
		d.truncateCopyAt(position)
	}
}

// WriteDelta writes the changes from the end of previous to snapshot, under the conditions of WriteSnapshot. If
// previous is nil or of another ledger, the base is the state with which this ledger was loaded. The writer must never
// have reverted below the base, but may have released it.
func (r *Reader) WriteDelta(writer io.Writer, snapshot *Snapshot, previous *Delta) (*Delta, error) {
	if previous == nil || previous.origin != snapshot.origin {
		previous = &Delta{end: *snapshot.origin}
	}
	target := snapshot.header
	target.GenesisHash = snapshot.genesis.ComputeHash()
	if snapshot.at < previous.endVersion {
		return nil, fmt.Errorf("write delta: version %d precedes its base %d", snapshot.at, previous.endVersion)
	}
	encoder := deltaWriter{
		reader: r, snapshot: snapshot, since: previous.endVersion,
		frames: frameWriter{writer: r.newChunkSupplier(writer, snapshot)},
		header: deltaHeader{
			Base:            previous.end,
			ReplacesRecords: snapshot.deletions.droppedVersion > previous.endVersion,
			Target:          target,
		},
	}
	if err := encoder.writeAll(); err != nil {
		return nil, fmt.Errorf("write delta: %w", err)
	}
	return &Delta{
		BaseBlock: previous.end.Block, Block: target.Seal.Block, origin: snapshot.origin, endVersion: snapshot.at,
		end: deltaBase{Block: target.Seal.Block, AccountCount: target.AccountCount, NoticeCount: target.NoticeCount},
	}, nil
}

type deltaWriter struct {
	reader   *Reader
	snapshot *Snapshot
	header   deltaHeader
	since    Version
	frames   frameWriter
	// payload is the part of the next frame so far.
	payload []byte
	// stateChecksum is the sum of loadChecksum over the scans so far.
	stateChecksum uint64
}

func (w *deltaWriter) writeAll() error {
	if _, err := w.frames.writer.Write(binary.LittleEndian.AppendUint32([]byte(deltaMagic), DeltaFormatVersion)); err != nil {
		return err
	}
	w.payload = chain.MustEncodeRLP(&w.header)
	if err := w.flushPayload(); err != nil {
		return err
	}
	for _, writeSection := range [deltaSectionCount]func() error{
		w.writeChangedAccounts,
		func() error { return w.reader.writeAccounts(&w.frames, w.snapshot, uint32(w.header.Base.AccountCount)) },
		func() error { return w.snapshot.writeNotices(&w.frames, w.header.Base.NoticeCount) },
		w.writeDeletedKeys,
		w.writeChangedRecords,
		w.writeStateChecksum,
	} {
		if err := writeSection(); err != nil {
			return err
		}
		if err := w.frames.writeAccountFrame(nil); err != nil {
			return err
		}
	}
	return nil
}

// flushPayload writes no empty frame, which would end the section.
func (w *deltaWriter) flushPayload() error {
	payload := w.payload
	if len(payload) == 0 {
		return nil
	}
	w.payload = payload[:0]
	return w.frames.writeFrame(func(buffer []byte) []byte { return append(buffer, payload...) })
}

// writeChangedAccounts names accounts by index. A frame ends with the checksum of their addresses, with which a load
// makes sure that it numbers them alike.
func (w *deltaWriter) writeChangedAccounts() error {
	var addresses []byte
	var nextIndex uint32
	flushFrame := func() error {
		if len(addresses) > 0 {
			w.payload = binary.LittleEndian.AppendUint32(w.payload, crc32.Checksum(addresses, checksumTable))
		}
		addresses, nextIndex = addresses[:0], 0
		return w.flushPayload()
	}
	err := w.scanTable(0, uint32(w.header.Target.AccountCount), false, func(changed []indexedRecord) error {
		for offset := range changed {
			record := &changed[offset]
			if uint64(record.index) >= w.header.Base.AccountCount {
				break
			}
			w.payload = appendCompactAccount(w.payload, record.index-nextIndex, &record.Account)
			addresses = append(addresses, record.address[:]...)
			nextIndex = record.index + 1
		}
		if len(w.payload) < framePayloadBytes {
			return nil
		}
		return flushFrame()
	})
	if err != nil {
		return err
	}
	return flushFrame()
}

// appendCompactAccount appends two varints, and the length and the little-endian bytes of the balance.
func appendCompactAccount(buffer []byte, skippedCount uint32, account *Account) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(skippedCount))
	buffer = binary.AppendUvarint(buffer, account.Nonce)
	byteCount := account.Balance.ByteLen()
	buffer = append(buffer, byte(byteCount))
	end := len(buffer) + byteCount
	for _, word := range account.Balance[:(byteCount+wordBytes-1)/wordBytes] {
		buffer = binary.LittleEndian.AppendUint64(buffer, word)
	}
	return buffer[:end]
}

func (w *deltaWriter) writeDeletedKeys() error {
	if w.header.ReplacesRecords {
		return nil
	}
	log := &w.snapshot.deletions
	for position, end := log.findFirstAfter(w.since), log.findFirstAfter(w.snapshot.at); position < end; position++ {
		w.payload = append(w.payload, log.getElement(position).key[:]...)
		if len(w.payload) >= framePayloadBytes {
			if err := w.flushPayload(); err != nil {
				return err
			}
		}
	}
	return w.flushPayload()
}

func (w *deltaWriter) writeChangedRecords() error {
	err := w.scanTable(recordFlag, w.snapshot.recordCount, w.header.ReplacesRecords, func(changed []indexedRecord) error {
		for offset := range changed {
			if record := &changed[offset]; !record.Balance.IsZero() {
				w.payload = AppendAccount(w.payload, &record.address, &record.Account)
			}
		}
		if len(w.payload) < framePayloadBytes {
			return nil
		}
		return w.flushPayload()
	})
	if err != nil {
		return err
	}
	return w.flushPayload()
}

// writeStateChecksum follows both scans.
func (w *deltaWriter) writeStateChecksum() error {
	w.payload = binary.LittleEndian.AppendUint64(w.payload, w.stateChecksum)
	return w.flushPayload()
}

type indexedRecord struct {
	accountRecord
	index uint32
}

// scanTable adds the first count accounts or records to stateChecksum. It passes on, in order, those that may have
// changed since the base, or all if includesAll is set.
func (w *deltaWriter) scanTable(flag, count uint32, includesAll bool, handleChanged func([]indexedRecord) error) error {
	scan := &tableScan{reader: w.reader, flag: flag, since: w.since, at: w.snapshot.at, includesAll: includesAll}
	for first := uint32(0); first < count; first += scanLength {
		checksum, isReadable := scan.readRange(first, min(scanLength, count-first))
		if !isReadable {
			return fmt.Errorf("%w: version %d was released at index %d of %d",
				ErrVersionUnavailable, w.snapshot.at, first, count)
		}
		w.stateChecksum += checksum
		if err := handleChanged(scan.changed); err != nil {
			return err
		}
	}
	return nil
}

// tableScan has the arguments and the buffers of one scanTable.
type tableScan struct {
	reader      *Reader
	flag        uint32
	since, at   Version
	includesAll bool
	positions   [scanLength]uint32
	checksums   [scanLength]uint64
	changed     []indexedRecord
}

// readRange sets changed, and returns the sum of the checksums of count accounts from first on, which lie in one page.
// Unlike Reader.readRecords, it copies only those that may have changed.
func (s *tableScan) readRange(first, count uint32) (sum uint64, isReadable bool) {
	s.reader.activeCount.Add(1)
	defer s.reader.activeCount.Add(-1)
	for ; ; runtime.Gosched() {
		tables := s.reader.tables.Load()
		if tables == nil {
			continue
		}
		sum = s.loadRange(tables, first, count)
		journal, isCurrent := s.reader.loadJournal(tables)
		if !isCurrent {
			continue
		}
		if !journal.containsVersion(s.at) {
			return 0, false
		}
		for offset := range s.changed {
			record := &s.changed[offset]
			journal.restoreRecord(record.index|s.flag, &record.accountRecord, s.at)
			sum += record.loadChecksum(s.flag)
		}
		return sum, true
	}
}

// loadRange copies the records that may have changed, and returns the sum of the checksums of the others.
func (s *tableScan) loadRange(tables *sharedTables, first, count uint32) (sum uint64) {
	stored := tables.getTable(s.flag).pages[first/recordsPerPage].elements[first%recordsPerPage:][:count]
	for offset := range stored {
		// As Reader explains, the position is loaded after the value.
		s.checksums[offset] = stored[offset].loadChecksum(s.flag)
		s.positions[offset] = atomic.LoadUint32(&stored[offset].newestUndo)
	}
	// The end is loaded after the positions, so it exceeds each of them.
	positionCount := max(tables.journalEnd.Load(), tables.revertedEnd) - uint64(s.since)
	s.changed = s.changed[:0]
	for offset, position := range s.positions[:count] {
		if !s.includesAll && uint64(position-uint32(s.since)) >= positionCount {
			sum += s.checksums[offset]
			continue
		}
		s.changed = append(s.changed, indexedRecord{index: first + uint32(offset)})
		stored[offset].loadShared(&s.changed[len(s.changed)-1].accountRecord)
	}
	return sum
}
