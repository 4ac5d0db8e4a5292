package simulator

import (
	"errors"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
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
