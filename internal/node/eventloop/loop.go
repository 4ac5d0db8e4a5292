// Package eventloop runs the steps of a state machine, and queues their input and their disk writes.
package eventloop

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

// slowStepDuration is the length of a step that is logged, because it comes near the timeouts of the rotation.
const slowStepDuration = 50 * time.Millisecond

// maxTimerLead is how much earlier than needed the timer of an event loop may fire.
const maxTimerLead = 2 * time.Millisecond

// Clock is the process's monotonic clock. Its origin is random, so that a nonce or an echo of an earlier
// process never passes for a recent reading of this one.
type Clock struct {
	Start  time.Time
	Origin monotime.Time
}

func NewClock() Clock { return Clock{time.Now(), monotime.Origin + rand.N(100*monotime.Origin)} }

func (c Clock) Now() monotime.Time { return c.Origin + time.Since(c.Start) }

// Event is the result of background work, which a step passes to its state machine.
type Event func(now monotime.Time)

// Loop runs the steps of one state machine, one at a time.
//
// A goroutine that has just queued input calls poll, and runs the step itself if none is running. Handing
// the input to a goroutine of the loop's own would wake a second thread at every hop of a payment. That
// goroutine runs only timers and the input that arrives during a step, so nobody waits for a step and
// no caller runs more than one.
type Loop struct {
	// Events needs no bound, because each event answers a request of the loop itself.
	Events  *Mailbox[Event]
	wake    chan struct{}
	isDirty atomic.Bool

	// mutex is held during a step, and before and after run.
	mutex sync.Mutex
	// step returns the latest time for the next step.
	step    func() monotime.Time
	clock   Clock
	logger  *slog.Logger
	timer   *time.Timer
	timerAt monotime.Time
}

func New(source Clock, logger *slog.Logger) *Loop {
	l := &Loop{clock: source, logger: logger, wake: make(chan struct{}, 1)}
	l.Events = NewMailbox[Event](l, 1)
	l.mutex.Lock()
	return l
}

// Run permits steps until ctx ends.
func (l *Loop) Run(ctx context.Context, step func() monotime.Time) {
	l.step, l.timer = step, time.NewTimer(0)
	defer l.timer.Stop()
	for ctx.Err() == nil {
		l.stepAndUnlock()
		select {
		case <-ctx.Done():
			l.mutex.Lock()
		case <-l.wake:
			l.mutex.Lock()
		case <-l.timer.C:
			l.mutex.Lock()
			l.timerAt = 0
		}
	}
}

func (l *Loop) stepAndUnlock() {
	l.isDirty.Store(false)
	startedAt := l.clock.Now()
	// An early timer costs one needless step, which is cheaper than a reset per step only while steps are frequent.
	if wakeAt := l.step(); l.timerAt == 0 || wakeAt < l.timerAt || wakeAt-l.timerAt > maxTimerLead {
		l.timerAt = wakeAt
		l.timer.Reset(wakeAt - l.clock.Now())
	}
	if duration := l.clock.Now() - startedAt; duration > slowStepDuration {
		l.logger.Warn("slow step of an event loop", "duration", duration)
	}
	l.mutex.Unlock()
	if l.isDirty.Load() {
		l.Notify()
	}
}

// Poll runs a step on the caller's goroutine, or arranges one after the step in progress. A step must not call it.
func (l *Loop) Poll() {
	l.isDirty.Store(true)
	if l.mutex.TryLock() {
		defer crashOnPanic()
		l.stepAndUnlock()
	}
}

// crashOnPanic ends the process if the goroutine is panicking. A caller of poll may be a request handler
// whose server recovers from panics, which would leave the process running with the loop locked for ever.
func crashOnPanic() {
	if cause := recover(); cause != nil {
		message := fmt.Sprintf("%v\n\n%s", cause, debug.Stack())
		go func() { panic(message) }()
		select {}
	}
}

// Notify arranges a step on the loop's own goroutine.
func (l *Loop) Notify() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// Schedule arranges a step that runs handle.
func (l *Loop) Schedule(handle Event) {
	l.Events.TryPut(handle, 0)
	l.Notify()
}
