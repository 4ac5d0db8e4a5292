package eventloop

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/network/transport"
)

// A loop is busy if its state machine ran for at least busyDuration in the last utilizationWindow.
const (
	utilizationWindow = 100 * time.Millisecond
	busyDuration      = 25 * time.Millisecond
)

// OutboxFlusher selects the goroutine that writes an event loop's messages. A loop with time to spare writes them
// itself, which saves wake-ups. A busy loop bounds the throughput, and so leaves the system calls to other cores.
type OutboxFlusher struct {
	windowStart monotime.Time
	// stepDuration is the sum of the steps since windowStart.
	stepDuration time.Duration
	isBusy       bool
}

// FlushOutbox sends the messages of the step that ran from startedAt to now.
func (f *OutboxFlusher) FlushOutbox(outbox *transport.Outbox, startedAt, now monotime.Time) {
	if f.observeStep(startedAt, now); f.isBusy {
		outbox.FlushInBackground()
	} else {
		outbox.Flush()
	}
}

// IsBusy reports whether the loop is busy.
func (f *OutboxFlusher) IsBusy() bool { return f.isBusy }

func (f *OutboxFlusher) observeStep(startedAt, now monotime.Time) {
	f.stepDuration += now - startedAt
	if elapsed := now - f.windowStart; elapsed >= utilizationWindow {
		f.isBusy = f.stepDuration >= elapsed/(utilizationWindow/busyDuration)
		f.windowStart, f.stepDuration = now, 0
	}
}
