package simulator

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/linkauth"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

var messageSamples = []wire.Message{
	&wire.Append{}, &wire.Heartbeat{}, &wire.Fetch{}, &wire.FetchResult{}, &wire.PeerStatus{}, &wire.AppendAck{}, &wire.AppendRefusal{},
	&wire.LogRead{}, &wire.LogView{}, &wire.Probe{}, &wire.ProducerReport{}, &wire.BrokerReport{}, &wire.Submit{}, &wire.Refusals{},
	&wire.RootCheckpoint{},
}

// forger sends what a gateway without any signing key can: messages with arbitrary fields that pass
// package linkauth, and replays of signed ones.
type forger struct {
	scenario
	gateway        *node
	choices        *rand.Rand
	authenticators map[wire.Role]*linkauth.Authenticator
	// The signed messages that any gateway has relayed. answers holds those of the brokers.
	entries    []*chain.Entry
	heartbeats []*wire.Heartbeat
	answers    []wire.Message
	payments   []chain.Payment
}

func newForger(s scenario, seed uint64) *forger {
	verifier, err := chain.NewVerifier(chainfixture.NewNetwork(1).Genesis)
	if err != nil {
		s.t.Fatal(err)
	}
	f := &forger{
		scenario: s, gateway: s.drawNode(s.gateways), choices: rand.New(rand.NewPCG(seed, 1)),
		authenticators: map[wire.Role]*linkauth.Authenticator{
			wire.RoleProducer: linkauth.New(wire.RoleProducer, verifier), wire.RoleBroker: linkauth.New(wire.RoleBroker, verifier),
		},
	}
	s.addLinkFault("recorder", linkFault{from: s.gateways &^ f.gateway.toSet(), to: s.producers | s.brokers, matches: f.record})
	return f
}

func (f *forger) record(message wire.Message) bool {
	switch message := message.(type) {
	case *wire.Append:
		f.entries, f.payments = append(f.entries, message.Entry), append(f.payments, message.Entry.Payments()...)
	case *wire.Heartbeat:
		f.heartbeats = append(f.heartbeats, message)
	case *wire.AppendAck, *wire.LogView:
		f.answers = append(f.answers, message)
	}
	return false
}

// drawRecorded returns the newest element half of the time.
func drawRecorded[T any](choices *rand.Rand, elements []T) T {
	return drawElement(choices, elements[len(elements)-1], drawElement(choices, elements...))
}

// fill sets value to plausible or extreme contents.
func (f *forger) fill(value reflect.Value) {
	switch target := value.Addr().Interface().(type) {
	case **chain.Entry:
		*target = drawRecorded(f.choices, f.entries)
		return
	case **chain.Certificate:
		*target = new(chain.Certificate)
		f.fill(value.Elem())
		return
	case *wire.Submission:
		*target = wire.Submission{Raw: drawRecorded(f.choices, f.payments).Raw, MaxWait: f.choices.Uint64(), RejectIf: wire.RefusalCode(f.choices.IntN(8))}
		return
	case *chain.Position:
		if *target = drawRecorded(f.choices, f.entries).Position(); f.choices.IntN(4) == 0 {
			f.fill(value.Field(f.choices.IntN(value.NumField())))
		}
		return
	}
	switch {
	case value.Kind() == reflect.Bool:
		value.SetBool(f.choices.IntN(2) == 0)
	case value.CanUint():
		value.SetUint(drawElement(f.choices, f.choices.Uint64N(6), f.choices.Uint64N(6), f.choices.Uint64(), ^uint64(0)))
	case value.Kind() == reflect.Struct:
		for index := range value.NumField() {
			if value.Field(index).CanSet() {
				f.fill(value.Field(index))
			}
		}
	case value.Kind() == reflect.Slice:
		length := f.choices.IntN(3)
		value.Set(reflect.MakeSlice(value.Type(), length, length))
		for index := range length {
			f.fill(value.Index(index))
		}
	}
}

func (f *forger) sendForgery(receiver *node) {
	content := reflect.New(reflect.TypeOf(drawElement(f.choices, messageSamples...)).Elem())
	f.fill(content.Elem())
	message, lane := content.Interface().(wire.Message), drawElement(f.choices, wire.LaneLog, wire.LaneClient)
	if view, isView := message.(*wire.LogView); isView {
		view.Heartbeats = nil // A nil heartbeat has no encoding.
	}
	if f.authenticators[receiver.id.Role].Admit(wire.Address{Node: f.gateway.id, Lane: lane}, message) {
		f.send(f.gateway, true, wire.Address{Node: receiver.id, Lane: lane}, message)
	}
}

// sendReplay bypasses linkauth, because the simulator's signatures are constants.
func (f *forger) sendReplay(receiver *node) {
	entry, heartbeat := drawRecorded(f.choices, f.entries), drawRecorded(f.choices, f.heartbeats)
	message := drawElement[wire.Message](f.choices, &wire.Append{Entry: entry}, heartbeat)
	if receiver.id.Role == wire.RoleProducer {
		message = drawElement[wire.Message](f.choices, &wire.FetchResult{Entries: []*chain.Entry{entry}}, drawRecorded(f.choices, f.answers))
	}
	f.send(f.gateway, true, wire.Address{Node: receiver.id, Lane: wire.LaneLog}, message)
	f.send(f.gateway, true, wire.Address{Node: receiver.id, Lane: wire.LaneClient}, &wire.Probe{Tip: entry.Position(), Heartbeat: heartbeat, Certificates: heartbeat.Certificates})
}

// FuzzGatewayMessages requires that no invariant depends on a gateway, and that one cannot stop the
// preconfirmations of the others. The run includes a restart of a producer and of a broker.
func FuzzGatewayMessages(f *testing.F) {
	for seed := range uint64(4) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		s := newScenario(t, seed, func(parameters *settings) {
			parameters.limits.WindowBytes, parameters.maxSealGap = 1, singleLossSealGap
		})
		sender := newForger(s, seed)
		s.clients.avoided = sender.gateway.toSet()
		s.advance(2 * time.Second)
		startGateway := sender.gateway.stop()
		s.advance(time.Second)
		forgeFor := func(duration time.Duration) {
			for end := s.now + duration; s.now < end; s.advance(2 * millisecond) {
				for receiver := range s.iterate(s.producers | s.brokers) {
					sender.sendReplay(receiver)
					for range 4 {
						sender.sendForgery(receiver)
					}
				}
			}
		}
		since := s.now
		forgeFor(3 * time.Second)
		latencies := s.listLatencies(s.gateways, since, s.now-time.Second, chainview.StatusPreconfirmed, chainview.StatusFinal)
		if count, _ := slices.BinarySearch(latencies, 100*millisecond); count < len(latencies)*99/100 {
			t.Errorf("%d of %d calls at the other gateways were confirmed within 100 ms", count, len(latencies))
		}
		startProducer, startBroker := s.drawNode(s.producers).stop(), s.drawNode(s.brokers).loseDisk()
		forgeFor(time.Second)
		startProducer()
		startBroker()
		forgeFor(2 * time.Second)
		// The last forged probe may have asked for excerpts, which the gateway's own first probe would end too late.
		for receiver := range s.iterate(s.producers | s.brokers) {
			s.send(sender.gateway, true, wire.Address{Node: receiver.id, Lane: wire.LaneClient}, new(wire.Probe))
		}
		s.advance(2 * millisecond)
		startGateway()
		s.end()
		for _, p := range s.clients.payments {
			if p.isRejected {
				t.Fatalf("the valid payment %s is rejected", p)
			}
		}
	})
}
