package statuspage

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/node/monitoring"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// testNodes are the reports of 3 producers, 5 brokers and 4 gateways.
type testNodes map[wire.NodeID]*Node

func newHealthyNodes() testNodes {
	nodes := testNodes{}
	for role, count := range map[wire.Role]uint16{wire.RoleProducer: 3, wire.RoleBroker: 5, wire.RoleGateway: 4} {
		for index := range count {
			report := &monitoring.Report{Gateway: &monitoring.GatewayReport{IsPreconfirming: true, IsFinalFresh: true, IsProvisionalFresh: true}}
			switch role {
			case wire.RoleProducer:
				report.Producer = &monitoring.ProducerReport{Role: "follower", IsVoter: true}
			case wire.RoleBroker:
				report = &monitoring.Report{Broker: &monitoring.BrokerReport{}}
			}
			id := wire.NodeID{Role: role, Index: index}
			nodes[id] = &Node{Name: id.String(), Report: report}
		}
	}
	nodes[wire.Producer(1)].Report.Producer.Role = "leader"
	for id, node := range nodes {
		for remote := range nodes {
			isPeer := id.Role == remote.Role && id.Role != wire.RoleGateway && id != remote
			if isPeer || (id.Role == wire.RoleGateway) != (remote.Role == wire.RoleGateway) {
				node.Report.ConnectedNodes = append(node.Report.ConnectedNodes, remote.String())
			}
		}
	}
	return nodes
}

// cutOneWay makes the nodes whose names start with receiverPrefix miss those whose names start with senderPrefix.
func (n testNodes) cutOneWay(senderPrefix, receiverPrefix string) {
	for _, node := range n {
		if strings.HasPrefix(node.Name, receiverPrefix) {
			node.Report.ConnectedNodes = slices.DeleteFunc(node.Report.ConnectedNodes, func(name string) bool { return strings.HasPrefix(name, senderPrefix) })
		}
	}
}

func (n testNodes) buildCluster() *Cluster {
	genesis := chain.NewDefaultGenesis()
	genesis.ProducerKeys = make([]chain.PublicKey, membership.DefaultSize)
	genesis.BrokerKeys = make([]chain.PublicKey, 5)
	return buildCluster(genesis, n, time.Now())
}

func TestEveryFailedLinkIsShownWithBothEnds(t *testing.T) {
	require.Equal(t, SeverityOK, newHealthyNodes().buildCluster().Severity)
	for _, receiver := range newHealthyNodes() {
		for _, sender := range receiver.Report.ConnectedNodes {
			nodes := newHealthyNodes()
			nodes.cutOneWay(sender, receiver.Name)
			cluster := nodes.buildCluster()
			assert.Equal(t, SeverityWarning, cluster.Severity)
			for _, node := range cluster.ListNodes() {
				if node.Severity != SeverityOK {
					otherEnd := map[string]string{sender: receiver.Name, receiver.Name: sender}[node.Name]
					assert.Equal(t, Diagnosis{SeverityWarning, "link down", "No link with " + otherEnd + "."}, node.Diagnosis, node.Name)
				}
			}
		}
	}
}

func TestCutIsAttributedToTheIsolatedSide(t *testing.T) {
	for _, test := range []struct{ sender, receiver, expectedFinding string }{
		{"producer-0", "producer", "Cut off: producer-0"},
		{"producer", "producer-0", "Cut off: producer-0"},
		{"producer-2", "gateway", "Cut off: producer-2"},
		{"broker-3", "gateway", "Cut off: broker-3"},
		{"broker-3", "broker", "Cut off: broker-3"},
		{"gateway-1", "producer", "Cut off: gateway-1"},
		{"producer-0", "producer-1", "Link down: producer-0, producer-1"},
	} {
		nodes := newHealthyNodes()
		nodes.cutOneWay(test.sender, test.receiver)
		assert.Equal(t, []string{test.expectedFinding}, nodes.buildCluster().Findings, "%+v", test)
	}
}

func TestLinksToADeadNodeAreNotFindings(t *testing.T) {
	nodes := newHealthyNodes()
	nodes.cutOneWay("producer-0", "")
	nodes[wire.Producer(0)] = &Node{Name: "producer-0", fetchError: errors.New("connection refused")}
	assert.Equal(t, []string{"Unreachable: producer-0"}, nodes.buildCluster().Findings)
}

func TestSummarySaysWhatTheGatewaysServe(t *testing.T) {
	final := monitoring.GatewayReport{IsFinalFresh: true, IsProvisionalFresh: true}
	provisional := monitoring.GatewayReport{IsProvisionalFresh: true}
	var stale monitoring.GatewayReport
	for expectedSummary, views := range map[string]map[string]monitoring.GatewayReport{
		"Preconfirmations are paused; blocks are on schedule":                                                          {"gateway": final},
		"Payments are refused by 1 of 4 gateways; blocks are on schedule":                                              {"gateway-2": stale},
		"No gateway accepts payments, only producers do; blocks are on schedule":                                       {"gateway": stale},
		"Payments are refused by every gateway: they reach only a producer without a quorum":                           {"gateway": provisional},
		"Payments are refused: no node has a proof from a leader":                                                      {"gateway": stale, "producer": stale},
		"Payments are refused, except at /provisional. Blocks are provisional: no node reaches a leader with a quorum": {"gateway": provisional, "producer": provisional},
		"Blocks are provisional: no node reaches a leader with a quorum, and no gateway accepts payments":              {"gateway": stale, "producer": provisional},
	} {
		nodes := newHealthyNodes()
		for prefix, view := range views {
			for _, node := range nodes {
				if strings.HasPrefix(node.Name, prefix) {
					*node.Report.Gateway = view
				}
			}
		}
		assert.Equal(t, expectedSummary, nodes.buildCluster().Summary)
	}
}

func TestLeaderWithAQuorumOutranksASoloProducerOfALaterEpoch(t *testing.T) {
	nodes := newHealthyNodes()
	solo := nodes[wire.Producer(0)].Report
	solo.Producer.Role, solo.Producer.Epoch, solo.Gateway = "solo", 99, &monitoring.GatewayReport{IsProvisionalFresh: true}
	assert.Equal(t, "producer-1", nodes.buildCluster().Leader)
}
