package archive

import (
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveclient"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
)

func (p *testProducer) waitForHistory() {
	archivetest.WaitUntil(p.t, func() bool { return p.CountMissingBlocks() == 0 })
}

func TestHistoryIsIncompleteUntilEveryPartIsCopied(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	peer := startSigner(t, final, 1, Options{RetentionBlocks: 10}).advance(30)
	// The other peer retains none of the certificates, and answers all but the requests for the index.
	other := startFilter(t, startProducer(t, final, Options{RetentionBlocks: 1}).advance(30), func(method string) bool { return method != archiveapi.IndexMethod })
	for _, withheld := range []string{archiveapi.IndexMethod, archiveapi.CertificatesMethod, archiveapi.CertificateCountsMethod, archiveapi.FinalityMethod} {
		t.Run(withheld, func(t *testing.T) {
			t.Parallel()
			var isReleased atomic.Bool
			filtered := startWithoutProofsInSegments(t, final, startFilter(t, peer, func(method string) bool {
				return method != withheld || isReleased.Load()
			}))
			options := Options{Directory: t.TempDir(), RetentionBlocks: 10, Remote: newClient(final, filtered, other), Signer: final.Network.Producers[0]}
			var producer *testProducer
			// The second start must remember that the disk was replaced.
			for _, isReplaced := range []bool{true, false} {
				started := restoreProducer(t, final, options, StoredEntries{IsReplaced: isReplaced}).run()
				archivetest.WaitUntil(t, func() bool { return started.blocks.GetCoverage().Covers(21, 30) })
				require.Never(t, func() bool { return started.CountMissingBlocks() == 0 }, 500*time.Millisecond, 5*time.Millisecond)
				if producer = started; isReplaced {
					producer.stop()
				}
			}
			isReleased.Store(true)
			producer.waitForHistory()
			producer = producer.restart(nil)
			producer.waitUntilComplete()
			require.False(t, producer.manifest.Get().LacksProofs)
			require.False(
				t,
				slices.ContainsFunc(
					producer.segments.ReadFinality(history.Range{First: 21, Last: 30}),
					archiveclient.IsIncomplete,
				),
			)
			final.CheckReader(t, producer, 21, 30)
			checkPrunedAnswers(t, final, producer, 21, 30)
		})
	}
}

func TestCertificatesThatABackfillMissedAreCopiedLater(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 600)
	var isReleased atomic.Bool
	holder := startProducer(t, final, Options{}).advance(600)
	peer := startWithoutProofsInSegments(t, final, startFilter(t, holder, func(method string) bool {
		return method != archiveapi.CertificatesMethod || isReleased.Load()
	}))
	producer := startProducer(t, final, Options{Remote: newClient(final, peer)})
	producer.waitUntilComplete()
	require.NotZero(t, producer.CountMissingBlocks())
	isReleased.Store(true)
	producer.waitForHistory()
	final.CheckReader(t, producer.restart(nil), 0, 30)
}

func TestIndexThatNoProducerHasIsNotAwaited(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	peer := startPrunedProducer(t, final)
	peer.stop()
	require.NoError(t, os.RemoveAll(peer.getPath(datadir.PrunedIndexName)))
	options := Options{RetentionBlocks: 5, Remote: newClient(final, peer.restart(nil).endpoint)}
	restoreProducer(t, final, options, StoredEntries{IsReplaced: true}).run().waitForHistory()
}

