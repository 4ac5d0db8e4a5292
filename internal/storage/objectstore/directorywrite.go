package objectstore

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
)

const discardTimeout = time.Second

const (
	groupBits, groupWriteBit fs.FileMode = 0o070, 0o020
	otherBits, otherWriteBit fs.FileMode = 0o007, 0o002
	executeBits              fs.FileMode = 0o111
)

// getDirectoryMode gives access to those who may write the root, because the producers' user IDs may differ.
func getDirectoryMode(root fs.FileMode) fs.FileMode {
	mode := diskio.DirectoryMode | root&fs.ModeSetgid
	if root&groupWriteBit != 0 {
		mode |= groupBits
	}
	if root&otherWriteBit != 0 {
		mode |= otherBits
	}
	return mode
}

// createDirectory never creates the root.
func (d directoryBucket) createDirectory(key string, mode fs.FileMode) error {
	if _, err := os.Stat(d.getPath(key)); key == "." || !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := d.createDirectory(path.Dir(key), mode); err != nil {
		return err
	}
	if err := os.Mkdir(d.getPath(key), mode); err == nil {
		// The umask has cleared bits. A file system with fixed modes refuses this.
		_ = os.Chmod(d.getPath(key), mode)
	} else if !errors.Is(err, fs.ErrExist) {
		return err
	}
	return diskio.SyncPath(d.getPath(path.Dir(key)))
}

func (d directoryBucket) createTemporaryFile(key string) (*os.File, error) {
	root, err := d.statRoot()
	if err != nil {
		return nil, err
	}
	mode := getDirectoryMode(root.Mode())
	if err := d.createDirectory(path.Dir(key), mode); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(d.getPath(path.Dir(key)), "*"+diskio.TemporarySuffix)
	if err == nil {
		// A file system with fixed modes refuses this.
		_ = file.Chmod(mode.Perm() &^ executeBits)
	}
	return file, err
}

func (d directoryBucket) Put(ctx context.Context, key string, upload Upload) error {
	file, err := runInWorker(ctx, d, func() (*os.File, error) { return d.createTemporaryFile(key) })
	if err != nil {
		return err
	}
	// A worker may outlive its call, so each waits for the one before it.
	var fileMutex sync.Mutex
	useFile := func(ctx context.Context, call func() error) error {
		return d.runCall(ctx, func() error {
			fileMutex.Lock()
			defer fileMutex.Unlock()
			return call()
		})
	}
	defer func() {
		// What a hung mount keeps is left to DeleteAbandonedUploads.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), discardTimeout)
		defer cancel()
		_ = useFile(ctx, func() error { return errors.Join(file.Close(), os.Remove(file.Name())) })
	}()
	var fileBytes int64
	buffered := bufio.NewWriterSize(diskio.WriterFunc(func(data []byte) (int, error) {
		copied, offset := slices.Clone(data), fileBytes
		fileBytes += int64(len(data))
		err := useFile(ctx, func() error { return diskio.Disk{}.WriteSmoothly(file, copied, offset) })
		if err != nil {
			return 0, err
		}
		return len(data), nil
	}), diskio.ChunkBytes)
	if err := upload.Write(buffered); err != nil {
		return err
	}
	if err := buffered.Flush(); err != nil {
		return err
	}
	return useFile(ctx, func() error {
		if err := file.Sync(); err != nil {
			return err
		}
		if err := d.publishFile(file.Name(), key, upload.ExpectedVersion); err != nil {
			return err
		}
		return diskio.SyncPath(filepath.Dir(file.Name()))
	})
}

// publishFile makes the file at temporaryPath the object at key. On a file system without hard links or locks, only the
// comparison of the versions remains.
func (d directoryBucket) publishFile(temporaryPath, key string, expected Version) error {
	errChanged := fmt.Errorf("%s: %w", key, ErrChanged)
	switch expected {
	case "":
		return os.Rename(temporaryPath, d.getPath(key))
	case AbsentVersion:
		if err := os.Link(temporaryPath, d.getPath(key)); err == nil {
			return nil
		}
	default:
		// The lock is on one object, so that a paused producer holds up no other upload.
		replaced, err := os.OpenFile(d.getPath(key), os.O_RDWR, 0)
		if err == nil {
			defer replaced.Close()
			if errors.Is(syscall.Flock(int(replaced.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK) {
				return errChanged
			}
		}
	}
	current, err := d.readVersion(key)
	if err != nil {
		return err
	} else if current != expected {
		return errChanged
	}
	return os.Rename(temporaryPath, d.getPath(key))
}
