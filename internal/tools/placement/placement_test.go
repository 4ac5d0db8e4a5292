package placement

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// buildNodes takes the site of each node of a role as one letter. Every node has its own host.
func buildNodes(producerSites, brokerSites, gatewaySites string) (nodes []Node) {
	roles := []wire.Role{wire.RoleProducer, wire.RoleBroker, wire.RoleGateway}
	for index, sites := range []string{producerSites, brokerSites, gatewaySites} {
		for _, site := range sites {
			nodes = append(nodes, Node{Role: roles[index], Site: string(site), Host: fmt.Sprint("host", len(nodes))})
		}
	}
	return nodes
}

func formatSiteLine(site string, after outcome) string {
	return fmt.Sprintf("If site %s is lost, %s.", site, after)
}

func TestEachSiteGetsItsOutcome(t *testing.T) {
	assert.Equal(t, []string{
		"Preconfirmations survive the loss of 2 of 5 working producers and 2 of 5 working brokers.",
		formatSiteLine("a", outcomePreconfirming), formatSiteLine("b", outcomePreconfirming),
		formatSiteLine("c", outcomePreconfirming),
	}, Describe(buildNodes("aabbc", "abbcc", "abc")))
	assert.Equal(t, []string{
		"Preconfirmations survive the loss of 1 of 3 working producers and 1 of 4 working brokers.",
		formatSiteLine("a", outcomeProvisional), formatSiteLine("b", outcomeFinalOnly),
		formatSiteLine("c", outcomeNoGateway),
	}, Describe(buildNodes("aab", "abbc", "cc")))
	assert.Equal(t, formatSiteLine("a", outcomeStopped), Describe(buildNodes("aaa", "b", "b"))[1])
}

func TestNodesThatAreDownReduceTheMargin(t *testing.T) {
	nodes := buildNodes("aabbc", "abbcc", "abc")
	nodes[0].IsDown = true
	assert.Equal(t, []string{
		"Preconfirmations survive the loss of 1 of 4 working producers and 2 of 5 working brokers.",
		formatSiteLine("a", outcomePreconfirming), formatSiteLine("b", outcomeProvisional),
		formatSiteLine("c", outcomePreconfirming),
	}, Describe(nodes))
	nodes[1].IsDown = true
	nodes[2].IsDown = true
	assert.Empty(t, Describe(nodes))
}

func TestSharedHostIsAFailureDomain(t *testing.T) {
	nodes := buildNodes("aaa", "aaa", "aa")
	for index := range nodes {
		nodes[index].Site = ""
	}
	nodes[3].Host = nodes[0].Host
	assert.Len(t, Describe(nodes), 1)
	nodes[1].Host = nodes[0].Host
	assert.Equal(t, fmt.Sprintf("If host host0 is lost, %s.", outcomeProvisional), Describe(nodes)[1])
}
