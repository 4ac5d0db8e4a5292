package archivetest

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/proof"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveserver"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

const WalletCount = 4

// Chain is a final chain with all that a Reader should answer about it.
type Chain struct {
	Network      *chainfixture.Network
	Blocks       []*chain.Block
	Certificates map[uint64]*chain.Certificate
	AccountsFile string
}

// NewChain returns a chain whose first 30 blocks have payments. Every seventh of them has a void mark.
func NewChain(t testing.TB, height int) *Chain { return NewForkedChain(t, height, 0) }

// NewForkedChain returns a chain that differs from that of NewChain from forkBlock on, or nowhere if that is 0.
func NewForkedChain(t testing.TB, height, forkBlock int) *Chain {
	return fillChain(t, newEmptyChain(t), height, forkBlock, func(branch *chainfixture.Branch) {
		branch.AddTransfers(chainfixture.Transfer{Receiver: 1, Value: 2})
	})
}

// NewRecoveredChain is NewForkedChain whose forkBlock begins the next generation.
func NewRecoveredChain(t testing.TB, height, forkBlock int) *Chain {
	return fillChain(t, newEmptyChain(t), height, forkBlock, func(branch *chainfixture.Branch) {
		branch.OpenEpoch(chain.GetNextGenerationEpoch(branch.Head().Epoch, 0))
	})
}

// NewChainOfFiveProducers is NewChain with five producers.
func NewChainOfFiveProducers(t testing.TB, height int) *Chain {
	built := newEmptyChain(t)
	built.Network = chainfixture.NewNetworkOfSize(1, 5)
	return fillChain(t, built, height, 0, nil)
}

// NewVersion1Chain is NewChain for chainfixture.NewVersion1Network.
func NewVersion1Chain(t testing.TB, height int) *Chain {
	built := newEmptyChain(t)
	built.Network = chainfixture.NewVersion1Network(1)
	return fillChain(t, built, height, 0, nil)
}

func fillChain(t testing.TB, built *Chain, height, forkBlock int, beginFork func(*chainfixture.Branch)) *Chain {
	random, branch := rand.New(rand.NewPCG(1, 0)), built.Network.NewBranch()
	branch.OpenQuorumEpoch()
	for number := 1; number <= height; number++ {
		if number == forkBlock {
			beginFork(branch)
		}
		for range random.IntN(4) * (1 - min(1, number/31)) {
			transfers := make([]chainfixture.Transfer, 1+random.IntN(12))
			for index := range transfers {
				transfers[index] = chainfixture.Transfer{Sender: random.Uint64N(WalletCount), Receiver: random.Uint64N(WalletCount), Value: 1}
			}
			batch := branch.AddTransfers(transfers...)
			built.Certificates[batch.Block] = built.Network.Certify(batch, batch, batch, batch)
		}
		if number%7 == 0 && number <= 30 {
			branch.OpenSoloEpoch()
			branch.OpenQuorumEpoch()
		}
		branch.Seal()
	}
	built.finish(t, branch)
	return built
}

// NewChainWithSplits returns a chain in which each block has a sponsored payment with several transfers, and a plain
// one.
func NewChainWithSplits(t testing.TB, height uint64, version chain.ProtocolVersion) *Chain {
	built := newEmptyChain(t)
	built.Network = chainfixture.NewNetworkOfVersion(1, version)
	branch := built.Network.NewBranch()
	for number := range height {
		branch.AddSplit(0, 1,
			chainfixture.Transfer{Sender: 0, Receiver: 2, Value: 1, Memo: []byte("order")},
			chainfixture.Transfer{Sender: 0, Receiver: 2, Value: 2},
			chainfixture.Transfer{Sender: 3, Receiver: 100 + number, Value: 3})
		batch := branch.AddTransfers(chainfixture.Transfer{Sender: 2, Receiver: 3, Value: 1})
		built.Certificates[batch.Block] = built.Network.Certify(batch, batch, batch, batch)
		branch.Seal()
	}
	built.finish(t, branch)
	return built
}

func newEmptyChain(t testing.TB) *Chain {
	return &Chain{
		Network: chainfixture.NewNetwork(1), Certificates: map[uint64]*chain.Certificate{},
		AccountsFile: filepath.Join(t.TempDir(), "accounts"),
	}
}

func (c *Chain) finish(t testing.TB, branch *chainfixture.Branch) {
	c.Blocks = branch.Blocks
	require.NoError(t, os.WriteFile(c.AccountsFile, c.EncodeSnapshot(t, 0), 0o600))
}

// listParties is independent of chain.Payment.Parties, which the archive uses.
func listParties(payment *chain.Payment) map[common.Address]bool {
	if payment.Effects == nil {
		return map[common.Address]bool{payment.Sender: true, payment.To: true}
	}
	parties := map[common.Address]bool{payment.Sender: true, payment.Effects.FeePayer: true}
	for _, transfer := range payment.Effects.Transfers {
		parties[transfer.From] = true
		parties[transfer.To] = true
	}
	return parties
}

