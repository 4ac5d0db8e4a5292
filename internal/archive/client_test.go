package archive

import (
	"bytes"
	"context"
	"io"
	"math"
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

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/chainview"
	"github.com/zamora-pay/zanzibar/internal/wire"
)

func hang(request *http.Request) {
	_, _ = io.Copy(io.Discard, request.Body)
	<-request.Context().Done()
}

func TestClientReadsAheadUpToTheStoredHeight(t *testing.T) {
	t.Parallel()
	final := newTestChain(t, 7)
	client := final.newClient(final.startProducer(t, Options{}).advance(7).endpoint)
	isCached := func(number uint64) bool {
		_, isCached := client.cache.get(cacheKey{number: number})
		return isCached
	}
	readBlock := func(number uint64) {
		block, err := client.GetBlock(t.Context(), number)
		require.NoError(t, err)
		require.Equal(t, final.blocks[number].SealEntry().Hash, block.SealEntry().Hash)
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
	final := newTestChain(t, 5)
	healthy := final.startProducer(t, Options{}).advance(5)
	for name, serve := range map[string]http.HandlerFunc{
		"no headers": func(_ http.ResponseWriter, request *http.Request) { hang(request) },
		"stalled body": func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Content-Length", "100000")
			_, _ = writer.Write(final.encodeSnapshot(t, 5)[:100])
			_ = http.NewResponseController(writer).Flush()
			hang(request)
		},
		"aborted": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"refused": func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) },
		"pruned":  func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusGone) },
		"wrong block": func(writer http.ResponseWriter, _ *http.Request) {
			encoded := chain.MustEncodeRLP(final.blocks[2])
			writer.Header().Set("Content-Length", strconv.Itoa(len(encoded)))
			_, _ = writer.Write(encoded)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var requestCount atomic.Int64
			faulty := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
				requestCount.Add(1)
				serve(writer, request)
			})
			newClient := func() *Client {
				client := final.newClient(faulty, healthy.endpoint)
				client.getLeader = func() (wire.NodeID, bool) { return wire.Producer(1), true }
				return client
			}
			block, err := newClient().GetBlock(t.Context(), 3)
			require.NoError(t, err)
			require.Equal(t, final.blocks[3].SealEntry().Hash, block.SealEntry().Hash)
			accounts, seal, err := newClient().DownloadSnapshot(t.Context(), healthy.options.Logger)
			require.NoError(t, err)
			require.Equal(t, final.encodeSnapshot(t, 5), encodeLedger(t, accounts, seal))
			best, err := newClient().getBestStatus(t.Context())
			require.NoError(t, err)
			require.Equal(t, uint64(5), best.Height)
			waitUntil(t, func() bool { return requestCount.Load() > 0 })
		})
	}
}

func TestPrunedNeedsEveryProducer(t *testing.T) {
	t.Parallel()
	final := newTestChain(t, 1)
	pruned := startServer(t, func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusGone) })
	silent := startServer(t, func(_ http.ResponseWriter, request *http.Request) { hang(request) })
	_, err := final.newClient(pruned, silent).GetBlock(t.Context(), 1)
	require.ErrorIs(t, err, chainview.ErrUnavailable)
	require.NotErrorIs(t, err, chainview.ErrPruned)
}

type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

