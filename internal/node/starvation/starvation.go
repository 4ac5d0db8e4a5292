// Package starvation finds a gateway that gets far less CPU time than its peers, so that load balancers avoid it.
//
// A process cannot tell its own starvation from that of a whole cluster, in which failing every readiness check would
// turn slow answers into none. So a Detector has two steps:
//
//  1. It measures how late its timers fire. Go runs due timers ahead of queued goroutines, so this lag shows threads
//     that get no CPU, and hardly the process's own load.
//  2. While that lag is high, it asks the other gateways for theirs. It reports starvation only if half of all gateways
//     are ready and have a far lower one. So at most half of them report it, and none while all are alike.
//
// See journal/starved-gateways.md.
package starvation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
)

const (
	// meanSamplePeriod is half of the usual period of a CPU quota. The periods are random, so they never match it.
	meanSamplePeriod = 50 * time.Millisecond
	// The lag is the median of sampleCount samples, so a pause of any length does not raise it.
	sampleCount = 33
	// maxLag is a fifth of a payment's latency target. A payment passes through its gateway several times.
	maxLag = 20 * time.Millisecond
	// peerLagDivisor is the factor by which the lag of a healthy peer is lower.
	peerLagDivisor = 8
	comparePeriod  = 500 * time.Millisecond
	// holdDuration keeps a gateway out of a balancer after its lag has fallen, which losing its clients may have caused.
	holdDuration = 5 * time.Second
)

// ErrStarved is the kind of the errors of Detector.Check.
var ErrStarved = errors.New("the gateway lacks CPU time")

// Peer is what another gateway has reported. The zero value is one that did not answer.
type Peer struct {
	// IsReady is the result of /readyz/preconfirming. A peer that waits for seals is slower than a starved gateway.
	IsReady bool
	Lag     time.Duration
}

// Detector is safe for concurrent use. The zero value reports no starvation.
type Detector struct {
	lag atomic.Int64
	// verdict is nil unless the gateway is starved.
	verdict atomic.Pointer[error]
}

// GetLag returns the median delay of the recent timers.
func (d *Detector) GetLag() time.Duration { return time.Duration(d.lag.Load()) }

// Check returns why the gateway is starved, or nil.
func (d *Detector) Check() error {
	if verdict := d.verdict.Load(); verdict != nil {
		return *verdict
	}
	return nil
}

// MeasureLag runs until ctx ends.
func (d *Detector) MeasureLag(ctx context.Context) {
	var samples [sampleCount]time.Duration
	for index := 0; ; index = (index + 1) % sampleCount {
		period := meanSamplePeriod/2 + rand.N(meanSamplePeriod)
		dueTime := time.Now().Add(period)
		if ctxtime.Sleep(ctx, period) != nil {
			return
		}
		samples[index] = time.Since(dueTime)
		sorted := samples
		slices.Sort(sorted[:])
		d.lag.Store(int64(sorted[sampleCount/2]))
	}
}

// CompareWithPeers runs until ctx ends. fetchPeers returns one element for each other gateway, and is called only
// while the lag is high or the gateway counts as starved.
func (d *Detector) CompareWithPeers(ctx context.Context, fetchPeers func(context.Context) []Peer) {
	// highLag is the newest lag above maxLag. It counts until holdEnd.
	var highLag time.Duration
	var holdEnd time.Time
	for ctxtime.Sleep(ctx, comparePeriod) == nil {
		lag := d.GetLag()
		if lag > maxLag {
			highLag = lag
			holdEnd = time.Now().Add(holdDuration)
		}
		isHeld := d.verdict.Load() != nil && time.Now().Before(holdEnd)
		if lag <= maxLag && !isHeld {
			d.verdict.Store(nil)
			continue
		}
		d.verdict.Store(compareLag(highLag, fetchPeers(ctx)))
	}
}

// compareLag returns the verdict for a gateway whose lag exceeds maxLag.
func compareLag(lag time.Duration, peers []Peer) *error {
	healthyCount, gatewayCount := 0, len(peers)+1
	for _, peer := range peers {
		if peer.IsReady && peer.Lag <= min(maxLag, lag/peerLagDivisor) {
			healthyCount++
		}
	}
	if 2*healthyCount < gatewayCount {
		return nil
	}
	return new(fmt.Errorf("%w: its timers fire %s late, unlike those of %d of the %d gateways",
		ErrStarved, lag.Round(time.Millisecond), healthyCount, gatewayCount))
}
