package transport

import "github.com/zamora-pay/zanzibar/internal/wire"

// ListConnectedNodes returns the nodes whose links all show recent progress, in no particular order.
// Two nodes of one role share the peer lane, and any other pair shares the log and client lanes.
func (m *Mesh) ListConnectedNodes() []wire.NodeID {
	var nodes []wire.NodeID
	for remote, link := range *m.links.Load() {
		hasBothLanes := remote.Lane == wire.LaneLog && m.IsConnected(wire.Address{Node: remote.Node, Lane: wire.LaneClient})
		if link.isAlive() && (remote.Lane == wire.LanePeer || hasBothLanes) {
			nodes = append(nodes, remote.Node)
		}
	}
	return nodes
}
