package faultproxy_test

import (
	"testing"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// BenchmarkRoundTrip measures a link without faults: relayed as bytes (client), and with TLS terminated (log).
func BenchmarkRoundTrip(b *testing.B) {
	for _, lane := range []wire.Lane{wire.LaneClient, wire.LaneLog} {
		b.Run(lane.String(), func(b *testing.B) {
			n, message := newTestNetwork(b), &wire.LogRead{}
			for b.Loop() {
				n.gateway.Send(n.producer.on(lane), message)
				n.producer.Send(n.gateway.on(lane), <-n.producer.inbox)
				<-n.gateway.inbox
			}
		})
	}
}
