package clusterstatus

import (
	"errors"
	"fmt"

	"github.com/zamora-pay/zanzibar/internal/node/monitoring"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// The reasons for which CheckRollingUpgrade refuses.
var (
	ErrNotReady            = errors.New("a rolling upgrade needs every node to be ready")
	ErrNoCommonVersion     = errors.New("old and new nodes would not connect, so this upgrade needs a full stop")
	ErrUnsupportedProtocol = errors.New("this program does not support the chain's protocol version")
)

// CheckRollingUpgrade returns nil if this program can replace the nodes of cluster one at a time.
func CheckRollingUpgrade(cluster Status) error {
	own := monitoring.GetLinkVersions()
	for _, node := range cluster.Nodes {
		if node.Chain != nil && node.Chain.ProtocolVersion > chain.MaxProtocolVersion {
			return fmt.Errorf("%w: %s has version %d, expected at most %d",
				ErrUnsupportedProtocol, node.Name, node.Chain.ProtocolVersion, chain.MaxProtocolVersion)
		}
	}
	for _, node := range cluster.Nodes {
		if node.Health != "" && !own.IsCompatibleWith(node.linkVersions) {
			return fmt.Errorf("%w: %s has %s, and this program %s",
				ErrNoCommonVersion, node.Name, node.linkVersions, own)
		}
	}
	for _, node := range cluster.Nodes {
		if node.Health == "" {
			return fmt.Errorf("%w: the metrics port of %s does not answer", ErrNotReady, node.Name)
		} else if node.State != StateReady {
			return fmt.Errorf("%w: %s: %s", ErrNotReady, node.Name, node.Detail)
		}
	}
	return nil
}
