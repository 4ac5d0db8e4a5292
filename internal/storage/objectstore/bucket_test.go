package objectstore_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/storage/objectstore"
	"github.com/zamora-pay/zanzibar/internal/testing/s3test"
)

func openBucket(t *testing.T, rawURL string) objectstore.Bucket {
	bucket, err := objectstore.Open(rawURL)
	require.NoError(t, err)
	return bucket
}

// newUpload writes contents, and then fails with failure unless that is nil.
func newUpload(contents []byte, byteCount int64, failure error) objectstore.Upload {
	return objectstore.Upload{
		ByteCount:    byteCount,
		MaxByteCount: int64(len(contents)),
		Write: func(output io.Writer) error {
			if _, err := output.Write(contents); err != nil {
				return err
			}
			return failure
		},
	}
}

func readObject(t *testing.T, bucket objectstore.Bucket, key string, offset, byteCount int64) ([]byte, error) {
	body, err := bucket.Get(t.Context(), key, offset, byteCount)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

func listKeys(ctx context.Context, bucket objectstore.Bucket, directory, after string) (keys []string, _ error) {
	for object, err := range bucket.List(ctx, directory, after) {
		if err != nil {
			return nil, err
		}
		keys = append(keys, object.Key)
	}
	return keys, nil
}

func checkReadsAndWrites(t *testing.T, bucket objectstore.Bucket) {
	ctx, large := t.Context(), make([]byte, 20<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(large)
	for _, contents := range [][]byte{large, large[:1000]} {
		for _, byteCount := range []int64{int64(len(contents)), objectstore.UnknownSize} {
			key := fmt.Sprint("objects/", len(contents), byteCount)
			require.NoError(t, bucket.Put(ctx, key, newUpload(contents, byteCount, nil)))
			for _, failure := range []error{errors.New("failure"), io.ErrUnexpectedEOF} {
				failing := newUpload(contents[:len(contents)-1], byteCount, failure)
				require.ErrorContains(t, bucket.Put(ctx, key, failing), failure.Error())
			}
			stored, err := readObject(t, bucket, key, 0, 0)
			require.NoError(t, err)
			require.True(t, bytes.Equal(contents, stored), "a failed upload must leave %s as it was", key)

			size := int64(len(contents))
			for _, part := range [][3]int64{{10, 5, 15}, {size - 3, 10, size}, {size - 3, 0, size}, {size, 10, size}} {
				stored, err := readObject(t, bucket, key, part[0], part[1])
				require.NoError(t, err)
				require.Equal(t, contents[part[0]:part[2]], stored)
			}
			for range 2 {
				require.NoError(t, bucket.Delete(ctx, key))
			}
			_, err = readObject(t, bucket, key, 0, 0)
			require.ErrorIs(t, err, objectstore.ErrNotFound)
		}
	}
}

func checkListings(t *testing.T, bucket objectstore.Bucket) {
	keys := []string{"list/00/1", "list/00/2", "list/01/3", "list/03/4"}
	for _, key := range append([]string{"list-other/0"}, keys...) {
		require.NoError(t, bucket.Put(t.Context(), key, newUpload([]byte(key), int64(len(key)), nil)))
	}
	for after, firstIndex := range map[string]int{
		"": 0, "list/00/0": 0, "list/00/1": 1, "list/00/9": 2, "list/01/0": 2,
		"list/02/0": 3, "list/03/4": 4, "list/09/0": 4,
	} {
		listed, err := listKeys(t.Context(), bucket, "list", after)
		require.NoError(t, err)
		require.Equal(t, keys[firstIndex:], append([]string{}, listed...), "after %q", after)
	}
	listed, err := listKeys(t.Context(), bucket, "absent", "")
	require.NoError(t, err)
	require.Empty(t, listed)
}

// requireOutage requires that no answer of bucket reads as an absence.
func requireOutage(t *testing.T, bucket objectstore.Bucket) {
	_, readErr := readObject(t, bucket, "list/00/1", 0, 0)
	_, listErr := listKeys(t.Context(), bucket, "list", "")
	for _, err := range []error{readErr, listErr, bucket.Put(t.Context(), "key", newUpload([]byte("1"), 1, nil))} {
		require.Error(t, err)
		require.NotErrorIs(t, err, objectstore.ErrNotFound)
	}
}

func TestDirectory(t *testing.T) {
	root := t.TempDir()
	bucket := openBucket(t, "file://"+root)
	checkReadsAndWrites(t, bucket)
	checkListings(t, bucket)
	require.NoError(t, os.RemoveAll(root))
	requireOutage(t, bucket)
}

func TestS3(t *testing.T) {
	s3test.SetCredentials(t)
	server := s3test.Start(t)
	bucket := openBucket(t, server.URL)
	checkReadsAndWrites(t, bucket)
	checkListings(t, bucket)

	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := listKeys(canceled, bucket, "list", "")
	require.Error(t, err, "a canceled listing is not an empty one")

	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	requireOutage(t, openBucket(t, server.URL))
	server.Stop()
	requireOutage(t, bucket)
}

func TestNotFoundPageOfAProxyIsAnOutage(t *testing.T) {
	s3test.SetCredentials(t)
	proxy := httptest.NewServer(http.NotFoundHandler())
	defer proxy.Close()
	requireOutage(t, openBucket(t, "s3://bucket?region=test&endpoint="+proxy.URL))
}

func TestBadURLIsRefused(t *testing.T) {
	for rawURL, expected := range map[string]string{
		"":                            "expected s3://",
		"/var/history":                "expected s3://",
		"https://127.0.0.1/bucket":    "expected s3://",
		"file://relative/path":        "absolute path",
		"s3://":                       "the bucket",
		"s3://key:secret@bucket":      "user name",
		"s3://key:secret@bucket:port": "malformed",
		"s3://key:secret/rest@bucket": "malformed",
		"https://127.0.0.1/bucket?signature=secret":        "expected s3://",
		"file:///history?token=secret":                     "absolute path",
		"s3://bucket?endpoint=http://key:secret@127.0.0.1": "user name",
		"s3://bucket?endpont=x":                            `"endpont"`,
		"s3://bucket?endpoint=127.0.0.1:90":                "the endpoint",
	} {
		_, err := objectstore.Open(rawURL)
		require.ErrorContains(t, err, expected, rawURL)
		require.False(t, strings.Contains(err.Error(), "secret"), err)
	}
}
