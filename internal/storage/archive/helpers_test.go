package archive

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveclient"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveserver"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
)

// testProducer is a running Store with its handler. It is its own SnapshotSource.
type testProducer struct {
	*Store
	t           *testing.T
	chain       *archivetest.Chain
	finalHeight atomic.Uint64
	endpoint    archiveapi.Endpoint
	run         func() *testProducer
	stop        func()
}

// startProducer restores the archive in options.Directory, checks the state, and runs the archive.
func startProducer(t *testing.T, c *archivetest.Chain, options Options) *testProducer {
	return restoreProducer(t, c, options, StoredEntries{}).run()
}

// openStore opens the archive in options.Directory, or in a new directory.
func openStore(t *testing.T, c *archivetest.Chain, options Options) *Store {
	options.Genesis, options.Logger = c.Network.Genesis, slog.New(slog.DiscardHandler)
	options.Directory = cmp.Or(options.Directory, t.TempDir())
	options.GenesisAccountsFile = cmp.Or(options.GenesisAccountsFile, c.AccountsFile)
	store, err := Open(options)
	require.NoError(t, err)
	return store
}

// restoreProducer is startProducer without Run, so the archive writes nothing, as on a full disk.
func restoreProducer(t *testing.T, c *archivetest.Chain, options Options, stored StoredEntries) *testProducer {
	store := openStore(t, c, options)
	store.SetStoredEntries(stored)
	accounts, seal, err := store.Restore(t.Context())
	require.NoError(t, err)
	require.Equal(t, c.EncodeSnapshot(t, seal.Block), archivetest.EncodeLedger(t, accounts, seal))

	started := &testProducer{Store: store, t: t, chain: c}
	started.finalHeight.Store(seal.Block)
	server := httptest.NewServer(archiveserver.NewHandler(store, started))
	started.endpoint = archiveapi.Endpoint{Client: server.Client(), BaseURL: server.URL}
	ctx, cancel := context.WithCancel(context.Background())
	var running errgroup.Group
	started.run = func() *testProducer {
		running.Go(func() error { return store.Run(ctx, started) })
		return started
	}
	started.stop = sync.OnceFunc(func() {
		server.Close()
		cancel()
		require.NoError(t, running.Wait())
		require.NoError(t, store.Close())
	})
	t.Cleanup(started.stop)
	return started
}

func (p *testProducer) WriteSnapshot(writer io.Writer) (*chain.Entry, error) {
	return p.chain.WriteSnapshot(p.t, writer, p.finalHeight.Load())
}

// advance appends the blocks up to height, and waits until they are stored.
func (p *testProducer) advance(height uint64) *testProducer {
	for _, block := range p.chain.Blocks[p.finalHeight.Load()+1 : height+1] {
		if certificate := p.chain.Certificates[block.Number()]; certificate != nil {
			p.PutCertificates(chain.BlockCertificates{Block: block.Number(), Attached: certificate})
		}
		p.finalHeight.Store(block.Number())
		p.Append(block)
	}
	archivetest.WaitUntil(p.t, func() bool { return p.state.Height.Load() == height })
	return p
}

func (p *testProducer) takeSnapshot() *testProducer {
	require.NoError(p.t, p.state.SaveSnapshot(p.t.Context(), p))
	return p
}

// waitUntilComplete waits until the local disk has the retained blocks and their index, and the index of the others.
func (p *testProducer) waitUntilComplete() {
	archivetest.WaitUntil(p.t, func() bool {
		floor, height := p.GetCompleteFloor(), p.finalHeight.Load()
		return p.blocks.GetCoverage().Covers(floor, height) && p.index.GetCoverage().Covers(floor, height) &&
			p.index.GetCoverage().Merge(p.prunedIndex.GetCoverage()).Covers(1, height)
	})
}

func newClient(c *archivetest.Chain, endpoints ...archiveapi.Endpoint) *archiveclient.Client {
	return archiveclient.New(archiveclient.Options{Genesis: c.Network.Genesis, Producers: archivetest.NumberEndpoints(endpoints...)})
}
