package gateway

import (
	"errors"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
)

// orderTest is a gateway with a large payment of connection 1, whose receiver is no party to any other payment.
type orderTest struct {
	*Machine
	network   *chainfixture.Network
	branch    *chainfixture.Branch
	now       monotime.Time
	committed *chain.Entry
	large     *chain.Payment
}

func newOrderTest() *orderTest {
	network := chainfixture.NewNetwork(1)
	g := &orderTest{Machine: newGateway(network), network: network, branch: network.NewBranch(), now: monotime.Origin}
	g.committed = g.branch.OpenEpoch(3)
	g.large = network.SignPayment(1, 0, common.Address{9}, 1, make([]byte, wire.LargePaymentBytes))
	g.submit(g.large, 1)
	for _, entry := range g.branch.Entries[1:] {
		g.deliver(&wire.Append{Entry: entry})
	}
	return g
}

func (g *orderTest) submit(content *chain.Payment, connectionID uint64) *payment {
	g.Submit(g.now, &chainview.Submission{
		Payment: content, Goal: chainview.GoalConfirmed, Timeout: time.Second, ConnectionID: connectionID,
	})
	g.deliver(&wire.Refusals{})
	return g.tracker.byHash[content.Hash]
}

func (g *orderTest) deliver(message wire.Message) {
	leader := getClientAddress(wire.Producer(0))
	g.now += time.Millisecond
	g.HandleMessage(g.now, leader, message)
	heartbeat := &wire.Heartbeat{Counter: uint64(g.now), Epoch: 3, Live: true, Committed: g.committed.Position()}
	g.HandleMessage(g.now, leader, &wire.ProducerReport{Nonce: uint64(g.now), Confirmed: true, Heartbeat: heartbeat})
	g.Step(g.now)
}

func (g *orderTest) sequence(content *chain.Payment) {
	g.committed = g.branch.AddPayments(content)
	g.deliver(&wire.Append{Entry: g.committed})
}

// refuse states the sender's true balance, so the view shows no reason for another copy.
func (g *orderTest) refuse(p *payment, code wire.RefusalCode) {
	account, _ := g.replica.GetAccount(p.Sender, g.committed.Position())
	g.deliver(&wire.Refusals{Refusals: []wire.Refusal{{
		Hash: p.Hash, AttemptID: p.getAttemptID(), Code: code, Sender: p.Sender, At: g.committed.Position(),
		Balance: account.Balance, ExpectedNonce: 1,
	}}})
}

// The gateway cannot tell which funds, holds and allowances the calls of a large envelope provide.
func TestRefusalIsNoVerdictBeforeTheEarlierPaymentsOfItsConnection(t *testing.T) {
	for _, code := range []wire.RefusalCode{wire.RefusalInsufficientFunds, wire.RefusalFailed} {
		g := newOrderTest()
		first := g.submit(g.network.SignPayment(2, 0, common.Address{1}, 1, nil), 1)
		second := g.submit(g.network.SignPayment(3, 0, common.Address{1}, 1, nil), 1)
		foreign := g.submit(g.network.SignPayment(4, 0, common.Address{1}, 1, nil), 2)
		for _, p := range []*payment{first, second, foreign} {
			g.refuse(p, code)
		}
		require.Equal(t, []stage{stageRefused, stageRefused, stageDone}, []stage{first.stage, second.stage, foreign.stage})

		g.sequence(g.large)
		require.Equal(t, []stage{stageSent, stageSent}, []stage{first.stage, second.stage}, "both are sent together")
		g.refuse(second, code)
		require.Equal(t, stageRefused, second.stage, "it may depend on the first")
		g.sequence(first.Payment)
		require.Equal(t, stageSent, second.stage)
		g.refuse(second, code)
		require.Equal(t, stageDone, second.stage)
		require.Empty(t, g.tracker.dependencies.byConnection)
	}
}

func TestRefusalThatArrivesAfterItsDependencyIsNoVerdict(t *testing.T) {
	g := newOrderTest()
	p := g.submit(g.network.SignPayment(2, 0, common.Address{1}, 1, nil), 1)
	g.sequence(g.large)
	g.refuse(p, wire.RefusalFailed)
	require.Equal(t, stageSent, p.stage)
	g.refuse(p, wire.RefusalFailed)
	require.Equal(t, stageDone, p.stage)
}

func TestAccountNonceDoesNotOutdateTheRefusalOfANonceKey(t *testing.T) {
	g := newOrderTest()
	for nonce := range uint64(2) {
		g.sequence(g.network.SignPayment(2, nonce, common.Address{1}, 1, nil))
	}
	keyed := g.network.SignPayment(2, 5, common.Address{1}, 1, nil)
	keyed.Envelope = &chain.SignedEnvelope{Envelope: &envelope.Envelope{NonceKey: uint256.Int{7}, Nonce: 5}}
	p := g.submit(keyed, 2)
	g.refuse(p, wire.RefusalNonceTooHigh)
	g.refuse(p, wire.RefusalNonceTooHigh)
	require.Equal(t, stageDone, p.stage, "the payment is sent again until its call ends")
}

