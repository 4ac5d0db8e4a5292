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
	if p.mu.isScheduled || p.requestedAt.Load() >= int64(since) {
		p.mu.Unlock()
		return
	}
	delay := p.mu.limiter.Reserve().Delay()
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
