package transport_test

import (
	"slices"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/network/transport"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// benchmarkEcho keeps windowSize messages with one payment each in flight to a node that echoes them.
func benchmarkEcho(b *testing.B, windowSize int) {
	cluster := newCluster(b)
	var echo *testNode
	echo = cluster.startWith(transport.Options{
		Credentials: cluster.newCredentials(wire.Producer(0)),
		Handler:     func(from wire.Address, message wire.Message) { echo.Send(from, message) },
	}, nil)
	gateway := cluster.start(wire.Gateway(0))
	gateway.connect(echo, wire.LaneClient, echo.endpoint)
	message := newSubmit(120)
	for range windowSize - 1 {
		gateway.Send(echo.on(wire.LaneClient), message)
	}
	var durations []time.Duration
	b.ReportAllocs()
	for b.Loop() {
		sentAt := time.Now()
		gateway.Send(echo.on(wire.LaneClient), message)
		<-gateway.inbox
		if windowSize == 1 {
			durations = append(durations, time.Since(sentAt))
		}
	}
	if slices.Sort(durations); len(durations) > 0 {
		b.ReportMetric(float64(durations[len(durations)/2]), "p50-ns")
		b.ReportMetric(float64(durations[len(durations)*99/100]), "p99-ns")
	}
}

func BenchmarkRoundTrip(b *testing.B)          { benchmarkEcho(b, 1) }
func BenchmarkPipelinedRoundTrip(b *testing.B) { benchmarkEcho(b, 1000) }
