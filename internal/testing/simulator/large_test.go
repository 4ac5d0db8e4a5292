package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// newFundedWallet returns a wallet of the genesis that the steady load no longer uses.
func (s scenario) newFundedWallet() *wallet {
	lastIndex := len(s.clients.wallets) - 1
	reserved := s.clients.wallets[lastIndex]
	s.clients.wallets = s.clients.wallets[:lastIndex]
	return reserved
}

func (s scenario) newTransfers(sender *wallet, count, memoBytes int) (transfers []*payment) {
	for range count {
		transfers = append(transfers, s.newTransfer(sender, memoBytes))
	}
	return transfers
}

func (s scenario) requireAllFinal(payments []*payment) {
	s.t.Helper()
	if others := slices.DeleteFunc(slices.Clone(payments), (*payment).isFinal); len(others) > 0 {
		first := others[0]
		s.t.Fatalf("%d of %d valid payments are not final. The first has nonce %d, rejected %t, call error %v", len(others), len(payments), first.Nonce, first.isRejected, first.calls[0].err)
	}
}

// Small blocks make the backlog outlast both the leader's queue time and the delay of a rejection.
func TestLongResubmissionRejectsNoValidPayment(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) {
		parameters.paymentPeriod, parameters.blockByteLimit = 100*millisecond, 1<<20
	})
	senders, isolated := []*wallet{s.newFundedWallet(), s.newFundedWallet(), s.newFundedWallet(), s.newFundedWallet()}, s.findFollower()
	s.clients.avoided = isolated.toSet()
	heal := s.cut(isolated.toSet(), (s.producers|s.gateways)&^isolated.toSet(), true)
	s.advance(3 * time.Second)
	var abandoned []*payment
	for range 36 {
		var transfers []*payment
		for _, sender := range senders {
			transfers = append(transfers, s.newTransfer(sender, largeMemoBytes))
		}
		s.submit(isolated, chainview.GoalSealed, 5*time.Second, transfers...)
		abandoned = append(abandoned, transfers...)
		s.advance(time.Second)
	}
	s.advance(3 * time.Second)
	heal()
	s.advance(45 * time.Second)
	s.requireAllFinal(abandoned)
	s.end()
}

func TestLargeBurstDisplacesNoSmallPayment(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	since, gateway := s.now, s.drawNode(s.gateways)
	burst := s.newTransfers(s.newFundedWallet(), 600, largeMemoBytes)
	s.submit(gateway, chainview.GoalConfirmed, 5*time.Second, burst...)
	s.advance(6 * time.Second)
	for _, p := range burst {
		if err := p.calls[0].err; err != nil {
			t.Fatalf("the large payment with nonce %d got %v", p.Nonce, err)
		}
	}
	if slowest := slices.Max(s.listLatencies(gateway.toSet(), since, since+3*time.Second, chainview.StatusPreconfirmed, chainview.StatusFinal)); slowest > 100*millisecond {
		t.Errorf("the slowest small payment took %s, expected at most 100 ms", slowest)
	}
	s.end()
}

// The successors arrive first, and are more than the gateway's window holds.
func TestParkedLargePaymentsDoNotBlockTheirPredecessors(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	gateway, transfers := s.drawNode(s.gateways), s.newTransfers(s.newFundedWallet(), 64, largeMemoBytes)
	s.submit(gateway, chainview.GoalConfirmed, 5*time.Second, slices.Concat(transfers[32:], transfers[:32])...)
	s.advance(1900 * millisecond)
	s.requireAllFinal(transfers)
	s.end()
}

func TestPaymentsThatDependOnLargeOnesExecuteAfterThem(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	payer, first, second, unfunded := s.newFundedWallet(), s.newWallet(), s.newWallet(), s.newWallet()
	// Another wallet's backlog delays the payer for longer than a payment waits for its nonce.
	payments := s.newTransfers(s.newFundedWallet(), 600, largeMemoBytes)
	payer.nextNonce = s.newTransfer(payer, 0).Nonce
	payments = append(payments,
		s.newPayment(payer, payer.nextNonce, first.address, openingBalance/10, largeMemoBytes),
		s.newPayment(payer, payer.nextNonce+1, payer.address, 1, 0),
		s.newPayment(first, 0, second.address, openingBalance/100, 0),
		s.newPayment(second, 0, payer.address, 1, 0),
	)
	invalid := s.newPayment(unfunded, 0, payer.address, 1, 0)
	s.submit(s.drawNode(s.gateways), chainview.GoalConfirmed, 8*time.Second, append(payments, invalid)...)
	s.waitUntil("the unfunded payment is refused", 100*millisecond, func() bool { return invalid.calls[0].isRefused() })
	s.advance(6 * time.Second)
	for _, p := range payments[len(payments)-4:] {
		if made := p.calls[0]; made.endedAt == 0 || made.err != nil {
			t.Errorf("the call for nonce %d of %x ended at %s with %v", p.Nonce, p.Sender, made.endedAt, made.err)
		}
	}
	s.end()
}
