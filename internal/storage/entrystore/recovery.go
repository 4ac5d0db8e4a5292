package entrystore

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// Contents is what Open found on the disk.
type Contents struct {
	// Entries are in write order. They may include entries below the argument of an earlier Trim.
	Entries []*chain.Entry
	// State is the newest state, or nil if none was written.
	State []byte
	// IsDamaged reports that an acknowledged write may be missing. Entries and State hold what is
	// readable. Open keeps reporting the damage until a Write has succeeded.
	IsDamaged bool
	// ReadFailure is the error of a failed read, or nil. Pages that may be intact then count as missing.
	ReadFailure error
	// IsPartial reports that Entries are only the newest. See LazyLoading.
	IsPartial bool
}

// recovery accumulates the segments of a store, in order.
type recovery struct {
	contents Contents
	segments []*segment
	// newest is the last whole record, and tailIndex is the index of its segment.
	newest    recordHeader
	tailIndex int
	// consecutiveFrom is the first record of the run without a gap that ends at newest.
	consecutiveFrom uint64
	// greatestNumber also counts the records of which only the header is readable.
	greatestNumber uint64
}

const (
	// readAheadCount is the number of segments that are read at once.
	readAheadCount = 3
	wholeFile      = math.MaxInt
)

// readSegments adds the segments with those numbers to recovered, in order, while it reads the next ones.
func (s *Store) readSegments(recovered *recovery, numbers []uint64) error {
	var reads [readAheadCount]struct {
		sync.WaitGroup
		data segmentData
		err  error
	}
	startRead := func(index int) {
		if read := &reads[index%readAheadCount]; index < len(numbers) {
			read.Go(func() {
				read.data, read.err = s.readSegmentFile(numbers[index], read.data.bytes, wholeFile, nil)
			})
		}
	}
	for index := range reads {
		startRead(index)
		defer reads[index].Wait()
	}
	for index, number := range numbers {
		read := &reads[index%readAheadCount]
		if read.Wait(); read.err != nil {
			return read.err
		}
		if err := recovered.addSegment(read.data, number); err != nil {
			return err
		}
		startRead(index + readAheadCount)
	}
	return nil
}

// addSegment is parseSegment for a file that may have unreadable pages. Such a segment is never written again, and
// from the newest record on it is damage, because those pages may hold an acknowledged record.
func (r *recovery) addSegment(data segmentData, number uint64) error {
	err := r.parseSegment(data.bytes, number)
	if err == nil && data.failure != nil {
		added := r.segments[len(r.segments)-1]
		added.isIntact, added.hasUnreadPages = false, true
		r.contents.ReadFailure = data.failure
	}
	return err
}

// parseSegment tries every page that no whole record covers, so it finds the records after a corrupt one.
func (r *recovery) parseSegment(data []byte, number uint64) error {
	header, isValid := decodeSegmentHeader(data)
	if isValid && header.version > FormatVersion {
		return fmt.Errorf("%w: segment %d has version %d, this program reads version %d", ErrNewerFormat, number, header.version, FormatVersion)
	}
	current := &segment{
		number: number, salt: header.salt, size: int64(header.size), end: diskio.PageBytes,
		isIntact: isValid && header.number == number && uint64(len(data)) >= header.size,
	}
	r.segments = append(r.segments, current)
	for offset := diskio.PageBytes; offset < len(data); offset += diskio.PageBytes {
		record, isRecord := decodeRecordHeader(data[offset:])
		if !isValid && offset == diskio.PageBytes {
			current.salt = record.salt
		}
		if !isRecord || record.salt != current.salt || record.segment != number {
			continue
		}
		r.greatestNumber = max(r.greatestNumber, record.number)
		if r.addRecord(&record, data[offset+recordHeaderBytes:], current) {
			current.end = int64(offset + diskio.RoundUpToPage(recordHeaderBytes+int(record.payloadBytes)))
			offset = int(current.end) - diskio.PageBytes
		}
	}
	return nil
}

// addRecord reports whether the record is whole. remainder starts at its payload.
func (r *recovery) addRecord(record *recordHeader, remainder []byte, current *segment) bool {
	if uint64(record.payloadBytes) > uint64(len(remainder)) {
		return false
	}
	payload := remainder[:record.payloadBytes]
	if diskio.ComputeChecksum(payload) != record.payloadChecksum {
		return false
	}
	state, entries, err := decodePayload(payload)
	if err != nil {
		return false
	}
	// A record that met a full disk is written again, possibly to the next segment.
	if record.number > r.newest.number {
		if record.number != r.newest.number+1 || r.consecutiveFrom == 0 {
			r.consecutiveFrom = record.number
		}
		r.contents.Entries = append(r.contents.Entries, entries...)
	}
	if record.number >= r.newest.number {
		r.contents.State, r.newest = state, *record
	}
	r.tailIndex = len(r.segments) - 1
	current.addRecord(record.number, entries)
	return true
}

// prepend adds the segments that precede those of r, which has a record.
func (r *recovery) prepend(older *recovery) {
	r.contents.Entries = append(older.contents.Entries, r.contents.Entries...)
	r.contents.ReadFailure = cmp.Or(r.contents.ReadFailure, older.contents.ReadFailure)
	r.segments, r.tailIndex = slices.Concat(older.segments, r.segments), r.tailIndex+len(older.segments)
	if older.newest.number != 0 && older.newest.number+1 >= r.consecutiveFrom {
		r.consecutiveFrom = min(r.consecutiveFrom, older.consecutiveFrom)
	}
}

// describeDamage returns the evidence that an acknowledged record may be missing, or "" if there is none.
func (r *recovery) describeDamage() string { return cmp.Or(r.describeGap(), r.describeTailDamage()) }

// describeGap is the part of describeDamage that concerns the records before the newest.
func (r *recovery) describeGap() string {
	if r.newest.number != 0 && r.newest.firstRequired < r.consecutiveFrom {
		return fmt.Sprintf("record %d is missing or corrupt", r.consecutiveFrom-1)
	}
	return ""
}

// describeTailDamage is the part of describeDamage that concerns the records after the newest.
func (r *recovery) describeTailDamage() string {
	hasRecords := r.newest.number != 0
	switch {
	case r.greatestNumber > r.newest.number+1:
		return fmt.Sprintf("record %d is missing or corrupt", r.newest.number+1)
	case hasRecords && r.tailIndex == len(r.segments)-1:
		return fmt.Sprintf("segment %d is missing", r.segments[r.tailIndex].number+1)
	}
	expectedNumber := uint64(1)
	if hasRecords {
		expectedNumber = r.segments[r.tailIndex].number
	}
	for _, current := range r.segments[r.tailIndex:] {
		if current.number != expectedNumber || !current.isIntact {
			return fmt.Sprintf("segment %d is missing, truncated, unreadable or has a corrupt header", expectedNumber)
		}
		expectedNumber++
	}
	return ""
}
