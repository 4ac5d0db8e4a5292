package archive

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/entrystore"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
)

// smallDiskVariable names an empty file system of a few MiB, such as a tmpfs, that the test may fill.
const smallDiskVariable = "ZANZIBAR_TEST_SMALL_DISK"

func TestStoresSurviveARealFullDisk(t *testing.T) {
	root := os.Getenv(smallDiskVariable)
	if root == "" {
		t.Skip(smallDiskVariable + " is not set")
	}
	final := archivetest.NewChain(t, 200)
	producer := startProducer(t, final, Options{Directory: filepath.Join(root, "archive")}).advance(5)
	entryOptions := entrystore.Options{SegmentBytes: 64 << 10}
	entries, _, err := entrystore.Open(filepath.Join(root, "entries"), entryOptions)
	require.NoError(t, err)
	fillerPath := filepath.Join(root, "filler")
	require.True(t, diskio.IsDiskFull(os.WriteFile(fillerPath, make([]byte, 64<<20), diskio.FileMode)))

	var expected []*chain.Entry
	for _, block := range final.Blocks[6:] {
		if certificate := final.Certificates[block.Number()]; certificate != nil {
			producer.PutCertificates(chain.BlockCertificates{Block: block.Number(), Attached: certificate})
		}
		producer.Append(block)
		expected = append(expected, block.Entries...)
	}
	producer.finalHeight.Store(200)
	written := make(chan error, 1)
	go func() {
		var err error
		for index := 0; err == nil && index < len(expected); index++ {
			err = entries.Write(expected[index:index+1], nil)
		}
		written <- err
	}()
	require.Never(t, func() bool { return len(written) > 0 || producer.DurableHeight() == 200 }, 500*time.Millisecond, 10*time.Millisecond)
	final.CheckReader(t, producer, 0, 5)

	require.NoError(t, os.Remove(fillerPath))
	require.NoError(t, <-written)
	require.NoError(t, entries.Close())
	producer.waitUntilComplete()
	producer.stop()

	entries, contents, err := entrystore.Open(filepath.Join(root, "entries"), entryOptions)
	require.NoError(t, err)
	require.NoError(t, entries.Close())
	require.False(t, contents.IsDamaged)
	require.Equal(t, chain.MustEncodeRLP(expected), chain.MustEncodeRLP(contents.Entries))
	producer = startProducer(t, final, Options{Directory: producer.options.Directory})
	producer.waitUntilComplete()
	final.CheckReader(t, producer, 0, 200)
}

// sourceOnFullDisk fails like a snapshot for which the disk has no room.
type sourceOnFullDisk struct{}

func (sourceOnFullDisk) WriteSnapshot(io.Writer) (*chain.Entry, error) { return nil, syscall.ENOSPC }

func TestRetentionFreesADiskWithoutRoomForAThirdSnapshot(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	producer := startProducer(t, final, Options{}).advance(10).takeSnapshot().restart(nil).advance(20).takeSnapshot()
	producer = producer.restart(nil).advance(30)
	producer.stop()
	for _, isNewestIntact := range []bool{false, true} {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, os.DirFS(producer.options.Directory)))
		store := openStore(t, final, Options{Directory: directory, RetentionBlocks: 5, minSnapshotCost: 1})
		defer store.Close()
		require.NoError(t, store.reindex(t.Context()))
		require.NoError(t, store.index.FlushAll(t.Context()))
		expectedFirst := uint64(21)
		if !isNewestIntact {
			archivetest.CorruptFile(t, store.state.GetSnapshotPath(20))
			expectedFirst = 11
		}
		store.state.CountReplayCost(final.Blocks[30])
		require.ErrorIs(t, store.saveSnapshotIfDue(t.Context(), sourceOnFullDisk{}), syscall.ENOSPC)
		require.NoError(t, store.prune(t.Context()))
		require.Equal(t, expectedFirst, store.blocks.GetCoverage()[0].First)
		_, err := os.Stat(store.state.GetSnapshotPath(10))
		require.Equal(t, isNewestIntact, errors.Is(err, os.ErrNotExist))
	}
}
