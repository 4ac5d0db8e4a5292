package diskio

import (
	"bytes"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const removedStepCount = 3

// createLargeFile skips the test on a file system where removals are not gradual.
func createLargeFile(t *testing.T) (path string, contents []byte) {
	path = filepath.Join(t.TempDir(), "large")
	contents = bytes.Repeat([]byte{1}, removedStepCount*truncateStepBytes)
	require.NoError(t, os.WriteFile(path, contents, FileMode))
	file := openLargeFile(path)
	if file == nil {
		t.Skipf("the file system has less than %d free bytes", minFreeBytesForPacing)
	}
	defer file.Close()
	if _, err := isOpenElsewhere(file); err != nil {
		t.Skipf("the file system has no leases: %s", err)
	}
	return path, contents
}

func TestRemovalFreesOneStepAtATimeOnceTheLastReaderHasClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, contents := createLargeFile(t)
		reader, err := os.Open(path)
		require.NoError(t, err)
		removed := openLargeFile(path)
		defer removed.Close()
		require.NoError(t, os.Remove(path))
		go truncateGradually(removed)

		time.Sleep(10 * readerCheckPeriod)
		synctest.Wait()
		actual, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.True(t, bytes.Equal(contents, actual))
		require.NoError(t, reader.Close())

		time.Sleep(readerCheckPeriod)
		for stepCount := removedStepCount - 1; stepCount >= 0; stepCount-- {
			synctest.Wait()
			info, err := removed.Stat()
			require.NoError(t, err)
			require.EqualValues(t, stepCount*truncateStepBytes, info.Size())
			time.Sleep(truncateStepPause)
		}
	})
}

func TestRemovalKeepsTheContentsOfOtherLinks(t *testing.T) {
	for name, createLink := range map[string]func(target, path string) error{"hard": os.Link, "symbolic": os.Symlink} {
		synctest.Test(t, func(t *testing.T) {
			path, contents := createLargeFile(t)
			require.NoError(t, createLink(path, path+".link"))
			require.NoError(t, RemoveGradually(path+".link"))
			time.Sleep(time.Second)
			actual, err := os.ReadFile(path)
			require.NoError(t, err)
			require.True(t, bytes.Equal(contents, actual), name)
		})
	}
}

func TestRemovalDeletesTheNameAtOnceAndEndsDespiteAReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, contents := createLargeFile(t)
		reader, err := os.Open(path)
		require.NoError(t, err)
		defer reader.Close()
		require.NoError(t, RemoveGradually(path))
		require.ErrorIs(t, RemoveGradually(path), fs.ErrNotExist)
		require.Len(t, pendingRemovals, 1)

		time.Sleep(readerTimeout + time.Second)
		require.Empty(t, pendingRemovals)
		actual, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.True(t, bytes.Equal(contents, actual))
	})
}
