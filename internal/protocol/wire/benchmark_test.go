package wire

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

func BenchmarkCodec(b *testing.B) {
	seal := chain.NewDefaultGenesis().BuildSeal()
	position := chain.Position{Hash: seal.Hash, Epoch: 7, Sequence: 1 << 20, Block: 1 << 16, Count: 3000}
	submission := Submission{Raw: make([]byte, 115), Sender: common.Address{1}, MaxWait: 2_000_000, AttemptID: 1 << 20}
	payments := slices.Repeat([]*chain.Payment{{Raw: submission.Raw}}, 2000)
	header := chain.NewChildHeader(seal, chain.KindBatch)
	ack := chain.BrokerAck{Broker: 1, Prefix: chain.Prefix{Position: position, PaymentsRoot: seal.Hash},
		Signature: chain.Signature{1}}
	certificate := &chain.Certificate{Prefix: ack.Prefix, Acks: []chain.BrokerAck{ack, ack, ack},
		Signature: ack.Signature}
	for _, sample := range []struct {
		name    string
		message Message
	}{
		{"Submit50", &Submit{Payments: slices.Repeat([]Submission{submission}, 50)}},
		{"Append2000", &Append{Entry: chain.NewBatch(header, payments, new(chain.Accumulator), chain.NullSigner{})}},
		{"Heartbeat", &Heartbeat{
			Counter: 9, Tip: position, Committed: position, Final: position, Sealed: position,
			Certificates: []*chain.Certificate{certificate},
		}},
		{"PeerStatus", &PeerStatus{Clock: 1 << 50, Accepted: position, Head: position, Ack: position, Final: position}},
	} {
		encoded := AppendEncoding(nil, sample.message)
		b.Run("Encode"+sample.name, func(b *testing.B) {
			b.ReportAllocs()
			var buffer []byte
			for b.Loop() {
				buffer = AppendEncoding(buffer[:0], sample.message)
			}
			b.ReportMetric(float64(len(encoded)), "bytes")
		})
		b.Run("Decode"+sample.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if _, err := Decode(encoded); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
