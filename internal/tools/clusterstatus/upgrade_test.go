package clusterstatus_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/zamora-pay/zanzibar/internal/node/monitoring"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
	"github.com/zamora-pay/zanzibar/internal/tools/clusterstatus"
	"github.com/zamora-pay/zanzibar/internal/tools/endpoints"
)

func TestRollingUpgradeNeedsReadyNodesWithACommonVersion(t *testing.T) {
	genesis := chainfixture.NewNetwork(1).Genesis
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
		"a node that catches up": {
			func(r *monitoring.Report) { r.NotReadyReason = "the node is catching up" }, clusterstatus.ErrNotReady,
		},
	} {
		report := monitoring.Report{
			Name: "gateway-0", LinkVersions: monitoring.GetLinkVersions(),
			Gateway: &monitoring.GatewayReport{ProtocolVersion: chain.MaxProtocolVersion},
		}
		test.edit(&report)
		status := clusterstatus.Collect(t.Context(), genesis, []endpoints.Node{newReportingNode(t, report)})
		assert.ErrorIs(t, clusterstatus.CheckRollingUpgrade(status), test.expected, name)
	}
	down := clusterstatus.Status{Nodes: []clusterstatus.NodeStatus{{State: clusterstatus.StateDown}}}
	assert.ErrorIs(t, clusterstatus.CheckRollingUpgrade(down), clusterstatus.ErrNotReady)
}
