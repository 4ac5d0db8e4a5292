package statefiles

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveclient"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
)

type testGateway struct {
	*GatewayState
	t *testing.T
	// source only holds the final height.
	source *archivetest.MemoryStore
	stop   func()
}

// startGateway restores a gateway's state from directory, checks it, and runs it.
func startGateway(t *testing.T, c *archivetest.Chain, directory string, minAccountCount int, producer archiveapi.Endpoint) *testGateway {
	opened, err := OpenGatewayState(Options{
		Directory: directory, Genesis: c.Network.Genesis, Logger: slog.New(slog.DiscardHandler),
		Remote: archiveclient.New(archiveclient.Options{Genesis: c.Network.Genesis, Producers: archivetest.NumberEndpoints(producer)}), MinFastForwardCost: 1,
	}, minAccountCount)
	require.NoError(t, err)
	accounts, seal, err := opened.Restore(t.Context())
	require.NoError(t, err)
	require.Equal(t, c.EncodeSnapshot(t, seal.Block), archivetest.EncodeLedger(t, accounts, seal))
	started := &testGateway{GatewayState: opened, t: t, source: c.NewMemoryStore(t, seal.Block)}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { opened.Run(ctx, started.source) })
	started.stop = func() { cancel(); running.Wait() }
	t.Cleanup(started.stop)
	return started
}

// storeUntil waits for the first snapshot, and then stores the blocks up to height.
func (g *testGateway) storeUntil(height uint64) *testGateway {
	archivetest.WaitUntil(g.t, func() bool { return g.snapshots.getNewest().height > 0 })
	for g.source.FinalHeight.Load() < height {
		block := g.source.Chain.Blocks[g.source.FinalHeight.Add(1)]
		g.Append(block)
		archivetest.WaitUntil(g.t, func() bool { return g.DurableHeight() == block.Number() })
	}
	return g
}

func TestGatewayStartsFromItsDiskOnlyIfThatHoldsTheProducersChain(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	other := &archivetest.Chain{Network: final.Network, AccountsFile: final.AccountsFile}
	branch := final.Network.NewBranch()
	for branch.OpenQuorumEpoch(); len(branch.Blocks) <= 30; {
		branch.Seal()
	}
	other.Blocks = branch.Blocks
	for name, test := range map[string]struct {
		chain                 *archivetest.Chain
		height                uint64
		floor                 uint64
		damagedPattern        string
		expectedSnapshotCount int64
	}{
		"intact":           {chain: final, height: 30},
		"corrupt block":    {chain: final, height: 30, damagedPattern: datadir.BlocksName},
		"corrupt snapshot": {chain: final, height: 30, damagedPattern: datadir.SnapshotsName, expectedSnapshotCount: 1},
		"pruned":           {chain: final, height: 30, floor: 26, expectedSnapshotCount: 1},
		"other chain":      {chain: other, height: 20, expectedSnapshotCount: 1},
		"rolled back":      {chain: final, height: 15, expectedSnapshotCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			startGateway(t, final, directory, 0, final.Serve(t, 10, 1).Endpoint).storeUntil(20).stop()
			if test.damagedPattern != "" {
				archivetest.CorruptFile(t, directory, test.damagedPattern, "*")
			}
			producer := test.chain.Serve(t, test.height, test.floor)
			// The second start uses what the first one has stored.
			server := archivetest.StartCountingServer(t, producer.Handler, math.MaxInt)
			for range 2 {
				gateway := startGateway(t, test.chain, directory, 0, server.Endpoint)
				require.Equal(t, test.height, gateway.source.FinalHeight.Load())
				require.Equal(t, test.expectedSnapshotCount, server.SnapshotCount.Load())
				gateway.storeUntil(test.height).stop()
			}
		})
	}
}

func TestGatewaySavesASnapshotAfterAGapAndStoresNoSmallLedger(t *testing.T) {
	t.Parallel()
	final, directory := archivetest.NewChain(t, 30), t.TempDir()
	producer := final.Serve(t, 10, 1)
	gateway := startGateway(t, final, directory, 0, producer.Endpoint).storeUntil(12)
	gateway.source.FinalHeight.Store(19)
	gateway.storeUntil(20)
	archivetest.WaitUntil(t, func() bool { return !gateway.Blocks.GetCoverage().Covers(11, 11) })
	gateway.stop()

	startGateway(t, final, directory, math.MaxInt, final.Serve(t, 30, 1).Endpoint).stop()
	for _, name := range []string{datadir.BlocksName, datadir.SnapshotsName} {
		names, err := diskio.PrepareDirectory(filepath.Join(directory, name))
		require.NoError(t, err)
		require.Empty(t, names)
	}
}

func TestGatewayDeletesItsBlocksOnceTheyOutgrowTheSnapshot(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	gateway := startGateway(t, final, t.TempDir(), 0, final.Serve(t, 5, 1).Endpoint).storeUntil(20)
	gateway.blockBytes.Add(minGatewayBlockBytes)
	archivetest.WaitUntil(t, func() bool { return gateway.GetSnapshotHeight() == 20 })
	gateway.storeUntil(21)
	archivetest.WaitUntil(t, func() bool { return gateway.Blocks.GetCoverage()[0].First == 21 })
}

// A survivor that is behind may be the only producer that answers before a recovery.
func TestGatewayKeepsTheBlocksThatItsProducersLack(t *testing.T) {
	t.Parallel()
	final, directory := archivetest.NewChain(t, 30), t.TempDir()
	startGateway(t, final, directory, 0, final.Serve(t, 5, 1).Endpoint).storeUntil(20).stop()
	gateway := startGateway(t, final, directory, 0, final.Serve(t, 10, 1).Endpoint)
	path := filepath.Join(directory, datadir.LaterBlocksName)
	later, err := history.InspectBlocks(path, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.True(t, later.GetCoverage().Covers(11, 20))
	gateway.storeUntil(20)
	archivetest.WaitUntil(t, func() bool {
		_, err := os.Stat(path)
		return errors.Is(err, fs.ErrNotExist)
	})
}