func TestOnlyBlocksThatAPeerMayHoldCountAsUncopied(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	peer := startSigner(t, final, 1, Options{}).advance(10)
	// A restart ends a block file.
	peer.stop()
	lostPaths, err := filepath.Glob(peer.getPath(datadir.BlocksName) + "/*")
	require.NoError(t, err)
	peer = peer.restart(nil).advance(25).takeSnapshot().advance(30).takeSnapshot()
	archivetest.WaitUntil(t, func() bool { return peer.index.GetCoverage().Covers(1, 30) })
	peer.stop()
	for _, path := range lostPaths {
		require.NoError(t, os.Remove(path))
	}
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(peer.options.Directory)))
	peer = peer.restart(nil)
	var isAnswering atomic.Bool
	other := startFilter(t, peer, func(string) bool { return isAnswering.Load() })
	options := Options{Directory: directory, Remote: newClient(final, peer.endpoint, other), Signer: final.Network.Producers[0]}
	producer := restoreProducer(t, final, options, StoredEntries{IsReplaced: true}).run()
	require.Never(t, func() bool { return producer.CountUncopiedBlocks() < 10 }, 500*time.Millisecond, 5*time.Millisecond)

	isAnswering.Store(true)
	archivetest.WaitUntil(t, func() bool { return producer.CountUncopiedBlocks() == 0 })
	require.EqualValues(t, 10, producer.CountMissingBlocks())
}

func TestDeletedDirectoriesAreCreatedAgain(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	peer := startSigner(t, final, 1, Options{}).advance(30)
	for _, name := range []string{datadir.BlocksName, datadir.IndexName, datadir.PrunedIndexName, datadir.SnapshotsName} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			producer := startSigner(t, final, 0, Options{Remote: newClient(final, peer.endpoint), scrubPause: time.Millisecond}).advance(20).takeSnapshot()
			producer.waitForFinalityCertificates(20)
			require.NoError(t, os.Rename(producer.getPath(name), t.TempDir()+"/deleted"))
			archivetest.WaitUntil(t, func() bool { _, err := os.Stat(producer.getPath(name)); return err == nil })
			producer.advance(30).takeSnapshot().waitForFinalityCertificates(30)
			final.CheckReader(t, producer, 0, 30)
		})
	}
}

// startWithoutProofsInSegments returns an endpoint that answers as peer, but whose segments have no proofs.
func startWithoutProofsInSegments(
	t *testing.T,
	final *archivetest.Chain,
	peer archiveapi.Endpoint,
) archiveapi.Endpoint {
	uncertified := *final
	uncertified.Certificates = nil
	source := startProducer(t, &uncertified, Options{}).advance(uint64(len(final.Blocks) - 1))
	return archivetest.StartServer(t, func(writer http.ResponseWriter, request *http.Request) {
		selected := peer
		if path.Base(request.URL.Path) == archiveapi.SegmentMethod {
			selected = source.endpoint
		}
		forwardRequest(writer, request, selected)
	})
}

func TestOneOfFiveProducersCompletesItsHistoryFromThreeCompletePeers(t *testing.T) {
	t.Parallel()
	const first, height, retention = 21, 30, 10
	final := archivetest.NewChainOfFiveProducers(t, height)
	silent := startFilter(t, startProducer(t, final, Options{}), func(string) bool { return false })
	var peers []*testProducer
	endpoints := []archiveapi.Endpoint{silent}
	for index := range uint8(3) {
		options := Options{RetentionBlocks: retention, Remote: newClient(final, silent)}
		peers = append(peers, startSigner(t, final, index+1, options).advance(height))
		endpoints = append(endpoints, startWithoutProofsInSegments(t, final, peers[index].endpoint))
	}
	// This peer was replaced too, so the silent one may hold the last copy of a certificate.
	peers[2].proofCopy.isPending.Store(true)

	options := Options{
		Directory: t.TempDir(), RetentionBlocks: retention, Remote: newClient(final, endpoints...),
		Signer: final.Network.Producers[0],
	}
	producer := restoreProducer(t, final, options, StoredEntries{IsReplaced: true}).run()
	archivetest.WaitUntil(t, func() bool { return producer.blocks.GetCoverage().Covers(first, height) })
	require.Never(t, func() bool { return producer.CountMissingBlocks() == 0 }, 500*time.Millisecond, 5*time.Millisecond)
	peers[2].proofCopy.isPending.Store(false)
	producer.waitForHistory()

	producer = producer.restart(nil)
	for _, certificate := range producer.segments.ReadFinality(history.Range{First: first, Last: height}) {
		require.Len(t, certificate.Signatures, 3)
	}
}
