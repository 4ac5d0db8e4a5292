package transport_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/network/transport"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// startRelease starts a node that speaks version and the one before it.
func (c *cluster) startRelease(node wire.NodeID, version int) *testNode {
	credentials := c.newCredentials(node)
	credentials.SetMessageVersions(version-1, version)
	return c.startWith(transport.Options{Credentials: credentials}, nil)
}

func TestLinkHasTheNewestSharedVersion(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t)
	for _, test := range []struct{ dialer, target, expected int }{{20, 20, 20}, {20, 19, 19}, {19, 20, 19},
		{21, 19, 0}} {
		gateway := cluster.startRelease(wire.Gateway(0), test.dialer)
		broker := cluster.startRelease(wire.Broker(0), test.target)
		require.Equal(t, test.expected != 0, dialAndJudge(gateway, broker, broker.on(wire.LaneLog)), test)
		require.Equal(t, test.expected, gateway.GetMessageVersion(broker.on(wire.LaneLog)), test)
		require.Equal(t, test.expected, broker.GetMessageVersion(gateway.on(wire.LaneLog)), test)
	}
}

func TestLinkSkipsAMessageOfAnUnknownType(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t)
	gateway, broker := cluster.start(wire.Gateway(0)), cluster.start(wire.Broker(0))
	gateway.connect(broker, wire.LaneLog, broker.endpoint)
	require.NoError(t, gateway.WriteFrame(broker.on(wire.LaneLog), []byte{0xff, 1, 2, 3}))
	gateway.Send(broker.on(wire.LaneLog), &wire.LogRead{Nonce: 7})
	require.Equal(t, &wire.LogRead{Nonce: 7}, broker.receive().message)
	require.Equal(t, 1.0, broker.sumMetric("skipped_messages_total"))
}
