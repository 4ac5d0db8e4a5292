package gateway

import (
	"log/slog"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/gateway/replica"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// A heartbeat can arrive before its entries, so the view may still hold a fork that the committed position has abandoned.
func TestCommitOfAnotherForkDoesNotConfirmARefusal(t *testing.T) {
	network, leader, now := chainfixture.NewNetwork(1), getClientAddress(wire.Producer(0)), monotime.Origin
	abandoned := network.NewBranch()
	committed := abandoned.OpenEpoch(3)
	twin, seal := abandoned.AddTransfers(chainfixture.Transfer{Sender: 1}), abandoned.Seal()
	replacement := abandoned.Fork(committed).OpenEpoch(4)
	machine := New(Options{
		Genesis: network.Genesis, ID: wire.Gateway(0), Environment: new(leaderInbox), Logger: slog.New(slog.DiscardHandler),
		Ledger: network.CloneAccounts(), Final: abandoned.Entries[0], Limits: replica.DefaultLimits,
	})
	for _, entry := range abandoned.Entries[1:] {
		machine.HandleMessage(now, leader, &wire.Append{Entry: entry})
	}
	deliver := func(message wire.Message) {
		machine.HandleMessage(now, leader, message)
		machine.Step(now)
		now += time.Millisecond
	}
	showUncommittedSeal := func() {
		heartbeat := &wire.Heartbeat{Counter: uint64(now), Epoch: 3, Live: true, Committed: committed.Position(), Sealed: seal.Position()}
		deliver(&wire.ProducerReport{Nonce: uint64(now), Confirmed: true, Heartbeat: heartbeat})
	}

	content := network.SignPayment(1, 0, common.Address{1}, 2, nil)
	machine.Submit(now, &chainview.Submission{Payment: content, Timeout: time.Second})
	showUncommittedSeal()
	deliver(&wire.Refusals{Refusals: []wire.Refusal{{Hash: content.Hash, Code: wire.RefusalNonceTooLow, Message: "nonce too low", At: twin.Position()}}})
	showUncommittedSeal()
	require.Empty(t, machine.TakeCompletions(), "the twin is uncommitted")
	deliver(&wire.Heartbeat{Producer: 1, Epoch: 4, Committed: replacement.Position()})
	require.Empty(t, machine.TakeCompletions(), "the twin is abandoned, so the nonce is free")
}

// A leader that resumes from a pause judges a payment on its old state. Its successor has sequenced the missing nonce since.
func TestRefusalOfAnEarlierEpochIsNoVerdict(t *testing.T) {
	network, leader, now := chainfixture.NewNetwork(1), getClientAddress(wire.Producer(0)), monotime.Origin
	machine, branch := newGateway(network), network.NewBranch()
	outdated := branch.OpenEpoch(3)
	branch.OpenEpoch(6)
	current := branch.AddTransfers(chainfixture.Transfer{Sender: 1})
	for _, entry := range branch.Entries[1:] {
		machine.HandleMessage(now, leader, &wire.Append{Entry: entry})
	}
	content := network.SignPayment(1, 2, common.Address{1}, 2, nil)
	machine.Submit(now, &chainview.Submission{Payment: content, Timeout: time.Second})
	refuseAt := func(judged *chain.Entry) []Completion {
		for _, refusals := range [][]wire.Refusal{nil, {{Hash: content.Hash, Code: wire.RefusalNonceTooHigh, At: judged.Position()}}} {
			now += time.Millisecond
			for index := range refusals {
				refusals[index].AttemptID = machine.tracker.byHash[content.Hash].getAttemptID()
			}
			machine.HandleMessage(now, leader, &wire.Refusals{Refusals: refusals})
			machine.HandleMessage(now, leader, &wire.ProducerReport{
				Nonce: uint64(now), Confirmed: true, Heartbeat: &wire.Heartbeat{Counter: uint64(now), Epoch: 6, Live: true, Committed: current.Position()},
			})
			machine.Step(now)
		}
		return machine.TakeCompletions()
	}
	require.Empty(t, refuseAt(outdated))
	require.Len(t, refuseAt(current), 1)
}

// refusalScenario is a gateway that follows one live leader. Nonce 0 of wallet 1 is used in a final block, and nonce 1 in the open one.
type refusalScenario struct {
	*Machine
	network *chainfixture.Network
	branch  *chainfixture.Branch
	now     monotime.Time
}

func newRefusalScenario() *refusalScenario {
	network := chainfixture.NewNetwork(1)
	s := &refusalScenario{newGateway(network), network, network.NewBranch(), monotime.Origin}
	s.branch.OpenEpoch(3)
	s.branch.AddTransfers(chainfixture.Transfer{Sender: 1})
	s.branch.Seal()
	s.branch.AddTransfers(chainfixture.Transfer{Sender: 1})
	s.commitBranch()
	return s
}

// commitBranch delivers the entries of the branch, and a confirmed report that they are committed.
func (s *refusalScenario) commitBranch() {
	leader := getClientAddress(wire.Producer(0))
	for _, entry := range s.branch.Entries[1:] {
		s.HandleMessage(s.now, leader, &wire.Append{Entry: entry})
	}
	s.now += time.Millisecond
	heartbeat := &wire.Heartbeat{Counter: uint64(s.now), Epoch: s.branch.Head().Epoch, Live: true, Committed: s.branch.Head().Position()}
	s.HandleMessage(s.now, leader, &wire.ProducerReport{Nonce: uint64(s.now), Confirmed: true, Heartbeat: heartbeat})
	s.Step(s.now)
}

// submitRefused submits another payment of wallet 1 with nonce, which the leader refuses with code at its head.
func (s *refusalScenario) submitRefused(nonce uint64, code wire.RefusalCode) *chain.Payment {
	content := s.network.SignPayment(1, nonce, common.Address{1}, 2, nil)
	s.Submit(s.now, &chainview.Submission{Payment: content, Timeout: 5 * time.Second})
	s.commitBranch()
	s.HandleMessage(s.now, getClientAddress(wire.Producer(0)), &wire.Refusals{Refusals: []wire.Refusal{{
		Hash: content.Hash, AttemptID: s.tracker.byHash[content.Hash].getAttemptID(), Code: code, Message: "refused",
		At: s.branch.Head().Position(), Sender: allocation.DeriveDevnetAddress(1),
	}}})
	s.commitBranch()
	return content
}

func TestRefusalThatCancelsAPaymentWaitsForFinalState(t *testing.T) {
	for name, test := range map[string]struct {
		nonce     uint64
		code      wire.RefusalCode
		isDelayed bool
	}{
		"a nonce of a final block":      {0, wire.RefusalNonceTooLow, false},
		"a nonce of the open block":     {1, wire.RefusalNonceTooLow, true},
		"a rejection that is not final": {2, wire.RefusalRejected, true},
		"a lack of funds":               {2, wire.RefusalInsufficientFunds, false},
	} {
		s := newRefusalScenario()
		if s.submitRefused(test.nonce, test.code); test.isDelayed {
			require.Empty(t, s.TakeCompletions(), name)
			require.Empty(t, s.tracker.refused, "%s: it would delay other refusals", name)
			s.branch.Seal()
			s.commitBranch()
		}
		completions := s.TakeCompletions()
		require.Len(t, completions, 1, name)
		require.EqualError(t, completions[0].Error, "refused", name)
	}
}

// A chain that holds the payment replaces the committed payment with its nonce.
func TestPaymentWhoseNonceIsFreedByAVoidGetsItsReceipt(t *testing.T) {
	s := newRefusalScenario()
	content := s.submitRefused(1, wire.RefusalNonceTooLow)
	s.branch = s.branch.Fork(s.branch.Blocks[1].SealEntry())
	s.branch.OpenEpoch(6)
	s.branch.AddPayments(content)
	s.branch.Seal()
	s.commitBranch()
	completions := s.TakeCompletions()
	require.Len(t, completions, 1)
	require.NoError(t, completions[0].Error)
	require.Equal(t, chainview.StatusFinal, completions[0].Record.Status)
}
