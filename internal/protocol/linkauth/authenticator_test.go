package linkauth

import (
	"slices"
	"testing"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestGatewayCannotForge(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	verifier, err := chain.NewVerifier(network.Genesis)
	if err != nil {
		t.Fatal(err)
	}
	producer, broker := network.Producers[0], network.Brokers[0]
	newEntry := func(signer chain.Signer) *chain.Entry {
		return chain.NewOpen(chain.NewChildHeader(network.Genesis.BuildSeal(), chain.KindOpen), signer)
	}
	newHeartbeat := func(signer chain.Signer, change func(*wire.Heartbeat)) *wire.Heartbeat {
		heartbeat := &wire.Heartbeat{Counter: 1}
		heartbeat.Signature = signer.Sign(chain.DomainHeartbeat, 0, heartbeat.Statement())
		change(heartbeat)
		return heartbeat
	}
	newAck := func(signer chain.Signer, change func(*chain.BrokerAck)) *wire.AppendAck {
		ack := chain.BrokerAck{Prefix: newEntry(producer).Prefix()}
		ack.Signature = signer.Sign(chain.DomainBrokerAck, 0, ack.Statement())
		change(&ack)
		return &wire.AppendAck{Ack: ack}
	}
	newView := func(nonce uint64) *wire.LogView {
		view := &wire.LogView{Nonce: 1}
		view.Signature, view.Nonce = broker.Sign(chain.DomainLogView, 0, view.Statement()), nonce
		return view
	}
	newRefusal := func(change func(*wire.AppendRefusal)) *wire.AppendRefusal {
		refusal := &wire.AppendRefusal{Position: newEntry(producer).Position()}
		refusal.Signature = broker.Sign(chain.DomainAppendRefusal, 0, refusal.Statement())
		change(refusal)
		return refusal
	}
	branch := network.NewBranch()
	earlier, promised := branch.Head(), branch.AddTransfers(chainfixture.Transfer{})
	offer := func(change func(*chain.Certificate), acknowledged ...*chain.Entry) *wire.Probe {
		certificate := network.Certify(promised, acknowledged...)
		change(certificate)
		return &wire.Probe{Certificates: []*chain.Certificate{certificate}}
	}
	keep, majority := func(*chain.Certificate) {}, []*chain.Entry{promised, promised, promised}
	keepHeartbeat, keepAck := func(*wire.Heartbeat) {}, func(*chain.BrokerAck) {}
	advanced := newHeartbeat(producer, func(heartbeat *wire.Heartbeat) { heartbeat.Final.Block++ })

	// Each genuine message comes first, so that its cached signature is there for the forgery to reuse.
	authenticators := map[wire.Role]*Authenticator{wire.RoleProducer: New(wire.RoleProducer, verifier), wire.RoleBroker: New(wire.RoleBroker, verifier)}
	for _, test := range []struct {
		name       string
		receiver   wire.Role
		lane       wire.Lane
		message    wire.Message
		isAccepted bool
	}{
		{"entry", wire.RoleBroker, wire.LaneLog, &wire.Append{Entry: newEntry(producer)}, true},
		{"entry with another key", wire.RoleBroker, wire.LaneLog, &wire.Append{Entry: newEntry(network.Producers[1])}, false},
		{"unsigned entry", wire.RoleBroker, wire.LaneLog, &wire.Append{Entry: newEntry(chain.NullSigner{})}, false},
		{"entry with too many origins", wire.RoleBroker, wire.LaneLog, &wire.Append{Entry: newEntry(producer), Origins: make([]uint16, wire.MaxOriginCount+1)}, false},
		{"fetch", wire.RoleProducer, wire.LaneClient, &wire.Fetch{Known: make([]chain.Position, wire.MaxKnownCount)}, true},
		{"fetch with too many known entries", wire.RoleProducer, wire.LaneClient, &wire.Fetch{Known: make([]chain.Position, wire.MaxKnownCount+1)}, false},
		{"entry pushed to a producer", wire.RoleProducer, wire.LaneLog, &wire.Append{Entry: newEntry(producer)}, false},
		{"fetched entry", wire.RoleProducer, wire.LaneLog, &wire.FetchResult{Entries: []*chain.Entry{newEntry(producer)}}, true},
		{"forged entry after a genuine one", wire.RoleProducer, wire.LaneClient, &wire.FetchResult{Entries: []*chain.Entry{newEntry(producer), newEntry(broker)}}, false},
		{"heartbeat", wire.RoleBroker, wire.LaneLog, newHeartbeat(producer, keepHeartbeat), true},
		{"changed heartbeat", wire.RoleBroker, wire.LaneLog, advanced, false},
		{"heartbeat with a broker's key", wire.RoleBroker, wire.LaneLog, newHeartbeat(broker, keepHeartbeat), false},
		{"heartbeat in a probe", wire.RoleProducer, wire.LaneClient, &wire.Probe{Heartbeat: newHeartbeat(producer, keepHeartbeat)}, true},
		{"changed heartbeat in a probe", wire.RoleProducer, wire.LaneClient, &wire.Probe{Heartbeat: advanced}, false},
		{"certificate", wire.RoleProducer, wire.LaneClient, offer(keep, majority...), true},
		{"certificate of a minority", wire.RoleProducer, wire.LaneClient, offer(keep, promised, promised), false},
		{"certificate with an earlier ack", wire.RoleProducer, wire.LaneClient, offer(keep, promised, promised, earlier), false},
		{"certificate with a repeated ack", wire.RoleProducer, wire.LaneClient, offer(func(c *chain.Certificate) { c.Acks[2] = c.Acks[0] }, majority...), false},
		{"certificate with a forged ack", wire.RoleProducer, wire.LaneClient, offer(func(c *chain.Certificate) { c.Acks[2].Broker = 4 }, majority...), false},
		{"certificate for more payments", wire.RoleProducer, wire.LaneClient, offer(func(c *chain.Certificate) { c.Prefix.Position.Count++ }, majority...), false},
		{"ack", wire.RoleProducer, wire.LaneLog, newAck(broker, keepAck), true},
		{"ack for more payments", wire.RoleProducer, wire.LaneLog, newAck(broker, func(ack *chain.BrokerAck) { ack.Prefix.Position.Count++ }), false},
		{"ack in another broker's name", wire.RoleProducer, wire.LaneLog, newAck(broker, func(ack *chain.BrokerAck) { ack.Broker = 1 }), false},
		{"ack of an unknown broker", wire.RoleProducer, wire.LaneLog, newAck(broker, func(ack *chain.BrokerAck) { ack.Broker = 200 }), false},
		{"ack with a producer's key", wire.RoleProducer, wire.LaneLog, newAck(producer, keepAck), false},
		{"refusal", wire.RoleProducer, wire.LaneLog, newRefusal(func(*wire.AppendRefusal) {}), true},
		{"unsigned refusal", wire.RoleProducer, wire.LaneLog, &wire.AppendRefusal{}, false},
		{"refusal of another entry", wire.RoleProducer, wire.LaneLog, newRefusal(func(refusal *wire.AppendRefusal) { refusal.Position.Hash[0]++ }), false},
		{"refusal in another broker's name", wire.RoleProducer, wire.LaneLog, newRefusal(func(refusal *wire.AppendRefusal) { refusal.Broker = 1 }), false},
		{"view", wire.RoleProducer, wire.LaneLog, newView(1), true},
		{"old view with a new nonce", wire.RoleProducer, wire.LaneLog, newView(2), false},
		{"status", wire.RoleProducer, wire.LaneLog, &wire.PeerStatus{Voter: true}, false},
		{"status on the peers' lane", wire.RoleProducer, wire.LanePeer, &wire.PeerStatus{Voter: true}, false},
		{"producer report", wire.RoleProducer, wire.LaneClient, &wire.ProducerReport{}, false},
		{"broker report", wire.RoleBroker, wire.LaneClient, &wire.BrokerReport{}, false},
		{"refusals", wire.RoleProducer, wire.LaneClient, &wire.Refusals{}, false},
		{"payments", wire.RoleProducer, wire.LaneClient, &wire.Submit{}, true},
		{"the most payments that a gateway sends", wire.RoleProducer, wire.LaneClient, &wire.Submit{
			Payments: append(slices.Repeat([]wire.Submission{{Raw: make([]byte, 30)}}, 256<<10/30), wire.Submission{Raw: make([]byte, chain.MaxPaymentBytes)}),
		}, true},
		{"too many payments", wire.RoleProducer, wire.LaneClient, &wire.Submit{Payments: make([]wire.Submission, 25_000)}, false},
	} {
		from := wire.Address{Node: wire.Gateway(0), Lane: test.lane}
		if isAccepted := authenticators[test.receiver].Authenticate(from, test.message); isAccepted != test.isAccepted {
			t.Errorf("%s: Authenticate is %t, expected %t", test.name, isAccepted, test.isAccepted)
		}
	}
	if !authenticators[wire.RoleProducer].Authenticate(wire.Address{Node: wire.Producer(1), Lane: wire.LanePeer}, &wire.PeerStatus{}) {
		t.Error("a peer's status was refused")
	}
}
