package gateway

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// The position of a refusal is the end of the batch in which the leader judged the payment, and that batch may hold the funding.
func TestRefusalInTheBatchOfTheLargeFundingIsNoVerdict(t *testing.T) {
	network, leader, now := chainfixture.NewNetwork(1), getClientAddress(wire.Producer(0)), monotime.Origin
	machine, branch := newGateway(network), network.NewBranch()
	spend := network.SignPayment(chainfixture.WalletCount, 0, common.Address{1}, 1, nil)
	funding := network.SignPayment(1, 0, spend.Sender, 1e18, make([]byte, wire.LargePaymentBytes))
	committed := branch.OpenEpoch(3)
	deliver := func(message wire.Message) {
		now += time.Millisecond
		machine.HandleMessage(now, leader, message)
		machine.HandleMessage(now, leader, &wire.ProducerReport{
			Nonce: uint64(now), Confirmed: true, Heartbeat: &wire.Heartbeat{Counter: uint64(now), Epoch: 3, Live: true, Committed: committed.Position()},
		})
		machine.Step(now)
	}
	machine.Submit(now, &chainview.Submission{Payment: funding, Goal: chainview.GoalConfirmed, Timeout: time.Second}, &chainview.Submission{Payment: spend, Timeout: time.Second})
	for _, entry := range branch.Entries[1:] {
		deliver(&wire.Append{Entry: entry})
	}
	p := machine.tracker.byHash[spend.Hash]
	require.Equal(t, stageSent, p.stage)

	committed = branch.AddPayments(funding)
	deliver(&wire.Append{Entry: committed})
	deliver(&wire.Refusals{Refusals: []wire.Refusal{{
		Hash: spend.Hash, AttemptID: p.getAttemptID(), Code: wire.RefusalInsufficientFunds, Sender: spend.Sender, At: committed.Position(),
	}}})
	require.Empty(t, machine.TakeCompletions())
	require.Equal(t, stageSent, p.stage, "the payment is sent again")
}
