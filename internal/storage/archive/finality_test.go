package archive

import (
	"bytes"
	"io"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveclient"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/backup"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
)

func startSigner(t *testing.T, c *archivetest.Chain, index uint8, options Options) *testProducer {
	options.Signer, options.ProducerIndex = c.Network.Producers[index], index
	return startProducer(t, c, options)
}

func summarizeBlock(c *archivetest.Chain, number uint64) chain.BlockSummary {
	return chain.SummarizeBlock(c.Blocks[number].SealEntry())
}

func requireFinality(t *testing.T, c *archivetest.Chain, reader archiveapi.Reader, number uint64, producers ...uint8) {
	t.Helper()
	actual, err := reader.GetFinalityCertificate(t.Context(), summarizeBlock(c, number))
	require.NoError(t, err)
	require.Equal(t, c.Network.SignFinality(summarizeBlock(c, number), producers...), actual)
}

func (p *testProducer) waitForFinalityCertificates(last uint64) {
	archivetest.WaitUntil(p.t, func() bool {
		return !slices.ContainsFunc(
			p.segments.ReadFinality(history.Range{First: 1, Last: last}),
			archiveclient.IsIncomplete,
		)
	})
}

func TestTwoProducersSignOnRequestWhileTheThirdIsSilent(t *testing.T) {
	t.Parallel()
	built := archivetest.NewChain(t, 3)
	first, second := startSigner(t, built, 0, Options{}).advance(3), startSigner(t, built, 2, Options{}).advance(2)
	var silentRequestCount atomic.Int64
	silent := archivetest.StartServer(t, func(_ http.ResponseWriter, request *http.Request) {
		silentRequestCount.Add(1)
		_, _ = io.Copy(io.Discard, request.Body)
		<-t.Context().Done()
	})
	client := newClient(built, first.endpoint, silent, second.endpoint)
	for range 10 {
		requireFinality(t, built, client, 2, 0, 2)
	}
	require.LessOrEqual(t, silentRequestCount.Load(), int64(1), "the certificate is cached")

	forged := summarizeBlock(built, 1)
	forged.Hash[0]++
	for name, block := range map[string]chain.BlockSummary{"final at one producer": summarizeBlock(built, 3), "another block": forged} {
		_, err := newClient(built, first.endpoint, second.endpoint).GetFinalityCertificate(t.Context(), block)
		require.ErrorIs(t, err, chainview.ErrUnavailable, name)
	}
}

func TestLastProducerProvesOldAndNewBlocks(t *testing.T) {
	t.Parallel()
	const oldHeight, height = 2*archiveapi.MaxFinalityBlocks + 5, 2*archiveapi.MaxFinalityBlocks + 10
	built, directory := archivetest.NewChain(t, height), t.TempDir()
	// These blocks are stored without a signature, as by a release that had none.
	startProducer(t, built, Options{Directory: directory}).advance(oldHeight).stop()
	peer := startSigner(t, built, 1, Options{}).advance(height)
	start := func() *testProducer {
		return startSigner(t, built, 0, Options{Directory: directory, Remote: newClient(built, peer.endpoint)})
	}
	survivor := start().advance(height)
	survivor.waitForFinalityCertificates(height)
	survivor.stop()

	archivetest.CorruptFile(t, directory, history.TailName)
	survivor = start()
	survivor.waitForFinalityCertificates(height)
	survivor.stop()

	peer.stop()
	survivor = start()
	client := newClient(built, survivor.endpoint, peer.endpoint)
	for number := uint64(1); number <= height; number++ {
		requireFinality(t, built, survivor, number, 0, 1)
		requireFinality(t, built, client, number, 0, 1)
	}
}

func TestRestoredProducerProvesBlocksThatNoPeerCanSign(t *testing.T) {
	t.Parallel()
	built := archivetest.NewChain(t, 6)
	peer := startSigner(t, built, 1, Options{}).advance(5)
	producer := startSigner(t, built, 0, Options{Remote: newClient(built, peer.endpoint)}).advance(5)
	producer.waitForFinalityCertificates(5)
	// As if the chain had grown during the backup, also into the next file.
	distant := summarizeBlock(built, 6)
	distant.Number = 5000
	require.NoError(
		t,
		producer.segments.WriteFinality(
			[]chain.FinalityCertificate{
				built.Network.SignFinality(summarizeBlock(built, 6), 0, 1),
				built.Network.SignFinality(distant, 0, 1),
			},
		),
	)
	var stream bytes.Buffer
	require.NoError(t, producer.WriteBackup(t.Context(), &stream, producer, BackupOptions{}))

	path := t.TempDir()
	_, err := backup.Restore(t.Context(), &stream, path, wire.Producer(2), built.Network.Genesis)
	require.NoError(t, err)
	restored := startSigner(t, built, 2, Options{Directory: filepath.Join(path, "archive")})
	for number := uint64(1); number <= 5; number++ {
		requireFinality(t, built, restored, number, 0, 1)
	}
	require.False(
		t,
		slices.ContainsFunc(
			restored.segments.ReadFinality(history.Range{First: 6, Last: distant.Number}),
			chain.FinalityCertificate.IsComplete,
		),
	)
}

func TestFinalityRequestForABadRangeIsRefused(t *testing.T) {
	t.Parallel()
	producer := startSigner(t, archivetest.NewChain(t, 1), 0, Options{}).advance(1)
	for _, blocks := range []history.Range{{First: 2, Last: 1}, {First: 0, Last: 1<<64 - 1}, {First: 1<<64 - 1, Last: 1<<64 - 1}} {
		_, err := producer.ReadFinalityCertificates(blocks)
		require.Error(t, err, blocks)
	}
}

