// Package entrystore is the write-ahead store of producers and brokers: entries, and a small state.
//
// The store is a run of numbered segment files. A record is one direct write and one fdatasync into
// pages that the file system has already allocated and written; a growing file would make every sync
// wait for the file system's journal. A background goroutine prepares spare segments from zeros or
// from trimmed segments, and at a high write rate only allocates them.
// If no spare is ready, the writer extends its segment instead of waiting.
//
// Invariants:
//   - A record starts on a new page, and only after the previous record is durable. So a torn write
//     damages only itself, and a readable record proves that all earlier ones were acknowledged.
//   - Every record repeats the current state.
//   - A segment gets its first record only after its successor exists, so the loss of the newest
//     segments is visible.
//   - A segment is recycled only after a durable record has declared that it is not required, so the
//     loss of the oldest segments is visible. On a full disk that record comes just after the
//     recycling, and a crash between the two is reported as damage.
package entrystore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	// DefaultSegmentBytes is the default of Options.SegmentBytes.
	DefaultSegmentBytes = 16 << 20
	// maxRecordEntryBytes is the size at which a Write continues in another record.
	maxRecordEntryBytes = 2 << 20
	// maxRecordsPerSegment exceeds the number of pages of any segment.
	maxRecordsPerSegment = 1 << 32
)

// ErrClosed reports a Write that Close interrupted or preceded.
var ErrClosed = errors.New("entry store is closed")

// Options configures a Store. The zero value is valid.
type Options struct {
	// SegmentBytes is the size of a segment file. It is rounded up to a multiple of 4 KiB.
	SegmentBytes int64
	// Logger defaults to slog.Default.
	Logger *slog.Logger
	// Lazy, if it is not nil, lets Open return before the older segments are read.
	Lazy *LazyLoading
	// FailsIfFull makes a Write fail on a full disk instead of waiting.
	FailsIfFull bool
	// CanSkipUnreadable is called when a read of Open has failed, before anything is changed. Open reads the store
	// again while it returns false, and fails with its error. If it is nil, Open skips the unreadable pages at once.
	CanSkipUnreadable func(failure error) (bool, error)

	openFile func(path string) (segmentFile, error)
	// wrapReader lets tests fail the reads of a segment.
	wrapReader func(number uint64, file segmentReader) segmentReader
}

// Store is an open entry store.
type Store struct {
	directory string
	options   Options
	// ctx ends at Close and at the first permanent error, which is its cause.
	ctx       context.Context
	cancel    context.CancelCauseFunc
	trimBelow atomic.Uint64
	// isWriteRateHigh is set if the last segment was filled at minUnzeroedBytesPerSecond or more.
	isWriteRateHigh atomic.Bool
	// loaded is nil until a lazyLoader has read the older segments.
	loaded atomic.Pointer[[]*segment]

	// The maintenance goroutine owns nextSegment and zeros.
	maintenance sync.WaitGroup
	wakeUp      chan struct{}
	nextSegment uint64
	zeros       []byte

	// writer is locked for a whole Write.
	writer struct {
		sync.Mutex
		// completed are the segments before current that are still required, oldest first.
		completed []*segment
		current   *segment
		// advancedAt is when the writer moved to current.
		advancedAt    time.Time
		nextRecord    uint64
		firstRequired uint64
		state         []byte
		buffer        []byte
		// isLoading is set while completed lacks the segments that Open left unread.
		isLoading bool
	}

	// mu is never held during I/O.
	mu struct {
		sync.Mutex
		spares  []*segment
		trimmed []*segment
	}
}

// Open reads the store in directory, which it creates if it is missing. The caller must make sure that
// no other process uses the directory.
func Open(directory string, options Options) (*Store, *Contents, error) {
	if options.SegmentBytes <= 0 {
		options.SegmentBytes = DefaultSegmentBytes
	}
	options.SegmentBytes = int64(diskio.RoundUpToPage(int(options.SegmentBytes)))
	if options.Logger == nil {
		options.Logger = slog.Default()
	}
	if options.openFile == nil {
		options.openFile = openDirectFile
	}
	store := &Store{directory: directory, options: options, wakeUp: make(chan struct{}, 1), zeros: diskio.AllocateAligned(zeroChunkBytes)}
	store.ctx, store.cancel = context.WithCancelCause(context.Background())
	contents, loader, err := store.load()
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("open entry store %s: %w", directory, err), store.Close())
	}
	if loader != nil {
		store.maintenance.Go(loader.run)
	} else {
		store.maintenance.Go(store.maintainSegments)
	}
	store.wakeMaintenance()
	return store, contents, nil
}

// listSegments returns the numbers of the segments in ascending order, and sets nextSegment.
func (s *Store) listSegments() (numbers []uint64, err error) {
	names, err := diskio.PrepareDirectory(s.directory)
	s.nextSegment = 1
	for _, name := range names {
		if number, isSegment := parseSegmentName(name); isSegment {
			numbers, s.nextSegment = append(numbers, number), number+1
		}
	}
	return numbers, err
}

