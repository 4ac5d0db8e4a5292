package finalchain_test

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
	"github.com/zamora-pay/zanzibar/internal/testing/fakenode"
	"github.com/zamora-pay/zanzibar/internal/tools/export/finalchain"
)

const readTimeout = time.Minute

// addBlocks seals blockCount blocks with one payment of value each.
func addBlocks(branch *chainfixture.Branch, blockCount int, value int64) *chainfixture.Branch {
	for range blockCount {
		branch.AddTransfers(chainfixture.Transfer{Sender: 1, Receiver: 2, Value: value})
		branch.Seal()
	}
	return branch
}

func readAfter(t *testing.T, source *finalchain.Source, last *chain.Block) ([]*chain.Block, error) {
	ctx, cancel := context.WithTimeout(t.Context(), readTimeout)
	defer cancel()
	return source.ReadBlocks(ctx, finalchain.GetPosition(last.SealEntry()))
}

// requireBlocks compares the hashes of the seal entries, which cover all entries.
func requireBlocks(t *testing.T, source *finalchain.Source, blocks []*chain.Block) {
	t.Helper()
	actual, err := readAfter(t, source, blocks[0])
	require.NoError(t, err)
	require.Len(t, actual, len(blocks)-1)
	for index, block := range actual {
		require.Equal(t, blocks[index+1].SealEntry().Hash, block.SealEntry().Hash, "block %d", block.Number())
	}
}

// forgeSender returns block, of one batch and a seal, with another sender. The block hash stays the same.
func forgeSender(block *chain.Block, parent *chain.Block) *chain.Block {
	payment := block.Entries[0].Payments()[0]
	payment.Sender = allocation.DeriveDevnetAddress(9)
	header := chain.NewChildHeader(parent.SealEntry(), chain.KindBatch)
	batch := chain.NewBatch(header, []*chain.Payment{&payment}, new(chain.Accumulator), chain.NullSigner{})
	encoded := slices.Clone(block.SealEntry().Encoded)
	for offset := range encoded {
		if slices.Equal(encoded[offset:][:len(batch.Hash)], block.SealEntry().Parent[:]) {
			copy(encoded[offset:], batch.Hash[:])
			break
		}
	}
	seal, err := chain.DecodeEntry(encoded)
	if err != nil {
		panic(err)
	}
	return &chain.Block{Entries: []*chain.Entry{batch, seal}}
}

func TestLyingNodeIsLeft(t *testing.T) {
	t.Parallel()
	network := chainfixture.NewNetwork(1)
	branch := addBlocks(network.NewBranch(), 4, 1)
	abandoned := branch.Fork(branch.Blocks[1].SealEntry())
	abandoned.OpenSoloEpoch()
	addBlocks(abandoned, 3, 1000)
	replaceBlock := func(number int, block *chain.Block) []*chain.Block {
		return slices.Replace(slices.Clone(branch.Blocks), number, number+1, block)
	}
	withoutBatch := &chain.Block{Entries: branch.Blocks[2].Entries[1:]}
	for name, shown := range map[string]fakenode.Chain{
		"solo chain":                 {Blocks: abandoned.Blocks, Signers: []uint8{1}},
		"repeated signature":         {Blocks: abandoned.Blocks, Signers: []uint8{1, 1}},
		"solo block among final":     {Blocks: replaceBlock(2, abandoned.Blocks[2])},
		"other sender":               {Blocks: replaceBlock(2, forgeSender(branch.Blocks[2], branch.Blocks[1]))},
		"omitted batch":              {Blocks: replaceBlock(2, withoutBatch)},
		"other number":               {Blocks: replaceBlock(1, branch.Blocks[2])},
		"other genesis":              {Blocks: addBlocks(chainfixture.NewNetwork(2).NewBranch(), 4, 1).Blocks},
		"height beyond its blocks":   {Blocks: append(slices.Clone(branch.Blocks), nil)},
		"false claim of a retention": {Blocks: branch.Blocks, OldestBlock: 3},
		"frozen":                     {Blocks: branch.Blocks[:1]},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			honest := fakenode.Start(t, network, fakenode.Chain{Blocks: branch.Blocks})
			requireBlocks(t, fakenode.OpenSource(t, 0, fakenode.Start(t, network, shown), honest), branch.Blocks)
			require.NotZero(t, honest.BlockReadCount.Load())
		})
	}
}

func TestOtherKindsOfChain(t *testing.T) {
	t.Parallel()
	for _, network := range []*chainfixture.Network{
		chainfixture.NewVersion1Network(1), chainfixture.NewNetworkOfSize(1, 5),
	} {
		blocks := addBlocks(network.NewBranch(), 3, 1).Blocks
		requireBlocks(t, fakenode.OpenSource(t, 0, fakenode.Start(t, network, fakenode.Chain{Blocks: blocks})), blocks)
	}
}

