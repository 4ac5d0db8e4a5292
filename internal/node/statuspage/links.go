package statuspage

import (
	"fmt"
	"slices"
	"strings"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// linkGroup is the state of one node's links to the running nodes of one role.
type linkGroup struct {
	role string
	// expectedCount counts those nodes, and lostNodes lists the ones among them with no working link in one direction or both.
	expectedCount int
	lostNodes     []*Node
}

func (g linkGroup) getLostShare() float64 {
	return float64(len(g.lostNodes)) / float64(g.expectedCount)
}

// getRole returns the role in the node's name.
func (n *Node) getRole() string {
	role, _, _ := strings.Cut(n.Name, "-")
	return role
}

// hasLinkReport reports whether the node runs and says which links it has. Only a gateway dials before it loads its state, which it downloads.
func (n *Node) hasLinkReport() bool {
	return n.Report != nil && n.Report.ConnectedNodes != nil && (n.State != stateStarting || n.getRole() == wire.RoleGateway.String()) && n.State != stateStalled
}

// findLinkGroup compares the reports of node and of each of remotes, which have one role. Links to a node
// that is down are not counted, because that node has its own diagnosis.
func findLinkGroup(node *Node, remotes []*Node) linkGroup {
	var group linkGroup
	for _, remote := range remotes {
		if remote == node || !remote.hasLinkReport() {
			continue
		}
		group.role = remote.getRole()
		group.expectedCount++
		if !slices.Contains(node.Report.ConnectedNodes, remote.Name) || !slices.Contains(remote.Report.ConnectedNodes, node.Name) {
			group.lostNodes = append(group.lostNodes, remote)
		}
	}
	return group
}

// diagnoseLinks adds each failed link to the diagnosis of the end that has lost the greater share of its links to
// the other end's role, or to both ends if the shares are equal. So a node that is cut off is named, and not every
// node that misses it. The evidence names the other ends.
func (c *Cluster) diagnoseLinks() {
	for _, role := range []struct {
		nodes       []*Node
		remoteRoles [][]*Node
	}{
		{c.Producers, [][]*Node{c.Producers, c.Gateways, c.Verifiers}},
		{c.Brokers, [][]*Node{c.Brokers, c.Gateways}},
		{c.Gateways, [][]*Node{c.Producers, c.Brokers, c.Verifiers}},
		{c.Verifiers, [][]*Node{c.Producers, c.Gateways}},
	} {
		for _, node := range role.nodes {
			if !node.hasLinkReport() {
				continue
			}
			for _, remotes := range role.remoteRoles {
				group := findLinkGroup(node, remotes)
				if slices.ContainsFunc(group.lostNodes, func(remote *Node) bool {
					return group.getLostShare() >= findLinkGroup(remote, role.nodes).getLostShare()
				}) {
					node.addLinkFailure(group)
				}
			}
		}
	}
}

// addLinkFailure keeps a critical state, which says what clients get, and replaces any other.
func (n *Node) addLinkFailure(group linkGroup) {
	severity, state, remotes := SeverityWarning, "link down", formatNames(group.lostNodes)
	if len(group.lostNodes) == group.expectedCount {
		severity, state = SeverityCritical, "cut off"
		if group.expectedCount > 2 {
			remotes = "any " + group.role
		}
	}
	if n.Severity != SeverityCritical {
		n.Severity, n.State = severity, state
	}
	n.Evidence = strings.TrimSpace(fmt.Sprintf("%s No link with %s.", n.Evidence, remotes))
}

func formatNames(nodes []*Node) string {
	names := make([]string, len(nodes))
	for index, node := range nodes {
		names[index] = node.Name
	}
	return strings.Join(names, ", ")
}
