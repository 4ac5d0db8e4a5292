package archive

import (
	"context"
	"io"
	"log/slog"
	"math"
	"net/http"
	"path"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/chainview"
	"github.com/zamora-pay/zanzibar/internal/diskio"
)

// countingServer serves the archive of a producer, counts the requests by method, and cuts each range after maxRangeBytes.
type countingServer struct {
	endpoint                  Endpoint
	snapshotCount, rangeCount atomic.Int64
}

type cutResponse struct {
	http.ResponseWriter
	remainingBytes int
}

func (c *cutResponse) Write(data []byte) (int, error) {
	count, _ := c.ResponseWriter.Write(data[:min(len(data), c.remainingBytes)])
	if c.remainingBytes -= count; count < len(data) {
		_ = http.NewResponseController(c.ResponseWriter).Flush()
		return count, io.ErrClosedPipe
	}
	return count, nil
}

func startCountingServer(t *testing.T, producer *testProducer, maxRangeBytes int) *countingServer {
	server, handler := new(countingServer), NewHandler(producer.Store, producer)
	server.endpoint = startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		switch path.Base(request.URL.Path) {
		case snapshotMethod:
			server.snapshotCount.Add(1)
		case rangeMethod:
			server.rangeCount.Add(1)
			writer = &cutResponse{writer, maxRangeBytes}
		}
		handler.ServeHTTP(writer, request)
	})
	return server
}

func TestRestoreDownloadsAndStoresTheMissedBlocks(t *testing.T) {
	t.Parallel()
	final := newTestChain(t, 40)
	peer := final.startProducer(t, Options{}).advance(40)
	for _, maxRangeBytes := range []int{math.MaxInt, 20_000} {
		producer := final.startProducer(t, Options{}).advance(5)
		producer.stop()
		server := startCountingServer(t, peer, maxRangeBytes)
		producer = final.startProducer(t, Options{Directory: producer.options.Directory, Remote: final.newClient(server.endpoint), minFastForwardCost: 1})
		require.Equal(t, uint64(40), producer.finalHeight.Load())
		require.Equal(t, uint64(40), producer.DurableHeight())
		require.Zero(t, server.snapshotCount.Load())
		require.Equal(t, maxRangeBytes == math.MaxInt, server.rangeCount.Load() == 1, "%d requests", server.rangeCount.Load())
		final.checkReader(t, producer, 0, 40)
		producer.waitUntilComplete()
	}
}

func TestCatchUpSharesOneDownloadAndSkipsACorruptCopy(t *testing.T) {
	t.Parallel()
	final := newTestChain(t, 30)
	readAll := func(catchUp *CatchUp) {
		for number := uint64(1); number <= 30; number++ {
			for range 2 {
				block, err := catchUp.GetBlock(t.Context(), number)
				require.NoError(t, err)
				require.Equal(t, chain.MustEncodeRLP(final.blocks[number]), chain.MustEncodeRLP(block))
			}
		}
	}
	intact := startCountingServer(t, final.startProducer(t, Options{}).advance(30), math.MaxInt)
	readAll(final.newClient(intact.endpoint).NewCatchUp(t.Context()))
	require.EqualValues(t, 1, intact.rangeCount.Load())

	corrupt := final.startProducer(t, Options{}).advance(30)
	corruptFile(t, corrupt.getPath(blocksName), "*")
	client := final.newClient(corrupt.endpoint, intact.endpoint)
	client.producers[1].suspect()
	catchUp := client.NewCatchUp(t.Context())
	readAll(catchUp)
	require.EqualValues(t, 2, intact.rangeCount.Load())
	_, err := catchUp.GetBlock(t.Context(), 31)
	require.ErrorIs(t, err, chainview.ErrUnavailable)

	pruned := final.startProducer(t, Options{RetentionBlocks: 5}).advance(30)
	_, err = final.newClient(pruned.endpoint).NewCatchUp(t.Context()).GetBlock(t.Context(), 3)
	require.ErrorIs(t, err, chainview.ErrPruned)
}

type testGateway struct {
	*GatewayState
	// source only holds the final height.
	source *testProducer
	stop   func()
}

