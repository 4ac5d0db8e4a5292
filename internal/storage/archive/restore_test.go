package archive

import (
	"bytes"
	"io"
	"math"
	"net/http"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/rlp"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveclient"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveserver"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/statefiles"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
)

func TestRestoreDownloadsAndStoresTheMissedBlocks(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 40)
	peer := startProducer(t, final, Options{}).advance(40)
	for _, maxRangeBytes := range []int{math.MaxInt, 20_000} {
		producer := startProducer(t, final, Options{}).advance(5)
		producer.stop()
		server := archivetest.StartCountingServer(t, archiveserver.NewHandler(peer.Store, peer), maxRangeBytes)
		producer = startProducer(t, final, Options{Directory: producer.options.Directory, Remote: newClient(final, server.Endpoint), minFastForwardCost: 1})
		require.Equal(t, uint64(40), producer.finalHeight.Load())
		require.Equal(t, uint64(40), producer.DurableHeight())
		require.Zero(t, server.SnapshotCount.Load())
		require.Equal(t, maxRangeBytes == math.MaxInt, server.RangeCount.Load() == 1, "%d requests", server.RangeCount.Load())
		final.CheckReader(t, producer, 0, 40)
		producer.waitUntilComplete()
	}
}

func TestDistantProducerGetsItsSnapshot(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	peer := startProducer(t, final, Options{RetentionBlocks: 5}).advance(30)
	handler := archiveserver.NewHandler(peer.Store, peer)
	distant := archivetest.StartServer(t, func(writer http.ResponseWriter, request *http.Request) {
		time.Sleep(2 * statefiles.PeerStatusTimeout)
		handler.ServeHTTP(writer, request)
	})
	behind := startProducer(t, final, Options{}).advance(5)
	behind.stop()
	for name, options := range map[string]Options{"empty": {}, "behind the retention": {Directory: behind.options.Directory, NeedsSnapshot: true}} {
		options.Remote = newClient(final, distant)
		require.EqualValues(t, 30, startProducer(t, final, options).finalHeight.Load(), name)
	}
}

func TestRestoreResumesTheDownloadAfterACorruptCopy(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	corrupt, intact := startProducer(t, final, Options{}).advance(30), startProducer(t, final, Options{}).advance(30)
	archivetest.CorruptFile(t, corrupt.getPath(datadir.BlocksName), "*")
	handler := archiveserver.NewHandler(intact.Store, intact)
	var resumedCount atomic.Int64
	fallback := archivetest.StartServer(t, func(writer http.ResponseWriter, request *http.Request) {
		if path.Base(request.URL.Path) == archiveapi.RangeMethod {
			body, _ := io.ReadAll(request.Body)
			// A slow machine hedges the first request, which the corrupt producer must serve.
			if query := new(archiveapi.Query); rlp.DecodeBytes(body, query) != nil || query.From.Block == 1 {
				<-request.Context().Done()
				return
			}
			resumedCount.Add(1)
			request.Body = io.NopCloser(bytes.NewReader(body))
		}
		handler.ServeHTTP(writer, request)
	})
	remote := archiveclient.New(archiveclient.Options{
		Genesis: final.Network.Genesis, Producers: archivetest.NumberEndpoints(corrupt.endpoint, fallback),
		GetLeader: func() (wire.NodeID, bool) { return wire.Producer(1), true },
	})
	require.Equal(t, uint64(30), startProducer(t, final, Options{Remote: remote, minFastForwardCost: 1}).finalHeight.Load())
	require.EqualValues(t, 1, resumedCount.Load())
}
