package faultproxy

import "github.com/zamora-pay/zanzibar/internal/protocol/wire"

// EndCut ends a cut and, unlike Heal, leaves the other faults in force.
func (n *Network) EndCut(first, second wire.NodeID) {
	n.updateMu.Lock()
	defer n.updateMu.Unlock()
	n.updateBothWays([]wire.NodeID{first}, []wire.NodeID{second}, func(c *conditions) { c.isCut = false })
}
