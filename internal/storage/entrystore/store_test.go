package entrystore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// interceptedFile passes each write through intercept.
type interceptedFile struct {
	segmentFile
	intercept func(file segmentFile, path string, data []byte, offset int64) error
	path      string
}

func (f interceptedFile) WriteDurably(data []byte, offset int64) error {
	return f.intercept(f.segmentFile, f.path, data, offset)
}

func interceptWrites(intercept func(file segmentFile, path string, data []byte, offset int64) error) Options {
	options := getTestOptions()
	options.openFile = func(path string) (segmentFile, error) {
		file, err := openDirectFile(path)
		return interceptedFile{file, intercept, path}, err
	}
	return options
}

// writeSectors writes a random subset of the 512-byte sectors of data, and garbage in some of the others.
func writeSectors(t *testing.T, random *rand.Rand, path string, data []byte, offset int64) {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	lossPercent := []int{0, 5, 50}[random.IntN(3)]
	for sector := range slices.Chunk(data, 512) {
		if random.IntN(100) < lossPercent {
			sector = slices.Repeat([]byte{byte(random.Uint32())}, 512*random.IntN(2))
		}
		_, err := file.WriteAt(sector, offset)
		require.NoError(t, err)
		offset += 512
	}
}

func TestEmptyStoreStaysEmpty(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "missing", "entries")
	for range 2 {
		require.Equal(t, &Contents{}, readContents(t, directory))
	}
}

func TestWorksOnTmpfs(t *testing.T) {
	directory, err := os.MkdirTemp("/dev/shm", "entrystore")
	if err != nil {
		t.Skipf("no tmpfs: %v", err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	store, _ := openStore(t, directory, getTestOptions())
	entry := newEntry(1, 10)
	require.NoError(t, store.Write([]*chain.Entry{entry}, []byte("state")))
	require.NoError(t, store.Close())
	contents := readContents(t, directory)
	require.Equal(t, entry.Encoded, contents.Entries[0].Encoded)
	require.Equal(t, []byte("state"), contents.State)
}

// Each round writes, trims, and loses power in the middle of a record.
func TestPowerLossKeepsAcknowledgedWrites(t *testing.T) {
	errPowerLoss := errors.New("power loss")
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, directory := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
			var acknowledged, interrupted []*chain.Entry
			var acknowledgedState, interruptedState []byte
			var block, trimBelow uint64
			for range 12 {
				remainingRecords := random.IntN(25)
				store, contents := openStore(t, directory, interceptWrites(func(file segmentFile, path string, data []byte, offset int64) error {
					if remainingRecords--; remainingRecords >= 0 {
						return file.WriteDurably(data, offset)
					}
					writeSectors(t, random, path, data, offset)
					return errPowerLoss
				}))

				require.False(t, contents.IsDamaged)
				recovered := getSequences(contents.Entries)
				hasInterrupted := len(interrupted) > 0 && slices.Contains(recovered, interrupted[0].Sequence)
				if hasInterrupted {
					acknowledged = append(acknowledged, interrupted...)
				}
				if interruptedState != nil && (hasInterrupted || len(interrupted) == 0 && slices.Equal(contents.State, interruptedState)) {
					acknowledgedState = interruptedState
				}
				require.Equal(t, acknowledgedState, contents.State)
				trimmedCount := len(acknowledged) - len(recovered)
				require.Equal(t, getSequences(acknowledged[trimmedCount:]), recovered)
				require.False(t, slices.ContainsFunc(acknowledged[:trimmedCount], func(entry *chain.Entry) bool { return entry.Block >= trimBelow }))

				for {
					interrupted, interruptedState = nil, nil
					block += random.Uint64N(2)
					for range random.IntN(4) {
						interrupted = append(interrupted, newEntry(block-random.Uint64N(min(block, 2)+1), random.IntN(3000)))
					}
					if random.IntN(5) == 0 {
						interruptedState = fmt.Append(nil, random.Uint64())
					}
					if random.IntN(5) == 0 {
						trimBelow = max(trimBelow, block-min(block, 2))
						store.Trim(trimBelow)
					}
					if err := store.Write(interrupted, interruptedState); err != nil {
						require.ErrorIs(t, err, errPowerLoss)
						break
					}
					if acknowledged = append(acknowledged, interrupted...); interruptedState != nil {
						acknowledgedState = interruptedState
					}
				}
				require.ErrorIs(t, store.Write(nil, nil), errPowerLoss, "an I/O error is permanent")
				require.NoError(t, store.Close())
			}
		})
	}
}

