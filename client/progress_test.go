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
		watch, isOpen := newProgressWatch(time.Second), false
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
	watch := newProgressWatch(interval)
	for elapsed := heartbeatPeriod; elapsed < time.Minute; elapsed += heartbeatPeriod {
		watch.addWaitingTime(heartbeatPeriod)
		require.Positive(t, watch.getRemainingTime(), elapsed)
		watch.observeHeight(uint64(elapsed / interval))
	}
}
