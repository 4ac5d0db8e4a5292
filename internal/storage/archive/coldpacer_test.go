package archive

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
)

func readPacedBlock(t *testing.T, pacer *blockReadPacer, byteCount int) error {
	recordSize, err := pacer.waitForTurn(t.Context())
	if err == nil {
		time.Sleep(10 * time.Millisecond)
		recordSize(byteCount)
	}
	return err
}

func TestPacerBoundsTheBytesOfManyReaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const loadDuration = time.Minute
		var pacer blockReadPacer
		var totalBytes atomic.Int64
		var readers sync.WaitGroup
		end := time.Now().Add(loadDuration)
		for index := range maxColdReads {
			byteCount := (1 + index%8) << 20
			readers.Go(func() {
				for time.Now().Before(end) {
					if err := readPacedBlock(t, &pacer, byteCount); err == nil {
						totalBytes.Add(int64(byteCount))
					} else {
						assert.ErrorIs(t, err, chainview.ErrUnavailable)
						time.Sleep(50 * time.Millisecond)
					}
				}
			})
		}
		readers.Wait()
		require.InEpsilon(t, coldBlockBytesPerSecond, float64(totalBytes.Load())/loadDuration.Seconds(), 0.05)
	})
}

func TestPacerRefusesNoPageOfASingleReader(t *testing.T) {
	for _, byteCount := range []int{1 << 10, 400 << 10, 7 << 20, 20 << 20, 256 << 20} {
		synctest.Test(t, func(t *testing.T) {
			var pacer blockReadPacer
			require.NoError(t, readPacedBlock(t, &pacer, byteCount))
			for range 10 {
				var reads sync.WaitGroup
				for range pacer.countBlocksPerAnswer() {
					reads.Go(func() { assert.NoError(t, readPacedBlock(t, &pacer, byteCount), "%d bytes", byteCount) })
				}
				reads.Wait()
			}
		})
	}
}

func TestLookupsOfExpiredBlocksArePaced(t *testing.T) {
	t.Parallel()
	final, bucket := archivetest.NewChain(t, 30), newFaultyBucket(t)
	producer := startWithExpiredBlocks(t, final, bucket.newOptions(final, 5)).waitUntilOffloaded()
	lookups, pacer := producer.GetColdLookups(), &producer.cold.cache.pacer
	setBacklog := func(backlog time.Duration) {
		pacer.mu.Lock()
		defer pacer.mu.Unlock()
		pacer.mu.nextReadAt = time.Now().Add(backlog)
	}
	_, err := lookups.ReadSeal(3)
	require.NoError(t, err)
	require.Positive(t, pacer.mu.blockDuration)

	setBacklog(time.Hour)
	_, err = lookups.ReadSeal(4)
	require.ErrorIs(t, err, chainview.ErrUnavailable)
	for _, cachedOrLocal := range []uint64{3, 25} {
		_, err = lookups.ReadSeal(cachedOrLocal)
		require.NoError(t, err)
	}
	setBacklog(0)
	producer.checkAllReaders()
}
