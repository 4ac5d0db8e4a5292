package simulator

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// corruptMessage returns a copy of message in which a few fields have arbitrary values.
func (f *forger) corruptMessage(message wire.Message) wire.Message {
	corrupted := reflect.New(reflect.TypeOf(message).Elem())
	corrupted.Elem().Set(reflect.ValueOf(message).Elem())
	target := corrupted.Elem()
	if ack, isAck := corrupted.Interface().(*wire.AppendAck); isAck {
		target = reflect.ValueOf(&ack.Ack.Prefix).Elem()
	}
	for range 1 + f.choices.IntN(3) {
		field := target.Field(f.choices.IntN(target.NumField()))
		if field.Kind() == reflect.Array && field.Type().Elem().Kind() == reflect.Uint64 {
			field = field.Index(f.choices.IntN(f.genesis.Members().Size()))
		}
		if field.CanSet() {
			f.fill(field)
		}
	}
	return corrupted.Interface().(wire.Message)
}

// FuzzNoMessageTripsAnAssertion lets producers and brokers lie in their statuses and acks, and a gateway forge and
// replay messages, during random faults. That breaks every promise, but it must stop no process.
func FuzzNoMessageTripsAnAssertion(f *testing.F) {
	for seed := range uint64(24) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		s := newScenario(t, seed, func(parameters *settings) {
			parameters.hasLyingNodes = true
			parameters.turnLength = 1
			parameters.paymentPeriod = 50 * millisecond
		})
		liar := newForger(s, seed)
		s.waitUntil("a payment is recorded", 5*time.Second, func() bool {
			return min(len(liar.payments), len(liar.heartbeats), len(liar.answers)) > 0
		})
		// The model of the network has no address for the nonexistent producers that a forged read can name.
		s.addLinkFault("drop", linkFault{from: s.brokers, to: liar.gateway.toSet(), lossPercent: 100})
		liar.gateway.crash()
		oneIn := drawElement(liar.choices, 5, 50, 200)
		s.network.rewriteMessage = func(sender *node, message wire.Message) wire.Message {
			switch message.(type) {
			case *wire.PeerStatus, *wire.AppendAck:
				if liar.choices.IntN(oneIn) == 0 {
					return liar.corruptMessage(message)
				}
			}
			return message
		}
		plan := faultPlan{cluster: s.cluster}
		for range 3 {
			plan.schedule(3*time.Second, plan.countLosses(2, producerFaults...))
		}
		for end := s.now + 5*time.Second; s.now < end && s.violation == nil; s.runFor(20 * millisecond) {
			receiver := s.drawNode(s.producers | s.brokers)
			liar.sendReplay(receiver)
			liar.sendForgery(receiver)
		}
		if s.violation != nil && strings.Contains(s.violation.Detail, "simulator/archive.go") {
			t.Skip("the lies have forked the final chain, which the model of the archive cannot hold")
		}
		s.requireNoViolation()
	})
}
