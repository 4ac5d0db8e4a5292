package eventloop

import (
	"context"
	"math"
	"slices"
	"sync"

	"github.com/zamora-pay/zanzibar/internal/base/broadcast"
)

// MessageMailboxBytes bounds the messages that wait for an event loop, per mailbox.
const MessageMailboxBytes = 16 << 20

// Mailbox is a byte-bounded queue from many goroutines to one event loop. Adding an item starts no step.
type Mailbox[T any] struct {
	loop      *Loop
	byteLimit int
	mu        struct {
		sync.Mutex
		items []T
		// sizes holds the byte count of each item.
		sizes     []int
		byteCount int
	}
	// drained is notified by each take.
	drained broadcast.Signal
	// spare is the buffer that the loop has finished with.
	spare []T
}

func NewMailbox[T any](loop *Loop, byteLimit int) *Mailbox[T] {
	return &Mailbox[T]{loop: loop, byteLimit: byteLimit}
}

// offer adds item and returns nil if the mailbox holds less than byteLimit. Otherwise it returns a channel that is closed at the next take.
func (m *Mailbox[T]) offer(item T, byteCount, byteLimit int) <-chan struct{} {
	m.mu.Lock()
	if m.mu.byteCount >= byteLimit {
		defer m.mu.Unlock()
		return m.drained.GetChannel()
	}
	m.mu.items, m.mu.sizes, m.mu.byteCount = append(m.mu.items, item), append(m.mu.sizes, byteCount), m.mu.byteCount+byteCount
	m.mu.Unlock()
	return nil
}

// TryPut adds item unless the mailbox is full.
func (m *Mailbox[T]) TryPut(item T, byteCount int) bool {
	return m.offer(item, byteCount, m.byteLimit) == nil
}

// TryPutLowPriority adds item unless the mailbox is half full, which leaves the other half to tryPut.
func (m *Mailbox[T]) TryPutLowPriority(item T, byteCount int) bool {
	return m.offer(item, byteCount, m.byteLimit/2) == nil
}

// Put waits for room, which slows the sender's link, and drops item if ctx ends first.
func (m *Mailbox[T]) Put(ctx context.Context, item T, byteCount int) {
	for drained := m.offer(item, byteCount, m.byteLimit); drained != nil; drained = m.offer(item, byteCount, m.byteLimit) {
		m.loop.Notify()
		select {
		case <-drained:
		case <-ctx.Done():
			return
		}
	}
}

// Take removes all items. The result is valid until the next call.
func (m *Mailbox[T]) Take() []T { return m.TakeUpTo(math.MaxInt) }

// TakeUpTo is take for the oldest items, until they reach byteLimit. If it leaves some, it arranges another step.
func (m *Mailbox[T]) TakeUpTo(byteLimit int) []T {
	clear(m.spare)
	m.mu.Lock()
	defer m.mu.Unlock()
	count := 0
	for takenBytes := 0; count < len(m.mu.sizes) && takenBytes < byteLimit; count++ {
		takenBytes, m.mu.byteCount = takenBytes+m.mu.sizes[count], m.mu.byteCount-m.mu.sizes[count]
	}
	remaining := append(m.spare[:0], m.mu.items[count:]...)
	clear(m.mu.items[count:])
	m.spare, m.mu.items, m.mu.sizes = m.mu.items[:count], remaining, slices.Delete(m.mu.sizes, 0, count)
	if len(remaining) > 0 {
		m.loop.Notify()
	}
	m.drained.Notify()
	return m.spare
}
