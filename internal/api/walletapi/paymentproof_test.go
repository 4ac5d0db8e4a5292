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

func (n *testNode) GetPaymentPaths(
	ctx context.Context, slot chain.Slot, leafCounts []uint32,
) (*chain.PaymentPaths, error) {
	if n.lacksPathMethod.Load() {
		return nil, chainview.ErrUnknownArchiveMethod
	}
	block, err := n.Backend.GetFinalBlock(ctx, slot.Block)
	if err != nil {
		return nil, err
	}
	tree, err := proof.NewUpperTree(block)
	if err != nil {
		return nil, err
	}
	return tree.BuildPaths(slot.Index, leafCounts, func(first, end uint32) (leaves []common.Hash, _ error) {
		for _, payment := range block.Payments() {
			leaves = append(leaves, payment.ComputeLeaf())
		}
		return leaves[first:end], nil
	})
}

func TestProofOfAnOldPaymentDownloadsNoBlock(t *testing.T) {
	t.Parallel()
	node := startTestNode(t)
	payment, first := node.addPayment(), node.branch.Head()
	node.addPayment()
	second := node.branch.Head()
	node.addPayment()
	certificate := node.network.Certify(first, first, second, second)
	node.certificates.Store(&chain.BlockCertificates{Block: 1, Attached: certificate})
	node.branch.Seal()
	requestProofs := func() []string {
		return []string{
			node.call("zanzibar_getPaymentProof", payment.Hash).Raw,
			node.call("zanzibar_getPreconfirmation", payment.Hash).Raw,
		}
	}
	expected := requestProofs()
	require.NotContains(t, expected, "null")
	for node.getHeldFinalBlock(1) != nil {
		node.branch.Seal()
	}
	require.Equal(t, expected, requestProofs())
	require.Zero(t, node.blockReads.Load())

	node.lacksPathMethod.Store(true)
	require.Equal(t, expected, requestProofs())
	require.EqualValues(t, 1, node.blockReads.Load(), "producers of df36867a send only whole blocks")
}

func (n *testNode) getHeldFinalBlock(number uint64) *chain.Block {
	n.publish()
	view, _ := n.GetView()
	return view.GetFinalBlock(number)
}
