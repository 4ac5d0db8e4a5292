package clusterstatus_test

import (
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/zamora-pay/zanzibar/internal/node/monitoring"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/tools/clusterstatus"
	"github.com/zamora-pay/zanzibar/internal/tools/endpoints"
)

// checkUpgrade returns the verdict on a rolling upgrade of the cluster of collectCluster.
func checkUpgrade(t *testing.T, downCount int, edit func(*monitoring.Report)) error {
	return clusterstatus.CheckRollingUpgrade(collectCluster(t, downCount, edit))
}

// collectCluster returns the status of five producers and one gateway, of which the first downCount do not answer.
func collectCluster(t *testing.T, downCount int, edit func(*monitoring.Report)) (*chain.Genesis, clusterstatus.Status) {
	genesis := chain.NewDefaultGenesis()
	genesis.ProducerKeys = make([]chain.PublicKey, membership.LargeSize)
	genesis.BrokerKeys = make([]chain.PublicKey, 1)
	names := []string{"producer-0", "producer-1", "producer-2", "producer-3", "producer-4", "gateway-0"}
	var nodes []endpoints.Node
	for _, name := range names[:downCount] {
		stopped := httptest.NewServer(nil)
		stopped.Close()
		nodes = append(nodes, endpoints.Node{Name: name, MetricsURL: stopped.URL + "/metrics"})
	}
	for _, name := range names[downCount:] {
		report := monitoring.Report{
			Name: name, LinkVersions: monitoring.GetLinkVersions(),
			Gateway: &monitoring.GatewayReport{
				ProtocolVersion: chain.MaxProtocolVersion, RequiredProtocolVersion: chain.MaxProtocolVersion,
			},
		}
		edit(&report)
		nodes = append(nodes, newReportingNode(t, report))
	}
	return genesis, clusterstatus.Collect(t.Context(), genesis, nodes)
}

func TestRollingUpgradeNeedsCommonVersionsOnEveryNode(t *testing.T) {
	for name, test := range map[string]struct {
		edit     func(*monitoring.Report)
		expected error
	}{
		"the same release": {func(*monitoring.Report) {}, nil},
		"a later release that speaks this one's messages": {
			func(r *monitoring.Report) { r.LinkVersions.MaxMessages++ }, nil,
		},
		"a release without link versions": {
			func(r *monitoring.Report) { r.LinkVersions = monitoring.LinkVersions{} }, clusterstatus.ErrNoCommonVersion,
		},
		"only later messages": {func(r *monitoring.Report) {
			r.LinkVersions.MaxMessages++
			r.LinkVersions.MinMessages = r.LinkVersions.MaxMessages
		}, clusterstatus.ErrNoCommonVersion},
		"another archive protocol": {
			func(r *monitoring.Report) { r.LinkVersions.Archive += "0" }, clusterstatus.ErrNoCommonVersion,
		},
		"an activated later protocol": {
			func(r *monitoring.Report) { r.Gateway.ProtocolVersion++ }, clusterstatus.ErrUnsupportedProtocol,
		},
		"a pending activation of a later protocol": {
			func(r *monitoring.Report) { r.Gateway.RequiredProtocolVersion++ }, clusterstatus.ErrUnsupportedProtocol,
		},
	} {
		assert.ErrorIs(t, checkUpgrade(t, 0, func(report *monitoring.Report) {
			if report.Name == "gateway-0" {
				test.edit(report)
			}
		}), test.expected, name)
	}
}

// A failed upgrade leaves a node that is not ready, which must not prevent a repetition or the way back.
func TestRollingUpgradeNeedsOnlyAQuorumOfReadyProducers(t *testing.T) {
	for name, test := range map[string]struct {
		downCount int
		unready   string
		expected  error
	}{
		"a gateway catches up":                    {0, "gateway-0", nil},
		"two producers are down":                  {2, "", nil},
		"three producers are down":                {3, "", clusterstatus.ErrNotReady},
		"two are down, and a third one is behind": {2, "producer-4", clusterstatus.ErrNotReady},
		"every node is down":                      {6, "", clusterstatus.ErrNotReady},
	} {
		assert.ErrorIs(t, checkUpgrade(t, test.downCount, func(report *monitoring.Report) {
			if report.Name == test.unready {
				report.NotReadyReason = "the node is catching up"
			}
		}), test.expected, name)
	}
}

func TestRollingUpgradeDoesNotTakeAConnectedNodeForDown(t *testing.T) {
	err := checkUpgrade(t, 1, func(report *monitoring.Report) { report.ConnectedNodes = []string{"producer-0"} })
	assert.ErrorIs(t, err, clusterstatus.ErrNoReport)
}

func TestFullStopUpgradeNeedsOnlyTheProtocolVersion(t *testing.T) {
	for name, test := range map[string]struct {
		downCount int
		edit      func(*monitoring.Report)
		expected  error
	}{
		"a release without versions": {0, func(r *monitoring.Report) {
			r.LinkVersions = monitoring.LinkVersions{}
			r.Gateway = &monitoring.GatewayReport{}
		}, nil},
		"no quorum":          {4, func(*monitoring.Report) {}, nil},
		"every node is down": {6, func(*monitoring.Report) {}, nil},
		"an activated later protocol": {
			0, func(r *monitoring.Report) { r.Gateway.ProtocolVersion++ }, clusterstatus.ErrUnsupportedProtocol,
		},
		"a pending activation on the only running node": {
			5, func(r *monitoring.Report) { r.Gateway.RequiredProtocolVersion++ }, clusterstatus.ErrUnsupportedProtocol,
		},
		"a connected node without a report": {
			1, func(r *monitoring.Report) { r.ConnectedNodes = []string{"producer-0"} }, clusterstatus.ErrNoReport,
		},
	} {
		_, cluster := collectCluster(t, test.downCount, test.edit)
		assert.ErrorIs(t, clusterstatus.CheckFullStopUpgrade(cluster), test.expected, name)
		assert.Equal(t, test.downCount < len(cluster.Nodes), cluster.HasChainReport(), name)
	}
}
