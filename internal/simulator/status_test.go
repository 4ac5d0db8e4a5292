package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/chainview"
	gatewaymachine "github.com/zamora-pay/zanzibar/internal/gateway"
	"github.com/zamora-pay/zanzibar/internal/wire"
)

// A payment that only an isolated producer has accepted is on a stored fork, and then in the abandoned queue.
// checkStatus requires every node that reaches that producer to know it, also after the producer has restarted.
func TestStoredPaymentIsNeverUnknown(t *testing.T) {
	t.Parallel()
	for seed, isRestarted := range []bool{false, true} {
		s := newScenario(t, uint64(seed), allowVoids)
		var accepted *payment
		var healSubmissions func()
		solo, _, heal := s.isolateLeader(func(solo *node, senders []*wallet) {
			accepted = s.newTransfer(senders[0], 0)
			s.submit(solo, chainview.GoalAccepted, 3*time.Second, accepted)
			s.waitUntil("the solo producer accepts the payment", 3*time.Second, func() bool { return accepted.acceptedAt != 0 })
			// The payment stays unresolved while the producer cannot submit it again through a gateway.
			healSubmissions = s.addLinkFault("submissions are lost", linkFault{from: solo.toSet(), to: s.gateways, lossPercent: 100, matches: isSubmit})
		})
		if isRestarted {
			solo.stop()()
		}
		s.advance(2 * time.Second)
		if accepted.isFinal() {
			t.Fatalf("payment %s is final, expected it to be only on the disk of %s", accepted, solo)
		}
		heal()
		healSubmissions()
		s.end()
	}
}

// A producer that has lost the leader may accept the payments of a seal that the leader has neither committed nor shown.
func TestLateSealMakesEveryNodeQueryTheFollowers(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, allowVoids)
	s.advanceToSeal(-10 * millisecond)
	leader := s.findLeader()
	heal := leader.hangDisk()
	// The seal is late after 100 ms, a follower is probed every 50 ms, and the seal is shown after 200 ms.
	s.advance(180 * millisecond)
	for n := range s.iterate(s.producers | s.gateways) {
		now := n.readClock()
		forkedUntil := n.follower.machine.GetLocalStatus(now, common.Hash{}).Proofs.ForkedUntil
		for follower := range s.iterate(s.producers &^ leader.toSet()) {
			if forkedUntil[follower.index] < now {
				t.Errorf("%s would not query %s, which has the late seal on disk", n, follower)
			}
		}
	}
	heal()
	s.end()
}

// The gateway's last report of the producer is from before the fork, and recent by the gateway's clock.
func TestSuspendedGatewayQueriesAProducerThatHasForkedSince(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, allowVoids)
	solo, gateway := s.nodes[(s.findLeader().index+2)%chain.ProducerCount], s.nodes[slices.IndexFunc(s.nodes, s.gateways.contains)]
	s.clients.avoided = gateway.toSet()
	resume := gateway.suspend()
	heal := s.cut(solo.toSet(), s.producers, false)
	healReports := s.addLinkFault("late reports", linkFault{from: solo.toSet(), to: gateway.toSet(), delay: 100 * millisecond})
	s.advance(3 * time.Second)
	resume()
	resumedAt := gateway.readClock()
	s.advance(40 * millisecond)
	query := gatewaymachine.StatusQuery{BarrierAt: resumedAt, Local: gateway.follower.machine.GetLocalStatus(gateway.readClock(), common.Hash{})}
	// With a quorum's barrier, only the age of the report can cause the query.
	if query.Local.Proofs.FinalBarrier = resumedAt; !slices.Contains(query.ListHolders(), solo.id) {
		t.Errorf("%s would not query %s, whose last report is from before the suspension", gateway, solo)
	}
	heal()
	healReports()
	s.end()
}

func isSubmit(message wire.Message) bool {
	_, isMatch := message.(*wire.Submit)
	return isMatch
}

// Polls of unknown hashes must not load the producers of a healthy cluster, at a handover either.
func TestHealthyClusterNeedsNoQueryOfAProducer(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, func(parameters *settings) { parameters.turnLength = 1 })
	for range 4000 {
		s.advance(millisecond)
		for n := range s.iterate(s.producers | s.gateways) {
			now := n.readClock()
			if forkedUntil := n.follower.machine.GetLocalStatus(now, common.Hash{}).Proofs.ForkedUntil; slices.Max(forkedUntil[:]) >= now {
				t.Fatalf("at %s: %s has ForkedUntil %v, expected times before %s", s.now, n, forkedUntil, now)
			}
		}
	}
}
