package gateway

import (
	"log/slog"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/gateway/replica"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// The position of a refusal is the end of the batch in which the leader judged the payment, and that batch may hold the funding.
func TestRefusalInTheBatchOfTheLargeFundingIsNoVerdict(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	t.Run("with a ledger", func(t *testing.T) { checkSpendIsSentAgain(t, network, newGateway(network)) })
	t.Run("light, with the log down", func(t *testing.T) {
		machine := New(Options{
			Genesis: network.Genesis, ID: wire.Gateway(0), Environment: new(leaderInbox),
			Logger: slog.New(slog.DiscardHandler), Ledger: network.CloneAccounts().CloneWithoutAccounts(),
			Final: network.Genesis.BuildSeal(), Limits: replica.DefaultLimits,
		})
		checkSpendIsSentAgain(t, network, machine)
	})
}

func checkSpendIsSentAgain(t *testing.T, network *chainfixture.Network, machine *Machine) {
	leader, now, branch := getClientAddress(wire.Producer(0)), monotime.Origin, network.NewBranch()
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
	var balance uint256.Int
	refuse := func() {
		deliver(&wire.Refusals{Refusals: []wire.Refusal{{
			Hash: spend.Hash, AttemptID: p.getAttemptID(), Code: wire.RefusalInsufficientFunds, Sender: spend.Sender,
			At: committed.Position(), Balance: balance,
		}}})
	}
	refuse()
	require.Empty(t, machine.TakeCompletions())
	require.Equal(t, stageSent, p.stage, "the payment is sent again")

	balance = funding.Value
	refuse()
	completions := machine.TakeCompletions()
	require.Len(t, completions, 1, "a refusal that follows the funding is a verdict")
	require.ErrorAs(t, completions[0].Error, new(*chainview.InvalidPaymentError))
}
