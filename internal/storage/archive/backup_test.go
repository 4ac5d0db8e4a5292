package archive

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/backup"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
)

func TestBackupRestoresAnUninitializedProducer(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	node, genesisHash, path := wire.Producer(2), final.Network.Genesis.ComputeHash(), t.TempDir()
	producer := startProducer(t, final, Options{}).advance(10)
	producer.stop()
	producer = startProducer(t, final, Options{Directory: producer.options.Directory}).advance(30)
	var stream bytes.Buffer
	require.NoError(t, producer.WriteBackup(t.Context(), &stream, producer))
	encoded := stream.Bytes()
	require.NoError(t, datadir.Initialize(path, node, genesisHash))

	corrupt := bytes.Clone(encoded)
	corrupt[len(corrupt)/2]++
	for name, invalid := range map[string][]byte{
		"empty": nil, "cut in a file": encoded[:len(encoded)/2], "no checksum": encoded[:len(encoded)-4*512], "corrupt": corrupt,
	} {
		_, err := backup.Restore(bytes.NewReader(invalid), path, node, genesisHash)
		require.ErrorIs(t, err, backup.ErrInvalid, name)
	}
	_, err := backup.Restore(bytes.NewReader(encoded), t.TempDir(), node, common.Hash{1})
	require.ErrorIs(t, err, backup.ErrInvalid)

	height, err := backup.Restore(bytes.NewReader(encoded), path, node, genesisHash)
	require.NoError(t, err)
	require.Equal(t, uint64(30), height)
	_, err = backup.Restore(bytes.NewReader(encoded), path, node, genesisHash)
	require.ErrorIs(t, err, datadir.ErrNotEmpty)

	directory, err := datadir.Open(path, node, genesisHash)
	require.NoError(t, err)
	defer directory.Close()
	require.False(t, directory.IsInitialized())
	restored := startProducer(t, final, Options{Directory: directory.ArchivePath()})
	require.Equal(t, uint64(30), restored.finalHeight.Load())
	restored.waitUntilComplete()
	final.CheckReader(t, restored, 0, 30)
}

func TestBackupIsRefusedWhileAPeerHasBlocksThatItWouldLack(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	peer := startProducer(t, final, Options{}).advance(30)
	// Without the genesis accounts the store starts from the peer's snapshot, and without Run it copies no block.
	store, err := Open(Options{
		Directory: t.TempDir(), Genesis: final.Network.Genesis, Logger: slog.New(slog.DiscardHandler), Remote: newClient(final, peer.endpoint),
	})
	require.NoError(t, err)
	defer store.Close()
	_, _, err = store.Restore(t.Context(), StoredEntries{})
	require.NoError(t, err)
	require.ErrorContains(t, store.WriteBackup(t.Context(), io.Discard, peer), "blocks 1 to 30")

	peer.stop()
	require.NoError(t, store.WriteBackup(t.Context(), io.Discard, peer), "the accounts are worth saving when no peer has the blocks")
}

func TestBackupWaitsForTheRepairOfACorruptBlock(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	peer := startProducer(t, final, Options{}).advance(30)
	producer := startProducer(t, final, Options{Remote: newClient(final, peer.endpoint)}).advance(30)
	producer.waitUntilComplete()
	paths, err := filepath.Glob(filepath.Join(producer.options.Directory, datadir.BlocksName, "*"))
	require.NoError(t, err)
	contents, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	contents[bytes.Index(contents, final.Blocks[7].Entries[0].Encoded)+10]++
	require.NoError(t, os.WriteFile(paths[0], contents, diskio.FileMode))

	var stream bytes.Buffer
	archivetest.WaitUntil(t, func() bool {
		stream.Reset()
		return producer.WriteBackup(t.Context(), &stream, producer) == nil
	})
	path := t.TempDir()
	_, err = backup.Restore(&stream, path, wire.Producer(0), final.Network.Genesis.ComputeHash())
	require.NoError(t, err)
	verifier, err := chain.NewVerifier(final.Network.Genesis)
	require.NoError(t, err)
	blocks, err := history.OpenBlocks(filepath.Join(path, "archive", datadir.BlocksName), verifier, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	for number := uint64(1); number <= 30; number++ {
		_, err := blocks.ReadBlock(number)
		require.NoError(t, err)
	}
}
