package archive

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/allocation"
	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/chainfixture"
	"github.com/zamora-pay/zanzibar/internal/ledger"
	"github.com/zamora-pay/zanzibar/internal/wire"
)

const testWalletCount = 4

// testChain is a final chain with all that a Reader should answer about it.
type testChain struct {
	network      *chainfixture.Network
	blocks       []*chain.Block
	certificates map[uint64]*chain.Certificate
	accountsFile string
}

// newTestChain returns a chain whose first 30 blocks have payments. Every seventh of them has a void mark.
func newTestChain(t testing.TB, height int) *testChain {
	built := &testChain{network: chainfixture.NewNetwork(1), certificates: map[uint64]*chain.Certificate{}, accountsFile: filepath.Join(t.TempDir(), "accounts")}
	random, branch := rand.New(rand.NewPCG(1, 0)), built.network.NewBranch()
	branch.OpenQuorumEpoch()
	for number := 1; number <= height; number++ {
		for range random.IntN(4) * (1 - min(1, number/31)) {
			transfers := make([]chainfixture.Transfer, 1+random.IntN(12))
			for index := range transfers {
				transfers[index] = chainfixture.Transfer{Sender: random.Uint64N(testWalletCount), Receiver: random.Uint64N(testWalletCount), Value: 1}
			}
			batch := branch.AddTransfers(transfers...)
			built.certificates[batch.Block] = built.network.Certify(batch, batch, batch, batch)
		}
		if number%7 == 0 && number <= 30 {
			branch.OpenSoloEpoch()
			branch.OpenQuorumEpoch()
		}
		branch.Seal()
	}
	built.blocks = branch.Blocks
	require.NoError(t, os.WriteFile(built.accountsFile, built.encodeSnapshot(t, 0), 0o600))
	return built
}

func (c *testChain) encodeSnapshot(t testing.TB, height uint64) []byte {
	accounts := c.network.CloneAccounts()
	defer accounts.Close()
	for _, block := range c.blocks[1 : height+1] {
		for _, entry := range block.Entries {
			_, err := accounts.ApplyEntry(entry)
			require.NoError(t, err)
		}
	}
	return encodeLedger(t, accounts, c.blocks[height].SealEntry())
}

func encodeLedger(t testing.TB, accounts *ledger.Ledger, seal *chain.Entry) []byte {
	var encoded bytes.Buffer
	require.NoError(t, accounts.WriteSnapshot(&encoded, seal, accounts.Checkpoint(), nil))
	return encoded.Bytes()
}

// testProducer is a running Store with its handler. It is its own SnapshotSource.
type testProducer struct {
	*Store
	t           *testing.T
	chain       *testChain
	finalHeight atomic.Uint64
	endpoint    Endpoint
	stop        func()
}

// startProducer restores the archive in options.Directory, checks the state, and runs the archive.
func (c *testChain) startProducer(t *testing.T, options Options) *testProducer {
	options.Genesis, options.Logger = c.network.Genesis, slog.New(slog.DiscardHandler)
	options.Directory = cmp.Or(options.Directory, t.TempDir())
	options.GenesisAccountsFile = cmp.Or(options.GenesisAccountsFile, c.accountsFile)
	store, err := Open(options)
	require.NoError(t, err)
	accounts, seal, err := store.Restore(t.Context())
	require.NoError(t, err)
	require.Equal(t, c.encodeSnapshot(t, seal.Block), encodeLedger(t, accounts, seal))

	started := &testProducer{Store: store, t: t, chain: c}
	started.finalHeight.Store(seal.Block)
	server := httptest.NewServer(NewHandler(store, started))
	started.endpoint = Endpoint{Client: server.Client(), BaseURL: server.URL}
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- store.Run(ctx, started) }()
	started.stop = sync.OnceFunc(func() {
		server.Close()
		cancel()
		require.NoError(t, <-result)
		require.NoError(t, store.Close())
	})
	t.Cleanup(started.stop)
	return started
}

func (p *testProducer) WriteSnapshot(writer io.Writer) (*chain.Entry, error) {
	height := p.finalHeight.Load()
	_, err := writer.Write(p.chain.encodeSnapshot(p.t, height))
	return p.chain.blocks[height].SealEntry(), err
}

// advance appends the blocks up to height, and waits until they are stored.
func (p *testProducer) advance(height uint64) *testProducer {
	for _, block := range p.chain.blocks[p.finalHeight.Load()+1 : height+1] {
		if certificate := p.chain.certificates[block.Number()]; certificate != nil {
			p.PutCertificates(chain.BlockCertificates{Block: block.Number(), Attached: certificate})
		}
		p.finalHeight.Store(block.Number())
		p.Append(block)
	}
	waitUntil(p.t, func() bool { return p.height.Load() == height })
	return p
}