// startGateway restores a gateway's state from directory, checks it, and runs it.
func (c *testChain) startGateway(t *testing.T, directory string, minAccountCount int, producer Endpoint) *testGateway {
	opened, err := OpenGatewayState(Options{
		Directory: directory, Genesis: c.network.Genesis, Logger: slog.New(slog.DiscardHandler), Remote: c.newClient(producer), minFastForwardCost: 1,
	}, minAccountCount)
	require.NoError(t, err)
	accounts, seal, err := opened.Restore(t.Context())
	require.NoError(t, err)
	require.Equal(t, c.encodeSnapshot(t, seal.Block), encodeLedger(t, accounts, seal))
	started := &testGateway{GatewayState: opened, source: &testProducer{t: t, chain: c}}
	started.source.finalHeight.Store(seal.Block)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { opened.Run(ctx, started.source) })
	started.stop = func() { cancel(); running.Wait() }
	t.Cleanup(started.stop)
	return started
}

// storeUntil waits for the first snapshot, and then stores the blocks up to height.
func (g *testGateway) storeUntil(height uint64) *testGateway {
	waitUntil(g.source.t, func() bool { return g.snapshots.getNewest().height > 0 })
	for g.source.finalHeight.Load() < height {
		block := g.source.chain.blocks[g.source.finalHeight.Add(1)]
		g.Append(block)
		waitUntil(g.source.t, func() bool { return g.DurableHeight() == block.Number() })
	}
	return g
}

func TestGatewayStartsFromItsDiskOnlyIfThatHoldsTheProducersChain(t *testing.T) {
	t.Parallel()
	final := newTestChain(t, 30)
	other := &testChain{network: final.network, accountsFile: final.accountsFile}
	branch := final.network.NewBranch()
	for branch.OpenQuorumEpoch(); len(branch.Blocks) <= 30; {
		branch.Seal()
	}
	other.blocks = branch.Blocks
	for name, test := range map[string]struct {
		chain                 *testChain
		height                uint64
		retentionBlocks       uint64
		damagedPattern        string
		expectedSnapshotCount int64
	}{
		"intact":           {chain: final, height: 30},
		"corrupt block":    {chain: final, height: 30, damagedPattern: blocksName},
		"corrupt snapshot": {chain: final, height: 30, damagedPattern: snapshotsName, expectedSnapshotCount: 1},
		"pruned":           {chain: final, height: 30, retentionBlocks: 5, expectedSnapshotCount: 1},
		"other chain":      {chain: other, height: 20, expectedSnapshotCount: 1},
		"rolled back":      {chain: final, height: 15, expectedSnapshotCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			final.startGateway(t, directory, 0, final.startProducer(t, Options{}).advance(10).endpoint).storeUntil(20).stop()
			if test.damagedPattern != "" {
				corruptFile(t, directory, test.damagedPattern, "*")
			}
			producer := test.chain.startProducer(t, Options{RetentionBlocks: test.retentionBlocks}).advance(test.height)
			// The second start uses what the first one has stored.
			server := startCountingServer(t, producer, math.MaxInt)
			for range 2 {
				gateway := test.chain.startGateway(t, directory, 0, server.endpoint)
				require.Equal(t, test.height, gateway.source.finalHeight.Load())
				require.Equal(t, test.expectedSnapshotCount, server.snapshotCount.Load())
				gateway.storeUntil(test.height).stop()
			}
		})
	}
}

func TestGatewaySavesASnapshotAfterAGapAndStoresNoSmallLedger(t *testing.T) {
	t.Parallel()
	final, directory := newTestChain(t, 30), t.TempDir()
	producer := final.startProducer(t, Options{}).advance(10)
	gateway := final.startGateway(t, directory, 0, producer.endpoint).storeUntil(12)
	gateway.source.finalHeight.Store(19)
	gateway.storeUntil(20)
	waitUntil(t, func() bool { return !gateway.blocks.GetCoverage().Covers(11, 11) })
	gateway.stop()

	final.startGateway(t, directory, math.MaxInt, producer.advance(30).endpoint).stop()
	for _, name := range []string{blocksName, snapshotsName} {
		names, err := diskio.PrepareDirectory(gateway.getPath(name))
		require.NoError(t, err)
		require.Empty(t, names)
	}
}
