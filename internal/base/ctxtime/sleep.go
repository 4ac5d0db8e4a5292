// Package ctxtime waits for a time that a context can cut short.
package ctxtime

import (
	"context"
	"time"
)

// Sleep waits for duration or until ctx ends. It returns the cause of ctx if that has ended, even if duration has passed too.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}
