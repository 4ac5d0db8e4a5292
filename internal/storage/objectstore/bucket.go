// Package objectstore is the part of an object storage that the history needs, on S3 or in a directory.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/url"
	"time"
)

// ErrNotFound reports that the storage has answered, and has no such object.
var ErrNotFound = errors.New("no such object")

// ErrChanged reports that the object no longer has the version which an Upload expects. Nothing was written.
var ErrChanged = errors.New("another writer has changed the object")

var errUserName = errors.New(
	"the URL has a user name, expected credentials in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY",
)

// UnknownSize is the byteCount of an Upload whose size is not known in advance.
const UnknownSize = -1

// Object describes a stored object.
type Object struct {
	Key       string
	ByteCount int64
}

// Version changes with the contents of an object.
type Version string

// AbsentVersion is the Version of a key without an object.
const AbsentVersion Version = "absent"

// Upload is the contents of a new object.
type Upload struct {
	// ByteCount is the number of bytes that Write produces, or UnknownSize. MaxByteCount then bounds it.
	ByteCount, MaxByteCount int64
	Write                   func(io.Writer) error
	// ExpectedVersion makes the upload conditional, unless it is empty. Such an upload is held in memory.
	ExpectedVersion Version
}

// Bucket holds objects under keys whose parts are separated by slashes. It is safe for concurrent use.
type Bucket interface {
	// Put durably replaces the object at key, whole or not at all.
	Put(ctx context.Context, key string, upload Upload) error
	// Get returns the object from offset on. A byteCount of 0 means all of it. The result may be shorter.
	Get(ctx context.Context, key string, offset, byteCount int64) (io.ReadCloser, error)
	// GetVersion returns AbsentVersion if there is no such object.
	GetVersion(ctx context.Context, key string) (Version, error)
	// List yields the objects below directory whose keys follow after, in the order of their keys.
	List(ctx context.Context, directory, after string) iter.Seq2[Object, error]
	// Delete succeeds if there is no such object.
	Delete(ctx context.Context, key string) error
	// DeleteAbandonedUploads frees the space of the unfinished uploads below directory that are older than cutoff.
	DeleteAbandonedUploads(ctx context.Context, directory string, cutoff time.Time) error
}

// Open returns the bucket at an s3:// or a file:// URL. It makes no request. No error repeats the URL, which may
// hold a secret.
func Open(rawURL string) (Bucket, error) {
	location, err := url.Parse(rawURL)
	switch {
	case err != nil:
		return nil, errors.New("the URL is malformed, expected s3://BUCKET/PREFIX or file:///DIRECTORY")
	case location.User != nil:
		return nil, errUserName
	case location.Scheme == "s3":
		return openS3(location)
	case location.Scheme == "file":
		return openDirectory(location)
	}
	return nil, fmt.Errorf("the URL has the scheme %q, expected s3://BUCKET/PREFIX or file:///DIRECTORY", location.Scheme)
}
