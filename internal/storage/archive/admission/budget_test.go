package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBudgetBoundsWorkAndRefusesTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const workDuration = 300 * time.Microsecond
		lookupLimits := Limits{MaxConcurrent: 2, MaxQueued: 512, QueueTimeout: 200 * time.Millisecond, DutyCycle: 0.25}
		lookups := NewBudget(lookupLimits)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var servedCount, refusedCount atomic.Int64
		var group sync.WaitGroup
		for range 2 * lookupLimits.MaxQueued {
			group.Go(func() {
				for ctx.Err() == nil {
					release, err := lookups.Acquire(ctx)
					if err != nil {
						refusedCount.Add(1)
						time.Sleep(50 * time.Millisecond)
						continue
					}
					time.Sleep(workDuration)
					servedCount.Add(1)
					release(workDuration)
				}
			})
		}
		group.Wait()
		require.InEpsilon(t, 0.5, (time.Duration(servedCount.Load()) * workDuration).Seconds(), 0.02)
		require.Positive(t, refusedCount.Load())
	})
}
