package gateway

import (
	"log/slog"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/ledger"
	"github.com/zamora-pay/zanzibar/internal/monotime"
	"github.com/zamora-pay/zanzibar/internal/wire"
)

// leaderInbox is an Environment that keeps the messages to producer 0.
type leaderInbox struct{ messages []wire.Message }

func (l *leaderInbox) Send(to wire.Address, message wire.Message) {
	if to.Node == wire.Producer(0) {
		l.messages = append(l.messages, message)
	}
}
func (*leaderInbox) RequestBlock(uint64)               {}
func (*leaderInbox) RequestLookup(common.Hash, uint64) {}

// measureRejectDelay resubmits two payments of one sender to a leader that refuses the first with
// predecessorCode and the second for its nonce. It returns when the gateway of node id asks to reject the
// second, or has stopped tracking both.
func measureRejectDelay(t *testing.T, id wire.NodeID, predecessorCode wire.RefusalCode) time.Duration {
	genesis, inbox, leader := chain.NewDefaultGenesis(), new(leaderInbox), getClientAddress(wire.Producer(0))
	final := genesis.BuildSeal()
	machine := New(Options{
		Genesis: genesis, ID: id, Environment: inbox, Logger: slog.New(slog.DiscardHandler), Ledger: ledger.New(genesis), Final: final,
	})
	payments := []*chain.Payment{{Raw: []byte{0}, Hash: common.Hash{1}}, {Raw: []byte{1}, Hash: common.Hash{2}, Nonce: 1}}
	machine.Resubmit([]*chain.Entry{chain.NewBatch(chain.NewChildHeader(final, chain.KindBatch), payments, new(chain.Accumulator), chain.NullSigner{})})

	for elapsed := time.Duration(0); elapsed < 30*time.Second; elapsed += 10 * time.Millisecond {
		now := monotime.Origin + elapsed
		if machine.Step(now); machine.GetResubmittedCount() > 0 {
			require.Equal(t, wire.RoleGateway, id.Role, "a producer dropped an abandoned payment without a rejection")
			return elapsed
		}
		for _, message := range inbox.messages {
			switch message := message.(type) {
			case *wire.Probe:
				heartbeat := &wire.Heartbeat{Counter: message.Nonce, Live: true, Final: final.Position(), Sealed: final.Position()}
				machine.HandleMessage(now, leader, &wire.ProducerReport{Nonce: message.Nonce, Confirmed: true, Heartbeat: heartbeat})
			case *wire.Submit:
				for _, submission := range message.Payments {
					index := submission.Raw[0]
					if index == 1 && submission.RejectIf != 0 {
						require.Equal(t, wire.RoleProducer, id.Role, "a gateway process set RejectIf")
						return elapsed
					}
					code := []wire.RefusalCode{predecessorCode, wire.RefusalNonceTooHigh}[index]
					machine.HandleMessage(now, leader, &wire.Refusals{Refusals: []wire.Refusal{{Hash: payments[index].Hash, Code: code, At: final.Position()}}})
				}
			}
		}
		inbox.messages = nil
	}
	require.Fail(t, "the payment had no outcome within 30 s")
	return 0
}

func TestSuccessorOfAnInvalidPaymentIsRejectedPromptly(t *testing.T) {
	require.Less(t, measureRejectDelay(t, wire.Producer(1), wire.RefusalInsufficientFunds), abandonedRejectDelay+time.Second)
}

func TestSuccessorIsNotRejectedWhileItsPredecessorWaitsForTheLeader(t *testing.T) {
	require.GreaterOrEqual(t, measureRejectDelay(t, wire.Producer(1), wire.RefusalUnavailable), maxRejectDelay)
}

func TestGatewayProcessStopsTrackingAPaymentThatNoProducerRejects(t *testing.T) {
	require.GreaterOrEqual(t, measureRejectDelay(t, wire.Gateway(0), wire.RefusalInsufficientFunds), abandonedRejectDelay)
}
