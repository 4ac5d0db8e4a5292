package archive

import (
	"os"
	"path/filepath"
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
