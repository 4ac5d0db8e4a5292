package devnet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/wire"
)

func TestNodesGetSeparateCPUsOnlyIfThereAreEnough(t *testing.T) {
	nodes := []wire.NodeID{wire.Producer(0), wire.Broker(0), wire.Broker(1)}
	cpus := []int{0, 2, 4, 6, 8, 10, 12, 14}
	require.Equal(t, map[wire.NodeID][]int{nodes[0]: {8, 10, 12}, nodes[1]: {6}, nodes[2]: {4}}, assignCPUs(nodes, cpus))
	require.Nil(t, assignCPUs(nodes, cpus[1:]))
	require.Nil(t, assignCPUs(nodes, nil))
}
