package logclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

func (l *testLog) listActiveIndexes() (indexes []uint16) {
	for _, status := range l.ListActiveGateways(l.now) {
		indexes = append(indexes, status.Node.Index)
	}
	return indexes
}

func TestFailedGatewayIsReplacedOnlyByOneWithProvenProgress(t *testing.T) {
	l := newTestLog()
	delete(l.roundTrips, wire.Gateway(0))
	delete(l.roundTrips, wire.Gateway(2))
	l.advance(time.Second)
	require.Equal(t, []uint16{0, 1}, l.listActiveIndexes())
	l.roundTrips[wire.Gateway(2)] = time.Millisecond
	l.advance(time.Second)
	require.Equal(t, []uint16{1, 2}, l.listActiveIndexes())
	l.advance(gatewayExpiry)
	require.Nil(t, l.findGateway(wire.Gateway(0)))
}

func TestSurveyReplacesAHealthyGatewayOnlyForALargeGain(t *testing.T) {
	l := newTestLog()
	l.roundTrips[wire.Gateway(1)] = minRoundTripGain
	l.advance(2 * surveyPeriod)
	require.Equal(t, []uint16{0, 1}, l.listActiveIndexes())
	l.roundTrips[wire.Gateway(1)] = 10 * minRoundTripGain
	l.advance(2 * surveyPeriod)
	require.Equal(t, []uint16{0, 2}, l.listActiveIndexes())
}

func TestLongerRouteStartsASurvey(t *testing.T) {
	l := newTestLog()
	l.roundTrips = map[wire.NodeID]time.Duration{wire.Gateway(0): 60 * time.Millisecond, wire.Gateway(1): 60 * time.Millisecond, wire.Gateway(2): 30 * time.Millisecond}
	l.advance(surveyPeriod / 4)
	require.Contains(t, l.listActiveIndexes(), uint16(2))

	l.advance(surveyPeriod / 4)
	surveyAt := l.surveyAt
	l.advance(surveyPeriod / 4)
	require.Equal(t, surveyAt, l.surveyAt, "a route that stays long starts no further survey")
}

func TestReadsDoNotQueueOnTheLinksOfSilentGateways(t *testing.T) {
	l := newTestLog()
	l.needsLog = true
	clear(l.roundTrips)
	l.advance(progressBound)
	earlierCount := l.findGateway(wire.Gateway(0)).readCount
	l.advance(10 * silentPeriod)
	require.LessOrEqual(t, l.findGateway(wire.Gateway(0)).readCount-earlierCount, 10)
	l.advance(silentPeriod / 2)
	l.roundTrips[wire.Gateway(0)] = time.Millisecond
	l.advance(2 * followPeriod)
	require.True(t, l.hasClosedGateway(l.now), "the first probe after the silence restores the reads")
}

// Each read costs every broker a signature. With a read after each answer, the followers would keep slow brokers slow.
func TestFollowerSearchesSlowGatewaysRarely(t *testing.T) {
	l := newTestLog()
	l.isFollower = true
	delete(l.roundTrips, wire.Gateway(0))
	l.roundTrips[wire.Gateway(2)] = progressBound / 2
	l.advance(time.Second)
	spare := l.findGateway(wire.Gateway(2))
	earlierCount := spare.readCount
	l.advance(5 * followerUnansweredPeriod)
	require.LessOrEqual(t, spare.readCount-earlierCount, 5)

	l.isFollower = false
	l.advance(2 * progressBound)
	require.Equal(t, []uint16{1, 2}, l.listActiveIndexes(), "a leader takes a slow gateway in place of a dead one")
}
