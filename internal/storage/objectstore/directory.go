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
	"strings"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
)

// directoryBucket stores each object as a file. It never creates its root, so that a file system which is not mounted
// is an outage, and not an empty storage.
type directoryBucket struct{ root string }

func openDirectory(location *url.URL) (Bucket, error) {
	if location.Host != "" || !filepath.IsAbs(location.Path) || location.RawQuery != "" || location.Fragment != "" {
		return nil, errors.New("the URL has a host, a query or a relative path, expected file:// and an absolute path")
	}
	return directoryBucket{filepath.Clean(location.Path)}, nil
}

// GetDirectory returns the path of a valid file:// URL, and "" for any other.
func GetDirectory(rawURL string) string {
	bucket, _ := Open(rawURL)
	directory, _ := bucket.(directoryBucket)
	return directory.root
}

func (d directoryBucket) getPath(key string) string { return filepath.Join(d.root, key) }

func (d directoryBucket) checkRoot() error {
	if _, err := os.Stat(d.root); err != nil {
		return fmt.Errorf("the directory of the storage is unavailable: %s", err.Error())
	}
	return nil
}

// translateError tells an absent object from an absent root.
func (d directoryBucket) translateError(key string, err error) error {
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := d.checkRoot(); err != nil {
		return err
	}
	return fmt.Errorf("%s: %w", key, ErrNotFound)
}

func (d directoryBucket) Put(ctx context.Context, key string, upload Upload) error {
	if err := d.checkRoot(); err != nil {
		return err
	}
	if err := diskio.CreateDirectory(filepath.Dir(d.getPath(key))); err != nil {
		return err
	}
	return diskio.WriteFile(d.getPath(key), func(file io.Writer) error {
		return upload.Write(diskio.WriterFunc(func(data []byte) (int, error) {
			if ctx.Err() != nil {
				return 0, ctx.Err()
			}
			return file.Write(data)
		}))
	})
}

func (d directoryBucket) Get(_ context.Context, key string, offset, byteCount int64) (io.ReadCloser, error) {
	file, err := os.Open(d.getPath(key))
	if err != nil {
		return nil, d.translateError(key, err)
	}
	if byteCount == 0 {
		byteCount = math.MaxInt64 - offset
	}
	return struct {
		io.Reader
		io.Closer
	}{io.NewSectionReader(file, offset, byteCount), file}, nil
}

func (d directoryBucket) List(_ context.Context, directory, after string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		err := fs.WalkDir(
			os.DirFS(d.root),
			path.Clean(directory),
			func(key string, entry fs.DirEntry, err error) error {
				switch {
				case err != nil:
					return ignoreNotFound(d.translateError(key, err))
				case entry.IsDir() && key < after && !strings.HasPrefix(after, key+"/"):
					return fs.SkipDir
				case entry.IsDir() || key <= after || strings.HasSuffix(key, diskio.TemporarySuffix):
					return nil
				}
				info, err := entry.Info()
				if err != nil {
					return ignoreNotFound(d.translateError(key, err))
				}
				if !yield(Object{key, info.Size()}, nil) {
					return fs.SkipAll
				}
				return nil
			},
		)
		if err != nil {
			yield(Object{}, err)
		}
	}
}

func (d directoryBucket) Delete(_ context.Context, key string) error {
	return ignoreNotFound(d.translateError(key, os.Remove(d.getPath(key))))
}

func ignoreNotFound(err error) error {
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}
