package node

import (
	"context"
	"sync"

	"github.com/zamora-pay/zanzibar/internal/broadcast"
)

// mailbox is a byte-bounded queue from many goroutines to one event loop. Adding an item starts no step.
type mailbox[T any] struct {
	loop      *eventLoop
	byteLimit int
	mu        struct {
		sync.Mutex
		items     []T
		byteCount int
	}
	// drained is notified by each take.
	drained broadcast.Signal
	// spare is the buffer that the loop has finished with.
	spare []T
}

func newMailbox[T any](loop *eventLoop, byteLimit int) *mailbox[T] {
	return &mailbox[T]{loop: loop, byteLimit: byteLimit}
}

// offer adds item and returns nil, or returns a channel that is closed when the full mailbox has been drained.
func (m *mailbox[T]) offer(item T, byteCount int) <-chan struct{} {
	m.mu.Lock()
	if m.mu.byteCount >= m.byteLimit {
		defer m.mu.Unlock()
		return m.drained.GetChannel()
	}
	m.mu.items, m.mu.byteCount = append(m.mu.items, item), m.mu.byteCount+byteCount
	m.mu.Unlock()
	return nil
}

// tryPut adds item unless the mailbox is full.
func (m *mailbox[T]) tryPut(item T, byteCount int) bool { return m.offer(item, byteCount) == nil }

// put waits for room, which slows the sender's link, and drops item if ctx ends first.
func (m *mailbox[T]) put(ctx context.Context, item T, byteCount int) {
	for drained := m.offer(item, byteCount); drained != nil; drained = m.offer(item, byteCount) {
		m.loop.notify()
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
	m.drained.Notify()
	return m.spare
}