// serveInMemory returns an endpoint without sockets, which runs on the virtual clock of synctest.
func serveInMemory(producer *testProducer, beforeRequest ...func()) Endpoint {
	handler := NewHandler(producer.Store, producer)
	return Endpoint{BaseURL: "http://producer", Client: &http.Client{Transport: transportFunc(func(request *http.Request) (*http.Response, error) {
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
	final := newTestChain(t, 3)
	producer := final.startProducer(t, Options{}).advance(3)
	synctest.Test(t, func(t *testing.T) {
		var requestCounts [3]atomic.Int64
		var endpoints []Endpoint
		for index := range requestCounts {
			endpoints = append(endpoints, serveInMemory(producer, func() {
				requestCounts[index].Add(1)
				time.Sleep(time.Millisecond)
			}))
		}
		client := final.newClient(endpoints...)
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
	block := newTestChain(t, 1).blocks[1]
	blocks := newCache(2 * block.EstimateMemory())
	for number := range uint64(3) {
		blocks.add(cacheKey{number: number}, block)
	}
	for number := range uint64(3) {
		_, isCached := blocks.get(cacheKey{number: number})
		require.Equal(t, number > 0, isCached)
	}
}

func TestBudgetBoundsWorkAndRefusesTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const workDuration = 300 * time.Microsecond
		lookups := newBudget(lookupLimits)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var servedCount, refusedCount atomic.Int64
		var group sync.WaitGroup
		for range 2 * lookupLimits.maxQueued {
			group.Go(func() {
				for ctx.Err() == nil {
					release, err := lookups.acquire(ctx)
					if err != nil {
						refusedCount.Add(1)
						time.Sleep(50 * time.Millisecond)
						continue
					}
					time.Sleep(workDuration)
					servedCount.Add(1)
					release(workDuration)
				}
			})
		}
		group.Wait()
		require.InEpsilon(t, 0.5, (time.Duration(servedCount.Load()) * workDuration).Seconds(), 0.02)
		require.Positive(t, refusedCount.Load())
	})
}

func FuzzHandler(f *testing.F) {
	final := newTestChain(f, 3)
	store, err := Open(Options{Directory: f.TempDir(), Genesis: final.network.Genesis})
	require.NoError(f, err)
	defer store.Close()
	require.NoError(f, store.storeBlocks(f.Context(), store.blocks.NewWriter(), final.blocks[1:]))
	store.height.Store(math.MaxUint64) // No query waits for the writer.
	handler := NewHandler(store, fixedSource{final.blocks[0].SealEntry(), final.encodeSnapshot(f, 0), func() {}})
	methods := []string{
		statusMethod, snapshotMethod, blockMethod, sealMethod, blockNumberMethod, paymentMethod, certificatesMethod,
		uploadMethod, voidsMethod, voidSetMethod, paymentsMethod,
	}
	for index := range methods {
		f.Add(uint8(index), chain.MustEncodeRLP(&query{Height: 2, Address: getFirstPayment(final, 1).To, Limit: 3}))
		f.Add(uint8(index), chain.MustEncodeRLP(&query{Height: math.MaxUint64, From: chain.Slot{Block: math.MaxUint64, Index: math.MaxUint32}}))
	}
	f.Fuzz(func(t *testing.T, methodIndex uint8, body []byte) {
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, PathPrefix+methods[int(methodIndex)%len(methods)], bytes.NewReader(body)))
		require.Contains(t, []int{http.StatusOK, http.StatusNoContent, http.StatusBadRequest, http.StatusServiceUnavailable}, recorder.Code)
	})
}

func TestLookupThatLosesARaceKeepsItsConnection(t *testing.T) {
	t.Parallel()
	final := newTestChain(t, 3)
	healthy := final.startProducer(t, Options{}).advance(3)
	isAnswered, outcome := make(chan struct{}), make(chan error, 1)
	slow := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		<-isAnswered
		select {
		case <-request.Context().Done():
		case <-time.After(hedgeDelay):
		}
		outcome <- request.Context().Err()
		writer.WriteHeader(http.StatusNoContent)
	})
	client := final.newClient(slow, healthy.endpoint)
	client.getLeader = func() (wire.NodeID, bool) { return wire.Producer(1), true }
	_, err := client.FindPayment(t.Context(), common.Hash{1}, 3)
	close(isAnswered)
	require.NoError(t, err)
	require.NoError(t, <-outcome, "the client closed the connection")
}

func TestQueryOfAllProducersDoesNotWaitForAPausedOne(t *testing.T) {
	t.Parallel()
	final := newTestChain(t, 1)
	healthy := final.startProducer(t, Options{}).advance(1)
	healthy.PutCertificates(chain.BlockCertificates{Block: 1, Attached: &chain.Certificate{Prefix: chain.Prefix{Position: chain.Position{Block: 1, Count: 1000}}}})
	paused := Endpoint{BaseURL: "http://paused", Client: &http.Client{Transport: transportFunc(func(request *http.Request) (*http.Response, error) {
		hang(request)
		return nil, request.Context().Err()
	})}}
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		certificate, err := final.newClient(paused, serveInMemory(healthy)).FindCertificate(t.Context(), chain.Slot{Block: 1}, common.Hash{1})
		require.NoError(t, err)
		require.NotNil(t, certificate.Attached)
		require.Equal(t, hedgeDelay, time.Since(startedAt))
	})
}
