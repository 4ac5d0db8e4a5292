package walletapi

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestListingShowsEachPartyItsOwnTransfers(t *testing.T) {
	node := newTestNode(t)
	node.network.Genesis.SetProtocolVersion(chain.ProtocolVersion2)
	node.branch = node.network.NewBranch()
	node.Backend = chainfixture.NewBackend(node.branch)
	node.serve(node)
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
		require.Equal(t, fmt.Sprintf("%#x", allocation.DeriveDevnetAddress(feePayer)), payments[0].Get("feePayer").Str)
		require.Equal(t, fmt.Sprintf("%#x", chainfixture.SplitGas*node.network.Genesis.BaseFee), payments[0].Get("fee").Str)
	}
}
