package node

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

// clock is the process's monotonic clock. Its origin is random, so that a nonce or an echo of an earlier
// process never passes for a recent reading of this one.
type clock struct {
	start  time.Time
	origin monotime.Time
}

func newClock() clock { return clock{time.Now(), monotime.Origin + rand.N(100*monotime.Origin)} }

func (c clock) now() monotime.Time { return c.origin + time.Since(c.start) }

// event is the result of background work, which a step passes to its state machine.
type event func(now monotime.Time)

// eventLoop runs the steps of one state machine, one at a time.
//
// A goroutine that has just queued input calls poll, and runs the step itself if none is running. Handing
// the input to a goroutine of the loop's own would wake a second thread at every hop of a payment. That
// goroutine runs only timers and the input that arrives during a step, so nobody waits for a step and
// no caller runs more than one.
type eventLoop struct {
	// events needs no bound, because each event answers a request of the loop itself.
	events  *mailbox[event]
	wake    chan struct{}
	isDirty atomic.Bool

	// mutex is held during a step, and before and after run.
	mutex sync.Mutex
	// step returns the latest time for the next step.
	step    func() monotime.Time
	clock   clock
	logger  *slog.Logger
	timer   *time.Timer
	timerAt monotime.Time
}

func newEventLoop(source clock, logger *slog.Logger) *eventLoop {
	l := &eventLoop{clock: source, logger: logger, wake: make(chan struct{}, 1)}
	l.events = newMailbox[event](l, 1)
	l.mutex.Lock()
	return l
}

// run permits steps until ctx ends.
func (l *eventLoop) run(ctx context.Context, step func() monotime.Time) {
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

func (l *eventLoop) stepAndUnlock() {
	l.isDirty.Store(false)
	startedAt := l.clock.now()
	// An early timer costs one needless step, which is cheaper than a reset per step only while steps are frequent.
	if wakeAt := l.step(); l.timerAt == 0 || wakeAt < l.timerAt || wakeAt-l.timerAt > maxTimerLead {
		l.timerAt = wakeAt
		l.timer.Reset(wakeAt - l.clock.now())
	}
	if duration := l.clock.now() - startedAt; duration > slowStepDuration {
		l.logger.Warn("slow step of an event loop", "duration", duration)
	}
	l.mutex.Unlock()
	if l.isDirty.Load() {
		l.notify()
	}
}

// poll runs a step on the caller's goroutine, or arranges one after the step in progress. A step must not call it.
func (l *eventLoop) poll() {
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

// notify arranges a step on the loop's own goroutine.
func (l *eventLoop) notify() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// schedule arranges a step that runs handle.
func (l *eventLoop) schedule(handle event) {
	l.events.tryPut(handle, 0)
	l.notify()
}
