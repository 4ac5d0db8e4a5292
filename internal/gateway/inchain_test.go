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
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// answeredGateway has answered calls for the first and the last of the three payments of a committed batch.
type answeredGateway struct {
	*Machine
	inbox    leaderInbox
	now      monotime.Time
	branch   *chainfixture.Branch
	opened   *chain.Entry
	payments []*chain.Payment
}

func newAnsweredGateway(t *testing.T) *answeredGateway {
	network := chainfixture.NewNetwork(1)
	g := &answeredGateway{now: monotime.Origin, branch: network.NewBranch()}
	g.Machine = New(Options{
		Genesis: network.Genesis, ID: wire.Gateway(0), Incarnation: 7, Environment: &g.inbox,
		Logger: slog.New(slog.DiscardHandler), Ledger: network.CloneAccounts(), Final: network.Genesis.BuildSeal(),
		Limits: replica.DefaultLimits,
	})
	for nonce, origin := range []chain.Origin{g.origin, wire.Gateway(1).NewOrigin(7), g.origin} {
		content := network.SignPayment(0, uint64(nonce), common.Address{1}, 1, nil)
		content.Origin = origin
		g.payments = append(g.payments, content)
	}
	g.call(0)
	g.call(2)
	g.opened = g.branch.Head()
	g.commit(g.branch, g.branch.AddPayments(g.payments...))
	require.Equal(t, []bool{false, false}, g.takeRepeatMarks(t))
	require.Zero(t, g.GetStatus(g.now).TrackedCount)
	g.inbox.messages = nil
	return g
}

func (g *answeredGateway) step() {
	g.now += 2 * scanPeriod
	answerProbe(g.Machine, g.now, &wire.Probe{Nonce: uint64(g.now)}, g.replica.View().Final)
	g.Step(g.now)
}

func (g *answeredGateway) call(index int) {
	g.Submit(g.now, &chainview.Submission{Payment: g.payments[index], Timeout: time.Second})
	g.step()
}

func (g *answeredGateway) commit(branch *chainfixture.Branch, head *chain.Entry) {
	for _, entry := range branch.Entries[1:] {
		g.HandleMessage(g.now, getClientAddress(wire.Producer(0)), &wire.Append{Entry: entry})
	}
	g.replica.ObservePositions(head.Position(), g.replica.View().Final.Position())
	g.step()
}

func (g *answeredGateway) takeRepeatMarks(t *testing.T) (marks []bool) {
	for _, completion := range g.TakeCompletions() {
		require.NoError(t, completion.Error)
		marks = append(marks, completion.Record.IsRepeat)
	}
	return marks
}

func TestCallAfterTheReleaseOfItsPaymentIsARepeat(t *testing.T) {
	g := newAnsweredGateway(t)
	g.call(0)
	require.Equal(t, []bool{true}, g.takeRepeatMarks(t))
}

func TestRevertRecoversTheReleasedPaymentsOfThisProcess(t *testing.T) {
	g := newAnsweredGateway(t)
	fork := g.branch.Fork(g.opened)
	fork.OpenEpoch(g.opened.Epoch + 3)
	g.commit(fork, fork.Seal())
	g.step()

	var resent [][]byte
	for _, message := range g.inbox.messages {
		submit, isSubmit := message.(*wire.Submit)
		for index := 0; isSubmit && index < len(submit.Payments); index++ {
			require.True(t, submit.Payments[index].IsResubmitted)
			require.Equal(t, &g.origin, submit.Payments[index].FirstOrigin)
			resent = append(resent, submit.Payments[index].Raw)
		}
	}
	require.Equal(t, [][]byte{g.payments[0].Raw, g.payments[2].Raw}, resent)

	g.call(0)
	g.commit(fork, fork.AddPayments(g.payments...))
	require.Equal(t, []bool{true}, g.takeRepeatMarks(t))
}

func TestFinalBlockEndsTheResponsibilityForReleasedPayments(t *testing.T) {
	g := newAnsweredGateway(t)
	g.step()
	require.True(t, g.tracker.hasPendingWork())
	g.commit(g.branch, g.branch.Seal())
	require.False(t, g.tracker.hasPendingWork())
}
