package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	gatewaymachine "github.com/zamora-pay/zanzibar/internal/gateway"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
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

// A producer that has lost the leader may accept the payments of a batch that the leader has neither committed nor shown.
func TestUncommittedBatchMakesEveryNodeQueryItsHolders(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, allowVoids)
	s.advanceToSeal(300 * millisecond)
	leader := s.findLeader()
	var heals []func()
	for follower := range s.iterate(s.producers &^ leader.toSet()) {
		heals = append(heals, follower.hangDisk())
	}
	s.submit(leader, chainview.GoalAccepted, 3*time.Second, s.newTransfer(s.clients.wallets[0], 0))
	s.advance(30 * millisecond)
	for n, holders := range s.listHoldersAfter(reportTimeout) {
		if !slices.Contains(holders, leader.id) {
			t.Errorf("%s would query %v, expected %s, which has an uncommitted batch on disk", n, holders, leader)
		}
	}
	for _, heal := range heals {
		heal()
	}
	s.end()
}

// listHoldersAfter returns the producers that each node would query after waiting for delay for their reports.
func (s *scenario) listHoldersAfter(delay time.Duration) map[*node][]wire.NodeID {
	queries, holders := map[*node]*gatewaymachine.StatusQuery{}, map[*node][]wire.NodeID{}
	for n := range s.iterate(s.producers | s.gateways) {
		queries[n] = &gatewaymachine.StatusQuery{BarrierAt: n.readClock()}
		n.follower.machine.RequestReports(n.readClock())
	}
	s.advance(delay)
	for n, query := range queries {
		query.Local = n.follower.machine.GetLocalStatus(n.readClock(), common.Hash{})
		holders[n] = query.ListHolders()
	}
	return holders
}

// The producer was out of reach when the gateway was suspended, and has accepted a payment since.
func TestSuspendedGatewayQueriesAProducerThatWasOutOfReach(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, allowVoids)
	gateway := s.nodes[slices.IndexFunc(s.nodes, s.gateways.contains)]
	s.clients.avoided = gateway.toSet()
	_, _, heal := s.isolateLeader(func(solo *node, senders []*wallet) {
		healProbes := s.cut(gateway.toSet(), solo.toSet(), false)
		accepted := s.newTransfer(senders[0], 0)
		s.submit(solo, chainview.GoalAccepted, 3*time.Second, accepted)
		s.advance(500 * millisecond)
		resume := gateway.suspend()
		healProbes()
		s.waitUntil("the solo producer accepts the payment", 3*time.Second, func() bool { return accepted.acceptedAt != 0 })
		s.advance(2 * reachabilityDelay)
		resume()
		query := gatewaymachine.StatusQuery{BarrierAt: gateway.readClock(), Local: gateway.follower.machine.GetLocalStatus(gateway.readClock(), accepted.Hash)}
		if !slices.Contains(query.ListHolders(), solo.id) {
			t.Errorf("%s would not query %s, which was out of reach only before the suspension", gateway, solo)
		}
	})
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
	if !slices.Contains(query.ListHolders(), solo.id) {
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
	for range 4 * time.Second / (reportTimeout / 2) {
		for n, holders := range s.listHoldersAfter(reportTimeout / 2) {
			if len(holders) > 0 {
				t.Fatalf("at %s: %s would query %v, expected no producer", s.now, n, holders)
			}
		}
	}
}

// All nodes restart, and the peers of the new leader pause at a random moment of its takeover.
func TestAcceptedPaymentIsKnownAfterAFullRestart(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newScenario(t, seed, func(parameters *settings) {
				parameters.allowsVoids, parameters.maxViewGap, parameters.paymentPeriod = true, degradedViewGap, 30*millisecond
				parameters.gatewayCount, parameters.turnLength, parameters.fsyncDuration = 2, 1+seed%2, []time.Duration{100 * time.Microsecond, 4 * millisecond}[seed/2%2]
			})
			s.advance(s.drawDuration(0, 2*time.Second))
			start := s.applyToEach(s.producers|s.gateways|s.brokers, (*node).stop)
			s.advance(s.drawDuration(0, 500*millisecond))
			start()
			s.waitUntil("a producer leads", 3*time.Second, func() bool { return s.cluster.findLeader() != nil })
			leader := s.cluster.findLeader()
			s.advance(s.drawDuration(0, 20*millisecond))
			resume := s.applyToEach(s.producers&^leader.toSet(), (*node).pause)
			for until := s.now + 1500*millisecond; s.now < until; s.advance(s.drawDuration(0, 100*millisecond)) {
				for n := range s.iterate(s.producers | s.gateways) {
					if n.isRunning() {
						n.lookUpAfterPause()
					}
				}
			}
			resume()
			s.end()
		})
	}
}
