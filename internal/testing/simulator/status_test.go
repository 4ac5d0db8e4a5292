package simulator

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	gatewaymachine "github.com/zamora-pay/zanzibar/internal/gateway"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// lookUp returns the answer of n about p. checkStatus has judged it.
func (s scenario) lookUp(n *node, p *payment, detail chainview.Detail) (chainview.PaymentRecord, error) {
	s.t.Helper()
	var lookup *statusLookup
	n.follower.process.post(1, func(now monotime.Time) { lookup = n.follower.startStatusLookup(now, p, detail) })
	s.waitUntil(n.String()+" answers", 2*time.Second, func() bool { return lookup != nil && lookup.isDone })
	return lookup.record, lookup.err
}

// abandonAcceptedPayment returns a payment that producers 1 and 2 have each stored in a solo chain, and that no view holds, because the
// chain of producer 0 has won. A void notice would tell every view. It stays unresolved until heal, because neither a submission nor a chain of its holders arrives.
func abandonAcceptedPayment(t *testing.T) (s scenario, p *payment, heal func()) {
	s = newQuietScenario(t)
	holders, startOthers := s.producers&^s.nodes[0].toSet(), s.applyToEach(s.gateways|s.brokers, (*node).stop)
	healCut := s.cut(s.producers, s.producers, false)
	s.advance(time.Second)
	p = s.newTransfer(s.clients.wallets[0], 0)
	for holder := range s.iterate(holders) {
		s.requireError(s.callOnce(holder, chainview.GoalSealed, 3*time.Second, p), nil)
	}
	startHolders := s.applyToEach(holders, (*node).stop)
	s.advance(4 * time.Second)
	heal = s.addLinkFault("submissions are lost", linkFault{from: holders, to: s.producers | s.gateways, lossPercent: 100, matches: func(message wire.Message) bool {
		result, isResult := message.(*wire.FetchResult)
		return isSubmit(message) || isResult && slices.ContainsFunc(result.Entries, func(entry *chain.Entry) bool { return entry.Solo && entry.Producer != 0 })
	}})
	healCut()
	startHolders()
	startOthers()
	s.advance(3 * time.Second)
	if record, err := s.lookUp(s.drawNode(s.gateways), p, chainview.DetailStatus); err != nil || record.Status != chainview.StatusAccepted || record.Payment != nil {
		t.Fatalf("status %q at %v and error %v, expected %q without a position", record.Status, record.Slot, err, chainview.StatusAccepted)
	}
	return s, p, heal
}

func TestStoredPaymentIsNeverUnknown(t *testing.T) {
	t.Parallel()
	s, p, heal := abandonAcceptedPayment(t)
	gateway := s.drawNode(s.gateways)
	resume := s.nodes[2].pause()
	if _, err := s.lookUp(gateway, p, chainview.DetailStatus); !errors.Is(err, chainview.ErrUnavailable) {
		t.Errorf("with one holder paused: error %v, expected %v", err, chainview.ErrUnavailable)
	}
	if record, err := s.lookUp(gateway, p, chainview.DetailContent); err != nil || record.Unplaced == nil {
		t.Errorf("with one holder paused: content %v and error %v, expected the payment", record.Unplaced, err)
	}
	healProbes := s.cut(gateway.toSet(), s.nodes[1].toSet(), true)
	s.advance(time.Second)
	if _, err := s.lookUp(gateway, p, chainview.DetailStatus); !errors.Is(err, chainview.ErrUnavailable) {
		t.Errorf("with both holders silent: error %v, expected %v", err, chainview.ErrUnavailable)
	}
	if record, err := s.lookUp(gateway, p, chainview.DetailPosition); err != nil || record.Payment != nil {
		t.Errorf("with both holders silent: position %v and error %v, expected none", record.Slot, err)
	}
	healProbes()
	resume()
	heal()
	s.endWithLoad()
}

