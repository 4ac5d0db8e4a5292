package jsonrpc

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// A session that ends before it has freeWasteCount wasted calls never pays for them, so they also count for its client.
// Honest wallets may share that address, so a flooding client is not paused as a whole. Instead each of its sessions
// must show a useful payment:
//
//  1. Its first payment is a probe, which is submitted at once. The next one waits for the probe's outcome.
//  2. Each useful payment admits freeWasteCount more.
//  3. Without one, the rest of the message pays the server's limit in advance, or is refused.
//
// An HTTP response to wasted calls also waits for that limit.
const (
	// floodDuration is for how long a client counts as flooding after it has exceeded the flood meter.
	floodDuration = 3 * time.Second
	// floodMeterDivisor keeps the meter below the waste that a limited flood still causes.
	floodMeterDivisor = 8
	// pauseCost is what a round trip costs beside its calls, in calls: their signatures are not checked in bulk.
	pauseCost = 3
	// probeTimeout and maxFloodPause together stay below the time for which a probe may wait for the next call's nonce.
	probeTimeout  = 200 * time.Millisecond
	maxFloodPause = time.Second
	// maxPausedCount small batches take about half of the default budget of request bytes.
	maxPausedCount = 4096
)

var errFlood = Errorf(CodeUnavailable,
	"too many invalid or repeated payments from this address: the payment was not submitted; send it again")

func newFloodMeter() *rate.Limiter {
	return rate.NewLimiter(rate.Limit(wastePerCoreSecond*runtime.GOMAXPROCS(0)/floodMeterDivisor), wasteBurstCount)
}

// clientWaste is the waste of all sessions of one client.
type clientWaste struct {
	// count is the excess of wasted payment calls over useful ones, from -maxCreditCount to about maxWasteCount.
	count atomic.Int64
	// floodEndsAt is nil unless the client has been flooding.
	floodEndsAt atomic.Pointer[time.Time]
	// pausedCount counts the sessions in pauseForFlood.
	pausedCount atomic.Int64
}

func (w *clientWaste) countUsefulCall() {
	if w.count.Load() > -maxCreditCount {
		w.count.Add(-1)
	}
}

// addWaste reports whether the client is mostly wasteful after callCount more calls.
func (w *clientWaste) addWaste(callCount int) bool {
	return w.count.Load() >= maxWasteCount || w.count.Add(int64(callCount)) > freeWasteCount
}

// countWastedCall charges meter, which all clients share, once the client is mostly wasteful.
func (w *clientWaste) countWastedCall(meter *rate.Limiter) {
	if w.addWaste(1) && !meter.Allow() {
		w.floodEndsAt.Store(new(time.Now().Add(floodDuration)))
	}
}

func (w *clientWaste) isFlooding() bool {
	endsAt := w.floodEndsAt.Load()
	if endsAt != nil && time.Now().After(*endsAt) {
		w.floodEndsAt.CompareAndSwap(endsAt, nil)
		return false
	}
	return endsAt != nil
}

// probation is the state of a session of a flooding client. Only the reading goroutine changes it.
type probation struct {
	// probeDone gets a value at the outcome of a probe. It is created before the first one.
	probeDone chan struct{}
	// hasProbe is set from a probe until the session has waited for it.
	hasProbe bool
	// admittedCount counts the payments that useful ones have admitted since that probe.
	admittedCount int64
	// isSettled is set if the rest of the current message has been paid for, or is refused with refusal.
	isSettled bool
	refusal   *Error
}

// admitDuringFlood may block before a payment call. remainingCount counts the calls of its message from call on.
func (s *session) admitDuringFlood(call *Call, remainingCount int) *Error {
	p := &s.probation
	if p.isSettled || !s.rates.waste.isFlooding() {
		return p.refusal
	}
	if s.useCredit() {
		return nil
	}
	if p.hasProbe {
		s.waitForProbe()
		if s.useCredit() {
			return nil
		}
		isPaid := s.pauseForFlood(remainingCount)
		if remainingCount > 1 {
			p.isSettled = true
			if !isPaid {
				p.refusal = errFlood
				s.rates.waste.addWaste(remainingCount)
			}
			return p.refusal
		}
	}
	if p.probeDone == nil {
		p.probeDone = make(chan struct{}, 1)
	}
	// A probe that has timed out may have left its value.
	select {
	case <-p.probeDone:
	default:
	}
	p.hasProbe = true
	call.isProbe = true
	return nil
}

// useCredit reports whether the session's useful payments admit one more.
func (s *session) useCredit() bool {
	if s.probation.admittedCount >= -s.wasteCount.Load()*freeWasteCount {
		return false
	}
	s.probation.admittedCount++
	return true
}

func (s *session) waitForProbe() {
	s.flushPayments()
	s.releaseParseSlot()
	s.prepareToBlock()
	timeout := time.NewTimer(probeTimeout)
	defer timeout.Stop()
	select {
	case <-s.probation.probeDone:
	case <-timeout.C:
	case <-s.ctx.Done():
	}
	s.probation.hasProbe = false
	s.probation.admittedCount = 0
}

// pauseForFlood waits for the server's limit, but at most maxFloodPause, and reports whether that paid for callCount
// calls. A flood that reads no answers gains nothing from a pause, so paused sessions take at most half of the
// requests that their client may have.
func (s *session) pauseForFlood(callCount int) (isPaid bool) {
	pausedCount, clients := &s.rates.waste.pausedCount, s.server.clients
	defer pausedCount.Add(-1)
	requestShare := min(getClientShare(int64(clients.maxConnectionCount)), int64(clients.getRequestPortShare()))
	if pausedCount.Add(1) > min(maxPausedCount, requestShare/2) {
		return false
	}
	ctx, cancel := context.WithTimeout(s.ctx, maxFloodPause)
	defer cancel()
	// WaitN fails at once, and takes nothing, if the deadline is too early.
	if s.server.waste.WaitN(ctx, pauseCost+min(callCount, maxWasteCount)) != nil {
		<-ctx.Done()
		return false
	}
	return true
}

// delayWastedResponse follows payForWaste in a session without a WebSocket.
func (s *session) delayWastedResponse() {
	wasteCount := s.wasteCount.Load()
	if wasteCount > 0 && !s.probation.isSettled && s.rates.waste.isFlooding() {
		s.pauseForFlood(int(wasteCount))
	}
}
