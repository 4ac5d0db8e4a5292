package wire

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

func encodeMessage(t testing.TB, message Message) []byte {
	var buffer bytes.Buffer
	if err := Encode(&buffer, message); err != nil {
		t.Fatalf("encode %T: %v", message, err)
	}
	return buffer.Bytes()
}

// listSamples returns one message of every type, with its optional parts present.
func listSamples() []Message {
	entry := chain.NewDefaultGenesis().BuildSeal()
	position, ack := entry.Position(), chain.BrokerAck{Broker: 1, Prefix: entry.Prefix()}
	heartbeat := &Heartbeat{Counter: 7, Live: true, Tip: position, Certificates: []*chain.Certificate{{Acks: []chain.BrokerAck{ack}}}}
	change := chain.ConfigChange{Height: 20, Setting: chain.SettingBaseFee, Value: []byte{1}, Approvals: []chain.Approval{{Producer: 2, Signature: []byte{3}}}}
	return []Message{
		&Append{Entry: entry, Origins: []uint16{3}}, heartbeat,
		&Fetch{ID: 1, Known: []chain.Position{position}}, &FetchResult{Entries: []*chain.Entry{entry}},
		&PeerStatus{Voter: true, Head: position}, &AppendAck{Ack: ack}, &AppendRefusal{Position: position},
		&LogRead{Nonce: 9}, &LogView{Heartbeats: []AgedHeartbeat{{heartbeat, 5}}},
		&Probe{Heartbeat: heartbeat, EarlierHeartbeat: heartbeat}, &ProducerReport{Heartbeat: heartbeat}, &BrokerReport{Tip: position},
		&Submit{Origin: Gateway(2), Payments: []Submission{{Raw: []byte{1, 2}}}}, &Refusals{Refusals: []Refusal{{Message: "nonce too low"}}},
		&ConfigProposal{Change: change},
		&KeyChanges{Changes: []chain.ConfigChange{change}, Attestations: []KeyAttestation{{KeyAttestation: chain.KeyAttestation{Producer: 1, AttestedBlock: chain.AttestedBlock{Generation: 2, Block: 7}, OtherSignatures: []chain.Signature{{3}}}}}},
		&KeyAttestation{chain.KeyAttestation{Producer: 1, AttestedBlock: chain.AttestedBlock{Generation: 2, Block: 7}, OtherSignatures: []chain.Signature{{3}}}, TLSSignature{[]byte{4}, []byte{5}}},
		&RootCheckpoint{At: position, Roots: []byte{1}}, &VoidNotices{Notices: []chain.Notice{{Voided: chain.Slot{Block: 1}}}},
		&Submit{NextHop: 1, RouteProbe: &RouteProbe{Checker: Verifier(1), Round: 5}}, &RouteProbe{Checker: Producer(1), Round: 5},
	}
}

func TestEveryTypeRoundTrips(t *testing.T) {
	covered := map[reflect.Type]bool{}
	for _, message := range listSamples() {
		encoded := encodeMessage(t, message)
		decoded, err := Decode(encoded)
		if err != nil || reflect.TypeOf(decoded) != reflect.TypeOf(message) || !bytes.Equal(encodeMessage(t, decoded), encoded) {
			t.Errorf("%T decodes to %+v, error %v", message, decoded, err)
		}
		covered[reflect.TypeOf(message)] = true
	}
	if len(covered) != len(messageTypes) {
		t.Errorf("the samples cover %d types of %d", len(covered), len(messageTypes))
	}
}

// FuzzDecode requires that bytes are either refused, or are the one encoding of a message that a receiver can use.
func FuzzDecode(f *testing.F) {
	for _, message := range listSamples() {
		encoded := encodeMessage(f, message)
		f.Add(encoded)
		f.Add(encoded[:len(encoded)/2])
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		message, err := Decode(encoded)
		if err != nil {
			if !errors.Is(err, ErrMalformedMessage) {
				t.Fatalf("error %v does not wrap ErrMalformedMessage", err)
			}
			return
		}
		if again := encodeMessage(t, message); !bytes.Equal(again, encoded) {
			t.Fatalf("%x decodes to a %T that encodes to %x", encoded, message, again)
		}
		EstimateBytes(message)
		if appended, isAppend := message.(*Append); isAppend && appended.Entry.DecodeBody() == nil && appended.Entry.Producer >= chain.ProducerCount {
			t.Fatalf("an entry names producer %d", appended.Entry.Producer)
		}
	})
}

// A link's queue is bounded by the estimates, and a gateway decides how many refusals it is sent.
func TestEstimateCoversRefusals(t *testing.T) {
	message := &Refusals{Refusals: slices.Repeat([]Refusal{{Message: "the producers are overloaded"}}, 1000)}
	if estimate, byteCount := EstimateBytes(message), len(encodeMessage(t, message)); estimate < byteCount {
		t.Errorf("the estimate is %d bytes, and the encoding has %d", estimate, byteCount)
	}
}

func BenchmarkDecodeSubmitOf50Transfers(b *testing.B) {
	var encoded bytes.Buffer
	if err := Encode(&encoded, &Submit{Payments: slices.Repeat([]Submission{{Raw: make([]byte, 115), MaxWait: 2_000_000}}, 50)}); err != nil {
		b.Fatal(err)
	}
	b.ReportAllocs()
	for b.Loop() {
		if _, err := Decode(encoded.Bytes()); err != nil {
			b.Fatal(err)
		}
	}
}
