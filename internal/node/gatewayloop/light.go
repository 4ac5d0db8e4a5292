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

// forwardToReplicas makes server, that of a light gateway, pass on the calls that need a ledger.
func (f *Loop) forwardToReplicas(server *jsonrpc.Server) {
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
	server.ForwardMethods(replicas, walletapi.LightMethods...)
}

// getClusterPortCapacity returns the part of the API's connections that a gateway keeps for light gateways.
func (f *Loop) getClusterPortCapacity() int {
	if f.ID.Role != wire.RoleGateway || f.ClusterListen == "" {
		return 0
	}
	return connlimit.GetBudget().RPCCount / 2
}

// serveLightGateways serves the cluster port of a gateway, until the process ends.
func (f *Loop) serveLightGateways(server *jsonrpc.Server) error {
	listener, err := f.Listen("cluster_listen", f.ClusterListen)
	if err != nil {
		return ignoreDuringStop(f.Context, err)
	}
	limited := socket.Listener{Listener: connlimit.NewListener(listener, f.getClusterPortCapacity(), f.Logger)}
	return server.ServeLightGateways(limited, f.Credentials.NewReplicaConfig(jsonrpc.ReplicaProtocols...))
}
