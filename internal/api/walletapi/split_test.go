package walletapi

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func startNodeOfVersion(t *testing.T, version chain.ProtocolVersion) *testNode {
	node := newTestNode(t)
	node.network = chainfixture.NewNetworkOfVersion(1, version)
	node.branch = node.network.NewBranch()
	node.Backend = chainfixture.NewBackend(node.branch)
	node.serve(node)
	return node
}

func TestBothProofsDiscloseTheTransfersOfASplit(t *testing.T) {
	chainfixture.RunFromVersion2(t, checkBothProofsDiscloseTheTransfersOfASplit)
}

func checkBothProofsDiscloseTheTransfersOfASplit(t *testing.T, version chain.ProtocolVersion) {
	node := startNodeOfVersion(t, version)
	node.addPayment()
	batch := node.branch.AddSplit(0, 1,
		chainfixture.Transfer{Sender: 0, Receiver: 2, Value: 80, Memo: []byte("order 7")},
		chainfixture.Transfer{Sender: 0, Receiver: 3, Value: 7})
	node.certificates.Store(&chain.BlockCertificates{Block: 1, Attached: node.network.Certify(batch, batch, batch, batch)})
	preconfirmation := node.requirePaymentProof(&batch.Payments()[0], 1)
	require.NotNil(t, preconfirmation.Preconfirmation)
	node.branch.Seal()
	finality := node.requirePaymentProof(&batch.Payments()[0], 1)
	require.NotNil(t, finality.Finality)

	require.Equal(t, preconfirmation.GetTransfers(), finality.GetTransfers())
	require.Len(t, finality.GetTransfers().Disclosed, 2)
	require.EqualValues(t, "order 7", finality.GetTransfers().Disclosed[0].Memo)
}

func TestListingShowsEachPartyItsOwnTransfers(t *testing.T) {
	chainfixture.RunFromVersion2(t, checkListingShowsEachPartyItsOwnTransfers)
}

func checkListingShowsEachPartyItsOwnTransfers(t *testing.T, version chain.ProtocolVersion) {
	node := startNodeOfVersion(t, version)
	const sender, feePayer, seller, courier = 0, 1, 2, 3
	node.branch.AddSplit(sender, feePayer,
		chainfixture.Transfer{Sender: sender, Receiver: seller, Value: 80, Memo: []byte{0xab}},
		chainfixture.Transfer{Sender: sender, Receiver: courier, Value: 7})
	node.branch.Seal()

	for wallet, expected := range map[uint64]string{
		sender:   `[["0x0","0x50","0xab"],["0x1","0x7","0x"]]`,
		seller:   `[["0x0","0x50","0xab"]]`,
		courier:  `[["0x1","0x7","0x"]]`,
		feePayer: `[]`,
	} {
		payments := node.call("zanzibar_listPayments", allocation.DeriveDevnetAddress(wallet)).Get("payments").Array()
		require.Len(t, payments, 1)
		require.JSONEq(t, expected, payments[0].Get("transfers.#.[index,value,memo]").Raw, "wallet %d", wallet)
		require.Equal(t, map[uint64]string{seller: "0x50", courier: "0x7"}[wallet], payments[0].Get("value").Str)
		require.Equal(t, fmt.Sprintf("%#x", allocation.DeriveDevnetAddress(feePayer)), payments[0].Get("feePayer").Str)
		require.Equal(t, fmt.Sprintf("%#x", chainfixture.SplitGas*node.network.Genesis.BaseFee), payments[0].Get("fee").Str)
	}
}
