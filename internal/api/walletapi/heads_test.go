package walletapi

import (
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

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
	node.PublishSeal(first)
	requireProvisional(first)
	var status struct{ SealedHeight, FinalHeight hexutil.Uint64 }
	require.NoError(t, node.dial("/").Call(&status, "zanzibar_getStatus"))
	require.EqualValues(t, []uint64{first.Block, first.Block - 1}, []uint64{uint64(status.SealedHeight), uint64(status.FinalHeight)})
	node.publish()
	requireFinal(first)

	// The first seal is not announced again, and the default path never gets the abandoned one.
	node.branch.OpenSoloEpoch()
	abandoned := node.branch.Seal()
	node.PublishSeal(abandoned)
	requireProvisional(abandoned)
	node.branch = node.branch.Fork(first)
	replacement := node.branch.Seal()
	node.publish()
	requireProvisional(replacement)
	requireFinal(replacement)
}
