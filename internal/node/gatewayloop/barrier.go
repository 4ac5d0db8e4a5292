package gatewayloop

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

// A barrier probe costs the leader a step, and busy gateways would probe it without pause. Past the
// burst, reads wait for the next of barriersPerSecond probes. See journal/reader-scale.md.
const (
	barriersPerSecond = 300
	barrierBurst      = 300
	// A probe counts once for every readsPerProbeCost reads of the one before, and at most maxProbeCost times. So a
	// gateway with thousands of reads a second answers them in larger groups, which take fewer wake-ups on every node.
	// See journal/wallet-calls.md.
	readsPerProbeCost = 4
	maxProbeCost      = 3
)

// probePacer passes the readers' requests for one kind of probe to a follower at a bounded rate.
type probePacer struct {
	follower *Loop
	// requestedAt is follower.barrierAt or follower.reportsAt.
	requestedAt *atomic.Int64
	mu          struct {
		sync.Mutex
		limiter *rate.Limiter
		// isScheduled is set while a timer runs that will request a probe.
		isScheduled bool
		// readCount counts the calls of requestProbe since the last probe was scheduled.
		readCount int
	}
}

func newProbePacer(f *Loop, requestedAt *atomic.Int64) *probePacer {
	pacer := &probePacer{follower: f, requestedAt: requestedAt}
	pacer.mu.limiter = rate.NewLimiter(barriersPerSecond, barrierBurst)
	return pacer
}

// requestProbe arranges a probe at or after since, which is in the past.
func (p *probePacer) requestProbe(since monotime.Time) {
	p.mu.Lock()
	p.mu.readCount++
	if p.mu.isScheduled || p.requestedAt.Load() >= int64(since) {
		p.mu.Unlock()
		return
	}
	cost := min(max(p.mu.readCount/readsPerProbeCost, 1), maxProbeCost)
	delay := p.mu.limiter.ReserveN(time.Now(), cost).Delay()
	p.mu.readCount = 0
	p.mu.isScheduled = true
	p.mu.Unlock()
	if delay > 0 {
		time.AfterFunc(delay, p.sendProbe)
	} else {
		p.sendProbe()
	}
}

func (p *probePacer) sendProbe() {
	f := p.follower
	p.mu.Lock()
	p.mu.isScheduled = false
	p.requestedAt.Store(int64(f.Clock.Now()))
	p.mu.Unlock()
	f.Loop.Poll()
}
