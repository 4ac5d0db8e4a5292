package simulator

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
)

// callOnce makes one call. The clients of a quiet scenario do not repeat it.
func (s scenario) callOnce(n *node, goal chainview.Goal, timeout time.Duration, p *payment) *call {
	s.submit(n, goal, timeout, p)
	return p.calls[len(p.calls)-1]
}

// requireError waits for the end of made, and checks its error.
func (s scenario) requireError(made *call, expected error) {
	s.t.Helper()
	s.waitUntil("the call ends", 10*time.Second, func() bool { return made.endedAt != 0 })
	if !errors.Is(made.err, expected) {
		s.t.Errorf("the call at %s ended after %s with error %v, expected %v", made.node, made.endedAt-made.startedAt, made.err, expected)
	}
}

// newQuietScenario returns a cluster without load, in which producer 0 leads.
func newQuietScenario(t *testing.T) scenario {
	s := newScenario(t, 1, func(parameters *settings) { parameters.allowsVoids, parameters.turnLength = true, 1000 })
	s.clients.isStopped = true
	s.advance(100 * millisecond)
	return s
}

// endWithLoad ends a quiet scenario.
func (s scenario) endWithLoad() {
	s.t.Helper()
	s.clients.isStopped = false
	s.end()
}

func TestSoloProducerAcceptsNoPayment(t *testing.T) {
	t.Parallel()
	s := newQuietScenario(t)
	start := s.applyToEach(s.producers&^s.nodes[0].toSet(), (*node).stop)
	s.advance(time.Second)
	for index, n := range []*node{s.nodes[0], s.drawNode(s.gateways)} {
		p := s.newTransfer(s.clients.wallets[index], 0)
		refused := s.callOnce(n, chainview.GoalConfirmed, 5*time.Second, p)
		s.requireError(refused, chainview.ErrUnavailable)
		if s.advance(2 * time.Second); len(p.batches) > 0 || !strings.Contains(refused.err.Error(), "/provisional") {
			t.Errorf("%s gave %q and the payment is in %d batches, expected the name of /provisional and none", n, refused.err, len(p.batches))
		}
		sealed := s.callOnce(n, chainview.GoalSealed, 5*time.Second, p)
		if s.requireError(sealed, nil); !sealed.hasProvisionalReceipt() {
			t.Errorf("%s gave the status %q, expected a provisional receipt", n, sealed.record.Status)
		}
		s.requireError(s.callOnce(n, chainview.GoalAccepted, time.Second, p), chainview.ErrOutcomeUnknown)
		s.requireError(s.callOnce(n, chainview.GoalConfirmed, time.Second, p), chainview.ErrOutcomeUnknown)
	}
	waiting := s.callOnce(s.drawNode(s.gateways), chainview.GoalAccepted, 8*time.Second, s.clients.payments[len(s.clients.payments)-1])
	start()
	s.requireError(waiting, nil)
	s.endWithLoad()
}

// The gateway saw the payment committed, but did not take it. A solo chain has voided it since.
func TestResendOfAVoidedPaymentIsNotRefused(t *testing.T) {
	t.Parallel()
	s := newQuietScenario(t)
	s.advanceToSeal(100 * millisecond)
	survivor, gateway := s.nodes[1], s.drawNode(s.gateways)
	heal := s.cut(survivor.toSet(), s.producers|s.gateways, false)
	p := s.newTransfer(s.clients.wallets[0], 0)
	s.requireError(s.callOnce(s.nodes[0], chainview.GoalConfirmed, time.Second, p), nil)
	s.advance(50 * millisecond)
	start := s.applyToEach(s.producers&^survivor.toSet(), (*node).stop)
	s.advance(2 * time.Second)
	heal()
	s.advance(2 * time.Second)
	if _, isInView := gateway.follower.machine.Replica().FindSlot(p.Hash); isInView {
		t.Fatalf("%s holds the payment, expected it to be void", gateway)
	}
	if record, err := s.lookUp(gateway, p, chainview.DetailContent); err != nil || record.Unplaced == nil {
		t.Errorf("content %v and error %v, expected the payment", record.Unplaced, err)
	}
	s.requireError(s.callOnce(gateway, chainview.GoalConfirmed, time.Second, p), chainview.ErrNotConfirmed)
	start()
	s.endWithLoad()
}

