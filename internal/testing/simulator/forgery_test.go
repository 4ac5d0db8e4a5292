package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

func TestGatewayCannotRejectAFinalPayment(t *testing.T) {
	s := newScenario(t, 1, func(parameters *settings) { parameters.limits.WindowBytes = 1 })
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

func TestFetchFloodIsNotAnsweredInOneStep(t *testing.T) {
	const requestCount, floodID = 1000, 1 << 40
	s := newScenario(t, 1, nil)
	sender, producer, broker := s.drawNode(s.gateways), s.findLeader(), s.drawNode(s.brokers)
	answerCount := 0
	s.addLinkFault("observer", linkFault{from: s.producers | s.brokers, to: sender.toSet(), matches: func(message wire.Message) bool {
		if result, isResult := message.(*wire.FetchResult); isResult && result.ID == floodID {
			answerCount++
		}
		return false
	}})
	from, request := wire.Address{Node: sender.id, Lane: wire.LaneClient}, &wire.Fetch{ID: floodID}
	for round := range 2 {
		for range requestCount {
			producer.sealer.machine.HandleMessage(producer.readClock(), from, request)
			broker.broker.HandleMessage(broker.readClock(), from, request)
		}
		if answerCount == 0 || answerCount > 20 {
			t.Errorf("round %d: %d of %d requests were answered in one step", round, answerCount, 2*requestCount)
		}
		answerCount = 0
		s.advance(100 * millisecond)
	}
}
