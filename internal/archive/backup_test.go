package archive

import (
	"archive/tar"
	"bytes"
	"hash/crc32"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/datadir"
	"github.com/zamora-pay/zanzibar/internal/diskio"
	"github.com/zamora-pay/zanzibar/internal/history"
	"github.com/zamora-pay/zanzibar/internal/wire"
)

func TestBackupRestoresAnUninitializedProducer(t *testing.T) {
	t.Parallel()
	final := newTestChain(t, 30)
	node, genesisHash, path := wire.Producer(2), final.network.Genesis.ComputeHash(), t.TempDir()
	producer := final.startProducer(t, Options{}).advance(10)
	producer.stop()
	producer = final.startProducer(t, Options{Directory: producer.options.Directory}).advance(30)
	var backup bytes.Buffer
	require.NoError(t, producer.WriteBackup(t.Context(), &backup, producer))
	encoded := backup.Bytes()
	require.NoError(t, datadir.Initialize(path, node, genesisHash))

	corrupt := bytes.Clone(encoded)
	corrupt[len(corrupt)/2]++
	for name, invalid := range map[string][]byte{
		"empty": nil, "cut in a file": encoded[:len(encoded)/2], "no checksum": encoded[:len(encoded)-4*512], "corrupt": corrupt,
	} {
		_, err := RestoreBackup(bytes.NewReader(invalid), path, node, genesisHash)
		require.ErrorIs(t, err, ErrInvalidBackup, name)
	}
	_, err := RestoreBackup(bytes.NewReader(encoded), t.TempDir(), node, common.Hash{1})
	require.ErrorIs(t, err, ErrInvalidBackup)

	height, err := RestoreBackup(bytes.NewReader(encoded), path, node, genesisHash)
	require.NoError(t, err)
	require.Equal(t, uint64(30), height)
	_, err = RestoreBackup(bytes.NewReader(encoded), path, node, genesisHash)
	require.ErrorIs(t, err, datadir.ErrNotEmpty)

	directory, err := datadir.Open(path, node, genesisHash)
	require.NoError(t, err)
	defer directory.Close()
	require.False(t, directory.IsInitialized())
	restored := final.startProducer(t, Options{Directory: directory.ArchivePath()})
	require.Equal(t, uint64(30), restored.finalHeight.Load())
	restored.waitUntilComplete()
	final.checkReader(t, restored, 0, 30)
}

func TestBackupIsRefusedWhileAPeerHasBlocksThatItWouldLack(t *testing.T) {
	t.Parallel()
	final := newTestChain(t, 30)
	peer := final.startProducer(t, Options{}).advance(30)
	// Without the genesis accounts the store starts from the peer's snapshot, and without Run it copies no block.
	store, err := Open(Options{
		Directory: t.TempDir(), Genesis: final.network.Genesis, Logger: slog.New(slog.DiscardHandler), Remote: final.newClient(peer.endpoint),
	})
	require.NoError(t, err)
	defer store.Close()
	_, _, err = store.Restore(t.Context())
	require.NoError(t, err)
	require.ErrorContains(t, store.WriteBackup(t.Context(), io.Discard, peer), "blocks 1 to 30")

	peer.stop()
	require.NoError(t, store.WriteBackup(t.Context(), io.Discard, peer), "the accounts are worth saving when no peer has the blocks")
}

func encodeBackup(t testing.TB, fileName string) []byte {
	var stream bytes.Buffer
	backup := &backupWriter{tar.NewWriter(&stream), crc32.NewIEEE()}
	require.NoError(t, backup.addJSON(manifestName, manifest{FormatVersion: BackupFormatVersion}))
	require.NoError(t, backup.addJSON(fileName, "contents"))
	require.NoError(t, backup.addJSON(checksumName, backup.checksum.Sum32()))
	require.NoError(t, backup.tar.Close())
	return stream.Bytes()
}

func TestRestoreRefusesUnexpectedNames(t *testing.T) {
	for _, name := range []string{"../identity.json", "blocks/../../initialized", "blocks/..", "blocks/a/b", "blocks", "entries/1"} {
		_, err := RestoreBackup(bytes.NewReader(encodeBackup(t, name)), filepath.Join(t.TempDir(), "data"), wire.Producer(0), common.Hash{})
		require.ErrorIs(t, err, ErrInvalidBackup, name)
	}
}

func FuzzRestoreBackup(f *testing.F) {
	f.Add(encodeBackup(f, "blocks/file"))
	f.Fuzz(func(t *testing.T, stream []byte) {
		path := t.TempDir()
		_, err := RestoreBackup(bytes.NewReader(stream), path, wire.Producer(0), common.Hash{})
		archives, _ := filepath.Glob(filepath.Join(path, "archive*"))
		require.Equal(t, err == nil, len(archives) == 1)
	})
}

func TestBackupWaitsForTheRepairOfACorruptBlock(t *testing.T) {
	t.Parallel()
	final := newTestChain(t, 30)
	peer := final.startProducer(t, Options{}).advance(30)
	producer := final.startProducer(t, Options{Remote: final.newClient(peer.endpoint)}).advance(30)
	producer.waitUntilComplete()
	paths, err := filepath.Glob(filepath.Join(producer.options.Directory, blocksName, "*"))
	require.NoError(t, err)
	contents, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	contents[bytes.Index(contents, final.blocks[7].Entries[0].Encoded)+10]++
	require.NoError(t, os.WriteFile(paths[0], contents, diskio.FileMode))

	var backup bytes.Buffer
	waitUntil(t, func() bool {
		backup.Reset()
		return producer.WriteBackup(t.Context(), &backup, producer) == nil
	})
	path := t.TempDir()
	_, err = RestoreBackup(&backup, path, wire.Producer(0), final.network.Genesis.ComputeHash())
	require.NoError(t, err)
	verifier, err := chain.NewVerifier(final.network.Genesis)
	require.NoError(t, err)
	blocks, err := history.OpenBlocks(filepath.Join(path, "archive", blocksName), verifier, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	for number := uint64(1); number <= 30; number++ {
		_, err := blocks.ReadBlock(number)
		require.NoError(t, err)
	}
}
