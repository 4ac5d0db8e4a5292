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
)

type s3Bucket struct {
	client *minio.Core
	name   string
	prefix string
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
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: credentials.NewChainCredentials(
			[]credentials.Provider{new(credentials.EnvAWS), new(credentials.FileAWSCredentials)},
		),
		Secure:    isSecure,
		Transport: transport,
		Region:    cmp.Or(parameters.Get("region"), os.Getenv("AWS_REGION")),
		// The callers repeat a request, and count each failure.
		MaxRetries: 1,
	})
	if err != nil {
		return nil, err
	}
	return &s3Bucket{client, location.Host, strings.Trim(location.Path, "/")}, nil
}

func (b *s3Bucket) getName(key string) string { return path.Join(b.prefix, key) }

func (b *s3Bucket) Put(ctx context.Context, key string, upload Upload) error {
	// The contents have checksums of their own, and the callers read them back before they rely on them.
	options := minio.PutObjectOptions{
		PartSize:             uint64(max(minPartBytes, max(upload.ByteCount, upload.MaxByteCount)/maxPartCount)),
		DisableContentSha256: true,
	}
	if upload.ByteCount == UnknownSize && upload.MaxByteCount <= minPartBytes {
		// One request replaces the three of an upload in parts.
		var contents bytes.Buffer
		if err := upload.Write(&contents); err != nil {
			return err
		}
		_, err := b.client.Client.PutObject(ctx, b.name, b.getName(key), &contents, int64(contents.Len()), options)
		return err
	}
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

func (b *s3Bucket) Get(ctx context.Context, key string, offset, byteCount int64) (io.ReadCloser, error) {
	var options minio.GetObjectOptions
	if byteCount > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+byteCount-1))
	} else if offset > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	}
	body, _, _, err := b.client.GetObject(ctx, b.name, b.getName(key), options)
	switch failure := minio.ToErrorResponse(err); {
	case failure.Code == minio.NoSuchKey && failure.XMLName.Local == "":
		// The library reports any 404 so, also that of a proxy which has lost its route to the storage.
		return nil, fmt.Errorf("%s: status 404 without an S3 error document", key)
	case failure.Code == minio.NoSuchKey:
		return nil, fmt.Errorf("%s: %w", key, ErrNotFound)
	case failure.StatusCode == http.StatusRequestedRangeNotSatisfiable:
		return http.NoBody, nil
	}
	return body, err
}

func (b *s3Bucket) List(ctx context.Context, directory, after string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		options := minio.ListObjectsOptions{Prefix: b.getName(directory) + "/", Recursive: true}
		if after != "" {
			options.StartAfter = b.getName(after)
		}
		for listed := range b.client.ListObjectsIter(ctx, b.name, options) {
			key := strings.TrimPrefix(listed.Key, b.prefix+"/")
			if !yield(Object{key, listed.Size}, listed.Err) || listed.Err != nil {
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
	return b.client.RemoveObject(ctx, b.name, b.getName(key), minio.RemoveObjectOptions{})
}
