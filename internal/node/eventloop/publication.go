package eventloop

import (
	"sync/atomic"
)

// published is an immutable value with a channel that is closed when a newer value replaces it.
type published[T comparable] struct {
	value    T
	replaced chan struct{}
}

// Publication hands values from one goroutine to many.
type Publication[T comparable] struct {
	current atomic.Pointer[published[T]]
}

func (p *Publication[T]) Publish(value T) { p.Replace(value).Wake() }

// Waiters are the goroutines that wait for a value to be replaced.
type Waiters struct{ replaced chan struct{} }

// Wake must be called once.
func (w Waiters) Wake() {
	if w.replaced != nil {
		close(w.replaced)
	}
}

// Replace is Publish for a caller that holds a lock which the waiters need, and wakes them once it has released it.
func (p *Publication[T]) Replace(value T) Waiters {
	previous := p.current.Load()
	if previous != nil && previous.value == value {
		return Waiters{}
	}
	p.current.Store(&published[T]{value, make(chan struct{})})
	if previous == nil {
		return Waiters{}
	}
	return Waiters{previous.replaced}
}

func (p *Publication[T]) Get() (T, <-chan struct{}) {
	current := p.current.Load()
	return current.value, current.replaced
}
