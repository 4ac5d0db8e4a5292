package entrystore

import (
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// badSectorReader fails every read that includes the page at badOffset.
type badSectorReader struct {
	segmentReader
	badOffset, offset int64
	errno             syscall.Errno
}

func (r *badSectorReader) ReadAt(data []byte, offset int64) (int, error) {
	if offset <= r.badOffset && r.badOffset < offset+int64(len(data)) {
		return 0, &os.PathError{Op: "read", Err: r.errno}
	}
	return r.segmentReader.ReadAt(data, offset)
}

func (r *badSectorReader) Read(data []byte) (int, error) {
	count, err := r.ReadAt(data, r.offset)
	r.offset += int64(count)
	return count, err
}

func TestUnreadablePageLosesOnlyItsRecord(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.ENODATA, syscall.EILSEQ} {
		t.Run(errno.Error(), func(t *testing.T) { checkUnreadablePage(t, errno) })
	}
}

func checkUnreadablePage(t *testing.T, errno syscall.Errno) {
	original, sequences := writeTenRecords(t)
	for _, test := range []struct {
		name          string
		segment, page uint64
		// lostRecord is 0 if the page holds none.
		lostRecord int
	}{
		{"old record", 1, 2, 2}, {"newest record", 3, 2, 10}, {"after the newest record", 3, 4, 0}, {"next spare", 4, 0, 0}, {"last spare", 6, 3, 0},
	} {
		for _, isLazy := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/lazy=%t", test.name, isLazy), func(t *testing.T) {
				directory, options := copyDirectory(t, original), getTestOptions()
				options.wrapReader = func(number uint64, file segmentReader) segmentReader {
					if number != test.segment {
						return file
					}
					return &badSectorReader{segmentReader: file, badOffset: int64(test.page) * diskio.PageBytes, errno: errno}
				}
				var older []*chain.Entry
				isLoaded := make(chan struct{})
				if isLazy {
					options.Lazy = &LazyLoading{
						IsSufficient:   func([]*chain.Entry, []byte) bool { return true },
						HandleSalvaged: func([]*chain.Entry) {},
						HandleEntries: func(entries []*chain.Entry, isLast bool) {
							if older = append(older, entries...); isLast {
								close(isLoaded)
							}
						},
					}
				}
				store, contents := openStore(t, directory, options)
				if contents.IsPartial {
					select {
					case <-isLoaded:
					case <-store.ctx.Done():
						t.Fatal("the background read has ended the store")
					}
				}
				expected := slices.Clone(sequences)
				if test.lostRecord != 0 {
					expected = slices.Delete(expected, test.lostRecord-1, test.lostRecord)
				}
				require.Equal(t, expected, getSequences(append(older, contents.Entries...)))
				require.Equal(t, !contents.IsPartial, contents.IsDamaged)

				// No later record goes to the bad sector, so the damage ends.
				trimAndWrite := func(block uint64) {
					store.Trim(block)
					for range 3 * minSpareCount {
						waitForSpares(t, store)
						require.NoError(t, store.Write([]*chain.Entry{newEntry(block, 20)}, nil))
					}
					waitForSpares(t, store)
				}
				trimAndWrite(2)
				// The unread page may hold block 2, unless a later segment has only block 1, as for segment 1.
				// A lazy start does not read the bad page of the last spare.
				if test.segment != 1 && !contents.IsPartial {
					require.FileExists(t, store.getSegmentPath(test.segment))
					trimAndWrite(3)
				}
				require.NoError(t, store.Close())
				if options.Lazy = nil; !contents.IsPartial {
					require.NoFileExists(t, store.getSegmentPath(test.segment))
					_, contents = openStore(t, directory, options)
					require.False(t, contents.IsDamaged)
				}
			})
		}
	}
}

// failSegmentReads fails every read of the segments that isUnreadable selects.
func failSegmentReads(options *Options, isUnreadable func(number uint64) bool) {
	options.wrapReader = func(number uint64, file segmentReader) segmentReader {
		if !isUnreadable(number) {
			return file
		}
		return unreadableSegment{}
	}
}

type unreadableSegment struct{}

func (unreadableSegment) Read([]byte) (int, error) { return 0, syscall.EIO }

func (unreadableSegment) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func TestOpenWaitsForTheEndOfReadErrors(t *testing.T) {
	directory, sequences := writeTenRecords(t)
	expectedFiles, options := readFiles(t, directory), getTestOptions()
	var failureCount atomic.Int32
	failSegmentReads(&options, func(uint64) bool { return failureCount.Load() < 3 })
	options.CanSkipUnreadable = func(failure error) (bool, error) {
		require.ErrorIs(t, failure, diskio.ErrReadFailed)
		require.Equal(t, expectedFiles, readFiles(t, directory))
		failureCount.Add(1)
		return false, nil
	}
	_, contents := openStore(t, directory, options)
	require.False(t, contents.IsDamaged)
	require.Equal(t, sequences, getSequences(contents.Entries))
}

func TestRecordsOnBothSidesOfATemporaryReadErrorAreKept(t *testing.T) {
	for firstUnreadable := uint64(1); firstUnreadable <= 3; firstUnreadable++ {
		directory, sequences := writeTenRecords(t)
		options := getTestOptions()
		failSegmentReads(&options, func(number uint64) bool { return number >= firstUnreadable })
		store, contents := openStore(t, directory, options)
		require.True(t, contents.IsDamaged)
		// All entries have block 1, so none is released.
		store.Trim(1)
		for index := range 2 {
			entry := newEntry(1, 20)
			require.NoError(t, store.Write([]*chain.Entry{entry}, fmt.Append(nil, "new", index)))
			sequences = append(sequences, entry.Sequence)
			waitForSpares(t, store)
		}
		require.NoError(t, store.Close())
		contents = readContents(t, directory)
		require.Equal(t, sequences, getSequences(contents.Entries))
		require.Equal(t, "new1", string(contents.State))
	}
}
