package gatewayloop

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/node/shell"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

func TestSubscriptionsLeaveRoomForTheLinksOfCalls(t *testing.T) {
	const linuxEphemeralPortCount = 28_232
	for _, connectionCount := range []int{656, 14_000, 253_000} {
		node := &config.Node{ID: wire.Gateway(0), RPCLimits: jsonrpc.DefaultLimits()}
		loop := &Loop{Process: &shell.Process{Node: node}}
		limits, publicCount := loop.divideConnections(connectionCount)
		require.Equal(t, node.RPCLimits, limits)
		require.Equal(t, connectionCount, publicCount)

		node.ClusterListen = "127.0.0.1:1"
		limits, publicCount = loop.divideConnections(connectionCount)
		require.Less(t, publicCount+limits.MaxConnections, connectionCount)

		node.ClusterListen = ""
		node.Replicas = map[wire.NodeID]string{wire.Gateway(1): "127.0.0.1:1"}
		limits, publicCount = loop.divideConnections(connectionCount)
		require.LessOrEqual(t, publicCount+limits.MaxSubscriptions, connectionCount)
		require.Less(t, limits.MaxSubscriptions, linuxEphemeralPortCount)
	}
}
