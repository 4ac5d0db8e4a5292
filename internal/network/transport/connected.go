package transport

import "github.com/zamora-pay/zanzibar/internal/protocol/wire"

// ListConnectedNodes returns the nodes whose links all show recent progress, in no particular order.
// Two nodes of one role share the peer lane, a pair with a verifier the client lane, and any other pair the log and client lanes.
func (m *Mesh) ListConnectedNodes() []wire.NodeID {
	var nodes []wire.NodeID
	for remote, link := range *m.links.Load() {
		hasBothLanes := remote.Lane == wire.LaneLog && m.IsConnected(wire.Address{Node: remote.Node, Lane: wire.LaneClient})
		hasVerifier := remote.Node.Role == wire.RoleVerifier || m.options.Credentials.node.Role == wire.RoleVerifier
		if link.isAlive() && (remote.Lane == wire.LanePeer || hasVerifier || hasBothLanes) {
			nodes = append(nodes, remote.Node)
		}
	}
	return nodes
}