func parseSegmentName(name string) (number uint64, isSegment bool) {
	_, err := fmt.Sscanf(name, segmentNameFormat, &number)
	return number, err == nil && name == fmt.Sprintf(segmentNameFormat, number)
}

// load returns a loader if it leaves segments unread.
func (s *Store) load() (contents *Contents, loader *lazyLoader, err error) {
	var recovered *recovery
	for isAccepted := false; !isAccepted; {
		if recovered, loader, err = s.readStore(); err != nil {
			return nil, nil, err
		}
		failure := recovered.contents.ReadFailure
		if failure == nil || s.options.CanSkipUnreadable == nil {
			break
		}
		if isAccepted, err = s.options.CanSkipUnreadable(failure); err != nil {
			return nil, nil, err
		}
	}
	recovered.contents.IsPartial, s.writer.isLoading = loader != nil, loader != nil
	contents, err = s.prepareWriter(recovered)
	return contents, loader, err
}

// readStore changes no segment.
func (s *Store) readStore() (recovered *recovery, loader *lazyLoader, _ error) {
	numbers, err := s.listSegments()
	if err == nil && s.options.Lazy != nil {
		recovered, loader, err = s.readNewest(numbers)
	}
	if err == nil && recovered == nil {
		recovered = new(recovery)
		err = s.readSegments(recovered, numbers)
	}
	return recovered, loader, err
}

func (s *Store) logDamage(evidence string) {
	s.options.Logger.Error("entry store is damaged", "directory", s.directory, "evidence", evidence)
}

func (s *Store) prepareWriter(recovered *recovery) (*Contents, error) {
	if recovered.newest.number != 0 {
		// The previous process may have ended between the write of its last record and the sync.
		if err := diskio.SyncPath(s.getSegmentPath(recovered.segments[recovered.tailIndex].number)); err != nil {
			return nil, err
		}
	}
	contents := recovered.contents
	s.writer.state = append([]byte(nil), contents.State...)
	if damage := recovered.describeDamage(); damage != "" && !contents.IsPartial {
		s.logDamage(damage)
		contents.IsDamaged = true
		// The gap in the segment numbers keeps the evidence until a record follows it.
		s.nextSegment++
		s.writer.completed, s.writer.nextRecord = recovered.segments, recovered.greatestNumber+1
		if contents.ReadFailure != nil {
			// A start that can read the hidden records would take a new one with the same number for a repetition.
			s.writer.nextRecord = max(s.writer.nextRecord, s.nextSegment*maxRecordsPerSegment)
		}
	} else if err := s.resume(recovered); err != nil {
		return nil, err
	}
	// A store without space still opens. Its first Write then waits for the maintenance goroutine.
	for s.writer.current == nil && !s.advanceSegment() {
		if err := s.addSpare(nil, 0); diskio.IsDiskFull(err) {
			break
		} else if err != nil {
			return nil, err
		}
	}
	return &contents, nil
}

// resume continues an undamaged store after its newest record, over a torn record if there is one.
func (s *Store) resume(recovered *recovery) error {
	s.writer.nextRecord, s.writer.firstRequired = recovered.newest.number+1, max(recovered.newest.firstRequired, 1)
	s.writer.completed = recovered.segments[:recovered.tailIndex:recovered.tailIndex]
	for _, spare := range recovered.segments[recovered.tailIndex:] {
		if err := s.openSpare(spare); err != nil {
			return err
		}
	}
	return nil
}

// Write stores entries and, unless it is nil, state. They are durable when it returns. After a crash,
// state is recovered only together with entries and all earlier writes. On a full disk Write blocks
// until there is space or Close is called. Every error is permanent.
func (s *Store) Write(entries []*chain.Entry, state []byte) error {
	s.writer.Lock()
	defer s.writer.Unlock()
	firstRecord := s.writer.nextRecord
	for s.ctx.Err() == nil {
		count, entryBytes := 0, 0
		for ; count < len(entries) && entryBytes < maxRecordEntryBytes; count++ {
			entryBytes += lengthBytes + len(entries[count].Encoded)
		}
		isLast := count == len(entries)
		if isLast && state != nil {
			s.writer.state = append(s.writer.state[:0], state...)
		}
		if isLast && s.writer.firstRequired == 0 {
			s.writer.firstRequired = firstRecord
		}
		if err := s.writeRecord(entries[:count], entryBytes); err != nil {
			s.cancel(fmt.Errorf("write to entry store %s: %w", s.directory, err))
		} else if isLast {
			return nil
		}
		entries = entries[count:]
	}
	return context.Cause(s.ctx)
}