func (p *testProducer) takeSnapshot() *testProducer {
	require.NoError(p.t, p.saveSnapshot(p.t.Context(), p))
	return p
}

// waitUntilComplete waits until the local disk has the retained blocks and their index, and the index of the others.
func (p *testProducer) waitUntilComplete() {
	waitUntil(p.t, func() bool {
		floor, height := p.GetCompleteFloor(), p.finalHeight.Load()
		return p.blocks.GetCoverage().Covers(floor, height) && p.index.GetCoverage().Covers(floor, height) &&
			p.index.GetCoverage().Merge(p.prunedIndex.GetCoverage()).Covers(1, height)
	})
}

func (c *testChain) newClient(endpoints ...Endpoint) *Client {
	for index := range endpoints {
		endpoints[index].Node = wire.Producer(uint8(index))
	}
	return NewClient(ClientOptions{Genesis: c.network.Genesis, Producers: endpoints})
}

func startServer(t *testing.T, serve http.HandlerFunc) Endpoint {
	server := httptest.NewServer(serve)
	t.Cleanup(server.Close)
	return Endpoint{Client: server.Client(), BaseURL: server.URL}
}

func waitUntil(t testing.TB, isMet func() bool) {
	t.Helper()
	require.Eventually(t, isMet, time.Minute, 2*time.Millisecond)
}

// corruptFile flips the middle byte of the last file that matches pattern.
func corruptFile(t *testing.T, pattern ...string) {
	paths, err := filepath.Glob(filepath.Join(pattern...))
	require.NoError(t, err)
	contents, err := os.ReadFile(paths[len(paths)-1])
	require.NoError(t, err)
	file, err := os.OpenFile(paths[len(paths)-1], os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte{contents[len(contents)/2] ^ 0x10}, int64(len(contents)/2))
	require.NoError(t, err)
}

// checkReader compares every answer of reader about the blocks first to last with the chain.
func (c *testChain) checkReader(t *testing.T, reader Reader, first, last uint64) {
	t.Helper()
	ctx := t.Context()
	var marks []chain.VoidMark
	locations := map[common.Address][]PaymentLocation{}
	for _, expected := range c.blocks[first : last+1] {
		number, seal := expected.Number(), expected.SealEntry().Seal()
		block, err := reader.GetBlock(ctx, number)
		require.NoError(t, err)
		require.Equal(t, chain.MustEncodeRLP(expected), chain.MustEncodeRLP(block))
		sealEntry, err := reader.GetSeal(ctx, number)
		require.NoError(t, err)
		require.Equal(t, expected.SealEntry().Encoded, sealEntry.Encoded)
		foundNumber, isFound, err := reader.FindBlock(ctx, seal.BlockHash, last)
		require.NoError(t, err)
		require.True(t, isFound)
		require.Equal(t, number, foundNumber)
		if mark, isMarked := chain.GetVoidMark(seal.Header); isMarked {
			marks = append(marks, mark)
		}
		for index, payment := range expected.Payments() {
			location := PaymentLocation{Payment: payment, Slot: chain.Slot{Block: number, Index: index}, BlockHash: seal.BlockHash, BlockTime: seal.Header.Time}
			found, err := reader.FindPayment(ctx, payment.Hash, last)
			require.NoError(t, err)
			require.Equal(t, &location, found)
			certificates, err := reader.FindCertificate(ctx, location.Slot, payment.Hash)
			require.NoError(t, err)
			require.Equal(t, c.certificates[number], certificates.Attached)
			for address := range map[common.Address]bool{payment.Sender: true, payment.To: true} {
				locations[address] = append(locations[address], location)
			}

			sameKey := payment.Hash
			sameKey[common.HashLength-1]++
			found, err = reader.FindPayment(ctx, sameKey, last)
			require.NoError(t, err)
			require.Nil(t, found)
		}
		otherBlockHash := seal.BlockHash
		otherBlockHash[common.HashLength-1]++
		_, isFound, err = reader.FindBlock(ctx, otherBlockHash, last)
		require.NoError(t, err)
		require.False(t, isFound)
	}
	actualMarks, err := reader.GetVoids(ctx, first, last)
	require.NoError(t, err)
	require.Equal(t, marks, actualMarks)

	for wallet := range uint64(testWalletCount + 1) {
		address := allocation.DeriveDevnetAddress(wallet)
		expected := locations[address]
		actual, err := reader.ListPayments(ctx, address, chain.Slot{Block: first}, last, 10_000)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		if len(expected) > 10 {
			actual, err = reader.ListPayments(ctx, address, expected[3].Slot, last, 5)
			require.NoError(t, err)
			require.Equal(t, expected[3:8], actual)
			start, err := reader.FindPageStart(ctx, address, expected[8].Slot, 5)
			require.NoError(t, err)
			require.Equal(t, expected[3].Slot, *start)
		}
	}
}
