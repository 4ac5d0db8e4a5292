package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestProgressWatch(t *testing.T) {
	const heartbeatPeriod, duration = 300 * time.Millisecond, 10 * time.Minute
	for name, test := range map[string]struct {
		getHeight    func(elapsed time.Duration) time.Duration
		expectedOpen bool
	}{
		"on schedule": {func(elapsed time.Duration) time.Duration { return elapsed / time.Second }, false},
		"every tenth gap is 1.5 intervals": {func(elapsed time.Duration) time.Duration {
			return elapsed/(10500*time.Millisecond)*10 + min(elapsed%(10500*time.Millisecond)/time.Second, 9)
		}, false},
		"frozen":      {func(time.Duration) time.Duration { return 0 }, true},
		"half speed":  {func(elapsed time.Duration) time.Duration { return elapsed / (2 * time.Second) }, true},
		"oscillating": {func(elapsed time.Duration) time.Duration { return elapsed / time.Second % 2 }, true},
	} {
		watch, isOpen := newProgressWatch(time.Second, 0), false
		for elapsed := heartbeatPeriod; elapsed < duration && !isOpen; elapsed += heartbeatPeriod {
			watch.addWaitingTime(heartbeatPeriod)
			isOpen = watch.getRemainingTime() < 0
			watch.observeHeight(1000 + uint64(test.getHeight(elapsed)))
			if isOpen {
				assert.Less(t, elapsed, 7*time.Second, name)
			}
		}
		assert.Equal(t, test.expectedOpen, isOpen, name)
	}
}

// FuzzDecodeEvent checks that a gateway cannot make the follower panic or yield an event of two kinds.
func FuzzDecodeEvent(f *testing.F) {
	f.Add([]byte(`{"params":{"result":{"type":"payment","cursor":"AQ","value":"0x1","status":"final","blockNumber":"0x1"}}}`))
	f.Add([]byte("\x12\x02AQ\x1a\x1b\x1a\x01\x02\x20\x03\x2a\x14aaaaaaaaaaaaaaaaaaaa"))
	f.Fuzz(func(t *testing.T, message []byte) {
		for _, decode := range []func([]byte) (*Event, error){decodeJSONEvent, decodeBinaryEvent} {
			if event, err := decode(message); err == nil && event != nil {
				kindCount := 0
				for _, isSet := range []bool{event.Batch != nil, event.Seal != nil, event.Payment != nil, event.Heartbeat != nil, event.Void != nil} {
					if isSet {
						kindCount++
					}
				}
				require.Equal(t, 1, kindCount)
			}
		}
	})
}

func TestProgressWatchAllowsForHeartbeatsThatAreRarerThanBlocks(t *testing.T) {
	const interval, heartbeatPeriod = 100 * time.Millisecond, 500 * time.Millisecond
	watch := newProgressWatch(interval, 0)
	for elapsed := heartbeatPeriod; elapsed < time.Minute; elapsed += heartbeatPeriod {
		watch.addWaitingTime(heartbeatPeriod)
		require.Positive(t, watch.getRemainingTime(), elapsed)
		watch.observeHeight(uint64(elapsed / interval))
	}
}

func TestLongHeartbeatGapOutlastsAPauseButNotAFrozenGateway(t *testing.T) {
	const period = 14_800 * time.Millisecond
	options := FollowOptions{HeartbeatGap: 15 * time.Second}
	watch := newProgressWatch(time.Second, options.getGapExtension())
	receiveHeartbeat := func(delay time.Duration, blockCount uint64) (isInTime bool) {
		watch.addWaitingTime(delay)
		isInTime = watch.getRemainingTime() > 0
		watch.observeHeight(watch.height + blockCount)
		return isInTime
	}
	for range 100 {
		assert.True(t, receiveHeartbeat(period, 14))
	}
	assert.True(t, receiveHeartbeat(2*period, 29), "the gateway was paused")
	assert.True(t, receiveHeartbeat(period, 0), "the producers were paused")
	assert.True(t, receiveHeartbeat(period, 0))
	assert.False(t, receiveHeartbeat(period, 0))
}

func TestReconnectsAreSpreadOverAThirdOfTheHeartbeatGap(t *testing.T) {
	const followerCount, spread = 10_000, 5 * time.Second
	phone, countsBySecond := FollowOptions{HeartbeatGap: 15 * time.Second}, map[time.Duration]int{}
	for range followerCount {
		assert.LessOrEqual(t, new(FollowOptions).computeReconnectDelay(0), minRetryDelay)
		countsBySecond[phone.computeReconnectDelay(0).Truncate(time.Second)]++
	}
	for second, count := range countsBySecond {
		assert.Less(t, second, spread)
		assert.Less(t, count, followerCount/4)
	}
}