// signCall returns a payment to a function of the chain.
func (g *orderTest) signCall(sender uint64) *chain.Payment {
	return g.network.SignPayment(sender, 0, contract.HoldsAddress, 0, nil)
}

func (g *orderTest) signTransfer(sender uint64) *chain.Payment {
	return g.network.SignPayment(sender, 0, common.Address{1}, 1, nil)
}

// The later payment may revoke what the large one provides.
func TestPaymentDoesNotPassASmallOneThatNeedsAnotherCopy(t *testing.T) {
	for _, isFirstACall := range []bool{true, false} {
		g := newOrderTest()
		signFirst, signSecond := g.signCall, g.signTransfer
		if !isFirstACall {
			signFirst, signSecond = signSecond, signFirst
		}
		first := g.submit(signFirst(2), 1)
		second := g.submit(signSecond(3), 1)
		foreign := g.submit(g.signCall(4), 2)
		require.Equal(t, []stage{stageSent, stageQueued, stageSent}, []stage{first.stage, second.stage, foreign.stage})

		g.sequence(g.large)
		third := g.submit(g.signTransfer(5), 1)
		g.refuse(first, wire.RefusalFailed)
		require.Equal(t, []stage{stageSent, stageQueued, stageQueued}, []stage{first.stage, second.stage, third.stage})
		g.refuse(first, wire.RefusalFailed)
		require.Equal(t, []stage{stageDone, stageSent, stageSent}, []stage{first.stage, second.stage, third.stage})
		require.Zero(t, g.tracker.dependencies.overtakingCount)
	}
}

func TestPlainTransfersPassALargePaymentTogether(t *testing.T) {
	g := newOrderTest()
	first := g.submit(g.signTransfer(2), 1)
	second := g.submit(g.signTransfer(3), 1)
	require.Equal(t, []stage{stageSent, stageSent}, []stage{first.stage, second.stage})
}

// submitBehindOvertaking returns an overtaking payment and the next one of its connection. All calls are long.
func (g *orderTest) submitBehindOvertaking() (overtaking, next *payment) {
	calls := []*chain.Payment{g.signCall(2), g.signCall(3)}
	for _, content := range append(calls, g.large) {
		g.Submit(g.now, &chainview.Submission{Payment: content, Timeout: time.Minute, ConnectionID: 1})
	}
	g.deliver(&wire.Refusals{})
	return g.tracker.byHash[calls[0].Hash], g.tracker.byHash[calls[1].Hash]
}

func (g *orderTest) advanceTime(duration time.Duration) {
	for end := g.now + g.genesis.Scale(duration); g.now <= end; {
		g.deliver(&wire.Refusals{})
	}
}

// The later payment may have the nonce or the funds for which its predecessor is parked.
func TestWaitForAParkedOvertakingPaymentIsShort(t *testing.T) {
	g := newOrderTest()
	overtaking, next := g.submitBehindOvertaking()
	g.deliver(&wire.Refusals{Parked: []wire.ParkedPayment{{Hash: overtaking.Hash, Sender: overtaking.Sender}}})
	g.advanceTime(parkedOrderWait)
	require.Equal(t, stageSent, next.stage)
}

func TestPaymentKeepsItsOrderBehindASlowLargePayment(t *testing.T) {
	g := newOrderTest()
	_, next := g.submitBehindOvertaking()
	g.advanceTime(maxOrderWait * 9 / 10)
	require.Equal(t, stageQueued, next.stage)
	g.advanceTime(maxOrderWait / 5)
	require.Contains(t, []stage{stageQueued, stageSent}, next.stage, "the wait causes no refusal")
	knownbug.ExpectFailure(t, "api-53", func() error {
		if next.stage == stageSent {
			return errors.New("after maxOrderWait, a payment passes a small one that may need another copy")
		}
		return nil
	})
}

// A large payment passes the largeWindow, so it follows the small ones of the same step in the queue.
func TestLargePaymentDoesNotWaitForALaterOne(t *testing.T) {
	g := newOrderTest()
	g.sequence(g.large)
	large := g.network.SignPayment(1, 1, common.Address{9}, 1, make([]byte, wire.LargePaymentBytes))
	for _, content := range []*chain.Payment{large, g.signCall(2)} {
		g.Submit(g.now, &chainview.Submission{Payment: content, Timeout: time.Second, ConnectionID: 1})
	}
	last := g.submit(g.signCall(3), 1)
	require.Equal(t, []stage{stageSent, stageQueued}, []stage{g.tracker.byHash[large.Hash].stage, last.stage})
}
