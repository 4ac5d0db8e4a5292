package diskio

import (
	"io"
	"math"
	"os"
	"sync"
)

const (
	// sequentialChunkCount is the number of reads in the disk's queue.
	sequentialChunkCount = 4
)

// OpenSequential opens a file that is read once from its start. A large file that the page cache lacks is read around
// the cache and ahead of the caller: in a virtual machine, the first touch of the cache's pages can be ten times slower than the disk.
func OpenSequential(path string) (io.ReadCloser, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil || info.Size() < sequentialChunkCount*BulkChunkBytes || isLikelyCached(file, info.Size()) {
		return file, nil //nolint:nilerr // The first read reports a fault of the file.
	}
	_ = file.Close()
	return openReadAhead(path, info.Size())
}

type chunkRead struct {
	done   sync.WaitGroup
	buffer []byte
	data   []byte
	err    error
}

// readAheadFile has a read in progress, or finished, for each chunk from chunkIndex on.
type readAheadFile struct {
	file       *os.File
	size       int64
	reads      [sequentialChunkCount]chunkRead
	chunkIndex int64
}

func openReadAhead(path string, size int64) (io.ReadCloser, error) {
	file, err := OpenDirect(path, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	reader := &readAheadFile{file: file, size: size}
	for index := range reader.reads {
		reader.reads[index].buffer = AllocateAligned(BulkChunkBytes)
		reader.startRead(int64(index))
	}
	return reader, nil
}

func (f *readAheadFile) startRead(chunkIndex int64) {
	read, offset := &f.reads[chunkIndex%sequentialChunkCount], chunkIndex*BulkChunkBytes
	if offset >= f.size {
		read.err = io.EOF
		return
	}
	read.done.Go(func() {
		count, err := f.file.ReadAt(read.buffer, offset)
		// At the end of the file, ReadAt continues at an unaligned offset and may fail.
		if offset+int64(count) >= f.size {
			err = io.EOF
		}
		read.data, read.err = read.buffer[:count], err
	})
}

func (f *readAheadFile) Read(data []byte) (int, error) {
	for {
		read := &f.reads[f.chunkIndex%sequentialChunkCount]
		if read.done.Wait(); len(read.data) > 0 {
			count := copy(data, read.data)
			read.data = read.data[count:]
			return count, nil
		} else if read.err != nil {
			return 0, read.err
		}
		f.startRead(f.chunkIndex + sequentialChunkCount)
		f.chunkIndex++
	}
}

func (f *readAheadFile) Close() error {
	for index := range f.reads {
		f.reads[index].done.Wait()
	}
	return f.file.Close()
}

// OpenSequential is described at the function of that name.
func (d Disk) OpenSequential(path string) (io.ReadCloser, error) {
	if d.Device == nil {
		return OpenSequential(path)
	}
	file, err := d.Open(path)
	if err != nil {
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{io.NewSectionReader(file, 0, math.MaxInt64), file}, nil
}
