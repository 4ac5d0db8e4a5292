package entrystore

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/time/rate"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// lazyBytesPerSecond paces the background reads, which share the disk with the store's own writes.
const lazyBytesPerSecond = 64 << 20

// LazyLoading makes the time of Open independent of the size of the store. Open reads the segment in use, its
// successor, and as many earlier segments as IsSufficient requires. It falls back to reading everything if those
// show a damaged or missing end. All other segments get the same checks in the background.
//
// Damage that the background finds is only logged, so this suits only an owner that recovers at every start.
type LazyLoading struct {
	// IsSufficient reports whether the owner can start with the newest state and these newest entries.
	IsSufficient func(entries []*chain.Entry, state []byte) bool
	// HandleEntries receives the entries that Open left out, oldest first, on another goroutine. It is called
	// only if Contents.IsPartial is set. Close or an error may prevent the call with isLast.
	HandleEntries func(entries []*chain.Entry, isLast bool)
	// HandleSalvaged receives, on that goroutine, the entries of a segment that follows lost records. The store
	// deletes that segment, so they are stored only if the owner writes them again.
	HandleSalvaged func(entries []*chain.Entry)
}

// lazyLoader holds the numbers of the segments that Open left unread.
//
// Until a spare is checked the writer does not get it, and until the older segments are read none is recycled.
type lazyLoader struct {
	store         *Store
	older, spares []uint64
	// newest is what Open read, without the entries.
	newest  recovery
	limiter *rate.Limiter
	buffer  []byte
}

// readNewest reads the end of the store that has those segments. It returns nil if Open must read all of them.
func (s *Store) readNewest(numbers []uint64) (*recovery, *lazyLoader, error) {
	tail, err := s.findTail(numbers)
	if err != nil || tail < 0 || tail == len(numbers)-1 || numbers[len(numbers)-1]-numbers[tail] != uint64(len(numbers)-1-tail) {
		return nil, nil, err
	}
	recovered := new(recovery)
	if err := s.readSegments(recovered, numbers[tail:tail+2]); err != nil {
		return nil, nil, err
	}
	if recovered.newest.firstRequired == 0 || recovered.describeTailDamage() != "" {
		return nil, nil, nil
	}
	first := tail
	for ; first > 0 && !s.options.Lazy.IsSufficient(recovered.contents.Entries, recovered.contents.State); first-- {
		var older recovery
		if err := s.readSegments(&older, numbers[first-1:first]); err != nil {
			return nil, nil, err
		}
		recovered.prepend(&older)
	}
	loader := &lazyLoader{
		store: s, older: numbers[:first], spares: numbers[tail+2:], limiter: diskio.NewByteLimiter(lazyBytesPerSecond),
		newest: recovery{newest: recovered.newest, consecutiveFrom: recovered.consecutiveFrom},
	}
	return recovered, loader, nil
}

// findTail returns the index of the last segment that starts with the header of a record, or -1 if it cannot tell.
func (s *Store) findTail(numbers []uint64) (int, error) {
	for index, number := range slices.Backward(numbers) {
		data, err := s.readSegmentFile(number, nil, 2*diskio.PageBytes, nil)
		if err != nil || data.failure != nil {
			return -1, err
		}
		var start recovery
		if err := start.parseSegment(data.bytes, number); err != nil || start.greatestNumber != 0 {
			return index, err
		}
	}
	return -1, nil
}

// run checks the spares, and then reads the older segments beside the maintenance of the store.
func (l *lazyLoader) run() {
	s := l.store
	err := l.checkSpares()
	if err == nil {
		s.maintenance.Go(s.maintainSegments)
		err = l.readOlder()
	}
	if err != nil {
		s.cancel(fmt.Errorf("read entry store %s: %w", s.directory, err))
	}
}

// readSegment adds a segment to recovered, except for its entries, which it returns.
func (l *lazyLoader) readSegment(recovered *recovery, number uint64) (entries []*chain.Entry, err error) {
	data, err := l.store.readSegmentFile(number, l.buffer, wholeFile, l.limiter)
	if err != nil {
		return nil, err
	}
	l.buffer, err = data.bytes, recovered.addSegment(data, number)
	entries, recovered.contents.Entries = recovered.contents.Entries, nil
	return entries, err
}

func (l *lazyLoader) checkSpares() error {
	s := l.store
	for _, number := range l.spares {
		var recovered recovery
		entries, err := l.readSegment(&recovered, number)
		if err != nil {
			return err
		}
		if spare := recovered.segments[0]; spare.isIntact && recovered.greatestNumber == 0 {
			err = s.openSpare(spare)
		} else {
			// The writer has reused the numbers of any records here, so they must not be read at the next start.
			s.logDamage(fmt.Sprintf("segment %d is truncated, is unreadable, has a corrupt header, or follows lost records", number))
			s.options.Lazy.HandleSalvaged(entries)
			err = errors.Join(os.Remove(s.getSegmentPath(number)), diskio.SyncPath(s.directory))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *lazyLoader) readOlder() error {
	s, older := l.store, new(recovery)
	for _, number := range l.older {
		entries, err := l.readSegment(older, number)
		if err != nil {
			return err
		}
		s.options.Lazy.HandleEntries(entries, false)
	}
	l.newest.prepend(older)
	if damage := l.newest.describeGap(); damage != "" {
		s.logDamage(damage)
	}
	// The writer's lock is not available: a Write may be waiting for the space of these segments.
	s.loaded.Store(&older.segments)
	s.options.Lazy.HandleEntries(nil, true)
	return nil
}

// adoptLoadedSegments ends the writer's loading state, if the older segments have been read.
func (s *Store) adoptLoadedSegments() {
	if older := s.loaded.Load(); older != nil && s.writer.isLoading {
		s.writer.completed, s.writer.isLoading = slices.Concat(*older, s.writer.completed), false
	}
}
