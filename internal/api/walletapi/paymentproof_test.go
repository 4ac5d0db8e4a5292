package walletapi

import (
	"context"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/proof"
)

func (n *testNode) GetFinalityCertificate(_ context.Context, block chain.BlockSummary) (chain.FinalityCertificate, error) {
	if n.isSignerMissing.Load() {
		return chain.FinalityCertificate{}, chainview.ErrUnavailable
	}
	return n.network.SignFinality(block, 0, 2), nil
}

func (n *testNode) requirePaymentProof(payment *chain.Payment, index uint32) *proof.PaymentProof {
	n.t.Helper()
	parsed, err := proof.ParsePaymentProof([]byte(n.call("zanzibar_getPaymentProof", payment.Hash).Raw))
	require.NoError(n.t, err)
	verifier, err := proof.NewVerifier(n.network.Genesis)
	require.NoError(n.t, err)
	require.NoError(n.t, verifier.VerifyPaymentProof(parsed))
	require.Equal(n.t, payment.Hash, parsed.GetClaim().TransactionHash)
	require.EqualValues(n.t, index, parsed.GetClaim().TransactionIndex)
	return parsed
}

func TestEveryConfirmedPaymentHasAProof(t *testing.T) {
	t.Parallel()
	node := startTestNode(t)
	certified, batch := node.addPayment(), node.branch.Head()
	uncertified := node.addPayment()
	node.certificates.Store(&chain.BlockCertificates{Block: 1, Attached: node.network.Certify(batch, batch, batch, batch)})
	require.NotNil(t, node.requirePaymentProof(certified, 0).Preconfirmation)
	require.Equal(t, "null", node.call("zanzibar_getPaymentProof", common.Hash{1}).Raw)

	node.SetFreshness(chainview.Freshness{Final: true, Provisional: true})
	node.requireCallError(jsonrpc.CodeUnavailable, "once it is preconfirmed or final", "zanzibar_getPaymentProof", certified.Hash)

	node.branch.Seal()
	require.NotNil(t, node.requirePaymentProof(certified, 0).Finality)
	require.NotNil(t, node.requirePaymentProof(uncertified, 1).Finality)

	node.isSignerMissing.Store(true)
	require.NotNil(t, node.requirePaymentProof(certified, 0).Preconfirmation)
	node.requireCallError(jsonrpc.CodeUnavailable, "unavailable", "zanzibar_getPaymentProof", uncertified.Hash)
}