func TestUnansweredCallEndsAtItsTimeout(t *testing.T) {
	t.Parallel()
	s := newQuietScenario(t)
	gateway := s.drawNode(s.gateways)
	heal := s.cut(gateway.toSet(), s.producers, false)
	made := s.callOnce(gateway, chainview.GoalConfirmed, time.Second, s.newTransfer(s.clients.wallets[0], 0))
	if s.requireError(made, chainview.ErrOutcomeUnknown); made.endedAt-made.startedAt > 1050*millisecond {
		t.Errorf("the call took %s, expected its timeout of 1s", made.endedAt-made.startedAt)
	}
	heal()
	s.endWithLoad()
}

func TestCallThatJoinsAParkedPaymentWaitsItsOwnTime(t *testing.T) {
	t.Parallel()
	s := newQuietScenario(t)
	gateway, sender := s.drawNode(s.gateways), s.clients.wallets[0]
	missing, parked := s.newTransfer(sender, 0), s.newTransfer(sender, 0)
	short := s.callOnce(gateway, chainview.GoalConfirmed, 300*millisecond, parked)
	s.advance(100 * millisecond)
	long := s.callOnce(gateway, chainview.GoalConfirmed, 5*time.Second, parked)
	s.advance(900 * millisecond)
	if invalid, _ := errors.AsType[*chainview.InvalidPaymentError](short.err); invalid == nil || !invalid.IsNonceGap {
		t.Errorf("the first call ended with %v, expected a nonce gap", short.err)
	}
	s.callOnce(gateway, chainview.GoalConfirmed, time.Second, missing)
	s.requireError(long, nil)
	s.endWithLoad()
}

func TestShorterCallThatJoinsAParkedPaymentGetsTheNonceGap(t *testing.T) {
	t.Parallel()
	// The last call outlives the refusal of the first, which comes after wire.MaxWait.
	for _, joinDelay := range []time.Duration{0, 500 * millisecond, 1900 * millisecond} {
		s := newQuietScenario(t)
		gateway, sender := s.drawNode(s.gateways), s.clients.wallets[0]
		missing, parked := s.newTransfer(sender, 0), s.newTransfer(sender, 0)
		long := s.callOnce(gateway, chainview.GoalConfirmed, 30*time.Second, parked)
		s.advance(joinDelay)
		short := s.callOnce(gateway, chainview.GoalConfirmed, 600*millisecond, parked)
		s.advance(700 * millisecond)
		if invalid, _ := errors.AsType[*chainview.InvalidPaymentError](short.err); invalid == nil || !invalid.IsNonceGap || invalid.ExpectedNonce != missing.Nonce {
			t.Errorf("the call that joined after %s ended with %v, expected a gap at nonce %d", joinDelay, short.err, missing.Nonce)
		}
		if s.callOnce(gateway, chainview.GoalConfirmed, time.Second, missing); joinDelay < time.Second {
			s.requireError(long, nil)
		}
		s.endWithLoad()
	}
}

// The first copy is lost, so the refusal of the second is no verdict. The leader has dropped both.
func TestPaymentIsSentAgainAfterARefusalThatIsNoVerdict(t *testing.T) {
	t.Parallel()
	s := newQuietScenario(t)
	gateway, funder := s.drawNode(s.gateways), s.clients.wallets[0]
	p := s.newPayment(s.newWallet(), 0, funder.address, 1, 0)
	heal := s.addLinkFault("submissions are lost", linkFault{from: gateway.toSet(), to: s.producers, lossPercent: 100, matches: isSubmit})
	made := s.callOnce(gateway, chainview.GoalAccepted, 8*time.Second, p)
	s.advance(10 * millisecond)
	heal()
	gateway.follower.machine.HandleLinkUp(wire.Producer(0))
	s.advance(100 * millisecond)
	s.callOnce(gateway, chainview.GoalAccepted, time.Second, s.newPayment(funder, s.newTransfer(funder, 0).Nonce, p.Sender, openingBalance/1000, 0))
	if s.requireError(made, nil); made.endedAt-made.startedAt > 500*millisecond {
		t.Errorf("the call took %s, expected at most 500ms", made.endedAt-made.startedAt)
	}
	s.endWithLoad()
}

