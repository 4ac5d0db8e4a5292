package logclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

func TestLateAckStartsHedgingAndTheFasterGatewayBecomesThePrimary(t *testing.T) {
	l := newTestLog()
	late := l.appendBatch(1)
	l.advance(hedgeDelay)
	require.Equal(t, appendsByGateway{0: {late.Sequence}}, l.takeAppends())
	l.advance(hedgeDelay)
	require.Equal(t, appendsByGateway{1: {late.Sequence}}, l.takeAppends())

	hedged := l.appendBatch(1)
	require.Equal(t, appendsByGateway{0: {hedged.Sequence}, 1: {hedged.Sequence}}, l.takeAppends())
	l.acknowledge(1, hedged, 0, 1, 2)
	l.advance(hedgeDuration)
	next := l.appendBatch(1)
	require.Equal(t, appendsByGateway{1: {next.Sequence}}, l.takeAppends())
}

func TestLargeEntriesAlternateBetweenTheHealthyGateways(t *testing.T) {
	l := newTestLog()
	first, second := l.appendBatch(largePaymentCount), l.appendBatch(largePaymentCount)
	require.Equal(t, appendsByGateway{1: {first.Sequence}, 0: {second.Sequence}}, l.takeAppends())

	l.acknowledge(0, second, 0, 1, 2)
	delete(l.roundTrips, wire.Gateway(1))
	delete(l.roundTrips, wire.Gateway(2))
	l.advance(2 * progressBound)
	third, fourth := l.appendBatch(largePaymentCount), l.appendBatch(largePaymentCount)
	require.Equal(t, appendsByGateway{0: {third.Sequence, fourth.Sequence}}, l.takeAppends())
}

func TestOneHeartbeatPerSpacingTakesBothGateways(t *testing.T) {
	l := newTestLog()
	for _, expectedCount := range []int{2, 1, 2} {
		l.sent = nil
		l.SendHeartbeat(l.now, new(wire.Heartbeat))
		require.Len(t, l.sent, expectedCount)
		l.advance(hedgedHeartbeatSpacing / 2)
	}
}

func TestHeartbeatsDoNotQueueOnTheLinksOfSilentGateways(t *testing.T) {
	l := newTestLog()
	clear(l.roundTrips)
	l.advance(progressBound)
	const periodCount = 8
	for endAt := l.now + periodCount*progressBound; l.now < endAt; l.advance(followPeriod) {
		l.SendHeartbeat(l.now, new(wire.Heartbeat))
	}
	require.Len(t, l.sent, periodCount*activeGatewayCount)

	l.sent = nil
	heartbeat := &wire.Heartbeat{Sealed: l.branch.Seal().Position()}
	l.SendHeartbeat(l.now, heartbeat)
	require.NotEmpty(t, l.sent, "only the links from the gateways may have failed, so a new seal is sent at once")

	l.sent = nil
	l.ObserveGateway(l.now, wire.Gateway(2))
	l.SendHeartbeat(l.now, heartbeat)
	require.NotEmpty(t, l.sent, "one probe restores the heartbeats")
}
