package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"math"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
)

// directoryBucket stores each object as a file. It never creates its root, so that a file system which is not mounted
// is an outage, and not an empty storage.
type directoryBucket struct {
	root string
	// workers bounds the system calls in progress, including those on a hung mount whose callers have given up.
	workers *semaphore.Weighted
}

const maxWorkerCount = 128

func openDirectory(location *url.URL) (Bucket, error) {
	if location.Host != "" || !filepath.IsAbs(location.Path) || location.RawQuery != "" || location.Fragment != "" {
		return nil, errors.New("the URL has a host, a query or a relative path, expected file:// and an absolute path")
	}
	return directoryBucket{filepath.Clean(location.Path), semaphore.NewWeighted(maxWorkerCount)}, nil
}

// GetDirectory returns the path of a valid file:// URL, and "" for any other.
func GetDirectory(rawURL string) string {
	bucket, _ := Open(rawURL)
	directory, _ := bucket.(directoryBucket)
	return directory.root
}

func (d directoryBucket) getPath(key string) string { return filepath.Join(d.root, key) }

// runInWorker returns the result of call, or the error of ctx once that ends. call may then still be running.
func runInWorker[Result any](
	ctx context.Context, d directoryBucket, call func() (Result, error),
) (zero Result, _ error) {
	if err := d.workers.Acquire(ctx, 1); err != nil {
		return zero, err
	}
	var result Result
	done := make(chan error, 1)
	go func() {
		defer d.workers.Release(1)
		var err error
		result, err = call()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		// The garbage collector closes a file that call opens later.
		return zero, fmt.Errorf("the file system of the storage does not answer: %w", ctx.Err())
	}
}

func (d directoryBucket) runCall(ctx context.Context, call func() error) error {
	_, err := runInWorker(ctx, d, func() (struct{}, error) { return struct{}{}, call() })
	return err
}

func (d directoryBucket) statRoot() (fs.FileInfo, error) {
	info, err := os.Stat(d.root)
	if err != nil {
		return nil, fmt.Errorf("the directory of the storage is unavailable: %s", err.Error())
	}
	return info, nil
}

// translateError tells an absent object from an absent root.
func (d directoryBucket) translateError(key string, err error) error {
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if _, err := d.statRoot(); err != nil {
		return err
	}
	return fmt.Errorf("%s: %w", key, ErrNotFound)
}

func (d directoryBucket) Get(ctx context.Context, key string, offset, byteCount int64) (io.ReadCloser, error) {
	file, err := runInWorker(ctx, d, func() (*os.File, error) {
		file, err := os.Open(d.getPath(key))
		return file, d.translateError(key, err)
	})
	if err != nil {
		return nil, err
	}
	if byteCount == 0 {
		byteCount = math.MaxInt64 - offset
	}
	return &objectFile{bucket: d, ctx: ctx, file: file, section: io.NewSectionReader(file, offset, byteCount)}, nil
}

// objectFile reads until the context of its Get ends.
type objectFile struct {
	bucket  directoryBucket
	ctx     context.Context
	file    *os.File
	section io.Reader
	// buffer belongs to the worker, which may outlive a call of Read.
	buffer []byte
}

func (f *objectFile) Read(data []byte) (int, error) {
	if err := f.ctx.Err(); err != nil {
		return 0, err
	}
	byteCount := min(len(data), diskio.BulkChunkBytes)
	buffer := slices.Grow(f.buffer[:0], byteCount)[:byteCount]
	f.buffer = buffer
	count, err := runInWorker(f.ctx, f.bucket, func() (int, error) { return f.section.Read(buffer) })
	return copy(data, buffer[:count]), err
}

func (f *objectFile) Close() error {
	if err := f.bucket.runCall(f.ctx, f.file.Close); f.ctx.Err() == nil {
		return err
	}
	// The garbage collector closes it otherwise.
	return nil
}

// getFileVersion relies on each upload being a new file.
func getFileVersion(info fs.FileInfo) Version {
	return Version(fmt.Sprint(info.Sys().(*syscall.Stat_t).Ino, info.Size(), info.ModTime().UnixNano()))
}

func (d directoryBucket) readVersion(key string) (Version, error) {
	// Unlike os.Stat, this makes NFS ask its server.
	file, err := os.Open(d.getPath(key))
	if err != nil {
		return AbsentVersion, ignoreNotFound(d.translateError(key, err))
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return "", err
	}
	return getFileVersion(info), nil
}

func (d directoryBucket) GetVersion(ctx context.Context, key string) (Version, error) {
	return runInWorker(ctx, d, func() (Version, error) { return d.readVersion(key) })
}

// visitFiles passes to visit the files below directory whose keys follow after and that isSelected accepts, until visit
// returns an error.
func (d directoryBucket) visitFiles(
	ctx context.Context, directory, after string, isSelected func(key string) bool,
	visit func(key string, info fs.FileInfo) error,
) error {
	entries, err := runInWorker(ctx, d, func() ([]fs.DirEntry, error) {
		entries, err := os.ReadDir(d.getPath(directory))
		return entries, ignoreNotFound(d.translateError(directory, err))
	})
	if err != nil {
		return err
	}
	for _, entry := range entries {
		key := path.Join(directory, entry.Name())
		switch {
		case entry.IsDir() && (key >= after || strings.HasPrefix(after, key+"/")):
			err = d.visitFiles(ctx, key, after, isSelected, visit)
		case !entry.IsDir() && key > after && isSelected(key):
			var info fs.FileInfo
			info, err = runInWorker(ctx, d, func() (fs.FileInfo, error) {
				info, err := entry.Info()
				return info, ignoreNotFound(d.translateError(key, err))
			})
			if info != nil {
				err = visit(key, info)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func isTemporary(key string) bool { return strings.HasSuffix(key, diskio.TemporarySuffix) }

func (d directoryBucket) List(ctx context.Context, directory, after string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		isObject := func(key string) bool { return !isTemporary(key) }
		err := d.visitFiles(ctx, directory, after, isObject, func(key string, info fs.FileInfo) error {
			if !yield(Object{key, info.Size()}, nil) {
				return fs.SkipAll
			}
			return nil
		})
		if err != nil && !errors.Is(err, fs.SkipAll) {
			yield(Object{}, err)
		}
	}
}

func (d directoryBucket) Delete(ctx context.Context, key string) error {
	return d.runCall(ctx, func() error { return ignoreNotFound(d.translateError(key, os.Remove(d.getPath(key)))) })
}

func (d directoryBucket) DeleteAbandonedUploads(ctx context.Context, directory string, cutoff time.Time) error {
	return d.visitFiles(ctx, directory, "", isTemporary, func(key string, info fs.FileInfo) error {
		if info.ModTime().Before(cutoff) {
			return d.Delete(ctx, key)
		}
		return nil
	})
}

func ignoreNotFound(err error) error {
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}
