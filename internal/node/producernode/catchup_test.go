package producernode

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEmbeddedGatewayDownloadsInStepWithItsSealer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pacer catchUpPacer
		measureWait := func(number uint64) time.Duration {
			startedAt := time.Now()
			pacer.waitForSealer(t.Context(), number)
			return time.Since(startedAt)
		}
		require.Zero(t, measureWait(9), "the sealer is not catching up")
		pacer.setSealerBlock(7)
		require.Zero(t, measureWait(7))
		time.AfterFunc(time.Millisecond, func() { pacer.setSealerBlock(8) })
		require.Equal(t, time.Millisecond, measureWait(8))
		require.Equal(t, maxSealerWait, measureWait(9), "the sealer makes no progress")
	})
}
