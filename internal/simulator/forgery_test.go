package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/chainview"
	"github.com/zamora-pay/zanzibar/internal/wire"
)

func TestGatewayCannotRejectAFinalPayment(t *testing.T) {
	s := newScenario(t, 1, func(parameters *settings) { parameters.windowBytes = 1 })
	s.advance(8 * time.Second)
	p := s.clients.payments[slices.IndexFunc(s.clients.payments, (*payment).isFinal)]
	sender := s.drawNode(s.gateways)
	// The followers forward their copies over the peer lane.
	for n := range s.iterate(s.producers) {
		s.send(sender, true, wire.Address{Node: n.id, Lane: wire.LaneClient},
			&wire.Submit{Origin: n.id, Payments: []wire.Submission{{Raw: p.Raw, RejectIf: wire.RefusalNonceTooLow}}})
	}
	s.advance(2 * time.Second)
	for n := range s.iterate(s.producers | s.gateways) {
		if record, _ := n.follower.machine.Replica().GetPayment(p.Hash, false); record.Status == chainview.StatusRejected {
			t.Errorf("%s shows payment %s, final at %v, as rejected", n, p, p.finalSlot)
		}
	}
}
