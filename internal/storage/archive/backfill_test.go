package archive

import (
	"bytes"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveserver"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/backup"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
)

// corruptBlock flips a bit of the stored block, and makes the producer notice it.
func (p *testProducer) corruptBlock(number uint64) {
	paths, err := filepath.Glob(filepath.Join(p.getPath(datadir.BlocksName), "*"))
	require.NoError(p.t, err)
	seal := p.chain.Blocks[number].SealEntry().Encoded
	for _, path := range paths {
		contents, err := os.ReadFile(path)
		require.NoError(p.t, err)
		if offset := bytes.Index(contents, seal); offset >= 0 {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(p.t, err)
			_, err = file.WriteAt([]byte{seal[len(seal)-1] ^ 1}, int64(offset+len(seal)-1))
			require.NoError(p.t, err)
			require.NoError(p.t, file.Close())
		}
	}
	_, err = p.blocks.ReadBlock(number)
	require.Error(p.t, err)
}

// startWithLostBlocks returns a producer at height 30 without a retention, which has given up on blocks 5 and 15, and its peer, which has pruned them.
func startWithLostBlocks(t *testing.T, c *archivetest.Chain) (producer, peer *testProducer) {
	peer = startPrunedProducer(t, c)
	producer = startProducer(t, c, Options{inventoryPeriod: time.Millisecond}).advance(30).takeSnapshot().restart(newClient(c, peer.endpoint))
	producer.waitUntilComplete()
	producer.corruptBlock(5)
	producer.corruptBlock(15)
	producer.waitForHistory()
	return producer, peer
}

func TestLossOfTheOnlyCopyOfABlockIsReported(t *testing.T) {
	t.Parallel()
	producer, peer := startWithLostBlocks(t, archivetest.NewChain(t, 30))
	const expected = "2 retained blocks are corrupt or missing, first the blocks 5 to 5, and no producer has a copy"
	requireWarning(t, producer.Store, producer, BackupOptions{}, expected)
	archivetest.WaitUntil(t, func() bool { return producer.GetScrubStatus().UnderReplicatedBlockCount == 2 })

	peer.stop()
	requireWarning(t, producer.Store, producer, BackupOptions{}, expected)
}

func TestLossOfTheOldestBlockIsReported(t *testing.T) {
	t.Parallel()
	producer, _ := startWithLostBlocks(t, archivetest.NewChain(t, 30))
	producer.corruptBlock(1)
	archivetest.WaitUntil(t, func() bool { return producer.GetScrubStatus().UnderReplicatedBlockCount == 3 })
}

func TestGapThatEveryProducerLacksCountsOnlyWhereItWasLost(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	source, pruned := startWithLostBlocks(t, final)
	options := Options{Remote: newClient(final, source.endpoint, pruned.endpoint), inventoryPeriod: time.Millisecond}
	replaced := restoreProducer(t, final, options, StoredEntries{IsReplaced: true}).run()
	replaced.waitForHistory()
	require.NoError(t, replaced.measureReplication(t.Context()))
	archivetest.WaitUntil(t, func() bool { return replaced.GetScrubStatus().UnderReplicatedBlockCount == 0 })
}

func TestBackupHoldsTheIndexOfALostBlock(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	producer, _ := startWithLostBlocks(t, final)
	requireBackupWithIndex(t, producer, 15)
}

// While its peer is down, the producer cannot give up on the block.
func TestBackupHoldsTheIndexOfABlockThatIsStillMissing(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	peer := startPrunedProducer(t, final)
	producer := startProducer(t, final, Options{}).advance(30).takeSnapshot().restart(newClient(final, peer.endpoint))
	producer.waitUntilComplete()
	peer.stop()
	producer.corruptBlock(15)
	requireBackupWithIndex(t, producer, 15)
}

