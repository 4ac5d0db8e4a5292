package archive

import (
	"context"
	"sync"
)

// signal wakes all goroutines that wait for a change. The zero value is ready.
type signal struct {
	mu      sync.Mutex
	changed chan struct{}
}

// getChannel returns a channel that the next notify closes. Call it before reading the watched state.
func (s *signal) getChannel() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.changed == nil {
		s.changed = make(chan struct{})
	}
	return s.changed
}

func (s *signal) notify() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}

// waitUntil returns once isMet returns true, or with the error of ctx.
func (s *signal) waitUntil(ctx context.Context, isMet func() bool) error {
	for {
		changed := s.getChannel()
		if isMet() {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
