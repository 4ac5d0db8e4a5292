package gateway

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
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
