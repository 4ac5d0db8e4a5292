package gatewayloop

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestProbesAreFewerAtAHighRateOfReads(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	for readRate, expectedProbeRate := range map[int]int{
		200: 200, 1000: barriersPerSecond, 4000: barriersPerSecond / maxProbeCost,
	} {
		synctest.Test(t, func(t *testing.T) {
			b := newUnstartedBackend(network)
			readForOneSecond := func() (probeCount int) {
				for range readRate {
					previous := b.follower.barrierAt.Load()
					time.Sleep(time.Second / time.Duration(readRate))
					b.barriers.requestProbe(b.follower.Clock.Now())
					synctest.Wait()
					if b.follower.barrierAt.Load() != previous {
						probeCount++
					}
				}
				return probeCount
			}
			// This uses up the burst.
			readForOneSecond()
			require.InEpsilon(t, expectedProbeRate, readForOneSecond(), 0.05, "%d reads a second", readRate)
			lastReadAt := b.follower.Clock.Now()
			time.Sleep(maxProbeCost * time.Second / barriersPerSecond)
			synctest.Wait()
			require.GreaterOrEqual(t, b.follower.barrierAt.Load(), int64(lastReadAt))
		})
	}
}