// The third producer relays the stream, the certificates and the probes.
func TestProducerThatLostItsLinkToTheLeaderStillPreconfirms(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, limitToSingleLoss)
	pair := s.nodes[0].toSet() | s.nodes[1].toSet()
	heal := s.cut(s.nodes[0].toSet(), s.nodes[1].toSet(), true)
	s.advance(3 * time.Second)
	since := s.now
	s.advance(13 * time.Second)
	until := s.now
	heal()
	s.end()
	s.requireP99(pair, since, until, 100*millisecond)
}

// The lost leader may have sequenced the payment after its predecessor, so the successor's refusal is no verdict on that call.
func TestInvalidPaymentOfALostLeaderDoesNotWaitForItsTimeout(t *testing.T) {
	t.Parallel()
	s := newQuietScenario(t)
	gateway, sender := s.drawNode(s.gateways), s.clients.wallets[0]
	p := s.newPayment(sender, sender.nextNonce+9, s.genesis.FeeAccount, 1, 0)
	first := s.callOnce(gateway, chainview.GoalConfirmed, 8*time.Second, p)
	s.advance(100 * millisecond)
	start := s.nodes[0].stop()
	if s.requireError(first, chainview.ErrOutcomeUnknown); first.endedAt-first.startedAt > 3*time.Second {
		t.Errorf("the call took %s, expected at most 3s", first.endedAt-first.startedAt)
	}
	second := s.callOnce(gateway, chainview.GoalConfirmed, 8*time.Second, p)
	s.advance(2500 * millisecond)
	if invalid, _ := errors.AsType[*chainview.InvalidPaymentError](second.err); invalid == nil || !invalid.IsNonceGap {
		t.Errorf("the second call ended with %v, expected a nonce gap", second.err)
	}
	start()
	s.endWithLoad()
}

// The copy of the first process is refused while that of the second still waits for its nonce, and then executes.
func TestRefusalOfAnEarlierProcessIsNoVerdict(t *testing.T) {
	t.Parallel()
	s := newQuietScenario(t)
	gateway, sender := s.drawNode(s.gateways), s.clients.wallets[0]
	missing, parked := s.newTransfer(sender, 0), s.newTransfer(sender, 0)
	s.callOnce(gateway, chainview.GoalConfirmed, time.Second, parked)
	s.advance(100 * millisecond)
	gateway.stop()()
	s.advance(300 * millisecond)
	resend := s.callOnce(gateway, chainview.GoalConfirmed, 5*time.Second, parked)
	s.advance(800 * millisecond)
	s.callOnce(gateway, chainview.GoalConfirmed, time.Second, missing)
	s.requireError(resend, nil)
	s.endWithLoad()
}

// A solo producer cannot tell that its peers have made the payment final, and must answer with one producer left.
func TestSoloSideKnowsThatAPaymentIsFinal(t *testing.T) {
	t.Parallel()
	s := newQuietScenario(t)
	solo := s.nodes[2]
	heal := s.cut(solo.toSet(), s.producers|s.gateways, true)
	s.advance(2 * time.Second)
	p := s.newTransfer(s.clients.wallets[0], 0)
	s.requireError(s.callOnce(solo, chainview.GoalSealed, 3*time.Second, p), nil)
	s.requireError(s.callOnce(s.drawNode(s.gateways), chainview.GoalAccepted, 3*time.Second, p), nil)
	s.waitUntil("the payment is final", 2*time.Second, p.isFinal)
	record, err := s.lookUp(solo, p, chainview.DetailStatus)
	if record.HasQuorum {
		t.Errorf("%s claims a quorum", solo)
	}
	knownbug.ExpectFailure(t, "promise-9", func() error {
		if err == nil && record.Status != chainview.StatusFinal {
			return fmt.Errorf("%s answers %q for a final payment", solo, record.Status)
		}
		return nil
	})
	heal()
	s.endWithLoad()
}
