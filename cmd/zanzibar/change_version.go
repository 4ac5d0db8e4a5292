package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/tools/clusterstatus"
	"github.com/zamora-pay/zanzibar/internal/tools/endpoints"
)

// checkNodeSupport returns an error if change activates a protocol version, and some node of the cluster directory does
// not report support for it. The leader checks only the producers.
func (f *changeFlags) checkNodeSupport(ctx context.Context, genesis *chain.Genesis, change *chain.ConfigChange) error {
	version := change.GetRequiredVersion()
	if version == chain.ProtocolVersion1 {
		return nil
	}
	nodes, err := endpoints.Load(f.target.directory)
	if err != nil {
		return fmt.Errorf("activating protocol version %d needs --dir, to ask every node: %w", version, err)
	}
	var problems []error
	for _, node := range clusterstatus.Collect(ctx, genesis, nodes).Nodes {
		switch {
		case node.MaxProtocolVersion == 0:
			problems = append(problems, fmt.Errorf("%s reports no protocol version on its metrics port", node.Name))
		case node.MaxProtocolVersion < version:
			problems = append(problems, fmt.Errorf("%s supports versions up to %d", node.Name, node.MaxProtocolVersion))
		}
	}
	if len(problems) > 0 {
		return fmt.Errorf("protocol version %d needs the support of every node; start or upgrade these:\n%w",
			version, errors.Join(problems...))
	}
	return nil
}
