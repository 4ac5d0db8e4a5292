package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
	"golang.org/x/sync/errgroup"
)

const (
	defaultEndpoint = "https://s3.amazonaws.com"
	// An upload holds one part in memory. S3 allows 10,000 parts.
	minPartBytes = 16 << 20
	maxPartCount = 9000
	// responseTimeout bounds the wait for the headers of an answer, after the request has been sent.
	responseTimeout = 30 * time.Second
	// maxIdleConnections covers the concurrent reads of a producer.
	maxIdleConnections = 128
	// maxAttemptCount applies to each request, so also to each part of an upload, and to the resumption of a download.
	// The pauses between the attempts add up to at most 5.4 s.
	maxAttemptCount = 8
)

type s3Bucket struct {
	client      *minio.Core
	name        string
	prefix      string
	credentials *credentials.Credentials
	// lacksConditionalWrites is set once the server has refused a condition as not implemented.
	lacksConditionalWrites atomic.Bool
}

func openS3(location *url.URL) (Bucket, error) {
	if err := s3utils.CheckValidBucketName(location.Host); err != nil {
		return nil, fmt.Errorf("the bucket is %q: %w", location.Host, err)
	}
	parameters, err := url.ParseQuery(location.RawQuery)
	if err != nil {
		return nil, err
	}
	for name := range parameters {
		if name != "endpoint" && name != "region" {
			return nil, fmt.Errorf("the URL has the parameter %q, expected endpoint or region", name)
		}
	}
	endpoint, err := url.Parse(cmp.Or(parameters.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL"), defaultEndpoint))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("the endpoint is malformed, expected https://HOST[:PORT] or http://HOST[:PORT]")
	}
	if endpoint.User != nil {
		return nil, errUserName
	}
	isSecure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	transport.ResponseHeaderTimeout = responseTimeout
	transport.MaxIdleConnsPerHost = maxIdleConnections
	// No provider asks a metadata service.
	chain := credentials.NewChainCredentials(
		[]credentials.Provider{new(credentials.EnvAWS), new(credentials.FileAWSCredentials)},
	)
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds:      chain,
		Secure:     isSecure,
		Transport:  attemptTransport{transport},
		Region:     cmp.Or(parameters.Get("region"), os.Getenv("AWS_REGION")),
		MaxRetries: maxAttemptCount,
	})
	if err != nil {
		return nil, err
	}
	// getName cleans each name, so a listed name starts with the cleaned prefix.
	prefix := path.Clean(strings.Trim(location.Path, "/"))
	return &s3Bucket{client: client, name: location.Host, prefix: prefix, credentials: chain}, nil
}

func (b *s3Bucket) getName(key string) string { return path.Join(b.prefix, key) }

// explainRefusal adds to the refusal of an anonymous request why no credentials were found.
func (b *s3Bucket) explainRefusal(err error) error {
	if minio.ToErrorResponse(err).StatusCode != http.StatusForbidden {
		return err
	}
	found, _ := b.credentials.GetWithContext(nil)
	if !found.SignerType.IsAnonymous() {
		return err
	}
	_, fileErr := new(credentials.FileAWSCredentials).RetrieveWithCredContext(nil)
	return fmt.Errorf("%w; the request had no credentials: AWS_ACCESS_KEY_ID or AWS_SECRET_ACCESS_KEY is unset, "+
		"and the credentials file gives none: %w", err, cmp.Or(fileErr, errors.New("its profile lacks a key")))
}

func (b *s3Bucket) Put(ctx context.Context, key string, upload Upload) error {
	// A bucket with Object Lock requires a checksum.
	options := minio.PutObjectOptions{
		PartSize:             uint64(max(minPartBytes, max(upload.ByteCount, upload.MaxByteCount)/maxPartCount)),
		DisableContentSha256: true,
		SendContentMd5:       true,
	}
	maxByteCount := upload.ByteCount
	if maxByteCount == UnknownSize {
		maxByteCount = upload.MaxByteCount
	}
	// The library sends no condition with the last request of an upload in parts.
	if maxByteCount > minPartBytes && upload.ExpectedVersion == "" {
		return b.explainRefusal(b.putParts(ctx, key, upload, options))
	}
	contents := bytes.NewBuffer(make([]byte, 0, maxByteCount))
	if err := upload.Write(contents); err != nil {
		return err
	}
	options.DisableMultipart = true
	return b.explainRefusal(b.putContents(ctx, key, contents.Bytes(), upload.ExpectedVersion, options))
}

func (b *s3Bucket) putContents(
	ctx context.Context, key string, contents []byte, expected Version, options minio.PutObjectOptions,
) error {
	put := func(options minio.PutObjectOptions) error {
		reader := bytes.NewReader(contents)
		_, err := b.client.Client.PutObject(ctx, b.name, b.getName(key), reader, reader.Size(), options)
		return err
	}
	if expected == "" {
		return put(options)
	}
	if !b.lacksConditionalWrites.Load() {
		conditional := options
		if expected == AbsentVersion {
			conditional.SetMatchETagExcept("*")
		} else {
			conditional.SetMatchETag(string(expected))
		}
		err := put(conditional)
		switch failure := minio.ToErrorResponse(err); {
		case failure.StatusCode == http.StatusPreconditionFailed, failure.StatusCode == http.StatusConflict,
			failure.Code == minio.NoSuchKey && failure.XMLName.Local != "":
			return fmt.Errorf("%s: %w", key, ErrChanged)
		case failure.StatusCode != http.StatusNotImplemented:
			return err
		}
		b.lacksConditionalWrites.Store(true)
	}
	// With such a server, a write between this check and the upload is lost until its producer compares the object again.
	current, err := b.GetVersion(ctx, key)
	if err != nil {
		return err
	} else if current != expected {
		return fmt.Errorf("%s: %w", key, ErrChanged)
	}
	return put(options)
}

