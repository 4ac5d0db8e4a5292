package readerapi

import (
	"fmt"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
)

// The feed's step encodes the events and sends the heartbeats under one lock. The test holds it, as a step does that
// encodes a burst with too little CPU time.
func TestKnownIssueSlowStepOfAFeedDelaysItsHeartbeats(t *testing.T) {
	t.Parallel()
	gateway := startGateway(t, network.NewBranch(), Limits{})
	reader := gateway.subscribe(t, "/", "sequence", nil)
	reader.expectHeartbeats(1)
	for _, f := range gateway.service.feeds {
		f.mu.Lock()
		time.AfterFunc(2*minHeartbeatGap, f.mu.Unlock)
	}
	// A heartbeat from before the lock may still be on its way.
	var longestGap time.Duration
	for receivedAt, endAt := time.Now(), time.Now().Add(2*minHeartbeatGap); receivedAt.Before(endAt); {
		reader.expectHeartbeats(1)
		longestGap = max(longestGap, time.Since(receivedAt))
		receivedAt = time.Now()
	}
	knownbug.ExpectFailure(t, "promise-61", func() error {
		if longestGap <= minHeartbeatGap {
			return nil
		}
		return fmt.Errorf("a gap of %s between heartbeats, expected at most %s", longestGap, minHeartbeatGap)
	})
}
