package diskio

import (
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"
)

// PendingFile is written smoothly under a temporary name, and appears whole or not at all.
type PendingFile struct {
	disk Disk
	file *os.File
	// buffer holds the bytes from offset on.
	buffer []byte
	offset int64

	// direct is nil unless whole buffers bypass the page cache. One of them, spare, is written while buffer fills.
	direct *os.File
	spare  []byte
	writes errgroup.Group
}

// CreatePendingFile starts a file in directory. The caller must call Discard.
func CreatePendingFile(directory string) (*PendingFile, error) {
	return Disk{}.CreatePendingFile(directory)
}

// CreatePendingFile starts a file in directory. The caller must call Discard.
func (d Disk) CreatePendingFile(directory string) (*PendingFile, error) {
	file, err := os.CreateTemp(directory, "*"+TemporarySuffix)
	if err != nil {
		return nil, err
	}
	return &PendingFile{disk: d, file: file, buffer: AllocateAligned(ChunkBytes)[:0]}, nil
}

// CreateUncachedPendingFile is CreatePendingFile for a large file that will not be read soon. It writes chunkBytes,
// a multiple of PageBytes, at a time.
func CreateUncachedPendingFile(directory string, chunkBytes int) (*PendingFile, error) {
	return Disk{}.CreateUncachedPendingFile(directory, chunkBytes)
}

// CreateUncachedPendingFile is described at the function of that name.
func (d Disk) CreateUncachedPendingFile(directory string, chunkBytes int) (*PendingFile, error) {
	pending, err := d.CreatePendingFile(directory)
	if err != nil {
		return nil, err
	}
	if pending.direct, err = OpenDirect(pending.file.Name(), os.O_WRONLY); err != nil {
		pending.Discard()
		return nil, err
	}
	pending.buffer, pending.spare = AllocateAligned(chunkBytes)[:0], AllocateAligned(chunkBytes)
	return pending, nil
}

func (p *PendingFile) Write(data []byte) (int, error) {
	written := 0
	for written < len(data) {
		count := copy(p.buffer[len(p.buffer):cap(p.buffer)], data[written:])
		p.buffer, written = p.buffer[:len(p.buffer)+count], written+count
		if len(p.buffer) == cap(p.buffer) {
			if err := p.flush(); err != nil {
				return written, err
			}
		}
	}
	return written, nil
}

// flush writes the buffer. Only the direct write of a full one may still be in progress afterwards.
func (p *PendingFile) flush() error {
	if err := p.writes.Wait(); err != nil {
		return err
	}
	chunk, offset := p.buffer, p.offset
	if p.direct != nil && len(chunk) == cap(chunk) && offset%PageBytes == 0 {
		p.buffer, p.spare = p.spare, chunk
		p.writes.Go(func() error { return p.disk.WriteAt(p.direct, chunk, offset) })
	} else if err := p.disk.WriteSmoothly(p.file, chunk, offset); err != nil {
		return err
	}
	p.offset, p.buffer = offset+int64(len(chunk)), p.buffer[:0]
	return nil
}

// Flush makes what was written readable at the path that it returns, until Commit or Discard. It is not durable.
func (p *PendingFile) Flush() (path string, _ error) {
	return p.file.Name(), errors.Join(p.flush(), p.writes.Wait())
}

// Commit makes the file durable under name, in the directory that it was created in.
func (p *PendingFile) Commit(name string) error {
	if _, err := p.Flush(); err != nil {
		return err
	}
	if err := p.disk.Sync(p.file); err != nil {
		return err
	}
	directory := filepath.Dir(p.file.Name())
	if err := os.Rename(p.file.Name(), filepath.Join(directory, name)); err != nil {
		return err
	}
	return p.disk.SyncPath(directory)
}

// Discard closes the file, and removes it unless it was committed.
func (p *PendingFile) Discard() {
	if _ = p.writes.Wait(); p.direct != nil {
		_ = p.direct.Close()
	}
	_ = p.file.Close()
	_ = os.Remove(p.file.Name())
}
