package clusterstatus

import (
	"errors"
	"fmt"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/node/monitoring"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// The reasons for which CheckRollingUpgrade refuses.
var (
	ErrNotReady            = errors.New("a rolling upgrade needs a majority of the producers to be ready")
	ErrNoReport            = errors.New("a rolling upgrade needs the metrics port of every running node")
	ErrNoCommonVersion     = errors.New("old and new nodes would not connect, so this upgrade needs a full stop")
	ErrUnsupportedProtocol = errors.New("this program does not support the chain's protocol version")
)

// CheckRollingUpgrade returns nil if this program can replace the nodes of cluster one at a time. The caller must first
// replace those that are not ready, because the versions of a node that is down are unknown.
func CheckRollingUpgrade(genesis *chain.Genesis, cluster Status) error {
	for _, node := range cluster.Nodes {
		if node.requiredVersion > chain.MaxProtocolVersion {
			return fmt.Errorf("%w: %s has recorded version %d, expected at most %d",
				ErrUnsupportedProtocol, node.Name, node.requiredVersion, chain.MaxProtocolVersion)
		}
	}
	own := monitoring.GetLinkVersions()
	for _, node := range cluster.Nodes {
		if node.Health != "" && !own.IsCompatibleWith(node.linkVersions) {
			return fmt.Errorf("%w: %s has %s, and this program %s",
				ErrNoCommonVersion, node.Name, node.linkVersions, own)
		}
	}
	var ready membership.Set
	for _, node := range cluster.Nodes {
		// The caller would take such nodes for down, and restart all of them at once.
		if node.Health == "" && (node.State != StateDown || cluster.hasLinkTo(node.Name)) {
			return fmt.Errorf("%w: that of %s does not answer", ErrNoReport, node.Name)
		}
		id, err := wire.ParseNodeID(node.Name)
		if err != nil {
			return err
		}
		if id.Role == wire.RoleProducer && node.State == StateReady {
			ready = ready.With(uint8(id.Index))
		}
	}
	if !genesis.Members().HasQuorum(ready) {
		return fmt.Errorf("%w: %d of %d are", ErrNotReady, ready.Len(), genesis.Members().Size())
	}
	return nil
}

// hasLinkTo reports whether some node is connected to the node with that name.
func (s Status) hasLinkTo(name string) bool {
	return slices.ContainsFunc(s.Nodes, func(node NodeStatus) bool { return slices.Contains(node.connectedNodes, name) })
}
