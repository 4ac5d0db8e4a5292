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

func (p *Publication[T]) Publish(value T) {
	if previous := p.current.Load(); previous == nil || previous.value != value {
		p.current.Store(&published[T]{value, make(chan struct{})})
		if previous != nil {
			close(previous.replaced)
		}
	}
}

func (p *Publication[T]) Get() (T, <-chan struct{}) {
	current := p.current.Load()
	return current.value, current.replaced
}
