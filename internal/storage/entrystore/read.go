package entrystore

import (
	"fmt"
	"io"
	"os"

	"golang.org/x/time/rate"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
)

// maxUnreadablePageCount ends the attempts on one segment, because a disk may take seconds to fail each read.
const maxUnreadablePageCount = 16

type segmentReader interface {
	io.Reader
	io.ReaderAt
}

// segmentData is the contents of a segment file. A page that the disk cannot read is zeros.
type segmentData struct {
	bytes []byte
	// failure is the error of a failed read, or nil.
	failure error
}

// readSegmentFile returns up to maxBytes of a segment. It reuses buffer, which is an earlier result or nil, if it has
// room. It reads in chunks at the rate of limiter, unless that is nil. A bad sector is no error.
func (s *Store) readSegmentFile(number uint64, buffer []byte, maxBytes int, limiter *rate.Limiter) (segmentData, error) {
	path := s.getSegmentPath(number)
	file, err := diskio.OpenDirect(path, os.O_RDONLY)
	if diskio.IsUnreadable(err) {
		s.options.Logger.Error("entry segment is unreadable", "path", path, "error", err)
		return segmentData{buffer[:0], fmt.Errorf("%w: %w", diskio.ErrReadFailed, err)}, nil
	} else if err != nil {
		return segmentData{}, err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return segmentData{}, err
	}
	size := min(int(info.Size()), maxBytes)
	if cap(buffer) < diskio.RoundUpToPage(size) {
		buffer = diskio.AllocateAligned(diskio.RoundUpToPage(size))
	}
	buffer = buffer[:diskio.RoundUpToPage(size)]
	var source segmentReader = file
	if s.options.wrapReader != nil {
		source = s.options.wrapReader(number, source)
	}
	var reader io.Reader = source
	if limiter != nil {
		reader = diskio.LimitReader(s.ctx, source, limiter)
	}
	readBytes, err := io.ReadAtLeast(reader, buffer, size)
	if diskio.IsUnreadable(err) {
		s.options.Logger.Error("entry segment has unreadable pages", "path", path, "error", err)
		readPages(source, buffer, readBytes&^(diskio.PageBytes-1))
		return segmentData{buffer[:size], fmt.Errorf("%w: %w", diskio.ErrReadFailed, err)}, nil
	} else if err != nil {
		return segmentData{}, fmt.Errorf("read %s: %w", path, err)
	}
	return segmentData{buffer[:size], nil}, nil
}

// readPages fills buffer from offset on, one page at a time, so that a bad sector loses only its own page.
func readPages(file io.ReaderAt, buffer []byte, offset int) {
	for failureCount := 0; offset < len(buffer) && failureCount < maxUnreadablePageCount; offset += diskio.PageBytes {
		page := buffer[offset : offset+diskio.PageBytes]
		if readBytes, _ := file.ReadAt(page, int64(offset)); readBytes < len(page) {
			clear(page[readBytes:])
			failureCount++
		}
	}
	clear(buffer[offset:])
}
