package coldstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"path"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common/lru"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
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

// IndexOptions configures GetIndexStorage.
type IndexOptions struct {
	Producer uint8
	Signer   chain.Signer
	Verifier *chain.Verifier
	Logger   *slog.Logger
	// GetPosition returns the generation and the final height of the producer.
	GetPosition func() (generation, height uint64)
	// Unsigned holds the blocks whose files an earlier release has written from this disk. Only those are used without
	// digests, until SignFiles has added them.
	Unsigned history.Coverage
	// Excluded holds the blocks whose files are not used.
	Excluded history.Coverage
}

// IndexStorage implements history.RunStorage. One producer writes it.
type IndexStorage struct {
	store   *Store
	options IndexOptions
	// ctx ends the requests that have no context of their own.
	ctx       context.Context
	directory string
	pages     *lru.Cache[pageKey, []byte]
	// index is nil while it is being opened.
	index atomic.Pointer[history.Index]
	// deletionMutex keeps the deletion of an unused file from overtaking the write of a new one of that name.
	deletionMutex sync.Mutex
	mu            struct {
		sync.Mutex
		// files holds those that were listed or written, by name.
		files map[string]*indexFile
		// unused holds the files that are unsigned, or have failed a read. They are kept until others cover their
		// blocks. The value is nil unless the file was in use.
		unused map[string]*indexFile
	}
}

// GetIndexStorage returns the files of the index that a producer keeps in the storage. They can be used until ctx ends.
func (s *Store) GetIndexStorage(ctx context.Context, options IndexOptions) *IndexStorage {
	storage := &IndexStorage{
		store: s, options: options, ctx: ctx, directory: path.Join("index", wire.Producer(options.Producer).String()),
		pages: lru.NewCache[pageKey, []byte](cachedPageCount),
	}
	storage.mu.files, storage.mu.unused = map[string]*indexFile{}, map[string]*indexFile{}
	return storage
}

// SetIndex follows history.OpenRemoteIndex.
func (x *IndexStorage) SetIndex(index *history.Index) { x.index.Store(index) }

func (x *IndexStorage) getKey(name string) string { return path.Join(x.store.root, x.directory, name) }

func (x *IndexStorage) getFile(name string) *indexFile {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.mu.files[name]
}

func (x *IndexStorage) listState() (files, unused map[string]*indexFile) {
	x.mu.Lock()
	defer x.mu.Unlock()
	return maps.Clone(x.mu.files), maps.Clone(x.mu.unused)
}

// setState files name under files or unused. It forgets the name if list is nil.
func (x *IndexStorage) setState(name string, list map[string]*indexFile, file *indexFile) {
	x.mu.Lock()
	defer x.mu.Unlock()
	delete(x.mu.files, name)
	delete(x.mu.unused, name)
	if list != nil {
		list[name] = file
	}
}

// listSizes returns the size of each object of a directory, by its name.
func (x *IndexStorage) listSizes(ctx context.Context, directory string) (map[string]int64, error) {
	// An index with more files than are listed has a gap, which is indexed again.
	objects, err := x.store.list(ctx, directory, "", maxListedCount, func(key string) bool {
		return key == path.Join(x.store.root, directory, path.Base(key))
	})
	sizes := map[string]int64{}
	for _, object := range objects {
		sizes[path.Base(object.Key)] = object.ByteCount
	}
	return sizes, err
}

// ListFiles returns the files that may be used.
func (x *IndexStorage) ListFiles() (names []string, _ error) {
	sizes, err := x.listSizes(x.ctx, x.directory)
	if err != nil {
		return nil, err
	}
	for name, fileBytes := range sizes {
		blocks, isValid := history.ParseRunName(name)
		if !isValid {
			continue
		}
		file := &indexFile{storage: x, key: x.getKey(name), blocks: blocks, fileBytes: fileBytes}
		signed, err := x.readDigests(x.ctx, name)
		switch {
		case errors.Is(err, history.ErrUnreachable):
			return nil, err
		case err == nil:
			file.signed.Store(signed)
			file.fileBytes = int64(signed.File.FileBytes)
		case errors.Is(err, ErrAbsent) && x.options.Unsigned.Covers(blocks.First, blocks.Last):
			err = nil
		}
		if err != nil || x.options.Excluded.Covers(blocks.First, blocks.Last) {
			x.options.Logger.Warn("an index file of the object storage cannot be verified; its blocks will be indexed again",
				"key", file.key, "error", err)
			x.setState(name, x.mu.unused, nil)
			continue
		}
		x.setState(name, x.mu.files, file)
		names = append(names, name)
	}
	return names, nil
}

// ListFailedBlocks returns the blocks of the files that are unused because they have failed a read.
func (x *IndexStorage) ListFailedBlocks() (blocks history.Coverage) {
	_, unused := x.listState()
	for _, file := range unused {
		if file != nil {
			blocks = blocks.Merge(history.Coverage{file.blocks})
		}
	}
	return blocks
}

// FindFile returns the blocks of the used file that ends with last, and the generation in which it was signed.
func (x *IndexStorage) FindFile(last uint64) (blocks history.Range, generation uint64, isSigned bool) {
	files, _ := x.listState()
	for _, file := range files {
		if file.blocks.Last != last {
			continue
		}
		if signed := file.signed.Load(); signed != nil {
			return file.blocks, signed.File.Generation, true
		}
		return file.blocks, 0, false
	}
	return history.Range{First: last, Last: last}, 0, false
}