func TestStateOfLargeWriteNeedsAllItsEntries(t *testing.T) {
	entries := []*chain.Entry{newEntry(1, maxRecordEntryBytes), newEntry(1, maxRecordEntryBytes), newEntry(1, 10)}
	for recordCount := range len(entries) + 1 {
		directory, remainingRecords := t.TempDir(), recordCount+1
		store, _ := openStore(t, directory, interceptWrites(func(file segmentFile, _ string, data []byte, offset int64) error {
			if remainingRecords--; remainingRecords < 0 {
				return syscall.EIO
			}
			return file.WriteDurably(data, offset)
		}))
		require.NoError(t, store.Write(nil, []byte("old")))
		err := store.Write(entries, []byte("new"))
		require.NoError(t, store.Close())

		contents, isWhole := readContents(t, directory), recordCount == len(entries)
		require.Equal(t, isWhole, err == nil)
		require.Equal(t, isWhole, string(contents.State) == "new")
		require.Equal(t, getSequences(entries[:recordCount]), getSequences(contents.Entries))
		require.False(t, contents.IsDamaged)
	}
}

func TestTrimBoundsTheFilesAndKeepsTheState(t *testing.T) {
	directory := t.TempDir()
	store, _ := openStore(t, directory, getTestOptions())
	require.NoError(t, store.Write(nil, []byte("state")))
	var last *chain.Entry
	for block := range uint64(120) {
		last = newEntry(block, 100)
		store.Trim(block)
		require.NoError(t, store.Write([]*chain.Entry{last}, nil))
		waitForSpares(t, store)
	}
	require.NoError(t, store.Close())
	require.LessOrEqual(t, len(listSegments(t, directory)), maxSpareCount+3)

	contents := readContents(t, directory)
	require.False(t, contents.IsDamaged)
	require.Equal(t, []byte("state"), contents.State)
	require.LessOrEqual(t, len(contents.Entries), 8, "records in recycled files must not reappear")
	require.Equal(t, last.Hash, contents.Entries[len(contents.Entries)-1].Hash)
}

func TestFullDiskBlocksUntilSpaceOrClose(t *testing.T) {
	directory := t.TempDir()
	var isFull atomic.Bool
	var refusalCount atomic.Int64
	store, _ := openStore(t, directory, interceptWrites(func(file segmentFile, _ string, data []byte, offset int64) error {
		if isFull.Load() {
			refusalCount.Add(1)
			return errors.Join(file.WriteDurably(data[:diskio.PageBytes], offset), syscall.ENOSPC)
		}
		return file.WriteDurably(data, offset)
	}))
	startBlockedWrite := func(entry *chain.Entry) chan error {
		isFull.Store(true)
		refusalCount.Store(0)
		result := make(chan error, 1)
		go func() { result <- store.Write([]*chain.Entry{entry}, nil) }()
		require.Eventually(t, func() bool { return refusalCount.Load() >= 2 }, time.Minute, time.Millisecond)
		require.Empty(t, result)
		return result
	}

	stored := newEntry(1, 6000)
	result := startBlockedWrite(stored)
	isFull.Store(false)
	require.NoError(t, <-result)

	result = startBlockedWrite(newEntry(1, 6000))
	require.NoError(t, store.Close())
	require.ErrorIs(t, <-result, ErrClosed)

	contents := readContents(t, directory)
	require.False(t, contents.IsDamaged)
	require.Equal(t, []uint64{stored.Sequence}, getSequences(contents.Entries))
}

func TestNewerFormatIsRefused(t *testing.T) {
	directory, page := t.TempDir(), make([]byte, diskio.PageBytes)
	(&segmentHeader{version: FormatVersion + 1, number: 1}).encode(page)
	require.NoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprintf(segmentNameFormat, 1)), page, diskio.FileMode))
	_, _, err := Open(directory, getTestOptions())
	require.ErrorIs(t, err, ErrNewerFormat)
}

func TestTrimFreesAStoreThatFilledTheDisk(t *testing.T) {
	directory := t.TempDir()
	oldest := filepath.Join(directory, fmt.Sprintf(segmentNameFormat, 1))
	var isFull atomic.Bool
	var store *Store
	store, _ = openStore(t, directory, interceptWrites(func(file segmentFile, _ string, data []byte, offset int64) error {
		if _, err := os.Stat(oldest); err == nil && isFull.Load() {
			store.Trim(2)
			return syscall.ENOSPC
		}
		return file.WriteDurably(data, offset)
	}))
	for range 6 {
		waitForSpares(t, store)
		require.NoError(t, store.Write([]*chain.Entry{newEntry(1, 10)}, nil))
	}
	isFull.Store(true)
	require.NoError(t, store.Write([]*chain.Entry{newEntry(2, 10)}, nil))
	require.NoError(t, store.Close())

	contents := readContents(t, directory)
	require.False(t, contents.IsDamaged)
	require.Len(t, contents.Entries, 3)
}

func TestFullDiskFailsAWriteThatMustNotWait(t *testing.T) {
	options := interceptWrites(func(segmentFile, string, []byte, int64) error { return syscall.ENOSPC })
	options.FailsIfFull = true
	store, _ := openStore(t, t.TempDir(), options)
	require.ErrorIs(t, store.Write([]*chain.Entry{newEntry(1, 20)}, nil), syscall.ENOSPC)
}
