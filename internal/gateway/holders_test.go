package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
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
