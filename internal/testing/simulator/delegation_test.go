package simulator

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

func TestYieldingProducerAcceptsPayments(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := newScenario(t, seed, limitToSingleLoss)
		yielding := s.findLeader()
		// One gateway reaches the yielding producer and the log, but no leader.
		stranded := s.nodes[slices.IndexFunc(s.nodes, s.gateways.contains)].toSet()
		s.clients.avoided = stranded
		// A refusal of the background load during the takeover would leave a nonce gap in its wallet.
		senders := s.clients.wallets[:32]
		s.clients.wallets = s.clients.wallets[len(senders):]
		heal := s.cut(yielding.toSet()|stranded, s.producers&^yielding.toSet(), true)
		s.advance(2500 * millisecond)
		var calls []*call
		for range 50 {
			p := s.newTransfer(drawElement(s.random, senders...), 0)
			s.submit(yielding, chainview.GoalAccepted, 3*time.Second, p)
			calls = append(calls, p.calls[0])
			s.advance(100 * millisecond)
		}
		unfunded := s.newPayment(s.newWallet(), 0, s.clients.wallets[0].address, 1, 0)
		s.submit(yielding, chainview.GoalAccepted, time.Second, unfunded)
		s.advance(3 * time.Second)
		for _, made := range calls {
			if !made.isAccepted() || made.endedAt-made.startedAt > 1500*millisecond {
				t.Fatalf("seed %d: payment %s ended after %s with error %v, expected acceptance at the next seal", seed, made.payment, made.endedAt-made.startedAt, made.err)
			}
		}
		if err := unfunded.calls[0].err; !errors.Is(err, chainview.ErrOutcomeUnknown) {
			t.Errorf("seed %d: an unfunded payment ended with error %v, expected %v", seed, err, chainview.ErrOutcomeUnknown)
		}
		heal()
		s.end()
	}
}

// isolateLeader cuts the leader off until it has sealed alone, and then heals only its links to the gateways.
// It returns wallets that nobody else sends from, whose nonces are therefore the same in both chains.
func (s scenario) isolateLeader(whileSolo func(solo *node, senders []*wallet)) (solo *node, senders []*wallet, heal func()) {
	const senderCount = 32
	senders, s.clients.wallets = s.clients.wallets[:senderCount], s.clients.wallets[senderCount:]
	s.advance(2 * time.Second)
	solo = s.findLeader()
	s.clients.avoided = solo.toSet()
	heal, healLog := s.cut(solo.toSet(), s.producers, true), s.cut(solo.toSet(), s.gateways, true)
	s.advance(2 * time.Second)
	whileSolo(solo, senders)
	healLog()
	return solo, senders, heal
}

func TestYieldingProducerResubmitsItsAbandonedPayments(t *testing.T) {
	t.Parallel()
	// At this rate the brokers retain all that the producer misses.
	s := newScenario(t, 1, func(parameters *settings) { parameters.allowsVoids, parameters.paymentPeriod = true, 100*millisecond })
	var p *payment
	_, _, heal := s.isolateLeader(func(solo *node, senders []*wallet) {
		p = s.newTransfer(senders[0], 0)
		s.submit(solo, chainview.GoalSealed, 3*time.Second, p)
		s.waitUntil("the solo producer seals the payment", 2*time.Second, p.calls[0].hasProvisionalReceipt)
	})
	s.waitUntil("the payment is final", 3*time.Second, p.isFinal)
	heal()
	s.end()
}

// The brokers have pruned what the producer lacks. It could see no outcome of a delegated payment, and a block of its own would be abandoned.
func TestProducerThatCannotFollowTheLogRefusesPayments(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, allowVoids)
	solo, senders, heal := s.isolateLeader(func(*node, []*wallet) { s.advance(3 * time.Second) })
	s.advance(500 * millisecond)
	var payments []*payment
	for _, sender := range senders {
		p := s.newTransfer(sender, 0)
		s.submit(solo, chainview.GoalSealed, 3*time.Second, p)
		payments = append(payments, p)
		s.advance(100 * millisecond)
	}
	s.advance(2 * time.Second)
	for _, p := range payments {
		if made := p.calls[0]; !errors.Is(made.err, chainview.ErrUnavailable) || slices.ContainsFunc(p.batches, func(batch *entryRecord) bool { return batch.Solo }) {
			t.Errorf("payment %s ended with error %v, expected %v and no solo batch", p, made.err, chainview.ErrUnavailable)
		}
	}
	heal()
	s.end()
}

// A gateway whose probes arrive, but that receives nothing from the producer, would lose every delegated payment.
func TestYieldingProducerAvoidsAGatewayBehindAOneWayCut(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	yielding := s.findLeader()
	healPeers := s.cut(yielding.toSet(), s.producers&^yielding.toSet(), true)
	for gateway := range s.iterate(s.gateways) {
		heal := s.addLinkFault("cut", linkFault{from: yielding.toSet(), to: gateway.toSet(), lossPercent: 100, isWithholding: true})
		s.advance(2500 * millisecond)
		p := s.newTransfer(drawElement(s.random, s.clients.wallets...), 0)
		s.submit(yielding, chainview.GoalAccepted, 3*time.Second, p)
		s.waitUntil("the payment is accepted despite the cut to "+gateway.String(), 1500*millisecond, p.calls[0].isAccepted)
		heal()
	}
	healPeers()
	s.end()
}

func TestOneGatewayCannotDropDelegatedPayments(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	yielding := s.findLeader()
	healPeers := s.cut(yielding.toSet(), s.producers&^yielding.toSet(), true)
	s.advance(2500 * millisecond)
	for gateway := range s.iterate(s.gateways) {
		heal := s.addLinkFault("drop payments", linkFault{from: yielding.toSet(), to: gateway.toSet(), lossPercent: 100, matches: func(message wire.Message) bool {
			_, isSubmit := message.(*wire.Submit)
			return isSubmit
		}})
		p := s.newTransfer(drawElement(s.random, s.clients.wallets...), 0)
		s.submit(yielding, chainview.GoalAccepted, 3*time.Second, p)
		s.waitUntil("the payment is accepted although "+gateway.String()+" drops it", 1500*millisecond, p.calls[0].isAccepted)
		heal()
	}
	healPeers()
	s.end()
}
