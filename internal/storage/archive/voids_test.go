package archive

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"path"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
)

// testVoidMarkBlocks are the blocks of NewChain with a void mark.
var testVoidMarkBlocks = []uint64{7, 14, 21, 28}

// startFilter returns an endpoint that passes on to producer the methods that isPassed accepts, and refuses the others.
func startFilter(t *testing.T, producer *testProducer, isPassed func(method string) bool) archiveapi.Endpoint {
	return archivetest.StartServer(t, func(writer http.ResponseWriter, request *http.Request) {
		if isPassed(path.Base(request.URL.Path)) {
			forwardRequest(writer, request, producer.endpoint)
		} else {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	})
}

// forwardRequest reads the body first. A server closes that when its response begins, and a transport that is still
// reading it then drops the connection on which the response arrives.
func forwardRequest(writer http.ResponseWriter, request *http.Request, target archiveapi.Endpoint) {
	body, _ := io.ReadAll(request.Body)
	request.Body = io.NopCloser(bytes.NewReader(body))
	targetURL, _ := url.Parse(target.BaseURL)
	proxy := httputil.NewSingleHostReverseProxy(targetURL)
	proxy.Transport = target.Client.Transport
	proxy.ServeHTTP(writer, request)
}

func requireAllVoids(t *testing.T, reader archiveapi.Reader, last uint64) {
	t.Helper()
	marks, err := reader.GetVoids(t.Context(), 0, last)
	require.NoError(t, err)
	var blocks []uint64
	for _, mark := range marks {
		blocks = append(blocks, mark.Block)
	}
	require.Equal(t, testVoidMarkBlocks, blocks)
}

func TestReplacedProducerReportsVoidsAloneBeforeItsBackfill(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 600)
	var isPeerDown atomic.Bool
	peer := startFilter(
		t,
		startProducer(t, final, Options{}).advance(590),
		func(method string) bool { return method != archiveapi.SegmentMethod && !isPeerDown.Load() },
	)
	producer := startProducer(t, final, Options{Remote: newClient(final, peer)})
	isPeerDown.Store(true)
	producer.advance(600)
	require.Equal(t, uint64(590), producer.CountMissingBlocks())
	requireAllVoids(t, producer, 600)
	requireAllVoids(t, newClient(final, peer, producer.endpoint), 600)

	producer.stop()
	producer = startProducer(t, final, Options{Directory: producer.options.Directory, Remote: newClient(final, peer)})
	requireAllVoids(t, producer, 590)

	producer.stop()
	archivetest.CorruptFile(t, producer.getPath(history.ManifestName))
	producer = startProducer(t, final, Options{Directory: producer.options.Directory, Remote: newClient(final, peer)})
	_, err := producer.GetVoids(t.Context(), 1, 590)
	require.ErrorIs(t, err, chainview.ErrUnavailable, "a corrupt file must not give an empty answer")
	isPeerDown.Store(false)
	archivetest.WaitUntil(t, func() bool { return producer.manifest.Get().Voids.Coverage.Covers(1, 590) })
	isPeerDown.Store(true)
	requireAllVoids(t, producer, 590)
}

func TestVoidsAreReportedBeforeTheReindexAfterARestart(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	producer := startProducer(t, final, Options{}).advance(30)
	producer.stop()
	// Without Run, nothing is indexed again.
	store, err := Open(Options{Directory: producer.options.Directory, Genesis: final.Network.Genesis})
	require.NoError(t, err)
	defer store.Close()
	require.False(t, store.index.GetCoverage().Covers(1, 30))
	requireAllVoids(t, store, 30)
}

func TestVoidsOfBlocksThatWaitForTheDiskAreReported(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	// Without Run, nothing leaves the queue.
	store, err := Open(Options{Directory: t.TempDir(), Genesis: final.Network.Genesis})
	require.NoError(t, err)
	defer store.Close()
	for _, block := range final.Blocks[1:] {
		store.Append(block)
	}
	requireAllVoids(t, store, 30)
	marks, err := store.GetVoids(t.Context(), 8, 13)
	require.NoError(t, err)
	require.Equal(t, []chain.VoidMark(nil), marks)
	_, err = store.GetVoids(t.Context(), 1, 31)
	require.ErrorIs(t, err, chainview.ErrUnavailable)
}
