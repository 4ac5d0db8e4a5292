package blockpipeline

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

func TestPipelineKeepsOrderWithinItsWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockCount, windowBlockCount = 10, 4
		blocks := make([]chain.Block, blockCount)
		var loadCount atomic.Int64
		pipeline := Start(t.Context(), func(_ context.Context, emit EmitFunc) error {
			for index := range blocks {
				err := emit(WindowBytes/windowBlockCount, func() (*chain.Block, error) {
					loadCount.Add(1)
					time.Sleep(time.Duration(blockCount - index)) // On the virtual clock, later loads end first.
					return &blocks[index], nil
				})
				if err != nil {
					return err
				}
			}
			return io.ErrUnexpectedEOF
		})
		defer pipeline.Close()
		for index := range blocks {
			synctest.Wait()
			require.EqualValues(t, min(blockCount, index+windowBlockCount), loadCount.Load())
			block, err := pipeline.TakeBlock()
			require.NoError(t, err)
			require.Same(t, &blocks[index], block)
		}
		_, err := pipeline.TakeBlock()
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	})
}
