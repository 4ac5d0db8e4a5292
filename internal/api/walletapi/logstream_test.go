package walletapi

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// overlapMeter counts the reads of blocks that begin during another.
type overlapMeter struct {
	*testNode
	runningCount, overlapCount atomic.Int32
}

func (m *overlapMeter) GetFinalBlock(ctx context.Context, number uint64) (*chain.Block, error) {
	m.overlapCount.Add(m.runningCount.Add(1) - 1)
	defer m.runningCount.Add(-1)
	time.Sleep(time.Millisecond)
	return m.testNode.GetFinalBlock(ctx, number)
}

// Thousands that became runnable with each block would fill the run queues, which a payment shares.
func TestLogsSubscriptionsOfAConnectionReadOneBlockAtATime(t *testing.T) {
	const subscriptionCount = 50
	meter := &overlapMeter{testNode: newTestNode(t)}
	meter.serve(meter)
	logs := make(chan types.Log, subscriptionCount)
	for range subscriptionCount {
		_, err := meter.getEthereumClient().SubscribeFilterLogs(t.Context(), ethereum.FilterQuery{}, logs)
		require.NoError(t, err)
	}
	meter.addEvents(firstEmitter, 1)
	meter.branch.SealUntil(10)
	meter.publish()
	for range subscriptionCount {
		<-logs
	}
	require.EqualValues(t, subscriptionCount, meter.blockReads.Load(), "the block has left the view")
	require.Zero(t, meter.overlapCount.Load())
}