func TestPrunedBlockIsAnError(t *testing.T) {
	t.Parallel()
	network := chainfixture.NewNetwork(1)
	branch := addBlocks(network.NewBranch(), 6, 1)
	node := fakenode.Start(t, network, fakenode.Chain{Blocks: branch.Blocks, OldestBlock: 3})
	source := fakenode.OpenSource(t, 0, node)
	_, err := readAfter(t, source, branch.Blocks[1])
	require.ErrorIs(t, err, finalchain.ErrPruned)
	require.ErrorContains(t, err, "block 2")

	position, err := source.FindPositionBefore(t.Context(), 3)
	require.NoError(t, err)
	require.Equal(t, finalchain.GetPosition(branch.Blocks[2].SealEntry()), position)
	requireBlocks(t, source, branch.Blocks[2:])
}

func TestReplacedChain(t *testing.T) {
	t.Parallel()
	network := chainfixture.NewNetwork(1)
	lost := addBlocks(network.NewBranch(), 6, 1)
	recovered := addBlocks(fakenode.ForkGeneration(lost, 2), 4, 2)
	for name, height := range map[string]uint64{"shorter": 4, "equally long": 5, "longer": 6} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := fakenode.Start(t, network, fakenode.Chain{Blocks: recovered.Blocks[:height+1]})
			_, err := readAfter(t, fakenode.OpenSource(t, 0, node), lost.Blocks[5])
			lostPosition := finalchain.GetPosition(lost.Blocks[5].SealEntry())
			require.Equal(t, &finalchain.ReplacedError{Lost: lostPosition, MaxCommonBlock: min(height, 5)}, err)
		})
	}
	t.Run("a node on the earlier chain replaces nothing", func(t *testing.T) {
		t.Parallel()
		stale := fakenode.Start(t, network, fakenode.Chain{Blocks: lost.Blocks})
		current := fakenode.Start(t, network, fakenode.Chain{Blocks: recovered.Blocks})
		requireBlocks(t, fakenode.OpenSource(t, 0, stale, current), recovered.Blocks[4:])
	})
}

func TestKeyChanges(t *testing.T) {
	t.Parallel()
	network := chainfixture.NewNetwork(1)
	branch := network.NewBranch()
	for producer := range uint8(3) {
		branch.AddConfigChange(network.ReplaceKey(12, chain.SettingProducerKey, producer))
	}
	addBlocks(branch, 14, 1)
	changes := network.GetSchedule().Changes

	// The node withholds the list, so the changes come from the blocks.
	source := fakenode.OpenSource(t, 0, fakenode.Start(t, network, fakenode.Chain{Blocks: branch.Blocks}))
	requireBlocks(t, source, branch.Blocks)
	require.Len(t, source.GetConfigChanges(), len(changes))

	// A reader that starts after the changes refuses the retired keys.
	thief := chainfixture.NewNetwork(1)
	forged := addBlocks(thief.NewBranch(), 15, 1000)
	honest := fakenode.Start(t, network, fakenode.Chain{Blocks: branch.Blocks, Changes: changes})
	source = fakenode.OpenSource(t, 0, fakenode.Start(t, thief, fakenode.Chain{Blocks: forged.Blocks}), honest)
	require.NoError(t, source.LearnConfigChanges(changes))
	requireBlocks(t, source, branch.Blocks[12:])

	// Without a stored list, it asks the nodes.
	requireBlocks(t, fakenode.OpenSource(t, 0, honest), branch.Blocks[12:])

	// It takes no block before one of them has sent the list.
	withholding := fakenode.Start(t, thief, fakenode.Chain{Blocks: forged.Blocks, RefusesChanges: true})
	requireBlocks(t, fakenode.OpenSource(t, 0, withholding, honest), branch.Blocks)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := fakenode.OpenSource(t, 0, withholding).ReadBlocks(ctx, finalchain.GetPosition(forged.Blocks[0].SealEntry()))
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestEndlessResponseIsCutOff(t *testing.T) {
	t.Parallel()
	const maxSentBytes = 64 << 20
	network := chainfixture.NewNetwork(1)
	blocks := addBlocks(network.NewBranch(), 2, 1).Blocks
	endless := fakenode.Start(t, network, fakenode.Chain{Blocks: blocks})
	var wasReadWhole atomic.Bool
	endless.Intercept(func(writer http.ResponseWriter) {
		_, err := writer.Write([]byte(`{"jsonrpc":"2.0","id":1,"result":"` + strings.Repeat("0", maxSentBytes)))
		wasReadWhole.CompareAndSwap(false, err == nil)
	})
	honest := fakenode.Start(t, network, fakenode.Chain{Blocks: blocks})
	requireBlocks(t, fakenode.OpenSource(t, 0, endless, honest), blocks)
	require.False(t, wasReadWhole.Load())
}
