package simulator

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
)

// A new leader is not live until its epoch commits, which takes a round trip between the producers at each handover.
func TestHandoverBetweenDistantProducersRefusesNoPayment(t *testing.T) {
	t.Parallel()
	for _, delay := range listMilliseconds(300, 450) {
		s := newScenario(t, 1, allowVoids)
		s.clients.isStopped = true
		heal := s.addLinkFault("delay", linkFault{from: s.producers, to: s.producers, delay: delay})
		s.advance(4 * time.Second)
		targets := s.producers | s.drawNode(s.gateways).toSet()
		var calls []*call
		for range 100 {
			for target := range s.iterate(targets) {
				calls = append(calls, s.callOnce(target, chainview.GoalAccepted, 8*time.Second, s.newTransfer(s.clients.wallets[len(calls)%len(s.clients.wallets)], 0)))
			}
			s.advance(100 * millisecond)
		}
		s.advance(3 * time.Second)
		refusalCount := 0
		for _, made := range calls {
			if errors.Is(made.err, chainview.ErrUnavailable) {
				refusalCount++
			}
		}
		if refusalCount > 0 {
			t.Errorf("delay %s: %d of %d payments were refused, expected none", delay, refusalCount, len(calls))
		}
		heal()
		s.endWithLoad()
	}
}

// Such round trips leave the producer without a turn and without a fresh view.
func TestDistantProducerResolvesItsAbandonedPayments(t *testing.T) {
	t.Parallel()
	for _, delay := range listMilliseconds(200, 400, 600) {
		s := newScenario(t, 1, allowVoids)
		var valid, conflicting, unfunded *payment
		solo, _, heal := s.isolateLeader(func(solo *node, senders []*wallet) {
			valid, conflicting = s.newTransfer(senders[0], 0), s.newTransfer(senders[1], 0)
			account, _ := s.history.finalState.GetAccount(senders[2].address, s.history.finalState.Checkpoint())
			receiver, amount := senders[0].address, account.Balance.Uint64()/3*2
			spending := s.newPayment(senders[2], account.Nonce, receiver, amount, 0)
			predecessor := s.newPayment(senders[2], account.Nonce, receiver, 1, 0)
			unfunded = s.newPayment(senders[2], account.Nonce+1, receiver, amount, 0)
			for _, p := range []*payment{valid, conflicting, predecessor, unfunded} {
				s.submit(solo, chainview.GoalSealed, 3*time.Second, p)
				s.waitUntil("the solo producer seals the payment", 2*time.Second, p.calls[0].hasProvisionalReceipt)
			}
			for _, p := range []*payment{s.newPayment(senders[1], conflicting.Nonce, receiver, 5000, 0), spending} {
				s.submit(s.drawNode(s.gateways), chainview.GoalAccepted, 3*time.Second, p)
				s.waitUntil("the majority finalizes the payment", 3*time.Second, p.isFinal)
			}
			// After the restart, no answer of its own solo epoch keeps its view fresh.
			solo.crash()
		})
		heal()
		s.addLinkFault("delay", linkFault{from: solo.toSet(), to: (s.producers | s.gateways) &^ solo.toSet(), delay: delay, isTwoWay: true})
		s.advance(time.Second)
		solo.start()
		s.waitUntil("each payment has its outcome", 20*time.Second, func() bool { return valid.isFinal() && conflicting.isRejected && unfunded.isRejected })
	}
}

func TestKnownIssueGatewayAWholeIntervalAwayDoesNotFollowASoloProducer(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, allowVoids)
	s.clients.isStopped = true
	distant := s.drawNode(s.gateways)
	s.addLinkFault("delay", linkFault{from: s.gateways, to: s.producers, delay: 600 * millisecond, isTwoWay: true})
	s.advance(2 * time.Second)
	s.applyToEach(s.brokers|s.producers&^s.drawNode(s.producers).toSet(), (*node).stop)
	s.advance(5 * time.Second)
	sealedHeight := distant.follower.view.Sealed().Block
	s.advance(5 * time.Second)
	knownbug.ExpectFailure(t, "promise-38", func() error {
		if distant.follower.view.Sealed().Block == sealedHeight {
			return fmt.Errorf("the sealed height of %s has been %d for 5 s", distant.id, sealedHeight)
		}
		return nil
	})
}

// A read at latest needs a fresh view, and waits readTimeout for one.
func TestKnownIssueDistantProducersLeaveNoFreshViewForARead(t *testing.T) {
	t.Parallel()
	findRefusedRead := func(delay, maxRoundTrip time.Duration) error {
		s := newScenario(t, 1, func(parameters *settings) {
			allowVoids(parameters)
			parameters.maxRoundTrip = maxRoundTrip
		})
		s.clients.isStopped = true
		s.addLinkFault("delay", linkFault{from: s.producers, to: s.producers, delay: delay})
		s.advance(4 * time.Second)
		gateway := s.drawNode(s.gateways)
		for freshAt, endAt := s.now, s.now+8*time.Second; s.now < endAt; s.advance(millisecond) {
			if gateway.follower.machine.GetProofs().Evaluate(gateway.readClock()).Final {
				freshAt = s.now
			} else if s.now-freshAt > readTimeout {
				return fmt.Errorf("delay %s: %s has had no fresh view for %s", delay, gateway, s.now-freshAt)
			}
		}
		return nil
	}
	err := errors.Join(findRefusedRead(100*millisecond, 0), findRefusedRead(150*millisecond, 300*millisecond))
	if err != nil {
		t.Error(err)
	}
	knownbug.ExpectFailure(t, "promise-38", func() error { return findRefusedRead(260*millisecond, 0) })
}
