package gatewayloop

import (
	"context"
	"maps"
	"net"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/api/walletapi"
	"github.com/zamora-pay/zanzibar/internal/network/connlimit"
	"github.com/zamora-pay/zanzibar/internal/network/socket"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// maxRelayedSubscriptionCount is well below the 28,232 ephemeral ports that Linux has for one replica by default.
	maxRelayedSubscriptionCount = 16_384
	// WebSockets leave one in callLinkShareDivisor connections of a replica's cluster port free.
	callLinkShareDivisor = 8
)

// forwardToReplicas makes server, that of a light gateway, pass on the calls that need a ledger.
func (f *Loop) forwardToReplicas(server *jsonrpc.Server, backend *backend) {
	nodes := slices.SortedFunc(maps.Keys(f.Replicas), func(left, right wire.NodeID) int {
		return int(left.Index) - int(right.Index)
	})
	replicas := make([]jsonrpc.Replica, len(nodes))
	for index := range nodes {
		// Each gateway starts at another replica, which spreads the gateways that have few connections.
		node := nodes[(index+int(f.ID.Index))%len(nodes)]
		replicas[index] = jsonrpc.Replica{
			Name: node.String(),
			Dial: func(ctx context.Context, protocol string) (net.Conn, error) {
				return f.Credentials.DialReplica(ctx, node, f.Replicas[node], protocol)
			},
		}
	}
	walletapi.ForwardToReplicas(server, backend, backend, replicas)
}

// divideConnections divides the connectionCount of the API between the public port and the connections from light
// gateways to replicas. It lowers the limits so that subscriptions leave room for the links that carry calls.
func (f *Loop) divideConnections(connectionCount int) (_ jsonrpc.Limits, publicCount int) {
	limits, halfCount := f.RPCLimits, connectionCount/2
	switch {
	case f.IsLightGateway():
		limits.MaxSubscriptions = min(limits.MaxSubscriptions, halfCount, maxRelayedSubscriptionCount)
		return limits, connectionCount - limits.MaxSubscriptions
	case f.ID.Role == wire.RoleGateway && f.ClusterListen != "":
		limits.MaxConnections = min(limits.MaxConnections, halfCount-halfCount/callLinkShareDivisor)
		return limits, connectionCount - halfCount
	}
	return limits, connectionCount
}

// serveLightGateways serves the cluster port of a gateway, until the process ends.
func (f *Loop) serveLightGateways(server *jsonrpc.Server) error {
	listener, err := f.Listen("cluster_listen", f.ClusterListen)
	if err != nil {
		return ignoreDuringStop(f.Context, err)
	}
	connectionCount := connlimit.GetBudget().RPCCount
	_, publicCount := f.divideConnections(connectionCount)
	limited := socket.Listener{Listener: connlimit.NewListener(listener, connectionCount-publicCount, f.Logger)}
	config := f.Credentials.NewReplicaConfig(jsonrpc.ReplicaProtocols...)
	return server.ServeLightGateways(limited, config, f.Credentials.CloseWhenRevoked)
}