// EncodeSnapshot returns the snapshot of the state at height.
func (c *Chain) EncodeSnapshot(t testing.TB, height uint64) []byte {
	accounts := c.Network.CloneAccounts()
	defer accounts.Close()
	for _, block := range c.Blocks[1 : height+1] {
		for _, entry := range block.Entries {
			_, err := accounts.ApplyEntry(entry)
			require.NoError(t, err)
		}
	}
	return EncodeLedger(t, accounts, c.Blocks[height].SealEntry())
}

// EncodeLedger returns the snapshot of accounts at seal.
func EncodeLedger(t testing.TB, accounts *ledger.Ledger, seal *chain.Entry) []byte {
	var encoded bytes.Buffer
	require.NoError(t, accounts.WriteSnapshot(&encoded, seal, accounts.Checkpoint()))
	return encoded.Bytes()
}

// WaitUntil fails the test unless isMet becomes true within a minute.
func WaitUntil(t testing.TB, isMet func() bool) {
	t.Helper()
	require.Eventually(t, isMet, time.Minute, 2*time.Millisecond)
}

// CorruptFile flips the middle byte of the last file that matches pattern.
func CorruptFile(t *testing.T, pattern ...string) {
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

// CheckReader compares every answer of reader about the blocks first to last with the chain.
func (c *Chain) CheckReader(t *testing.T, reader archiveapi.Reader, first, last uint64) {
	t.Helper()
	ctx := t.Context()
	var marks []chain.VoidMark
	locations := map[common.Address][]archiveapi.PaymentLocation{}
	for _, expected := range c.Blocks[first : last+1] {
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
			location := archiveapi.PaymentLocation{Payment: payment, Slot: chain.Slot{Block: number, Index: index}, BlockHash: seal.BlockHash, BlockTime: seal.Header.Time}
			found, err := reader.FindPayment(ctx, payment.Hash, last)
			require.NoError(t, err)
			require.Equal(t, &location, found)
			found, err = reader.GetPaymentAt(ctx, location.Slot)
			require.NoError(t, err)
			require.Equal(t, &location, found)
			certificates, err := reader.FindCertificate(ctx, location.Slot, payment.Hash)
			require.NoError(t, err)
			require.Equal(t, c.Certificates[number], certificates.Attached)
			c.CheckPaymentPaths(t, reader, location.Slot)
			for address := range listParties(payment) {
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

	for wallet := range uint64(WalletCount + 1) {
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

// CheckPaymentPaths requires that reader's paths of the payment at slot give the proof that its whole block gives.
func (c *Chain) CheckPaymentPaths(t *testing.T, reader archiveapi.Reader, slot chain.Slot) {
	t.Helper()
	block := c.Blocks[slot.Block]
	expected, err := new(proof.Cache).BuildHeldFinality(block, nil, slot.Index)
	require.NoError(t, err)
	paths, err := reader.GetPaymentPaths(t.Context(), slot, []uint32{block.SealEntry().Count})
	require.NoError(t, err)
	actual, err := proof.BuildFinalityFromPaths(paths, block.SealEntry(), nil)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

// NewMemoryStore returns a store with the blocks up to height.
func (c *Chain) NewMemoryStore(t *testing.T, height uint64) *MemoryStore {
	store := &MemoryStore{t: t, Chain: c}
	store.FinalHeight.Store(height)
	return store
}

// Serve starts a server of the blocks from floor to height.
func (c *Chain) Serve(t *testing.T, height, floor uint64) *MemoryStore {
	store := c.NewMemoryStore(t, height)
	store.floor, store.Handler = floor, archiveserver.NewHandler(store, store)
	store.Endpoint = StartServer(t, store.Handler.ServeHTTP)
	return store
}

// WriteSnapshot writes the state at height, and returns its seal.
func (c *Chain) WriteSnapshot(t testing.TB, writer io.Writer, height uint64) (*chain.Entry, error) {
	_, err := writer.Write(c.EncodeSnapshot(t, height))
	return c.Blocks[height].SealEntry(), err
}

// CheckSnapshot compares the download of ReadSnapshot with the state at height.
func (c *Chain) CheckSnapshot(t *testing.T, readSnapshot func(context.Context, uint64, func(io.Reader) error) error, height uint64) {
	var actual []byte
	require.NoError(t, readSnapshot(t.Context(), 0, func(body io.Reader) (err error) {
		actual, err = io.ReadAll(body)
		return errors.Join(err, ledger.VerifySnapshot(bytes.NewReader(actual), c.Network.Genesis))
	}))
	require.Equal(t, c.EncodeSnapshot(t, height), actual)
}