// A wiped holder copies the chain, but not the abandoned batches. Its lack of a payment counts again once the other holder has resolved those.
func TestWipedProducerDeniesNoPayment(t *testing.T) {
	t.Parallel()
	s, p, heal := abandonAcceptedPayment(t)
	gateway, wiped, holder := s.drawNode(s.gateways), s.nodes[1], s.nodes[2]
	wiped.crash()
	wiped.wipe()
	wiped.start()
	s.advance(3 * time.Second)
	wiped.stop()()
	s.advance(2 * time.Second)
	resume := holder.pause()
	s.advance(time.Second)
	if _, err := s.lookUp(gateway, p, chainview.DetailStatus); !errors.Is(err, chainview.ErrUnavailable) || !wiped.getProducerStatus().IsVoter {
		t.Errorf("error %v, expected %v from a cluster with a quorum", err, chainview.ErrUnavailable)
	}
	resume()
	heal()
	s.waitUntil("the payment is final", 10*time.Second, p.isFinal)
	s.advance(2 * time.Second)
	start := holder.stop()
	s.advance(time.Second)
	unsent := s.newTransfer(s.clients.wallets[1], 0)
	if record, err := s.lookUp(gateway, unsent, chainview.DetailStatus); err != nil || record.Status != chainview.StatusUnknown {
		t.Errorf("with one producer down: status %q and error %v, expected %q", record.Status, err, chainview.StatusUnknown)
	}
	start()
	s.endWithLoad()
}

// A payment with a provisional receipt is on one disk. A node that reaches that producer calls it neither accepted nor unknown.
func TestPaymentOfOneDiskIsUndecided(t *testing.T) {
	t.Parallel()
	for seed, isRestarted := range []bool{false, true} {
		s := newScenario(t, uint64(seed), allowVoids)
		var p *payment
		var healSubmissions func()
		solo, _, heal := s.isolateLeader(func(solo *node, senders []*wallet) {
			p = s.newTransfer(senders[0], 0)
			s.submit(solo, chainview.GoalSealed, 3*time.Second, p)
			s.waitUntil("the solo producer seals the payment", 3*time.Second, func() bool { return p.hasProvisionalReceipt })
			// The payment stays unresolved while the producer cannot submit it again through a gateway.
			healSubmissions = s.addLinkFault("submissions are lost", linkFault{from: solo.toSet(), to: s.gateways, lossPercent: 100, matches: isSubmit})
		})
		if isRestarted {
			solo.stop()()
		}
		s.advance(2 * time.Second)
		if record, err := s.lookUp(s.drawNode(s.gateways), p, chainview.DetailStatus); !errors.Is(err, chainview.ErrUnavailable) {
			t.Errorf("seed %d: status %q and error %v, expected %v", seed, record.Status, err, chainview.ErrUnavailable)
		}
		heal()
		healSubmissions()
		s.end()
	}
}

// The followers of a leader may have committed a batch that the leader has not shown.
func TestUncommittedBatchMakesEveryNodeQueryItsHolders(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, allowVoids)
	s.advanceToSeal(300 * millisecond)
	leader := s.findLeader()
	heal := s.addLinkFault("acks are lost", linkFault{from: s.producers, to: leader.toSet(), lossPercent: 100, matches: func(message wire.Message) bool {
		_, isStatus := message.(*wire.PeerStatus)
		return isStatus
	}})
	s.submit(leader, chainview.GoalAccepted, 3*time.Second, s.newTransfer(s.clients.wallets[0], 0))
	s.advance(30 * millisecond)
	for n, holders := range s.listHoldersAfter(reportTimeout / 2) {
		if !slices.Contains(holders, leader.id) {
			t.Errorf("%s would query %v, expected %s, which has an uncommitted batch on disk", n, holders, leader)
		}
	}
	heal()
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

// The gateway's last reports are from before the suspension, and recent by the gateway's clock.
func TestSuspendedGatewayCountsNoEarlierReport(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, allowVoids)
	gateway := s.drawNode(s.gateways)
	s.clients.avoided = gateway.toSet()
	resume := gateway.suspend()
	healReports := s.addLinkFault("late reports", linkFault{from: s.producers, to: gateway.toSet(), delay: 100 * millisecond})
	s.advance(3 * time.Second)
	resume()
	resumedAt := gateway.readClock()
	s.advance(40 * millisecond)
	query := gatewaymachine.StatusQuery{BarrierAt: resumedAt, Local: gateway.follower.machine.GetLocalStatus(gateway.readClock(), common.Hash{})}
	if holders := query.ListHolders(); len(holders) != membership.DefaultSize {
		t.Errorf("%s would query %v, expected every producer", gateway, holders)
	}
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
				parameters.allowsVoids, parameters.paymentPeriod = true, 30*millisecond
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
