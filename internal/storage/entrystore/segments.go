package entrystore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	// minSpareCount includes the spare that must follow the segment in use.
	minSpareCount = 3
	// maxSpareCount bounds the trimmed segments that are kept for reuse.
	maxSpareCount = 8
	// maxBusySpareCount replaces it at a high write rate, where one Trim may release the segments of a whole turn.
	maxBusySpareCount = 20
	// removedBytesPerSecond paces deletions, because the discard of freed blocks stalls every write of the disk.
	removedBytesPerSecond = 400 << 20
	// zeroChunkBytes and zeroChunkPause pace the zeroing of a new segment at under 64 MB/s.
	zeroChunkBytes = 128 << 10
	zeroChunkPause = 2 * time.Millisecond
	// minUnzeroedBytesPerSecond is the write rate from which new segments are only allocated. Zeroing spares each sync a
	// commit of the file system's journal, but doubles the bytes that the disk takes.
	minUnzeroedBytesPerSecond = 20 << 20
	preparingName             = "preparing.tmp"
)

// segment describes one file. Only the writer changes the segment in use; the others do not change.
type segment struct {
	number   uint64
	salt     uint64
	size     int64
	isIntact bool
	// hasUnreadPages is set if a read has failed, so that the file may hold records beyond lastRecord and greatestBlock.
	hasUnreadPages bool
	// end is the offset of the next record.
	end int64
	// lastRecord is 0 if the segment has no record.
	lastRecord    uint64
	greatestBlock uint64
	// file is open for the spares and for the segment in use.
	file segmentFile
}

// segmentFile is an open segment. Tests supply one that tears writes and runs out of space.
type segmentFile interface {
	// WriteDurably returns once data is durable at offset.
	WriteDurably(data []byte, offset int64) error
	Close() error
}

type directFile struct{ *os.File }

func openDirectFile(path string) (segmentFile, error) {
	file, err := diskio.OpenDirect(path, os.O_WRONLY)
	if err != nil {
		return nil, err
	}
	return directFile{file}, nil
}

func (f directFile) WriteDurably(data []byte, offset int64) error {
	if _, err := f.WriteAt(data, offset); err != nil {
		return err
	}
	if err := diskio.SyncData(f.File); err != nil {
		// The cause is not wrapped: after a failed sync, even for lack of space, a retry proves nothing.
		return fmt.Errorf("sync %s: %s", f.Name(), err.Error())
	}
	return nil
}

func (s *segment) addRecord(number uint64, entries []*chain.Entry) {
	s.lastRecord = number
	for _, entry := range entries {
		s.greatestBlock = max(s.greatestBlock, entry.Block)
	}
}

func (s *Store) getSegmentPath(number uint64) string {
	return filepath.Join(s.directory, fmt.Sprintf(segmentNameFormat, number))
}

// maintainSegments recycles trimmed segments and keeps spares ready, until Close or an error.
func (s *Store) maintainSegments() {
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.wakeUp:
		}
		if err := diskio.RetryWhileFull(s.ctx, s.options.Logger, s.replenishSpares); err != nil {
			s.cancel(fmt.Errorf("prepare a segment in %s: %w", s.directory, err))
		}
	}
}

func (s *Store) replenishSpares() error {
	for s.ctx.Err() == nil {
		s.mu.Lock()
		spareCount := len(s.mu.spares)
		var trimmed *segment
		if len(s.mu.trimmed) > 0 {
			trimmed, s.mu.trimmed = s.mu.trimmed[0], s.mu.trimmed[1:]
		}
		s.mu.Unlock()

		var err error
		isReusable := trimmed != nil && trimmed.isIntact && trimmed.size == s.options.SegmentBytes
		switch {
		case isReusable && spareCount < s.getMaxSpareCount():
			err = s.addSpare(trimmed, 0)
		case trimmed != nil:
			err = os.Remove(s.getSegmentPath(trimmed.number))
			if err == nil && spareCount >= minSpareCount {
				// The loop ends with ctx.
				_ = ctxtime.Sleep(s.ctx, time.Duration(float64(trimmed.size)/removedBytesPerSecond*float64(time.Second)))
			}
		case spareCount < minSpareCount:
			err = s.addSpare(nil, zeroChunkPause)
		default:
			return nil
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) getMaxSpareCount() int {
	if s.isWriteRateHigh.Load() {
		return maxBusySpareCount
	}
	return maxSpareCount
}

// addSpare durably creates the next segment, from the file of recycled or, if that is nil, from zeros.
func (s *Store) addSpare(recycled *segment, chunkPause time.Duration) error {
	spare := &segment{number: s.nextSegment, salt: rand.Uint64(), size: s.options.SegmentBytes, isIntact: true, end: diskio.PageBytes}
	preparingPath := filepath.Join(s.directory, preparingName)
	if recycled != nil {
		if err := os.Rename(s.getSegmentPath(recycled.number), preparingPath); err != nil {
			return err
		}
	}
	file, err := diskio.OpenDirect(preparingPath, os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return err
	}
	if err := errors.Join(s.formatSegment(file, spare, chunkPause), file.Close()); err != nil {
		return err
	}
	if err := diskio.RenameDurably(preparingPath, s.getSegmentPath(spare.number)); err != nil {
		return err
	}
	if err := s.openSpare(spare); err != nil {
		return err
	}
	s.nextSegment++
	return nil
}

// openSpare makes spare available to the writer.
func (s *Store) openSpare(spare *segment) (err error) {
	if spare.file, err = s.options.openFile(s.getSegmentPath(spare.number)); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.spares = append(s.mu.spares, spare)
	return nil
}

// formatSegment extends file with zeros to the size of spare and writes the header. Every page is then
// allocated and written, so the sync of a record changes no metadata and waits for no journal commit. At a high write
// rate, the pages are only allocated.
func (s *Store) formatSegment(file *os.File, spare *segment, chunkPause time.Duration) error {
	if s.isWriteRateHigh.Load() {
		err := diskio.Allocate(file, spare.size)
		if err != nil && !errors.Is(err, errors.ErrUnsupported) {
			return err
		}
	}
	info, err := file.Stat()
	if err != nil {
		return err
	}
	for offset := info.Size() &^ (diskio.PageBytes - 1); offset < spare.size; offset += zeroChunkBytes {
		if _, err := file.WriteAt(s.zeros[:min(zeroChunkBytes, spare.size-offset)], offset); err != nil {
			return err
		}
		if err := ctxtime.Sleep(s.ctx, chunkPause); err != nil {
			return err
		}
	}
	page := diskio.AllocateAligned(diskio.PageBytes)
	header := segmentHeader{version: FormatVersion, number: spare.number, salt: spare.salt, size: uint64(spare.size)}
	header.encode(page)
	return directFile{file}.WriteDurably(page, 0)
}
