package archiveclient

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveserver"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
)

func newTestClient(c *archivetest.Chain, endpoints ...archiveapi.Endpoint) *Client {
	return New(Options{Genesis: c.Network.Genesis, Producers: archivetest.NumberEndpoints(endpoints...)})
}

func hang(request *http.Request) {
	_, _ = io.Copy(io.Discard, request.Body)
	<-request.Context().Done()
}

func TestClientReadsAheadUpToTheStoredHeight(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 7)
	client := newTestClient(final, final.Serve(t, 7, 1).Endpoint)
	isCached := func(number uint64) bool {
		_, isCached := client.cache.get(cacheKey{number: number})
		return isCached
	}
	readBlock := func(number uint64) {
		block, err := client.GetBlock(t.Context(), number)
		require.NoError(t, err)
		require.Equal(t, final.Blocks[number].SealEntry().Hash, block.SealEntry().Hash)
	}
	readBlock(1)
	require.False(t, isCached(2))
	readBlock(2)
	require.Eventually(t, func() bool { return isCached(3) && isCached(4) && isCached(5) }, time.Minute, time.Millisecond)
	require.False(t, isCached(6))
	for number := uint64(3); number <= 7; number++ {
		readBlock(number)
	}
	// A request for block 8 would get the producer suspected once hedgeDelay has passed.
	client.producers[0].suspectedAt.Store(nil)
	require.Never(t, client.producers[0].isSuspected, 3*hedgeDelay, time.Millisecond)
}

func TestClientFailsOver(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 5)
	healthy := final.Serve(t, 5, 1)
	for name, serve := range map[string]http.HandlerFunc{
		"no headers": func(_ http.ResponseWriter, request *http.Request) { hang(request) },
		"stalled body": func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Content-Length", "100000")
			_, _ = writer.Write(final.EncodeSnapshot(t, 5)[:100])
			_ = http.NewResponseController(writer).Flush()
			hang(request)
		},
		"aborted": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"refused": func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) },
		"pruned":  func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusGone) },
		"wrong block": func(writer http.ResponseWriter, _ *http.Request) {
			encoded := chain.MustEncodeRLP(final.Blocks[2])
			writer.Header().Set("Content-Length", strconv.Itoa(len(encoded)))
			_, _ = writer.Write(encoded)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var requestCount atomic.Int64
			faulty := archivetest.StartServer(t, func(writer http.ResponseWriter, request *http.Request) {
				requestCount.Add(1)
				serve(writer, request)
			})
			newClient := func() *Client {
				client := newTestClient(final, faulty, healthy.Endpoint)
				client.getLeader = func() (wire.NodeID, bool) { return wire.Producer(1), true }
				return client
			}
			block, err := newClient().GetBlock(t.Context(), 3)
			require.NoError(t, err)
			require.Equal(t, final.Blocks[3].SealEntry().Hash, block.SealEntry().Hash)
			final.CheckSnapshot(t, newClient().ReadSnapshot, 5)
			best, err := newClient().GetBestStatus(t.Context())
			require.NoError(t, err)
			require.Equal(t, uint64(5), best.Height)
			archivetest.WaitUntil(t, func() bool { return requestCount.Load() > 0 })
		})
	}
}

func TestPrunedNeedsEveryProducer(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 1)
	pruned := archivetest.StartServer(t, func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusGone) })
	silent := archivetest.StartServer(t, func(_ http.ResponseWriter, request *http.Request) { hang(request) })
	_, err := newTestClient(final, pruned, silent).GetBlock(t.Context(), 1)
	require.ErrorIs(t, err, chainview.ErrUnavailable)
	require.NotErrorIs(t, err, chainview.ErrPruned)
}

type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

// serveInMemory returns an endpoint without sockets, which runs on the virtual clock of synctest.
func serveInMemory(producer *archivetest.MemoryStore, beforeRequest ...func()) archiveapi.Endpoint {
	handler := archiveserver.NewHandler(producer, producer)
	return archiveapi.Endpoint{BaseURL: "http://producer", Client: &http.Client{Transport: transportFunc(func(request *http.Request) (*http.Response, error) {
		for _, observe := range beforeRequest {
			observe()
		}
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, request)
		answer := recorder.Result()
		answer.ContentLength = int64(recorder.Body.Len())
		return answer, nil
	})}}
}

