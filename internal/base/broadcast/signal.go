// Package broadcast wakes all goroutines that wait for a change. Unlike sync.Cond, the wait can be part of a select.
package broadcast

import (
	"context"
	"sync"
)

// Signal is safe for concurrent use, and allocates nothing while nobody waits. The zero value is ready.
type Signal struct {
	mu      sync.Mutex
	changed chan struct{}
}

// GetChannel returns a channel that the next Notify closes. Call it before reading the watched state, or
// under the lock of that state.
func (s *Signal) GetChannel() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.changed == nil {
		s.changed = make(chan struct{})
	}
	return s.changed
}

// Notify closes the channels that GetChannel has returned.
func (s *Signal) Notify() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}

// WaitUntil returns once isMet returns true, or with the error of ctx.
func (s *Signal) WaitUntil(ctx context.Context, isMet func() bool) error {
	for {
		changed := s.GetChannel()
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