func (s *Store) writeRecord(entries []*chain.Entry, entryBytes int) error {
	writer := &s.writer
	recordBytes := diskio.RoundUpToPage(recordHeaderBytes + lengthBytes + len(writer.state) + entryBytes)
	if len(writer.buffer) < recordBytes {
		writer.buffer = diskio.AllocateAligned(recordBytes + recordBytes/4)
	}
	record := writer.buffer[:recordBytes]
	payload := appendField(record[recordHeaderBytes:recordHeaderBytes], writer.state)
	for _, entry := range entries {
		payload = appendField(payload, entry.Encoded)
	}
	clear(record[recordHeaderBytes+len(payload):])

	header := recordHeader{number: writer.nextRecord, payloadBytes: uint32(len(payload)), payloadChecksum: diskio.ComputeChecksum(payload)}
	ctx := s.ctx
	if s.options.FailsIfFull {
		ctx = diskio.WithoutRetry(ctx)
	}
	err := diskio.RetryWhileFull(ctx, s.options.Logger, func() error {
		s.adoptLoadedSegments()
		trimCount := s.countTrimmable()
		for _, trimmed := range writer.completed[:trimCount] {
			writer.firstRequired = max(writer.firstRequired, trimmed.lastRecord+1)
		}
		header.firstRequired = writer.firstRequired
		err := s.appendRecord(&header, record)
		// On a full disk the trimmed segments may be the only space there will ever be.
		if trimCount > 0 && (err == nil || diskio.IsDiskFull(err)) {
			s.releaseSegments(trimCount)
		}
		return err
	})
	if err != nil {
		return err
	}
	writer.current.end += int64(recordBytes)
	writer.current.addRecord(header.number, entries)
	writer.nextRecord++
	return nil
}

// releaseSegments hands the oldest count segments to the maintenance goroutine.
func (s *Store) releaseSegments(count int) {
	s.mu.Lock()
	s.mu.trimmed = append(s.mu.trimmed, s.writer.completed[:count]...)
	s.mu.Unlock()
	s.writer.completed = s.writer.completed[count:]
	s.wakeMaintenance()
}

// countTrimmable returns the number of oldest segments that Trim has released. A store that is still
// marked as damaged, or is loading, releases none. The blocks of an unread page are unknown, so its segment is released
// only together with a later one.
func (s *Store) countTrimmable() (count int) {
	if s.writer.firstRequired == 0 || s.writer.isLoading {
		return 0
	}
	belowBlock, isAfterUnreadPage := s.trimBelow.Load(), false
	for index, completed := range s.writer.completed {
		if completed.greatestBlock >= belowBlock {
			break
		}
		isAfterUnreadPage = completed.hasUnreadPages || isAfterUnreadPage && completed.greatestBlock == 0
		if !isAfterUnreadPage {
			count = index + 1
		}
	}
	return count
}

func (s *Store) appendRecord(header *recordHeader, record []byte) error {
	if current := s.writer.current; current == nil || current.lastRecord != 0 && current.end+int64(len(record)) > current.size {
		s.advanceSegment()
	}
	current := s.writer.current
	if current == nil {
		return fmt.Errorf("no segment is prepared: %w", syscall.ENOSPC)
	}
	header.salt, header.segment = current.salt, current.number
	header.encode(record)
	return current.file.WriteDurably(record, current.end)
}

// advanceSegment moves the writer to the next spare, if that spare has a successor.
func (s *Store) advanceSegment() bool {
	s.mu.Lock()
	if len(s.mu.spares) < 2 {
		s.mu.Unlock()
		return false
	}
	next := s.mu.spares[0]
	s.mu.spares = s.mu.spares[1:]
	s.mu.Unlock()
	if previous := s.writer.current; previous != nil {
		_ = previous.file.Close() // Every record in it is already durable.
		s.writer.completed = append(s.writer.completed, previous)
		bytesPerSecond := float64(previous.end) / time.Since(s.writer.advancedAt).Seconds()
		s.isWriteRateHigh.Store(bytesPerSecond >= minUnzeroedBytesPerSecond)
	}
	s.writer.advancedAt = time.Now()
	s.writer.current = next
	s.wakeMaintenance()
	return true
}

func (s *Store) wakeMaintenance() {
	select {
	case s.wakeUp <- struct{}{}:
	default:
	}
}

// Trim lets the store recycle its oldest segments whose entries all have Block < belowBlock. It does
// not block, and takes effect with the next Write.
func (s *Store) Trim(belowBlock uint64) { s.trimBelow.Store(belowBlock) }

// Close interrupts a Write that waits for space, and closes the files.
func (s *Store) Close() error {
	s.cancel(ErrClosed)
	s.maintenance.Wait()
	s.writer.Lock()
	defer s.writer.Unlock()
	var err error
	for _, open := range append(s.mu.spares, s.writer.current) {
		if open != nil {
			err = errors.Join(err, open.file.Close())
		}
	}
	s.mu.spares, s.writer.current = nil, nil
	return err
}
