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

// The reasons for which an upgrade is refused.
var (
	ErrNotReady            = errors.New("a rolling upgrade needs a majority of the producers to be ready")
	ErrNoReport            = errors.New("an upgrade needs the metrics port of every running node")
	ErrNoCommonVersion     = errors.New("old and new nodes would not connect, so this upgrade needs a full stop")
	ErrUnsupportedProtocol = errors.New("this program does not support the chain's protocol version")
)

// CheckRollingUpgrade returns nil if this program can replace the nodes of cluster one at a time. The caller must first
// replace those that are not ready, because the versions of a node that is down are unknown.
func CheckRollingUpgrade(genesis *chain.Genesis, cluster Status) error {
	if err := cluster.checkProtocolVersion(); err != nil {
		return err
	}
	own := monitoring.GetLinkVersions()
	for _, node := range cluster.Nodes {
		if node.Health != "" && !own.IsCompatibleWith(node.linkVersions) {
			return fmt.Errorf("%w: %s has %s, and this program %s",
				ErrNoCommonVersion, node.Name, node.linkVersions, own)
		}
	}
	// The caller would take a node without a report for down, and restart all such nodes at once.
	if err := cluster.checkReports(); err != nil {
		return err
	}
	var ready membership.Set
	for _, node := range cluster.Nodes {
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

// CheckFullStopUpgrade returns nil unless this program may lack a protocol version that a running node has recorded.
// It needs no ready node, so that a failed upgrade can be repeated or reverted.
func CheckFullStopUpgrade(cluster Status) error {
	if err := cluster.checkProtocolVersion(); err != nil {
		return err
	}
	return cluster.checkReports()
}

// HasChainReport reports whether a producer or a gateway has answered, without which the protocol version is unknown.
func (s Status) HasChainReport() bool {
	return slices.ContainsFunc(s.Nodes, func(node NodeStatus) bool { return node.Health != "" && node.Chain != nil })
}

// checkProtocolVersion fails if a node has recorded a protocol version, active or pending, that this program lacks.
func (s Status) checkProtocolVersion() error {
	for _, node := range s.Nodes {
		if node.requiredVersion > chain.MaxProtocolVersion {
			return fmt.Errorf("%w: %s has recorded version %d, expected at most %d",
				ErrUnsupportedProtocol, node.Name, node.requiredVersion, chain.MaxProtocolVersion)
		}
	}
	return nil
}

// checkReports fails if a node runs, as its API or its peers show, but its metrics port does not answer.
func (s Status) checkReports() error {
	for _, node := range s.Nodes {
		if node.Health == "" && (node.State != StateDown || s.hasLinkTo(node.Name)) {
			return fmt.Errorf("%w: that of %s does not answer", ErrNoReport, node.Name)
		}
	}
	return nil
}

// hasLinkTo reports whether some node is connected to the node with that name.
func (s Status) hasLinkTo(name string) bool {
	return slices.ContainsFunc(s.Nodes, func(node NodeStatus) bool { return slices.Contains(node.connectedNodes, name) })
}
