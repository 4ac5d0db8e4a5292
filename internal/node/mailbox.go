package node

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/zamora-pay/zanzibar/internal/monotime"
	"github.com/zamora-pay/zanzibar/internal/wire"
)

// clock is the process's monotonic clock. Its origin is random, so that a nonce or an echo of an earlier
// process never passes for a recent reading of this one.
type clock struct {
	start  time.Time
	origin monotime.Time
}

func newClock() clock { return clock{time.Now(), monotime.Origin + rand.N(100*monotime.Origin)} }

func (c clock) now() monotime.Time { return c.origin + time.Since(c.start) }

// wakeSignal tells an event loop that one of its mailboxes has input.
type wakeSignal chan struct{}

func newWakeSignal() wakeSignal { return make(wakeSignal, 1) }

func (w wakeSignal) notify() {
	select {
	case w <- struct{}{}:
	default:
	}
}

// runLoop calls step whenever wake fires or the time that step returned has come, until ctx ends.
func runLoop(ctx context.Context, source clock, wake wakeSignal, step func() monotime.Time) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var timerAt monotime.Time
	for {
		// The timer is only ever moved forward in time by firing, which saves a reset per message.
		if wakeAt := step(); timerAt == 0 || wakeAt < timerAt {
			timerAt = wakeAt
			timer.Reset(wakeAt - source.now())
		}
		select {
		case <-ctx.Done():
			return
		case <-wake:
		case <-timer.C:
			timerAt = 0
		}
	}
}

// envelope is a received message.
type envelope struct {
	from    wire.Address
	message wire.Message
}

// mailbox is a byte-bounded queue from many goroutines to one event loop.
type mailbox[T any] struct {
	wake      wakeSignal
	byteLimit int
	mu        struct {
		sync.Mutex
		items     []T
		byteCount int
		// drained is closed by the next take. It exists only while a sender waits.
		drained chan struct{}
	}
	// spare is the buffer that the loop has finished with.
	spare []T
}

func newMailbox[T any](wake wakeSignal, byteLimit int) *mailbox[T] {
	return &mailbox[T]{wake: wake, byteLimit: byteLimit}
}

// offer adds item and returns nil, or returns a channel that is closed when the full mailbox has been drained.
func (m *mailbox[T]) offer(item T, byteCount int) <-chan struct{} {
	m.mu.Lock()
	if m.mu.byteCount >= m.byteLimit {
		defer m.mu.Unlock()
		if m.mu.drained == nil {
			m.mu.drained = make(chan struct{})
		}
		return m.mu.drained
	}
	m.mu.items, m.mu.byteCount = append(m.mu.items, item), m.mu.byteCount+byteCount
	m.mu.Unlock()
	m.wake.notify()
	return nil
}

// tryPut adds item unless the mailbox is full.
func (m *mailbox[T]) tryPut(item T, byteCount int) bool { return m.offer(item, byteCount) == nil }

// put waits for room, which slows the sender's link, and drops item if ctx ends first.
func (m *mailbox[T]) put(ctx context.Context, item T, byteCount int) {
	for drained := m.offer(item, byteCount); drained != nil; drained = m.offer(item, byteCount) {
		select {
		case <-drained:
		case <-ctx.Done():
			return
		}
	}
}

// take removes all items. The result is valid until the next call.
func (m *mailbox[T]) take() []T {
	clear(m.spare)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.spare, m.mu.items, m.mu.byteCount = m.mu.items, m.spare[:0], 0
	if m.mu.drained != nil {
		close(m.mu.drained)
		m.mu.drained = nil
	}
	return m.spare
}

// event is the result of background work, which runs on the event loop.
type event func(now monotime.Time)

// newEventMailbox returns a mailbox that needs no bound, because each event answers a request of the loop itself.
func newEventMailbox(wake wakeSignal) *mailbox[event] { return newMailbox[event](wake, 1) }

// decodeBodies parses the entries of message on the caller's goroutine, to spare the event loop, and reports whether they are valid.
func decodeBodies(message wire.Message) bool {
	switch message := message.(type) {
	case *wire.Append:
		return message.Entry.DecodeBody() == nil
	case *wire.FetchResult:
		for _, entry := range message.Entries {
			if entry.DecodeBody() != nil {
				return false
			}
		}
	}
	return true
}
