package starvation

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

const starvedLag = 50 * time.Millisecond

var healthyPeer = Peer{IsReady: true, Lag: time.Millisecond}

func TestVerdictNeedsHalfOfTheGateways(t *testing.T) {
	busyPeer := Peer{IsReady: true, Lag: starvedLag / 4}
	for name, testCase := range map[string]struct {
		peers     []Peer
		isStarved bool
	}{
		"the only gateway":       {nil, false},
		"one of two":             {[]Peer{healthyPeer}, true},
		"one of three":           {[]Peer{healthyPeer, healthyPeer}, true},
		"a peer is down":         {[]Peer{healthyPeer, {}}, false},
		"a peer is not ready":    {[]Peer{healthyPeer, {Lag: time.Millisecond}}, false},
		"the whole host is busy": {[]Peer{busyPeer, busyPeer}, false},
	} {
		require.Equal(t, testCase.isStarved, compareLag(starvedLag, testCase.peers) != nil, name)
	}
}

func TestAtMostHalfOfTheGatewaysAreStarved(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var gateways []Peer
		for _, exponent := range rapid.SliceOfN(rapid.IntRange(0, 12), 1, 12).Draw(t, "exponents") {
			gateways = append(gateways, Peer{IsReady: true, Lag: time.Millisecond << exponent})
		}
		starvedCount := 0
		for index, own := range gateways {
			if own.Lag > maxLag && compareLag(own.Lag, slices.Delete(slices.Clone(gateways), index, index+1)) != nil {
				starvedCount++
			}
		}
		require.LessOrEqual(t, 2*starvedCount, len(gateways))
	})
}

func TestVerdictIsHeldOnlyWhileThePeersAreHealthy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var detector Detector
		var peer atomic.Pointer[Peer]
		var fetchCount atomic.Int64
		peer.Store(&healthyPeer)
		go detector.CompareWithPeers(t.Context(), func(context.Context) []Peer {
			fetchCount.Add(1)
			return []Peer{*peer.Load()}
		})
		checkAfter := func(lag, duration time.Duration) error {
			detector.lag.Store(int64(lag))
			time.Sleep(duration)
			synctest.Wait()
			return detector.Check()
		}
		require.NoError(t, checkAfter(maxLag, time.Minute))
		require.Zero(t, fetchCount.Load())

		require.ErrorContains(t, checkAfter(starvedLag, comparePeriod), "lacks CPU time: its timers fire 50ms late")
		require.Error(t, checkAfter(0, holdDuration-comparePeriod))
		require.NoError(t, checkAfter(0, comparePeriod))

		require.Error(t, checkAfter(starvedLag, comparePeriod))
		peer.Store(&Peer{})
		require.NoError(t, checkAfter(0, comparePeriod))
	})
}