func TestClientSparesTheLeaderAndSharesFetches(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 3)
	producer := final.Serve(t, 3, 1)
	synctest.Test(t, func(t *testing.T) {
		var requestCounts [3]atomic.Int64
		var endpoints []archiveapi.Endpoint
		for index := range requestCounts {
			endpoints = append(endpoints, serveInMemory(producer, func() {
				requestCounts[index].Add(1)
				time.Sleep(time.Millisecond)
			}))
		}
		client := newTestClient(final, endpoints...)
		client.getLeader = func() (wire.NodeID, bool) { return wire.Producer(1), true }

		var group sync.WaitGroup
		for range 50 {
			group.Go(func() {
				if _, err := client.GetBlock(t.Context(), 2); err != nil {
					t.Error(err)
				}
			})
		}
		group.Wait()
		_, err := client.GetSeal(t.Context(), 2)
		require.NoError(t, err)
		for range 9 {
			_, err := client.FindPayment(t.Context(), common.Hash{1}, 3)
			require.NoError(t, err)
		}
		require.Equal(t, []int64{5, 0, 5}, []int64{requestCounts[0].Load(), requestCounts[1].Load(), requestCounts[2].Load()})
	})
}

func TestCacheEvictsByBytes(t *testing.T) {
	block := archivetest.NewChain(t, 1).Blocks[1]
	blocks := newCache(2 * block.EstimateMemory())
	for number := range uint64(3) {
		blocks.add(cacheKey{number: number}, block)
	}
	for number := range uint64(3) {
		_, isCached := blocks.get(cacheKey{number: number})
		require.Equal(t, number > 0, isCached)
	}
}

func TestLookupThatLosesARaceKeepsItsConnection(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 3)
	healthy := final.Serve(t, 3, 1)
	isAnswered, outcome := make(chan struct{}), make(chan error, 1)
	slow := archivetest.StartServer(t, func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		<-isAnswered
		select {
		case <-request.Context().Done():
		case <-time.After(hedgeDelay):
		}
		outcome <- request.Context().Err()
		writer.WriteHeader(http.StatusNoContent)
	})
	client := newTestClient(final, slow, healthy.Endpoint)
	client.getLeader = func() (wire.NodeID, bool) { return wire.Producer(1), true }
	_, err := client.FindPayment(t.Context(), common.Hash{1}, 3)
	close(isAnswered)
	require.NoError(t, err)
	require.NoError(t, <-outcome, "the client closed the connection")
}

func TestQueryOfAllProducersDoesNotWaitForAPausedOne(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 1)
	healthy := final.Serve(t, 1, 1)
	final.Certificates[1] = &chain.Certificate{Prefix: chain.Prefix{Position: chain.Position{Block: 1, Count: 1000}}}
	paused := archiveapi.Endpoint{BaseURL: "http://paused", Client: &http.Client{Transport: transportFunc(func(request *http.Request) (*http.Response, error) {
		hang(request)
		return nil, request.Context().Err()
	})}}
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		certificate, err := newTestClient(final, paused, serveInMemory(healthy)).FindCertificate(t.Context(), chain.Slot{Block: 1}, common.Hash{1})
		require.NoError(t, err)
		require.NotNil(t, certificate.Attached)
		require.Equal(t, hedgeDelay, time.Since(startedAt))
	})
}

// A node that starts after an activation that it lacks must stop, instead of asking for ever.
func TestSnapshotOfAnUnsupportedVersionKeepsItsError(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 2)
	client := newTestClient(final, final.Serve(t, 2, 1).Endpoint)
	err := client.ReadSnapshot(t.Context(), 0, func(io.Reader) error {
		return (chain.MaxProtocolVersion + 1).CheckSupport(2)
	})
	require.ErrorIs(t, err, chain.ErrUnsupportedProtocolVersion)
	require.ErrorIs(t, err, chainview.ErrUnavailable)
}
