package walletapi

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func newHoldEvent(name string, payer common.Address, id common.Hash, payee common.Address) effects.Event {
	return effects.Event{Address: contract.HoldsAddress, Topics: []common.Hash{
		contract.Holds.Events[name].ID, common.BytesToHash(payer[:]), id, common.BytesToHash(payee[:]),
	}}
}

// addFinalEffects appends a block with one payment of sender.
func (n *testNode) addFinalEffects(transfers []effects.Transfer, events ...effects.Event) *chain.Payment {
	raw := []byte{0x7f, byte(len(n.branch.Entries))}
	result := &effects.Effects{Sender: sender, FeePayer: sender, Transfers: transfers, Events: events}
	payment := &chain.Payment{Raw: raw, Hash: chain.ComputeKeccak(raw), Sender: sender, Effects: result}
	n.branch.AddPayments(payment)
	n.branch.Seal()
	n.publish()
	return payment
}

// A stock client reads from, to and value as a plain transfer, and drops the mark of a redacted transaction.
func TestRedactedTransactionShowsOnlyWhatItsSenderPaidTheReader(t *testing.T) {
	node, ofReceiver := startPrivateNode(t, chainfixture.NewNetwork(1))
	move := func(from, to common.Address, value uint64) effects.Transfer {
		return effects.Transfer{From: from, To: to, Value: uint256.Int{value}}
	}
	fund, refund := move(sender, contract.HoldsAddress, 25), move(contract.HoldsAddress, receiver, 25)
	ended := newHoldEvent("HoldCaptured", receiver, common.Hash{1}, sender)
	for name, test := range map[string]struct {
		transfers []effects.Transfer
		to        common.Address
		value     string
	}{
		"capture":               {[]effects.Transfer{fund, refund, move(receiver, sender, 25)}, contract.HoldsAddress, "0x0"},
		"release":               {[]effects.Transfer{fund, refund}, contract.HoldsAddress, "0x0"},
		"payment and capture":   {[]effects.Transfer{move(sender, receiver, 9), move(receiver, sender, 9)}, contract.HoldsAddress, "0x0"},
		"payment and a release": {[]effects.Transfer{fund, refund, move(sender, receiver, 9)}, receiver, "0x9"},
	} {
		payment := node.addFinalEffects(test.transfers, ended)
		transaction := callMethod(t, ofReceiver, "eth_getTransactionByHash", payment.Hash)
		require.Equal(t, test.to, common.HexToAddress(transaction.Get("to").Str), name)
		require.Equal(t, test.value, transaction.Get("value").Str, name)
	}
}

func TestHoldIDThatLooksLikeAnAddressMakesNoParty(t *testing.T) {
	node, ofReceiver := startPrivateNode(t, chainfixture.NewNetwork(1))
	id := common.BytesToHash(receiver[:])
	event := newHoldEvent("HoldAuthorized", sender, id, common.Address{9})
	foreign := node.addFinalEffects(nil, event)
	requireError(t, ofReceiver.Call(nil, "eth_getTransactionReceipt", foreign.Hash), jsonrpc.CodeUnauthorized, "token")
	own := node.addFinalEffects([]effects.Transfer{{From: sender, To: receiver}}, event)
	require.Empty(t, callMethod(t, ofReceiver, "eth_getTransactionReceipt", own.Hash).Get("logs").Array())
	require.Equal(t, "[]", callMethod(t, ofReceiver, "eth_getLogs", map[string]any{"fromBlock": "0x1"}).Raw)

	// No listing has the ID, so a filter that may select holds by it must scan.
	filter := &logFilter{grant: access.Unrestricted, topics: [][]common.Hash{nil, nil, {id}}}
	require.Nil(t, filter.selectParties())
	filter.emitters = []common.Address{firstEmitter}
	require.Equal(t, []common.Address{receiver}, filter.selectParties())
	filter.emitters, filter.topics[0] = nil, []common.Hash{effects.TransferTopic}
	require.Equal(t, []common.Address{receiver}, filter.selectParties())
}

// The producers list a hold under its ID too, as those of df36867a do.
func TestListingOmitsAHoldWhoseIDIsTheAddress(t *testing.T) {
	node, ofReceiver := startPrivateNode(t, chainfixture.NewNetwork(1))
	event := newHoldEvent("HoldAuthorized", sender, common.BytesToHash(receiver[:]), common.Address{9})
	var ownHashes []string
	for _, isOwn := range []bool{false, false, false, true, false, true, true, false, false, false} {
		if isOwn {
			own := node.addFinalEffects([]effects.Transfer{{From: sender, To: receiver}}, event)
			ownHashes = append(ownHashes, own.Hash.Hex())
		} else {
			node.addFinalEffects(nil, event)
		}
	}
	for _, order := range []string{"asc", "desc"} {
		for pageSize := 1; pageSize <= len(ownHashes)+1; pageSize++ {
			options := map[string]any{"order": order, "limit": pageSize}
			var hashes []string
			for hasMore := true; hasMore; {
				page := callMethod(t, ofReceiver, "zanzibar_listPayments", receiver, options)
				require.NotEmpty(t, page.Get("payments").Array(), "hasMore has disclosed an omitted payment")
				for _, hash := range page.Get("payments.#.hash").Array() {
					hashes = append(hashes, hash.Str)
				}
				options["cursor"], hasMore = page.Get("cursor").Str, page.Get("hasMore").Bool()
			}
			require.Equal(t, ownHashes, hashes, "order %s, limit %d", order, pageSize)
		}
		slices.Reverse(ownHashes)
	}
}
