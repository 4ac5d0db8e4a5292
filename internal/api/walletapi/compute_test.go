package walletapi

import (
	"context"
	"encoding/json"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// slowViewNode counts the calls that are in GetView at once, which eth_feeHistory calls after its wait.
type slowViewNode struct {
	*testNode
	waiting                  sync.WaitGroup
	activeCount, excessCount atomic.Int64
}

func (n *slowViewNode) WaitForView(ctx context.Context, consistency chainview.Consistency) (*chainview.View, error) {
	n.waiting.Done()
	n.waiting.Wait()
	return n.testNode.WaitForView(ctx, consistency)
}

func (n *slowViewNode) GetView() (*chainview.View, <-chan struct{}) {
	if n.activeCount.Add(1) > int64(runtime.GOMAXPROCS(0)) {
		n.excessCount.Add(1)
	}
	defer n.activeCount.Add(-1)
	time.Sleep(time.Millisecond)
	return n.testNode.GetView()
}

func TestFeeHistoryCallsThatWaitedTogetherDoNotRunTogether(t *testing.T) {
	batch := make([]rpc.BatchElem, 300)
	node := &slowViewNode{testNode: newTestNode(t)}
	node.waiting.Add(len(batch))
	node.serve(node)
	for index := range batch {
		batch[index] = rpc.BatchElem{Method: "eth_feeHistory", Args: []any{1, "latest"}, Result: new(json.RawMessage)}
	}
	require.NoError(t, node.defaultClient.BatchCall(batch))
	for _, element := range batch {
		require.NoError(t, element.Error)
	}
	require.Zero(t, node.excessCount.Load())
}

func TestFeeHistoryHasARewardPerBlockAndPercentile(t *testing.T) {
	node := startTestNode(t)
	node.branch.Seal()
	node.branch.Seal()
	node.publish()
	require.JSONEq(t, `[["0x0","0x0","0x0"],["0x0","0x0","0x0"]]`, node.call("eth_feeHistory", 2, "latest", []int{1, 2, 3}).Get("reward").Raw)
	require.NotContains(t, node.call("eth_feeHistory", 0, "latest", []int{1}).Raw, "reward")
}
