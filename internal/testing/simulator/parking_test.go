package simulator

import (
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// Each copy from a gateway costs a signature check, and a sender can keep thousands of payments parked at no cost.
func TestParkedPaymentIsSentOnce(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	gateway, transfers := s.drawNode(s.gateways), s.newTransfers(s.newFundedWallet(), 16, 0)
	copyCount := 0
	s.addLinkFault("count copies", linkFault{from: gateway.toSet(), to: s.producers, matches: func(message wire.Message) bool {
		if submit, isSubmit := message.(*wire.Submit); isSubmit {
			for _, submission := range submit.Payments {
				if string(submission.Raw) == string(transfers[1].Raw) {
					copyCount++
				}
			}
		}
		return false
	}})
	for _, p := range transfers[1:] {
		s.submit(gateway, chainview.GoalConfirmed, 30*time.Second, p)
		s.advance(time.Second)
	}
	s.submit(gateway, chainview.GoalConfirmed, time.Second, transfers[0])
	s.advance(2 * time.Second)
	if s.requireAllFinal(transfers); copyCount != 1 {
		t.Errorf("the gateway sent %d copies of a payment that was parked for 15 s, expected 1", copyCount)
	}
}
