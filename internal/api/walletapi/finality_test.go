package walletapi

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/proof"
)

func TestOnlyAFinalBlockHasAFinalityCertificate(t *testing.T) {
	t.Parallel()
	const method = "zanzibar_getFinalityCertificate"
	node := startTestNode(t)
	finalSeal := node.branch.Seal()
	node.branch.OpenSoloEpoch()
	soloSeal := node.branch.Seal()
	node.publish()

	var certificate proof.BlockCertificate
	require.NoError(t, json.Unmarshal([]byte(node.call(method, "0x1").Raw), &certificate))
	require.Equal(t, finalSeal.Seal().BlockHash, certificate.BlockHash)
	require.True(t, certificate.ProvesFinal(chain.SummarizeBlock(finalSeal), node.network.NewVerifier()))
	require.False(t, certificate.ProvesFinal(chain.SummarizeBlock(soloSeal), node.network.NewVerifier()))
	for _, block := range []string{"0x2", "0x3", "pending"} {
		require.Equal(t, "null", node.call(method, block).Raw, block)
		require.Equal(t, "null", callMethod(t, node.dial("/provisional"), method, block).Raw, block)
	}
	node.isSignerMissing.Store(true)
	node.requireCallError(jsonrpc.CodeUnavailable, "unavailable", method, "0x1")
}
