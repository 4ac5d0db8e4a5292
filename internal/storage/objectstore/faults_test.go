package objectstore_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/storage/objectstore"
	"github.com/zamora-pay/zanzibar/internal/testing/s3test"
)

func putText(ctx context.Context, bucket objectstore.Bucket, key, text string, expected objectstore.Version) error {
	upload := newUpload([]byte(text), int64(len(text)), nil)
	upload.ExpectedVersion = expected
	return bucket.Put(ctx, key, upload)
}

func checkConditionalWrites(t *testing.T, bucket objectstore.Bucket, key string, writerCount int) {
	for round := range 2 {
		version, err := bucket.GetVersion(t.Context(), key)
		require.NoError(t, err)
		require.Equal(t, round == 0, version == objectstore.AbsentVersion)
		var writing errgroup.Group
		writing.SetLimit(writerCount)
		results := make([]error, 4)
		for index := range results {
			writing.Go(func() error {
				results[index] = putText(t.Context(), bucket, key, fmt.Sprint(round, index), version)
				return nil
			})
		}
		require.NoError(t, writing.Wait())
		stored, err := readObject(t, bucket, key, 0, 0)
		require.NoError(t, err)
		for index, err := range results {
			if string(stored) == fmt.Sprint(round, index) {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, objectstore.ErrChanged)
			}
		}
	}
}

