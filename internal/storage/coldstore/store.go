// Package coldstore keeps the final history of one chain in an object storage. It takes no object on trust, and tells
// an object that is absent from one that is corrupt and from a storage that does not answer.
//
// Every producer can write every block and snapshot, under a key that follows from its number, so they need no
// coordination. Each keeps an index of its own there. docs/formats/storage.md has the layout.
package coldstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
	"github.com/zamora-pay/zanzibar/internal/storage/objectstore"
)

const (
	// A request may take requestTimeout, and the time of its bytes at minBytesPerSecond.
	requestTimeout    = 10 * time.Second
	minBytesPerSecond = 1 << 20
	// blocksPerDirectory bounds the entries of a directory on a file system.
	blocksPerDirectory = 10_000
	// maxUploadAge exceeds the timeout of every upload of up to 80 GiB. A larger one starts again if it is that slow.
	maxUploadAge = 24 * time.Hour
	sweepTimeout = time.Hour
)

var (
	// ErrAbsent reports that the storage has answered, and lacks the object.
	ErrAbsent = objectstore.ErrNotFound
	// ErrChanged reports that a conditional upload has lost against another writer.
	ErrChanged = objectstore.ErrChanged
	// ErrCorrupt reports an object that has failed its verification.
	ErrCorrupt = errors.New("the object storage holds a corrupt object")
)

// Store is safe for concurrent use.
type Store struct {
	bucket  objectstore.Bucket
	genesis *chain.Genesis
	// root starts every key, so that chains can share a URL.
	root                       string
	url                        string
	failureCount, corruptCount atomic.Uint64
}

// Open returns the history of the chain with genesis at rawURL. It makes no request.
func Open(rawURL string, genesis *chain.Genesis) (*Store, error) {
	bucket, err := objectstore.Open(rawURL)
	if err != nil {
		return nil, err
	}
	opened := New(bucket, genesis)
	opened.url = rawURL
	return opened, nil
}

// New is Open for any bucket.
func New(bucket objectstore.Bucket, genesis *chain.Genesis) *Store {
	const rootBytes = 8
	return &Store{bucket: bucket, genesis: genesis, root: fmt.Sprintf("%x", genesis.ComputeHash().Bytes()[:rootBytes])}
}

// GetID returns a value that changes with the URL.
func (s *Store) GetID() common.Hash { return chain.ComputeKeccak([]byte(s.url)) }

// GetURL returns the argument of Open, which holds no secret. It is empty after New.
func (s *Store) GetURL() string { return s.url }

// CountFailures returns the number of requests that have failed or timed out.
func (s *Store) CountFailures() uint64 { return s.failureCount.Load() }

// CountCorruptObjects returns the number of reads of an object that was corrupt, or lost after its verification.
func (s *Store) CountCorruptObjects() uint64 { return s.corruptCount.Load() }

// ReportCorruption counts an object, and returns cause as ErrCorrupt.
func (s *Store) ReportCorruption(cause error) error {
	s.corruptCount.Add(1)
	return fmt.Errorf("%w: %s", ErrCorrupt, cause.Error())
}

// classifyError makes each failure of a request wrap history.ErrUnreachable, and no error of a file.
func (s *Store) classifyError(err error) error {
	if err == nil || errors.Is(err, ErrAbsent) || errors.Is(err, ErrChanged) {
		return err
	}
	s.failureCount.Add(1)
	return fmt.Errorf("%w: %s", history.ErrUnreachable, err.Error())
}

func getTimeout(byteCount int64) time.Duration {
	return requestTimeout + time.Duration(byteCount/minBytesPerSecond)*time.Second
}

// put returns an error of upload.Write as it is.
func (s *Store) put(ctx context.Context, key string, upload objectstore.Upload) error {
	ctx, cancel := context.WithTimeout(ctx, getTimeout(max(upload.ByteCount, upload.MaxByteCount)))
	defer cancel()
	var sourceErr error
	write := upload.Write
	upload.Write = func(output io.Writer) error {
		var outputErr error
		err := write(diskio.WriterFunc(func(data []byte) (count int, _ error) {
			count, outputErr = output.Write(data)
			return count, outputErr
		}))
		if outputErr == nil {
			sourceErr = err
		}
		return err
	}
	err := s.bucket.Put(ctx, key, upload)
	if sourceErr != nil {
		return sourceErr
	}
	return s.classifyError(err)
}

// objectReader fails once its object has made no progress for requestTimeout.
type objectReader struct {
	store  *Store
	body   io.ReadCloser
	timer  *time.Timer
	cancel context.CancelFunc
	// err is the first failure of the storage.
	err error
}

func (s *Store) openObject(ctx context.Context, key string, offset, byteCount int64) (*objectReader, error) {
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(requestTimeout, cancel)
	defer timer.Stop()
	body, err := s.bucket.Get(ctx, key, offset, byteCount)
	if err != nil {
		cancel()
		return nil, s.classifyError(err)
	}
	return &objectReader{store: s, body: body, timer: timer, cancel: cancel}, nil
}

func (r *objectReader) Read(data []byte) (int, error) {
	r.timer.Reset(requestTimeout)
	defer r.timer.Stop()
	count, err := r.body.Read(data)
	if err != nil && err != io.EOF { // A wrapped io.EOF is a broken connection.
		r.err = r.store.classifyError(err)
		return count, r.err
	}
	return count, err
}

func (r *objectReader) close() {
	_ = r.body.Close()
	r.cancel()
}

// read returns up to maxBytes of an object from offset on.
func (s *Store) read(ctx context.Context, key string, offset, byteCount, maxBytes int64) ([]byte, error) {
	object, err := s.openObject(ctx, key, offset, byteCount)
	if err != nil {
		return nil, err
	}
	defer object.close()
	contents := bytes.NewBuffer(make([]byte, 0, byteCount+bytes.MinRead))
	_, err = contents.ReadFrom(io.LimitReader(object, maxBytes))
	return contents.Bytes(), err
}

// list returns up to maxCount objects below directory whose keys follow after. It leaves out those that isOwnKey
// refuses, such as the temporary files of NFS or of a copy tool.
func (s *Store) list(
	ctx context.Context, directory, after string, maxCount int, isOwnKey func(string) bool,
) (objects []objectstore.Object, _ error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for object, err := range s.bucket.List(ctx, path.Join(s.root, directory), after) {
		if err != nil {
			return nil, s.classifyError(err)
		}
		if isOwnKey(object.Key) {
			objects = append(objects, object)
		}
		if len(objects) == maxCount {
			break
		}
	}
	return objects, nil
}

func (s *Store) delete(ctx context.Context, key string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return s.classifyError(s.bucket.Delete(ctx, key))
}

// putContents is put for an object in memory.
func (s *Store) putContents(ctx context.Context, key string, contents []byte, expected objectstore.Version) error {
	return s.put(ctx, key, objectstore.Upload{
		ByteCount: int64(len(contents)), ExpectedVersion: expected,
		Write: func(output io.Writer) error {
			_, err := output.Write(contents)
			return err
		},
	})
}

// DeleteAbandonedUploads frees what the uploads of crashed producers have left. Its failure does not count as one of
// the storage, because it needs permissions that nothing else does.
func (s *Store) DeleteAbandonedUploads(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, sweepTimeout)
	defer cancel()
	return s.bucket.DeleteAbandonedUploads(ctx, s.root, time.Now().Add(-maxUploadAge))
}
