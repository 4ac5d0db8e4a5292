package logclient

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// The two near gateways froze before the awaited append. The distant one raises the stall timeout above that wait.
func TestDistantGatewayStaysSelectedWhileAnAckIsLate(t *testing.T) {
	c := New(Options{Genesis: chain.NewDefaultGenesis(), Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler)})
	now := monotime.Origin + time.Second
	c.writer.awaited, c.writer.awaitedAt = 1, now-110*time.Millisecond
	for index, state := range []struct{ roundTrip, progressAge time.Duration }{
		{time.Millisecond, 200 * time.Millisecond}, {time.Millisecond, 200 * time.Millisecond}, {75 * time.Millisecond, 80 * time.Millisecond},
	} {
		c.ObserveGateway(now, wire.Gateway(uint16(index)))
		g := c.gateways[index]
		g.roundTrip, g.isActive = state.roundTrip, index < activeGatewayCount
		for proof := range time.Duration(closingRunLength) {
			g.breaker.Observe(now, now-state.progressAge+proof)
		}
	}
	for step := range time.Duration(10) {
		c.selectGateways(now + step)
		require.True(t, c.gateways[2].isActive, "step %d", step)
	}
}