// OpenFile implements history.RunStorage.
func (x *IndexStorage) OpenFile(name string) (history.RunFile, int64, error) {
	file := x.getFile(name)
	if file == nil {
		return nil, 0, fmt.Errorf("%s: %w", name, ErrAbsent)
	}
	return file, file.fileBytes, nil
}

// WriteFile stores the digests last, so that no start uses a file whose upload has not ended.
func (x *IndexStorage) WriteFile(ctx context.Context, name string, maxBytes int64, write func(io.Writer) error) error {
	x.deletionMutex.Lock()
	x.mu.Lock()
	delete(x.mu.unused, name)
	x.mu.Unlock()
	x.deletionMutex.Unlock()
	digests := newDigestWriter(x.getKey(name), maxBytes)
	err := x.store.put(ctx, x.getKey(name), objectstore.Upload{
		ByteCount: objectstore.UnknownSize, MaxByteCount: maxBytes,
		Write: func(output io.Writer) error { return write(io.MultiWriter(output, digests)) },
	})
	if err != nil {
		return err
	}
	signed, err := x.signDigests(digests.finish())
	if err != nil {
		return err
	}
	if err := x.putDigests(ctx, name, signed); err != nil {
		return err
	}
	blocks, _ := history.ParseRunName(name)
	file := &indexFile{storage: x, key: x.getKey(name), blocks: blocks, fileBytes: int64(signed.File.FileBytes)}
	file.signed.Store(signed)
	x.setState(name, x.mu.files, file)
	return nil
}

func (x *IndexStorage) isCovered(blocks history.Range) bool {
	index := x.index.Load()
	return index != nil && index.GetCoverage().Covers(blocks.First, blocks.Last)
}

// RemoveFiles keeps a file that has failed a read, unless others cover its blocks. The failure may be temporary, and
// the file may hold the only index of blocks that are gone.
func (x *IndexStorage) RemoveFiles(names []string) (failures error) {
	for _, name := range names {
		if file := x.getFile(name); file != nil && file.hasFailed.Load() && !x.isCovered(file.blocks) {
			x.setState(name, x.mu.unused, file)
			continue
		}
		x.setState(name, nil, nil)
		failures = errors.Join(failures, x.deleteFile(name))
	}
	return failures
}

func (x *IndexStorage) deleteFile(name string) error {
	if err := x.store.delete(x.ctx, x.getKey(name)); err != nil {
		return err
	}
	return x.store.delete(x.ctx, x.getDigestsKey(name))
}

// GetMaxFileBytes implements history.RunStorage.
func (*IndexStorage) GetMaxFileBytes() (int64, error) { return maxIndexFileBytes, nil }

// indexFile makes one request for each read, unless that is of a cached page.
type indexFile struct {
	storage   *IndexStorage
	key       string
	blocks    history.Range
	fileBytes int64
	// signed is nil for a file of IndexOptions.Unsigned.
	signed atomic.Pointer[signedDigests]
	// hasFailed is set once a read has found the object absent, short or forged.
	hasFailed atomic.Bool
}

func (f *indexFile) Name() string { return f.key }

func (*indexFile) Close() error { return nil }

func (f *indexFile) ReadAt(data []byte, offset int64) (int, error) {
	if offset < 0 || offset >= f.fileBytes || len(data) == 0 {
		return 0, io.EOF
	}
	isPage := len(data) == diskio.PageBytes
	if cached, isCached := f.storage.pages.Get(pageKey{f, offset}); isCached && isPage {
		return copy(data, cached), nil
	}
	contents, isIntact, err := f.readVerified(offset, min(f.fileBytes, offset+int64(len(data))))
	if err != nil {
		return 0, err
	} else if len(contents) < len(data) {
		return copy(data, contents), io.EOF
	}
	if isIntact && isPage {
		f.storage.pages.Add(pageKey{f, offset}, append([]byte(nil), contents...))
	}
	return copy(data, contents), nil
}

// readVerified returns the bytes from start to end, with zeros in place of each forged chunk.
func (f *indexFile) readVerified(start, end int64) (_ []byte, isIntact bool, _ error) {
	signed, chunkBytes := f.signed.Load(), int64(1)
	if signed != nil {
		chunkBytes = int64(signed.File.ChunkBytes)
	}
	offset := start / chunkBytes * chunkBytes
	byteCount := min(f.fileBytes, (end+chunkBytes-1)/chunkBytes*chunkBytes) - offset
	contents, err := f.storage.store.read(f.storage.ctx, f.key, offset, byteCount, byteCount)
	if errors.Is(err, history.ErrUnreachable) {
		return nil, false, err
	} else if err != nil || int64(len(contents)) < byteCount {
		f.hasFailed.Store(true)
		return nil, false, io.EOF
	}
	isIntact = signed == nil || signed.File.clearForgedChunks(contents, offset)
	if !isIntact {
		f.hasFailed.Store(true)
	}
	return contents[start-offset : end-offset], isIntact, nil
}
