package walletapi

import (
	"math"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/gateway"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// publishOwnBlock publishes the block that ends the branch, which no view holds yet.
func (n *testNode) publishOwnBlock() {
	head, entries := n.branch.Head(), n.branch.Entries
	n.PublishBlock(&chain.Block{Entries: entries[len(entries)-1-int(head.Offset):]})
}

func TestOwnBlockIsServedWithoutAFreshView(t *testing.T) {
	node := startTestNode(t)
	node.branch.OpenSoloEpoch()
	payment := node.branch.AddTransfers(chainfixture.Transfer{Sender: 1}).Payments()[0]
	seal := node.branch.Seal().Seal()
	node.publishOwnBlock()
	node.SetFreshness(chainview.Freshness{})

	client := ethclient.NewClient(node.dial("/provisional"))
	byHash, err := client.BlockByHash(t.Context(), seal.BlockHash)
	require.NoError(t, err)
	byNumber, err := client.BlockByNumber(t.Context(), seal.Header.Number)
	require.NoError(t, err)
	for _, block := range []*types.Block{byHash, byNumber} {
		require.Equal(t, seal.BlockHash, block.Hash())
		require.NotNil(t, block.Transaction(payment.Hash))
	}
	count, err := client.TransactionCount(t.Context(), seal.BlockHash)
	require.NoError(t, err)
	require.EqualValues(t, 1, count)
	_, err = ethclient.NewClient(node.dial("/")).BlockByHash(t.Context(), seal.BlockHash)
	require.Error(t, err, "the default path must serve only final blocks")
}

func TestLatestProvisionalBlockIsARecentOwnBlockAboveTheView(t *testing.T) {
	node := startTestNode(t)
	shown := node.branch.Seal()
	node.publish()
	node.branch.OpenSoloEpoch()
	own := node.branch.Seal()
	node.publishOwnBlock()
	requireLatest := func(path string, expected *chain.Entry) {
		t.Helper()
		client := ethclient.NewClient(node.dial(path))
		number, err := client.BlockNumber(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected.Block, number)
		header, err := client.HeaderByNumber(t.Context(), nil)
		require.NoError(t, err)
		require.Equal(t, expected.Seal().BlockHash, header.Hash())
	}
	requireLatest("/provisional", own)
	requireLatest("/", shown)
	node.OutdatePublishedBlock()
	requireLatest("/provisional", shown)
}

func TestOwnSealDoesNotWaitForTheView(t *testing.T) {
	node := startTestNode(t)
	subscribe := func(path string) func(*chain.Entry) {
		headers := make(chan *types.Header, 16)
		_, err := ethclient.NewClient(node.dial(path)).SubscribeNewHead(t.Context(), headers)
		require.NoError(t, err)
		return func(seal *chain.Entry) {
			t.Helper()
			require.Equal(t, seal.Seal().BlockHash, (<-headers).Hash(), "block %d at %s", seal.Block, path)
		}
	}
	requireFinal, requireProvisional := subscribe("/"), subscribe("/provisional")
	first := node.branch.Seal()
	node.publishOwnBlock()
	requireProvisional(first)
	var status struct{ SealedHeight, FinalHeight hexutil.Uint64 }
	require.NoError(t, node.dial("/").Call(&status, "zanzibar_getStatus"))
	require.EqualValues(t, []uint64{first.Block, first.Block - 1}, []uint64{uint64(status.SealedHeight), uint64(status.FinalHeight)})
	node.publish()
	requireFinal(first)

	// The first seal is not announced again, and the default path never gets the abandoned one.
	node.branch.OpenSoloEpoch()
	abandoned := node.branch.Seal()
	node.publishOwnBlock()
	requireProvisional(abandoned)
	node.branch = node.branch.Fork(first)
	replacement := node.branch.Seal()
	node.publish()
	requireProvisional(replacement)
	requireFinal(replacement)
}

// subscribeToHeads returns a function that gives the number of the next header, or the error that ended the subscription.
func (n *testNode) subscribeToHeads(path string) func() (uint64, error) {
	headers := make(chan *types.Header, 2*maxHeadBacklog)
	subscription, err := ethclient.NewClient(n.dial(path)).SubscribeNewHead(n.t.Context(), headers)
	require.NoError(n.t, err)
	return func() (uint64, error) {
		select {
		case header := <-headers:
			return header.Number.Uint64(), nil
		case err := <-subscription.Err():
			return 0, err
		}
	}
}

func requireHeads(t *testing.T, receiveHead func() (uint64, error), expected ...uint64) {
	t.Helper()
	for _, number := range expected {
		actual, err := receiveHead()
		require.NoError(t, err)
		require.Equal(t, number, actual)
	}
}

func TestNewHeadsOfALoadingNodeStartsAtTheHead(t *testing.T) {
	node := startTestNode(t)
	node.isLoading.Store(true)
	node.SetFreshness(chainview.Freshness{})
	receiveHead := node.subscribeToHeads("/")
	node.isLoading.Store(false)
	node.branch.SealUntil(10)
	node.publish()
	node.branch.SealUntil(20)
	node.publish()
	node.SetFreshness(chainfixture.Fresh)
	node.branch.Seal()
	node.publish()
	first, err := receiveHead()
	require.NoError(t, err)
	require.GreaterOrEqual(t, first, uint64(19))
}

// A producer that returns alone vouches for its own view, although it knows of final blocks that it lacks.
func TestNewHeadsOfALaggingSurvivorStartsAtTheHead(t *testing.T) {
	node := startTestNode(t)
	node.SetFreshness(gateway.Proofs{ProvisionalUntil: math.MaxInt64, IsViewBehind: true}.Evaluate(monotime.Origin))
	receiveHead := node.subscribeToHeads("/")
	node.branch.SealUntil(20)
	node.publish()
	node.SetFreshness(chainfixture.Fresh)
	node.branch.Seal()
	node.publish()
	first, err := receiveHead()
	require.NoError(t, err)
	require.GreaterOrEqual(t, first, uint64(19))
}

func TestOwnSealFollowsItsParent(t *testing.T) {
	node := startTestNode(t)
	receiveHead := node.subscribeToHeads("/provisional")
	first := node.branch.Seal()
	node.publish()
	requireHeads(t, receiveHead, first.Block)
	node.branch.Seal()
	node.branch.Seal()
	node.publishOwnBlock()
	// The subscription gets time to send the third header too early.
	time.Sleep(100 * time.Millisecond)
	node.branch.Seal()
	node.publish()
	requireHeads(t, receiveHead, first.Block+1, first.Block+2, first.Block+3)
}

func TestOwnSealsReachANewSubscriberWhileTheViewStandsStill(t *testing.T) {
	node := startTestNode(t)
	node.branch.Seal()
	second := node.branch.Seal()
	node.publishOwnBlock()
	receiveHead := node.subscribeToHeads("/provisional")
	node.branch.Seal()
	node.publishOwnBlock()
	requireHeads(t, receiveHead, second.Block+1)
	node.branch.Seal()
	node.publish()
	requireHeads(t, receiveHead, second.Block+2)
}

func TestNewHeadsClosesInsteadOfSkippingHeaders(t *testing.T) {
	node := startTestNode(t)
	receiveHead := node.subscribeToHeads("/")
	first := node.branch.Seal()
	node.publish()
	requireHeads(t, receiveHead, first.Block)
	node.branch.SealUntil(first.Block + maxHeadBacklog + 10)
	node.publish()
	_, err := receiveHead()
	require.ErrorContains(t, err, "missed")
}
