package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// A leader that is lost at its handover names a successor which still passes payments back to it.
func TestLeaderLossDelaysNoPaymentForLong(t *testing.T) {
	t.Parallel()
	losses := map[string]func(leader *node) func(){
		"killed":         (*node).stop,
		"cut from peers": func(n *node) func() { return n.cluster.cut(n.toSet(), n.cluster.producers, true) },
		"cannot send":    func(n *node) func() { return n.cluster.cutOneWay(n, true) },
		"cannot receive": func(n *node) func() { return n.cluster.cutOneWay(n, false) },
	}
	for name, begin := range losses {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			figures := newWorst(t)
			for seed, offset := range append(listInstants(), -75*millisecond, -20*millisecond) {
				s := newScenario(t, uint64(seed), func(parameters *settings) { parameters.maxSealGap, parameters.turnLength = singleLossSealGap, 1 })
				leader := s.findLeader()
				s.advanceToSeal(offset)
				lostAt, heal := s.now, begin(leader)
				s.clients.avoided = leader.toSet()
				s.advance(2 * time.Second)
				latencies := s.listLatencies((s.producers|s.gateways)&^leader.toSet(), lostAt-100*millisecond, lostAt+time.Second, chainview.StatusPreconfirmed, chainview.StatusFinal)
				slowest := latencies[len(latencies)-1]
				if figures.record("slowest call", slowest); slowest > 400*millisecond {
					t.Errorf("loss %s after the seal: a call took %s, expected at most 400 ms", offset, slowest)
				}
				heal()
				s.end()
			}
		})
	}
}

// The successor still sends statuses, but never hears of the handover.
func TestHandoverToAProducerThatCannotReceive(t *testing.T) {
	t.Parallel()
	for seed, lead := range listMilliseconds(1, 30, 60, 90, 120) {
		s := newScenario(t, uint64(seed), func(parameters *settings) { parameters.maxSealGap, parameters.turnLength = singleLossSealGap, 1 })
		_, successor, _ := s.listByRole()
		s.advanceToSeal(-lead)
		heal := s.addLinkFault("one-way cut", linkFault{from: s.producers, to: successor.toSet(), isWithholding: true})
		s.clients.avoided = successor.toSet()
		s.advance(lead + 20*millisecond)
		s.waitForPreconfirmation(380 * millisecond)
		heal()
		s.end()
	}
}

// The link from the leader closes first, so the other peer still names a leader whose entries it is never asked to relay.
func TestUnheardProducerFollowsTheLog(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newScenario(t, seed, func(parameters *settings) {
				parameters.maxSealGap, parameters.turnLength = singleLossSealGap, 1+seed%2*999
			})
			leader, unheard, _ := s.listByRole()
			healOutbound := s.addLinkFault("one-way cut", linkFault{from: unheard.toSet(), to: s.producers, isWithholding: true})
			s.advance(time.Second + time.Duration(seed)*125*millisecond)
			healInbound := s.addLinkFault("link closed", linkFault{from: leader.toSet(), to: unheard.toSet(), lossPercent: 100})
			since := s.now
			s.advance(5 * time.Second)
			if s.history.soloOpenCount > 0 {
				t.Errorf("%d solo epochs began beside a live leader", s.history.soloOpenCount)
			}
			latencies := s.listLatencies(unheard.toSet(), since+500*millisecond, s.now-1500*millisecond, chainview.StatusPreconfirmed, chainview.StatusFinal)
			if slowest := latencies[len(latencies)-1]; slowest > 1300*millisecond {
				t.Errorf("a call at the unheard producer took %s, expected at most 1.3 s", slowest)
			}
			healOutbound()
			healInbound()
			s.end()
		})
	}
}

