package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// The rolling upgrade of test/operations runs without disks. This test gives each node its own, with a slow fsync.
func TestRollingRestartOnSlowDisksPausesNoPreconfirmation(t *testing.T) {
	t.Parallel()
	const maxPause = 150 * millisecond
	for seed := range uint64(2) {
		s := newScenario(t, seed, func(parameters *settings) {
			parameters.fsyncDuration, parameters.paymentPeriod = 10*millisecond, 5*millisecond
		})
		since := s.now
		restart := func(n *node) {
			s.clients.avoided = n.toSet()
			stop := n.stop
			if s.producers.contains(n) {
				stop = n.stopGracefully
			}
			s.runAfter(900*millisecond, stop())
			s.advance(2 * time.Second)
		}
		for n := range s.iterate(s.gateways | s.brokers | s.producers) {
			restart(n)
		}
		for range s.producerCount {
			restart(s.findLeader())
		}
		pause := s.measureLongestPause(since, chainview.StatusPreconfirmed)
		t.Logf("seed %d: longest pause %s", seed, pause)
		require.LessOrEqual(t, pause, maxPause, "seed %d", seed)
		s.end()
	}
}

// measureLongestPause returns the longest time after since in which no call has ended with status.
func (s scenario) measureLongestPause(since time.Duration, status chainview.Status) (longest time.Duration) {
	times := []time.Duration{since, s.now}
	for _, p := range s.clients.payments {
		for _, made := range p.calls {
			if made.err == nil && made.record.Status == status && made.endedAt > since {
				times = append(times, made.endedAt)
			}
		}
	}
	slices.Sort(times)
	for index := 1; index < len(times); index++ {
		longest = max(longest, times[index]-times[index-1])
	}
	return longest
}
