package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

func TestProbesFromBeforeARequestPutNoProducerOutOfReach(t *testing.T) {
	var holder holderTracker
	now := monotime.Origin
	sendProbes := func(probeCount int) {
		for range probeCount {
			holder.observePeriodicProbe(now)
			now += probePeriod
		}
	}
	sendProbes(100)

	requestedAt := now
	sendProbes(maxUnansweredProbeCount)
	require.Less(t, holder.unreachableAt, requestedAt)
	sendProbes(1)
	require.Equal(t, requestedAt, holder.unreachableAt)
}

// A new leader's heartbeats each request a probe, and many may arrive within one round trip.
func TestBurstOfRequestedProbesPutsNoProducerOutOfReach(t *testing.T) {
	machine, start := newProbedMachine([3]bool{}), monotime.Origin
	for index := range 3 * maxUnansweredProbeCount {
		machine.upstream.requestProbe(wire.Producer(0))
		machine.Step(start + time.Duration(index)*time.Millisecond)
	}
	require.False(t, machine.GetProofs().IsUnreachableSince(wire.Producer(0), start))
}

func TestLateAnswerPutsAProducerBackInReach(t *testing.T) {
	var holder holderTracker
	for index := range 2 * maxUnansweredProbeCount {
		holder.observePeriodicProbe(monotime.Origin + time.Duration(index)*probePeriod)
	}
	require.NotZero(t, holder.unreachableAt)
	holder.observeReport(storageReport{sentAt: monotime.Origin})
	require.Zero(t, holder.unreachableAt)
}
