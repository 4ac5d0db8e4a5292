package provision

import (
	"fmt"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/tools/placement"
)

func (t *Topology) validateSites() error {
	nodes := t.ListNodes()
	if !slices.ContainsFunc(nodes, func(node wire.NodeID) bool { return t.GetMachine(node).Site != "" }) {
		return nil
	}
	for _, node := range nodes {
		if site := t.GetMachine(node).Site; !hostNamePattern.MatchString(site) {
			return fmt.Errorf("%s: field site is %q, expected letters, digits and ._- on every node or on none",
				node, site)
		}
	}
	return nil
}

// DescribePlacement returns sentences on the failures that the cluster survives.
func (t *Topology) DescribePlacement() []string {
	var nodes []placement.Node
	for _, id := range t.ListNodes() {
		machine := t.GetMachine(id)
		nodes = append(nodes, placement.Node{
			Role: id.Role, Site: machine.Site, Host: machine.Host, IsLight: machine.IsLight,
		})
	}
	return placement.Describe(nodes)
}