// startSurvivor returns producer 0, whose peers have stopped.
func startSurvivor(t *testing.T, built *archivetest.Chain) *testProducer {
	stopped := archivetest.StartServer(t, func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) })
	return startSigner(t, built, 0, Options{Remote: newClient(built, stopped, stopped)})
}

func TestLastProducerProvesABlockThatBecameFinalAsItsPeersStopped(t *testing.T) {
	t.Parallel()
	built := archivetest.NewChain(t, 3)
	survivor := startSurvivor(t, built)
	for number := range uint64(3) {
		block := summarizeBlock(built, number+1)
		survivor.AddFinalityVotes(1, []wire.FinalityVote{{Block: block, Signature: chain.Signature{1}}})
		survivor.AddFinalityVotes(2, []wire.FinalityVote{{Block: block, Signature: built.Network.SignFinality(block, 2).Signatures[0].Signature}})
	}
	survivor.advance(2)
	requireFinality(t, built, survivor, 2, 0, 2)
	survivor.waitForFinalityCertificates(2)

	_, err := survivor.GetFinalityCertificate(t.Context(), summarizeBlock(built, 3))
	require.ErrorIs(t, err, chainview.ErrUnavailable, "a vote proves no block that is not final")
	held, err := survivor.ReadFinalityCertificates(history.Range{First: 1, Last: 3})
	require.NoError(t, err)
	require.Len(t, held, 2)
}

// The peer stops just after its last block, so it answers no request for signatures.
func TestLastProducerProvesABlockThatItCopiedAsItsPeersStopped(t *testing.T) {
	t.Parallel()
	const height = archiveapi.MaxFinalityBlocks + 5
	built := archivetest.NewChain(t, height)
	peer := startFilter(t, startSigner(t, built, 1, Options{}).advance(height), func(method string) bool { return method != archiveapi.FinalityMethod })
	for name, copyBlocks := range map[string]func(Options) *testProducer{
		"catch-up": func(options Options) *testProducer {
			options.Directory, options.minFastForwardCost = writeArchive(t, built, 1), math.MaxInt64
			survivor := startSigner(t, built, 0, options)
			downloads := options.Remote.NewCatchUp(t.Context())
			for number := uint64(1); number <= height; number++ {
				_, err := downloads.GetBlock(t.Context(), number)
				require.NoError(t, err)
			}
			return survivor.advance(height)
		},
		"download at the start": func(options Options) *testProducer {
			options.minFastForwardCost = 1
			return startSigner(t, built, 0, options)
		},
		"backfill": func(options Options) *testProducer {
			options.Directory = writeArchive(t, built, height)
			require.NoError(t, os.RemoveAll(filepath.Join(options.Directory, datadir.BlocksName)))
			return startSigner(t, built, 0, options)
		},
	} {
		survivor := copyBlocks(Options{Remote: newClient(built, peer)})
		survivor.waitUntilComplete()
		require.EqualValues(t, height, survivor.finalHeight.Load(), name)
		for number := uint64(1); number <= height; number++ {
			requireFinality(t, built, survivor, number, 0, 1)
		}
		survivor.waitForFinalityCertificates(height)
		survivor.stop()
	}
}

// A heartbeat of the log, a fetch or the state record supplies a complete certificate, with or without the own signature.
func TestLastProducerProvesABlockThatNoPeerSupplied(t *testing.T) {
	t.Parallel()
	built := archivetest.NewChain(t, 1)
	survivor, block := startSurvivor(t, built), summarizeBlock(built, 1)
	for _, signature := range built.Network.SignFinality(block, 1, 2).Signatures {
		survivor.AddFinalityVotes(signature.Producer, []wire.FinalityVote{{Block: block, Signature: signature.Signature}})
	}
	requireFinality(t, built, survivor.advance(1), 1, 0, 1)
	survivor.waitForFinalityCertificates(1)
}

// The log has the certificates of its newest 4,096 blocks only, and of the newest 256 of a solo chain.
func TestLastProducerProvesABlockWhoseCertificateNoNodeHolds(t *testing.T) {
	t.Parallel()
	built := archivetest.NewChain(t, 1)
	survivor := startSurvivor(t, built).advance(1)
	knownbug.ExpectFailure(t, "loss-15", func() error {
		_, err := survivor.GetFinalityCertificate(t.Context(), summarizeBlock(built, 1))
		return err
	})
}

func TestBlockOnDiskHasItsFinalityCertificateAfterACrash(t *testing.T) {
	t.Parallel()
	built := archivetest.NewChain(t, 1)
	block, options := summarizeBlock(built, 1), Options{Directory: t.TempDir(), Signer: built.Network.Producers[0]}
	crashed := openStore(t, built, options)
	vote := wire.FinalityVote{Block: block, Signature: built.Network.SignFinality(block, 1).Signatures[0].Signature}
	crashed.AddFinalityVotes(1, []wire.FinalityVote{vote})
	crashed.Append(built.Blocks[1])
	writer := crashed.blocks.NewWriter()
	require.NoError(t, crashed.writeBlocks(t.Context(), writer, built.Blocks[1:]))
	writer.Close()
	require.NoError(t, crashed.Close())
	requireFinality(t, built, startProducer(t, built, options), 1, 0, 1)
}
