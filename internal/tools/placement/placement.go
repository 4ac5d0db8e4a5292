// Package placement says which failures a cluster survives, given the sites and the hosts of its nodes.
package placement

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// Node is where one node runs. Site is empty if the topology names no sites.
type Node struct {
	Role       wire.Role
	Site, Host string
	// IsLight is set for a gateway without a ledger.
	IsLight bool
	// IsDown is set for a node that has failed already.
	IsDown bool
}

// outcome is what clients get from the nodes that remain.
type outcome string

const (
	outcomePreconfirming outcome = "preconfirmations continue"
	outcomeFinalOnly     outcome = "payments continue without preconfirmations, because the brokers have no majority"
	outcomeNoReplica     outcome = "gateways fail /readyz and refuse reads, because only light ones remain"
	outcomeNoGateway     outcome = "only producers take payments, without preconfirmations, because no gateway remains"
	outcomeProvisional   outcome = "payments stop and blocks are provisional, because the producers have no majority"
	outcomeStopped       outcome = "the chain stops, because no producer remains"
)

// census counts the nodes of each role.
type census struct {
	total, remaining    map[wire.Role]int
	remainingLightCount int
}

func countNodes(nodes []Node, isLost func(Node) bool) census {
	c := census{total: map[wire.Role]int{}, remaining: map[wire.Role]int{}}
	for _, node := range nodes {
		c.total[node.Role]++
		if !node.IsDown && !isLost(node) {
			c.remaining[node.Role]++
			if node.IsLight {
				c.remainingLightCount++
			}
		}
	}
	return c
}

// getSpareCount returns the number of remaining nodes of role beyond a majority. It is negative without a majority.
func (c census) getSpareCount(role wire.Role) int { return c.remaining[role] - (c.total[role]/2 + 1) }

func (c census) getOutcome() outcome {
	switch {
	case c.remaining[wire.RoleProducer] == 0:
		return outcomeStopped
	case c.getSpareCount(wire.RoleProducer) < 0:
		return outcomeProvisional
	case c.remaining[wire.RoleGateway] == 0:
		return outcomeNoGateway
	case c.remaining[wire.RoleGateway] == c.remainingLightCount:
		return outcomeNoReplica
	case c.getSpareCount(wire.RoleBroker) < 0:
		return outcomeFinalOnly
	default:
		return outcomePreconfirming
	}
}

// Describe returns one sentence on how many of nodes may fail, and one for each site. It adds one for each host of
// several nodes whose loss interrupts preconfirmations. It returns nil if those are interrupted already.
func Describe(nodes []Node) []string {
	current := countNodes(nodes, func(Node) bool { return false })
	if current.getOutcome() != outcomePreconfirming {
		return nil
	}
	var spares []string
	for _, role := range []wire.Role{wire.RoleProducer, wire.RoleBroker} {
		spares = append(spares, fmt.Sprintf("%d of %d working %ss",
			current.getSpareCount(role), current.remaining[role], role))
	}
	lines := []string{fmt.Sprintf("Preconfirmations survive the loss of %s.", strings.Join(spares, " and "))}
	siteSizes, hostSizes := map[string]int{}, map[string]int{}
	for _, node := range nodes {
		siteSizes[node.Site]++
		hostSizes[node.Host]++
	}
	delete(siteSizes, "")
	for _, site := range slices.Sorted(maps.Keys(siteSizes)) {
		after := countNodes(nodes, func(node Node) bool { return node.Site == site }).getOutcome()
		lines = append(lines, fmt.Sprintf("If site %s is lost, %s.", site, after))
	}
	for _, host := range slices.Sorted(maps.Keys(hostSizes)) {
		after := countNodes(nodes, func(node Node) bool { return node.Host == host }).getOutcome()
		if hostSizes[host] > 1 && len(hostSizes) > 1 && after != outcomePreconfirming {
			lines = append(lines, fmt.Sprintf("If host %s is lost, %s.", host, after))
		}
	}
	return lines
}