// Only a follower can pass the payment on, and its direction of the link to the leader fails. The nonce gap keeps the payment unanswered.
func TestLostForwardingCausesOneResend(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) { parameters.turnLength = 1000 })
	leader, follower, third := s.listByRole()
	gateway := s.drawNode(s.gateways)
	s.clients.isStopped = true
	healGateway := s.cut(gateway.toSet(), leader.toSet()|third.toSet(), false)
	s.advance(time.Second)
	submitCount := 0
	s.addLinkFault("observer", linkFault{from: gateway.toSet(), to: follower.toSet(), matches: func(message wire.Message) bool {
		if _, isSubmit := message.(*wire.Submit); isSubmit {
			submitCount++
		}
		return false
	}})
	healPeer := s.addLinkFault("one-way cut", linkFault{from: follower.toSet(), to: leader.toSet(), lossPercent: 100, matches: func(message wire.Message) bool {
		_, isProbe := message.(*wire.Probe)
		return !isProbe
	}})
	sender := s.clients.wallets[0]
	s.submit(gateway, chainview.GoalAccepted, 5*time.Second, s.newPayment(sender, sender.nextNonce+1, sender.address, 1, 0))
	s.advance(700 * millisecond)
	healPeer()
	if s.advance(time.Second); submitCount != 2 {
		t.Errorf("the gateway submitted the payment %d times, expected 2", submitCount)
	}
	healGateway()
	s.clients.isStopped = false
	s.end()
}

func TestCutLeaderYieldsToTheLog(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		s := newScenario(t, seed, limitToSingleLoss)
		s.advance(time.Duration(seed) * 125 * millisecond)
		leader := s.findLeader()
		heal := s.cut(leader.toSet(), s.producers, true)
		s.advance(2500 * millisecond)
		before := leader.getProducerStatus()
		s.advance(15 * time.Second)
		after := leader.getProducerStatus()
		if after.EntryCount != before.EntryCount || after.Final.Block+1 < s.history.getFinalHeight() {
			t.Errorf("seed %d: the cut leader wrote %d entries and reached block %d of %d",
				seed, after.EntryCount-before.EntryCount, after.Final.Block, s.history.getFinalHeight())
		}
		heal()
		s.end()
	}
}

func TestLongPartitionWithConflictingSpends(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) { parameters.paymentPeriod, parameters.irregularPercent = 20*millisecond, 30 })
	side := s.findLeader().toSet() | s.drawSubset(s.gateways, 2)
	heal := s.cut(side, (s.producers|s.brokers|s.gateways)&^side, true)
	s.advance(90 * time.Second)
	heal()
	s.end()
	if s.history.rejectionCount == 0 {
		t.Error("no accepted payment of the minority side was rejected")
	}
}

func TestLeaderCutFromGatewaysHandsOver(t *testing.T) {
	t.Parallel()
	figures := newWorst(t)
	for seed, offset := range listInstants() {
		s := newScenario(t, uint64(seed), limitToLogFaults)
		s.advanceToSeal(offset)
		leader := s.findLeader()
		heal, since := s.cut(leader.toSet(), s.gateways, seed%2 == 0), s.now
		s.advance(20 * millisecond)
		figures.record("preconfirmations back", 20*millisecond+s.waitForPreconfirmation(380*millisecond))
		// This includes the next turn of the cut producer, if the instant is one of the first.
		s.advance(time.Duration(max(2, 13-seed)) * time.Second)
		heal()
		until := s.now
		s.end()
		latencies := s.listLatencies(s.gateways, since-50*millisecond, until, chainview.StatusPreconfirmed, chainview.StatusFinal)
		figures.record("slowest call", slices.Max(latencies))
		figures.record("later p99", s.requireP99(s.gateways, since+400*millisecond, until, 100*millisecond))
		if seed == 0 {
			s.waitUntil("the producer leads again", 13*time.Second, func() bool { return s.cluster.findLeader() == leader })
		}
	}
	if figures["slowest call"] > 400*millisecond {
		t.Errorf("the slowest call took %s, expected at most 400 ms", figures["slowest call"])
	}
}

// A gateway must not wait for an answer over a link that has fallen silent, although the leader stays the same.
func TestGatewayCutFromLeaderResendsThroughAPeer(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) { parameters.maxSealGap, parameters.turnLength = logFaultSealGap, 1000 })
	leader, gateway := s.findLeader(), s.drawSubset(s.gateways, 1)
	heal, since := s.cut(leader.toSet(), gateway, true), s.now
	s.advance(5 * time.Second)
	if s.findLeader() != leader {
		t.Errorf("%s handed over although other gateways reach it", leader)
	}
	heal()
	s.end()
	if slowest := slices.Max(s.listLatencies(gateway, since, since+time.Second, chainview.StatusPreconfirmed, chainview.StatusFinal)); slowest > 400*millisecond {
		t.Errorf("the slowest call took %s, expected at most 400 ms", slowest)
	}
}
