package node

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/zamora-pay/zanzibar/internal/monotime"
)

// A barrier probe costs the leader a step, and busy gateways would probe it without pause. Past the
// burst, reads wait for the next of barriersPerSecond probes. See journal/reader-scale.md.
const (
	barriersPerSecond = 300
	barrierBurst      = 300
)

// barrierPacer passes the barriers of reads to a follower at a bounded rate.
type barrierPacer struct {
	follower *follower
	mu       struct {
		sync.Mutex
		limiter *rate.Limiter
		// isScheduled is set while a timer runs that will request a barrier.
		isScheduled bool
	}
}

func newBarrierPacer(f *follower) *barrierPacer {
	pacer := &barrierPacer{follower: f}
	pacer.mu.limiter = rate.NewLimiter(barriersPerSecond, barrierBurst)
	return pacer
}

// requestBarrier arranges a probe at or after since, which is in the past.
func (p *barrierPacer) requestBarrier(since monotime.Time) {
	p.mu.Lock()
	if p.mu.isScheduled || p.follower.barrierAt.Load() >= int64(since) {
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

func (p *barrierPacer) sendProbe() {
	f := p.follower
	p.mu.Lock()
	p.mu.isScheduled = false
	f.barrierAt.Store(int64(f.clock.now()))
	p.mu.Unlock()
	f.loop.poll()
}
