package coldstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"sync"

	"github.com/ethereum/go-ethereum/common/lru"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
	"github.com/zamora-pay/zanzibar/internal/storage/objectstore"
)

const (
	// maxIndexFileBytes is below the 5 TB that S3 allows an object.
	maxIndexFileBytes = 4 << 40
	// cachedPageCount takes 64 MiB. A wallet asks about one hash several times: for its status, receipt and proof.
	cachedPageCount = 1 << 14
)

type pageKey struct {
	file   *indexFile
	offset int64
}

// indexStorage implements history.RunStorage. One producer writes it.
type indexStorage struct {
	store *Store
	// ctx ends the requests that have no context of their own.
	ctx       context.Context
	directory string
	// fileBytes holds the size of each file that was listed or written, by its name.
	fileBytes sync.Map
	pages     *lru.Cache[pageKey, []byte]
}

// GetIndexStorage returns the files of the index that a producer keeps in the storage. They can be used until ctx ends.
func (s *Store) GetIndexStorage(ctx context.Context, producer uint8) history.RunStorage {
	return &indexStorage{
		store: s, ctx: ctx, directory: path.Join("index", wire.Producer(producer).String()),
		pages: lru.NewCache[pageKey, []byte](cachedPageCount),
	}
}

func (x *indexStorage) getKey(name string) string { return path.Join(x.store.root, x.directory, name) }

func (x *indexStorage) ListFiles() (names []string, _ error) {
	// An index with more files than are listed has a gap, which is indexed again.
	objects, err := x.store.list(x.ctx, x.directory, "", maxListedCount, func(key string) bool {
		return key == x.getKey(path.Base(key))
	})
	for _, object := range objects {
		names = append(names, path.Base(object.Key))
		x.fileBytes.Store(path.Base(object.Key), object.ByteCount)
	}
	return names, err
}

func (x *indexStorage) OpenFile(name string) (history.RunFile, int64, error) {
	fileBytes, isKnown := x.fileBytes.Load(name)
	if !isKnown {
		return nil, 0, fmt.Errorf("%s: %w", name, ErrAbsent)
	}
	return &indexFile{x, x.getKey(name)}, fileBytes.(int64), nil
}

func (x *indexStorage) WriteFile(ctx context.Context, name string, maxBytes int64, write func(io.Writer) error) error {
	var fileBytes int64
	err := x.store.put(ctx, x.getKey(name), objectstore.Upload{
		ByteCount: objectstore.UnknownSize, MaxByteCount: maxBytes,
		Write: func(output io.Writer) error {
			return write(diskio.WriterFunc(func(data []byte) (int, error) {
				fileBytes += int64(len(data))
				return output.Write(data)
			}))
		},
	})
	if err == nil {
		x.fileBytes.Store(name, fileBytes)
	}
	return err
}

func (x *indexStorage) RemoveFiles(names []string) (failures error) {
	for _, name := range names {
		x.fileBytes.Delete(name)
		failures = errors.Join(failures, x.store.delete(x.ctx, x.getKey(name)))
	}
	return failures
}

func (*indexStorage) GetMaxFileBytes() (int64, error) { return maxIndexFileBytes, nil }

// indexFile makes one request for each read, unless that is of a cached page.
type indexFile struct {
	storage *indexStorage
	key     string
}

func (f *indexFile) Name() string { return f.key }

func (*indexFile) Close() error { return nil }

func (f *indexFile) ReadAt(data []byte, offset int64) (int, error) {
	if offset < 0 || len(data) == 0 {
		return 0, io.EOF
	}
	isPage := len(data) == diskio.PageBytes
	if cached, isCached := f.storage.pages.Get(pageKey{f, offset}); isCached && isPage {
		return copy(data, cached), nil
	}
	contents, err := f.storage.store.read(f.storage.ctx, f.key, offset, int64(len(data)), int64(len(data)))
	if err == nil && len(contents) < len(data) {
		err = io.EOF
	}
	if err == nil && isPage {
		f.storage.pages.Add(pageKey{f, offset}, contents)
	}
	return copy(data, contents), err
}
