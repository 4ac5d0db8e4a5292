package broadcast

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestNotifyWakesEveryWaiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var signal Signal
		var value atomic.Int64
		ctx, cancel := context.WithCancel(t.Context())
		results := make(chan error, 3)
		for _, expected := range []int64{2, 2, 3} {
			go func() { results <- signal.WaitUntil(ctx, func() bool { return value.Load() == expected }) }()
		}
		for range 2 {
			synctest.Wait()
			require.Empty(t, results)
			value.Add(1)
			signal.Notify()
		}
		require.NoError(t, <-results)
		require.NoError(t, <-results)
		cancel()
		require.ErrorIs(t, <-results, context.Canceled)
	})
}
