// Package objectstore is the part of an object storage that the history needs, on S3 or in a directory.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/url"
)

// ErrNotFound reports that the storage has answered, and has no such object.
var ErrNotFound = errors.New("no such object")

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

// Upload is the contents of a new object.
type Upload struct {
	// ByteCount is the number of bytes that Write produces, or UnknownSize. MaxByteCount then bounds it.
	ByteCount, MaxByteCount int64
	Write                   func(io.Writer) error
}

// Bucket holds objects under keys whose parts are separated by slashes. It is safe for concurrent use.
type Bucket interface {
	// Put durably replaces the object at key, whole or not at all.
	Put(ctx context.Context, key string, upload Upload) error
	// Get returns the object from offset on. A byteCount of 0 means all of it. The result may be shorter.
	Get(ctx context.Context, key string, offset, byteCount int64) (io.ReadCloser, error)
	// List yields the objects below directory whose keys follow after, in the order of their keys.
	List(ctx context.Context, directory, after string) iter.Seq2[Object, error]
	// Delete succeeds if there is no such object.
	Delete(ctx context.Context, key string) error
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