func (b *s3Bucket) putParts(ctx context.Context, key string, upload Upload, options minio.PutObjectOptions) error {
	reader, writer := io.Pipe()
	var writing errgroup.Group
	writing.Go(func() error {
		err := upload.Write(writer)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			// The library would take those for the end of the contents.
			err = errors.New(err.Error())
		}
		return errors.Join(err, writer.CloseWithError(err))
	})
	_, err := b.client.Client.PutObject(ctx, b.name, b.getName(key), reader, upload.ByteCount, options)
	_ = reader.Close()
	if writeErr := writing.Wait(); writeErr != nil && !errors.Is(writeErr, io.ErrClosedPipe) {
		return writeErr
	}
	return err
}

// requestRange returns the body of one request, and the version of the object. That is empty if the range is.
func (b *s3Bucket) requestRange(
	ctx context.Context, key string, offset, byteCount int64,
) (io.ReadCloser, Version, error) {
	var options minio.GetObjectOptions
	if byteCount > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+byteCount-1))
	} else if offset > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	}
	body, info, _, err := b.client.GetObject(ctx, b.name, b.getName(key), options)
	switch failure := minio.ToErrorResponse(err); {
	case failure.Code == minio.NoSuchKey && failure.XMLName.Local == "":
		// The library reports any 404 so, also that of a proxy which has lost its route to the storage.
		return nil, "", fmt.Errorf("%s: status 404 without an S3 error document", key)
	case failure.Code == minio.NoSuchKey:
		return nil, "", fmt.Errorf("%s: %w", key, ErrNotFound)
	case failure.StatusCode == http.StatusRequestedRangeNotSatisfiable:
		return http.NoBody, "", nil
	}
	return body, Version(info.ETag), b.explainRefusal(err)
}

func (b *s3Bucket) Get(ctx context.Context, key string, offset, byteCount int64) (io.ReadCloser, error) {
	body, version, err := b.requestRange(ctx, key, offset, byteCount)
	if err != nil {
		return nil, err
	}
	resume := func(readCount int64) (io.ReadCloser, error) {
		if byteCount > 0 && readCount == byteCount {
			return http.NoBody, nil
		}
		rest, current, err := b.requestRange(ctx, key, offset+readCount, max(0, byteCount-readCount))
		if err == nil && current != version {
			return nil, errors.Join(fmt.Errorf("%s was replaced during its download", key), rest.Close())
		}
		return rest, err
	}
	return &resumingBody{ReadCloser: body, resume: resume}, nil
}

// resumingBody continues a download whose connection has broken.
type resumingBody struct {
	io.ReadCloser
	resume    func(readCount int64) (io.ReadCloser, error)
	readCount int64
	// failureCount is the number of failed reads since the last byte.
	failureCount int
}

func (r *resumingBody) Read(data []byte) (int, error) {
	for {
		count, err := r.ReadCloser.Read(data)
		r.readCount += int64(count)
		if count > 0 {
			r.failureCount = 0
		}
		if err == nil || err == io.EOF { // A wrapped io.EOF is a broken connection.
			return count, err
		}
		r.failureCount++
		if r.failureCount >= maxAttemptCount {
			return count, err
		}
		rest, resumeErr := r.resume(r.readCount)
		if resumeErr != nil {
			// An ErrNotFound here does not describe the object that the caller has opened.
			return count, fmt.Errorf("%w; resume the download: %s", err, resumeErr.Error())
		}
		_ = r.Close()
		r.ReadCloser = rest
		if count > 0 {
			return count, nil
		}
	}
}

func (b *s3Bucket) GetVersion(ctx context.Context, key string) (Version, error) {
	// The answer to a HEAD request has no error document, so it cannot show an absence.
	body, version, err := b.requestRange(ctx, key, 0, 1)
	if errors.Is(err, ErrNotFound) {
		return AbsentVersion, nil
	} else if err != nil {
		return "", err
	}
	_, _ = io.Copy(io.Discard, io.LimitReader(body, 1))
	return version, body.Close()
}

func (b *s3Bucket) List(ctx context.Context, directory, after string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		options := minio.ListObjectsOptions{Prefix: b.getName(directory) + "/", Recursive: true}
		if after != "" {
			options.StartAfter = b.getName(after)
		}
		for listed := range b.client.ListObjectsIter(ctx, b.name, options) {
			key := strings.TrimPrefix(listed.Key, b.prefix+"/")
			if !yield(Object{key, listed.Size}, b.explainRefusal(listed.Err)) || listed.Err != nil {
				return
			}
		}
		// The library ends a canceled listing as if it were complete.
		if ctx.Err() != nil {
			yield(Object{}, ctx.Err())
		}
	}
}

func (b *s3Bucket) Delete(ctx context.Context, key string) error {
	return b.explainRefusal(b.client.RemoveObject(ctx, b.name, b.getName(key), minio.RemoveObjectOptions{}))
}

func (b *s3Bucket) DeleteAbandonedUploads(ctx context.Context, directory string, cutoff time.Time) (failures error) {
	// The next call gets those beyond one page.
	const maxUploadCount = 1000
	listed, err := b.client.ListMultipartUploads(ctx, b.name, b.getName(directory)+"/", "", "", "", maxUploadCount)
	for _, upload := range listed.Uploads {
		if !upload.Initiated.IsZero() && upload.Initiated.Before(cutoff) {
			failures = errors.Join(failures, b.client.AbortMultipartUpload(ctx, b.name, upload.Key, upload.UploadID))
		}
	}
	return errors.Join(b.explainRefusal(err), failures)
}