func requireBackupWithIndex(t *testing.T, producer *testProducer, number uint64) {
	var encoded bytes.Buffer
	require.NoError(t, producer.WriteBackup(t.Context(), &encoded, producer, BackupOptions{IsForced: true, HandleWarning: func(error) {}}))
	directory := t.TempDir()
	_, err := backup.Restore(t.Context(), &encoded, directory, wire.Producer(0), producer.chain.Network.Genesis)
	require.NoError(t, err)
	paths, err := filepath.Glob(filepath.Join(directory, "*", datadir.IndexName))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	index, err := history.OpenIndex(paths[0], history.IndexOptions{Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer index.Close()
	require.True(t, index.GetCoverage().Covers(number, number))
}

func TestNewDiskCopiesTheBlocksBetweenAPeersGaps(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	source, pruned := startWithLostBlocks(t, final)
	replaced := restoreProducer(t, final, Options{Remote: newClient(final, source.endpoint, pruned.endpoint)}, StoredEntries{IsReplaced: true}).run()
	replaced.waitForHistory()
	require.Equal(t, history.Coverage{{First: 1, Last: 4}, {First: 6, Last: 14}, {First: 16, Last: 30}}, replaced.blocks.GetCoverage())
}

// A peer's oldest blocks expire while the inventory waits for the other peer, whose silence also hides that they are pruned.
func TestBlocksThatHaveJustExpiredStopNoCopyOfTheOthers(t *testing.T) {
	t.Parallel()
	copyExpiringBlocks(t, func(string) {})
}

// Each such request can take 2 s, in which more of the offered blocks expire.
func TestCopyAsksNoSilentPeerForOfferedBlocks(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int64
	copyExpiringBlocks(t, func(method string) {
		if method == archiveapi.SegmentMethod {
			requestCount.Add(1)
		}
	})
	require.Zero(t, requestCount.Load(), "requests for blocks to the peer that sent no inventory")
}

// copyExpiringBlocks calls handleSilentRequest for each request to the silent peer that precedes the copy of block 30.
func copyExpiringBlocks(t *testing.T, handleSilentRequest func(method string)) {
	final := archivetest.NewChain(t, 30)
	current, outdated := startProducer(t, final, Options{RetentionBlocks: 23}).advance(30), startProducer(t, final, Options{RetentionBlocks: 28}).advance(30)
	var restarted atomic.Pointer[testProducer]
	isRestarted := make(chan struct{})
	peer := archivetest.StartServer(t, func(writer http.ResponseWriter, request *http.Request) {
		source := current
		if path.Base(request.URL.Path) == archiveapi.InventoryMethod {
			source = outdated
			<-isRestarted
		}
		archiveserver.NewHandler(source.Store, source).ServeHTTP(writer, request)
	})
	silent := startFilter(t, current, func(method string) bool {
		if copying := restarted.Load(); copying == nil || !copying.blocks.GetCoverage().Covers(30, 30) {
			handleSilentRequest(method)
		}
		return false
	})
	producer := startProducer(t, final, Options{}).advance(30).takeSnapshot()
	producer.stop()
	require.NoError(t, os.RemoveAll(producer.getPath(datadir.BlocksName)))
	producer = producer.restart(newClient(final, peer, silent))
	restarted.Store(producer)
	close(isRestarted)
	archivetest.WaitUntil(t, func() bool { return producer.blocks.GetCoverage().Covers(10, 30) })
}

// The peer's two oldest blocks expire while the inventory waits 2 s for the other peer.
func TestCopyStartsAboveTheBlocksThatExpiredDuringTheInventory(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	current, outdated := startProducer(t, final, Options{RetentionBlocks: 26}).advance(30), startProducer(t, final, Options{RetentionBlocks: 28}).advance(30)
	var isCopying atomic.Bool
	var firstStatus atomic.Int64
	peer := archivetest.StartServer(t, func(writer http.ResponseWriter, request *http.Request) {
		source, recorder := current, httptest.NewRecorder()
		if path.Base(request.URL.Path) == archiveapi.InventoryMethod {
			source = outdated
		}
		archiveserver.NewHandler(source.Store, source).ServeHTTP(recorder, request)
		if path.Base(request.URL.Path) == archiveapi.SegmentMethod && isCopying.Load() {
			firstStatus.CompareAndSwap(0, int64(recorder.Code))
		}
		maps.Copy(writer.Header(), recorder.Header())
		writer.WriteHeader(recorder.Code)
		_, _ = recorder.Body.WriteTo(writer) // The client reports a broken answer.
	})
	silent := archivetest.StartServer(t, func(writer http.ResponseWriter, request *http.Request) {
		if path.Base(request.URL.Path) == archiveapi.InventoryMethod {
			isCopying.Store(true)
			_, _ = io.Copy(io.Discard, request.Body) // Only then does the server notice that the client has left.
			<-request.Context().Done()
		}
		writer.WriteHeader(http.StatusServiceUnavailable)
	})
	producer := startProducer(t, final, Options{}).advance(30).takeSnapshot()
	producer.stop()
	require.NoError(t, os.RemoveAll(producer.getPath(datadir.BlocksName)))
	producer.restart(newClient(final, peer, silent))
	archivetest.WaitUntil(t, func() bool { return firstStatus.Load() != 0 })
	require.EqualValues(t, http.StatusOK, firstStatus.Load())
}

func TestBlocksAreCopiedOnceAPeerHasRemovedItsRetention(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	// Without a snapshot, the peer deletes no block.
	var current atomic.Pointer[testProducer]
	current.Store(startProducer(t, final, Options{RetentionBlocks: 5}).advance(30))
	endpoint := archivetest.StartServer(t, func(writer http.ResponseWriter, request *http.Request) {
		archiveserver.NewHandler(current.Load().Store, current.Load()).ServeHTTP(writer, request)
	})
	producer := startPrunedProducer(t, final)
	producer.stop()
	producer.options.RetentionBlocks = 0
	producer = producer.restart(newClient(final, endpoint))
	producer.waitForHistory()

	current.Store(startProducer(t, final, Options{}).advance(30))
	archivetest.WaitUntil(t, func() bool { return producer.blocks.GetCoverage().Covers(1, 30) && producer.GetStatus().Floor == 1 })
}

func TestProofsStayForAsLongAsTheirBlockIsStored(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 3)
	producer := startProducer(t, final, Options{}).advance(3)
	archivetest.WaitUntil(t, func() bool { _, isDurable, _ := producer.readCertificates(1); return isDurable })
	signed := final.Network.SignFinality(summarizeBlock(final, 1), 0, 1)
	require.NoError(t, producer.segments.WriteFinality([]chain.FinalityCertificate{signed}))
	producer.stop()

	store := openStore(t, final, Options{Directory: producer.options.Directory, RetentionBlocks: 1, Signer: final.Network.Producers[0]})
	defer store.Close()
	store.state.Height.Store(5000)
	require.NoError(t, store.pruneFiles(t.Context()))
	require.NoError(t, store.exchange.sweep(t.Context()))
	require.True(t, store.blocks.GetCoverage().Covers(1, 3))
	held, err := store.segments.ReadCertificates(1)
	require.NoError(t, err)
	require.False(t, held.IsEmpty())
	require.Equal(t, signed, store.segments.ReadFinality(history.Range{First: 1, Last: 1})[0])
}

func TestFirstStartAfterAnUpgradeComparesTheProofs(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 10)
	directory := writeArchive(t, final, 10)
	for _, name := range []string{history.ManifestName, history.TailName} {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, name)))
	}
	peer := startProducer(t, final, Options{}).advance(10)
	upgraded := restoreProducer(t, final, Options{Directory: directory, Remote: newClient(final, peer.endpoint)}, StoredEntries{})
	require.NotZero(t, upgraded.CountMissingBlocks())
	upgraded.run().waitForHistory()
	expected, err := peer.CountCertificates(1, 10)
	require.NoError(t, err)
	require.NotEqual(t, make([]archiveapi.CertificateCount, 10), *expected)
	actual, err := upgraded.CountCertificates(1, 10)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestBackupIsRefusedUntilTheProofsAreCopied(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 10)
	var isReleased atomic.Bool
	peer := startFilter(t, startProducer(t, final, Options{}).advance(10), func(method string) bool {
		return method != archiveapi.CertificateCountsMethod || isReleased.Load()
	})
	replaced := restoreProducer(t, final, Options{Directory: writeArchive(t, final, 10), Remote: newClient(final, peer)}, StoredEntries{IsReplaced: true}).run()
	replaced.waitUntilComplete()
	requireRefusal(t, replaced.Store, replaced, BackupOptions{proofCopyTimeout: time.Millisecond}, "certificates and finality signatures are not copied")

	isReleased.Store(true)
	require.NoError(t, replaced.WriteBackup(t.Context(), io.Discard, replaced, BackupOptions{proofCopyTimeout: time.Minute}))
}
