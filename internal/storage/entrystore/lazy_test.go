package entrystore

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// lazyStore is a store whose background reading stops at its first entries until finishLoading.
type lazyStore struct {
	*Store
	contents          *Contents
	log               bytes.Buffer
	older, salvaged   []*chain.Entry
	resumed, finished chan struct{}
}

func openLazyStore(t *testing.T, directory string, options Options, sufficientCount int) *lazyStore {
	s := &lazyStore{resumed: make(chan struct{}), finished: make(chan struct{})}
	options.Logger = slog.New(slog.NewTextHandler(&s.log, nil))
	options.Lazy = &LazyLoading{
		IsSufficient: func(entries []*chain.Entry, _ []byte) bool { return len(entries) >= sufficientCount },
		HandleEntries: func(entries []*chain.Entry, isLast bool) {
			if len(entries) > 0 {
				select {
				case <-s.resumed:
				case <-t.Context().Done():
				}
			}
			if s.older = append(s.older, entries...); isLast {
				close(s.finished)
			}
		},
		HandleSalvaged: func(entries []*chain.Entry) { s.salvaged = append(s.salvaged, entries...) },
	}
	s.Store, s.contents = openStore(t, directory, options)
	return s
}

// finishLoading returns the sequence numbers of all entries that were reported as stored.
func (s *lazyStore) finishLoading() []uint64 {
	if close(s.resumed); s.contents.IsPartial {
		<-s.finished
	}
	return getSequences(slices.Concat(s.older, s.contents.Entries))
}

func TestLazyOpenReadsOnlyWhatTheOwnerNeeds(t *testing.T) {
	original, sequences := writeTenRecords(t)
	for sufficientCount, expectedCount := range map[int]int{1: 2, 3: 6, 99: 10} {
		store := openLazyStore(t, copyDirectory(t, original), getTestOptions(), sufficientCount)
		require.Equal(t, sequences[10-expectedCount:], getSequences(store.contents.Entries))
		require.Equal(t, []byte("9"), store.contents.State)
		require.Equal(t, sequences, store.finishLoading())
		require.NoError(t, store.Close())
		require.Empty(t, store.log.String())
	}
}

func TestWritesAndTrimsWhileLoading(t *testing.T) {
	directory, sequences := writeTenRecords(t)
	store := openLazyStore(t, directory, getTestOptions(), 1)
	store.Trim(2)
	// Block 1 fills segments 3 and 4, which must not be recycled before segments 1 and 2.
	for _, block := range []uint64{1, 1, 1, 1, 1, 1, 2, 2} {
		waitForSpares(t, store.Store)
		entry := newEntry(block, 20)
		require.NoError(t, store.Write([]*chain.Entry{entry}, nil))
		sequences = append(sequences, entry.Sequence)
	}
	waitForSpares(t, store.Store)
	contents := readContents(t, copyDirectory(t, directory))
	require.Equal(t, sequences, getSequences(contents.Entries))
	require.False(t, contents.IsDamaged)

	store.finishLoading()
	require.NoError(t, store.Write(nil, nil))
	waitForSpares(t, store.Store)
	require.NoError(t, store.Close())
	contents = readContents(t, directory)
	require.Equal(t, sequences[16:], getSequences(contents.Entries))
	require.False(t, contents.IsDamaged)
}

func TestWriteOnAFullDiskGetsTheSpaceOfUnreadSegments(t *testing.T) {
	directory, _ := writeTenRecords(t)
	oldest, attempts := listSegments(t, directory)[0], make(chan struct{}, 1000)
	store := openLazyStore(t, directory, interceptWrites(func(file segmentFile, _ string, data []byte, offset int64) error {
		if _, err := os.Stat(oldest); err == nil {
			attempts <- struct{}{}
			return syscall.ENOSPC
		}
		return file.WriteDurably(data, offset)
	}), 1)
	store.Trim(2)
	written := make(chan error, 1)
	go func() { written <- store.Write(nil, nil) }()
	<-attempts
	close(store.resumed)
	select {
	case err := <-written:
		require.NoError(t, err)
	case <-time.After(10 * time.Second):
		t.Fatal("the write still waits for space")
	}
}

// Each case corrupts one header or payload, or truncates or removes one segment.
func TestLazyLoadingFindsWhatAFullReadFinds(t *testing.T) {
	const pagesPerSegment = testSegmentBytes / diskio.PageBytes
	original, _ := writeTenRecords(t)
	cases := map[string]func(paths []string){}
	for index := range listSegments(t, original) {
		cases[fmt.Sprint("missing segment ", index+1)] = func(paths []string) { require.NoError(t, os.Remove(paths[index])) }
		cases[fmt.Sprint("truncated segment ", index+1)] = func(paths []string) { require.NoError(t, os.Truncate(paths[index], 2*diskio.PageBytes)) }
		for page := range pagesPerSegment {
			for _, offset := range []int{1, recordHeaderBytes + 1} {
				cases[fmt.Sprint("segment ", index+1, " page ", page, " offset ", offset)] = func(paths []string) {
					flipByte(t, paths[index], page*diskio.PageBytes+offset)
				}
			}
		}
	}
	for name, damage := range cases {
		t.Run(name, func(t *testing.T) {
			directory := copyDirectory(t, original)
			damage(listSegments(t, directory))
			expected := readContents(t, copyDirectory(t, directory))
			store := openLazyStore(t, directory, getTestOptions(), 1)
			require.Equal(t, getSequences(expected.Entries), store.finishLoading())
			require.Equal(t, expected.State, store.contents.State)

			entry := newEntry(2, 20)
			require.NoError(t, store.Write([]*chain.Entry{entry}, nil))
			require.NoError(t, store.Close())
			require.Equal(t, expected.IsDamaged, strings.Contains(store.log.String(), "is damaged"))
			require.Equal(t, getSequences(append(expected.Entries, entry)), getSequences(readContents(t, directory).Entries))
		})
	}
}

func flipByte(t *testing.T, path string, offset int) {
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	contents[offset] ^= 0x10
	require.NoError(t, os.WriteFile(path, contents, diskio.FileMode))
}

func TestLazyLoadingFindsRecordsInAnApparentSpare(t *testing.T) {
	directory, sequences := writeTenRecords(t)
	for page := 1; page <= 4; page++ {
		flipByte(t, filepath.Join(directory, fmt.Sprintf(segmentNameFormat, 2)), page*diskio.PageBytes)
	}
	flipByte(t, filepath.Join(directory, fmt.Sprintf(segmentNameFormat, 3)), diskio.PageBytes)
	store := openLazyStore(t, directory, getTestOptions(), 1)
	expected := sequences[:4:4]
	require.Equal(t, expected, store.finishLoading(), "an entry of a deleted segment is reported as stored")
	require.Equal(t, sequences[9:], getSequences(store.salvaged))

	for range 8 {
		entry := newEntry(2, 20)
		require.NoError(t, store.Write([]*chain.Entry{entry}, nil))
		expected = append(expected, entry.Sequence)
	}
	require.NoError(t, store.Close())
	require.Contains(t, store.log.String(), "is damaged")
	require.Equal(t, expected, getSequences(readContents(t, directory).Entries))
}