// startProxy returns the bucket of server behind intercept, which reports whether it has answered.
func startProxy(
	t *testing.T, server *s3test.Server, intercept func(http.ResponseWriter, *http.Request, http.Handler) bool,
) objectstore.Bucket {
	forward := httputil.NewSingleHostReverseProxy(server.Client.EndpointURL())
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !intercept(w, r, forward) {
			forward.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(proxy.Close)
	return openBucket(t, strings.Replace(server.URL, server.Client.EndpointURL().String(), proxy.URL, 1))
}

func writeS3Error(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%s</Message></Error>", code, code)
}

// truncatingWriter breaks the connection after a part of the body.
type truncatingWriter struct{ http.ResponseWriter }

func (w truncatingWriter) Write(data []byte) (int, error) {
	_, _ = w.ResponseWriter.Write(data[:len(data)/2])
	_ = http.NewResponseController(w.ResponseWriter).Flush()
	panic(http.ErrAbortHandler)
}

func TestS3Faults(t *testing.T) {
	s3test.SetCredentials(t)
	server := s3test.Start(t)
	large := make([]byte, 20<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(large)

	t.Run("a prefix that is not clean is listed", func(t *testing.T) {
		for _, prefix := range []string{"/a//b", "//c/./d/../e//", ""} {
			checkListings(t, openBucket(t, strings.Replace(server.URL, "/chains", prefix, 1)))
		}
	})
	t.Run("each request is repeated, and each upload has a checksum", func(t *testing.T) {
		var seen sync.Map
		bucket := startProxy(t, server, func(w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
			if r.Method == http.MethodPut && r.Header.Get("Content-Md5") == "" {
				writeS3Error(w, http.StatusBadRequest, "InvalidRequest")
				return true
			}
			_, isRepeated := seen.LoadOrStore(r.Method+r.URL.String(), true)
			if !isRepeated {
				writeS3Error(w, http.StatusServiceUnavailable, "SlowDown")
			}
			return !isRepeated
		})
		checkReadsAndWrites(t, bucket)
		checkListings(t, bucket)
	})
	t.Run("a broken download is resumed only if the object is unchanged", func(t *testing.T) {
		direct := openBucket(t, server.URL)
		require.NoError(t, direct.Put(t.Context(), "resumed", newUpload(large, int64(len(large)), nil)))
		var requestCount atomic.Int32
		bucket := startProxy(t, server, func(w http.ResponseWriter, r *http.Request, forward http.Handler) bool {
			switch requestCount.Add(1) {
			case 1, 2, 4:
				forward.ServeHTTP(truncatingWriter{w}, r)
			case 5:
				_ = direct.Put(r.Context(), "resumed", newUpload(large[1:], int64(len(large)-1), nil))
			}
			return false
		})
		stored, err := readObject(t, bucket, "resumed", 10, 1<<20)
		require.NoError(t, err)
		require.True(t, bytes.Equal(large[10:10+1<<20], stored))
		_, err = readObject(t, bucket, "resumed", 0, 0)
		require.ErrorContains(t, err, "replaced during its download")
	})
	t.Run("one conditional write wins", func(t *testing.T) {
		checkConditionalWrites(t, openBucket(t, server.URL), "conditional", 4)
	})
	t.Run("a server without conditional writes takes uploads", func(t *testing.T) {
		checkConditionalWrites(t, startProxy(t, server, func(w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
			isConditional := r.Header.Get("If-Match")+r.Header.Get("If-None-Match") != ""
			if isConditional {
				writeS3Error(w, http.StatusNotImplemented, "NotImplemented")
			}
			return isConditional
		}), "unconditional", 1)
	})
	t.Run("only old uploads in parts are aborted", func(t *testing.T) {
		var abortedIDs []string
		bucket := startProxy(t, server, func(w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
			if r.Method == http.MethodDelete {
				abortedIDs = append(abortedIDs, r.URL.Query().Get("uploadId"))
				w.WriteHeader(http.StatusNoContent)
				return true
			}
			const format = "<Upload><Key>chains/a/b</Key><UploadId>%[1]d</UploadId>" +
				"<Initiated>%[1]d-01-01T00:00:00Z</Initiated></Upload>"
			fmt.Fprint(w, "<ListMultipartUploadsResult>", fmt.Sprintf(format, 2001), fmt.Sprintf(format, 2003),
				"</ListMultipartUploadsResult>")
			return true
		})
		require.NoError(t, bucket.DeleteAbandonedUploads(t.Context(), "a", time.Date(2002, 1, 1, 0, 0, 0, 0, time.UTC)))
		require.Equal(t, []string{"2001"}, abortedIDs)

		core := minio.Core{Client: server.Client}
		_, err := core.NewMultipartUpload(t.Context(), s3test.BucketName, "chains/a/b", minio.PutObjectOptions{})
		require.NoError(t, err)
		require.NoError(t, openBucket(t, server.URL).DeleteAbandonedUploads(t.Context(), "a", time.Now()))
	})
	t.Run("missing credentials are named", func(t *testing.T) {
		for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY", "AWS_SECRET_ACCESS_KEY", "AWS_SECRET_KEY"} {
			t.Setenv(name, "")
		}
		credentialsPath := filepath.Join(t.TempDir(), "credentials")
		t.Setenv("AWS_SHARED_CREDENTIALS_FILE", credentialsPath)
		t.Setenv("AWS_CONFIG_FILE", credentialsPath)
		err := putText(t.Context(), openBucket(t, server.URL), "key", "1", "")
		require.ErrorContains(t, err, "AWS_ACCESS_KEY_ID")
		require.ErrorContains(t, err, credentialsPath)
	})
}

func openDirectory(t *testing.T) (objectstore.Bucket, string) {
	root := t.TempDir()
	return openBucket(t, (&url.URL{Scheme: "file", Path: root}).String()), root
}

func TestOneConditionalWriteToADirectoryWins(t *testing.T) {
	bucket, _ := openDirectory(t)
	for index := range 20 {
		checkConditionalWrites(t, bucket, fmt.Sprint("objects/", index), 4)
	}
}

// The opening of a FIFO without a writer blocks as a call on a hung mount does.
func TestHungFileSystemEndsWithTheContext(t *testing.T) {
	bucket, root := openDirectory(t)
	path := filepath.Join(root, "hung")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err := bucket.Get(ctx, "hung", 0, 0)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	_, err = listKeys(ctx, bucket, "", "")
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.ErrorIs(t, bucket.Delete(ctx, "hung"), context.DeadlineExceeded)
	writer, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
}

func TestObjectsAreOpenToThoseWhoMayWriteTheDirectory(t *testing.T) {
	for rootMode, expected := range map[fs.FileMode]fs.FileMode{0o755: 0o700, 0o775: 0o770, 0o777: 0o777} {
		bucket, root := openDirectory(t)
		require.NoError(t, os.Chmod(root, rootMode))
		require.NoError(t, putText(t.Context(), bucket, "a/b/c", "1", ""))
		for key, mode := range map[string]fs.FileMode{"a": expected, "a/b": expected, "a/b/c": expected &^ 0o111} {
			info, err := os.Stat(filepath.Join(root, key))
			require.NoError(t, err)
			require.Equal(t, mode, info.Mode().Perm(), key)
		}
	}
}

func TestOnlyOldTemporaryFilesAreDeleted(t *testing.T) {
	bucket, root := openDirectory(t)
	cutoff := time.Now().Add(-time.Hour)
	for name, age := range map[string]time.Duration{"old.tmp": time.Hour, "new.tmp": -time.Hour, "object": time.Hour} {
		require.NoError(t, putText(t.Context(), bucket, "a/b/"+name, "1", ""))
		require.NoError(t, os.Chtimes(filepath.Join(root, "a/b", name), time.Time{}, cutoff.Add(-age)))
	}
	require.NoError(t, bucket.DeleteAbandonedUploads(t.Context(), "a", cutoff))
	paths, err := filepath.Glob(filepath.Join(root, "a/b/*"))
	require.NoError(t, err)
	require.Equal(t, []string{filepath.Join(root, "a/b/new.tmp"), filepath.Join(root, "a/b/object")}, paths)
}

// The race detector reports a file that is closed while a worker still writes it.
func TestCanceledUploadToADirectoryLeavesNoPartOfIt(t *testing.T) {
	bucket, root := openDirectory(t)
	contents := make([]byte, 1<<20)
	for index := range 100 {
		ctx, cancel := context.WithCancel(t.Context())
		upload := objectstore.Upload{ByteCount: objectstore.UnknownSize, Write: func(output io.Writer) error {
			time.AfterFunc(time.Duration(index)*10*time.Microsecond, cancel)
			for {
				if _, err := output.Write(contents); err != nil {
					return err
				}
			}
		}}
		require.ErrorIs(t, bucket.Put(ctx, "canceled", upload), context.Canceled)
	}
	require.NoFileExists(t, filepath.Join(root, "canceled"))
}
