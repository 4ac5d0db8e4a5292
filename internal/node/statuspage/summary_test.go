package statuspage

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/zamora-pay/zanzibar/internal/node/monitoring"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

func TestLoadingGatewayNamesItsFailedLinks(t *testing.T) {
	nodes := newHealthyNodes()
	nodes[wire.Gateway(1)].Report.Gateway = nil
	nodes.cutOneWay("producer", "gateway-1")
	nodes.cutOneWay("gateway-1", "producer")
	cluster := nodes.buildCluster()
	assert.Equal(t, []string{"Cut off: gateway-1"}, cluster.Findings)
	assert.Equal(t, "Loading its state. No link with any producer.", cluster.Gateways[1].Evidence)
}

func TestLookupFindsAPaymentThatOnlyASoloProducerHolds(t *testing.T) {
	unknown := lookupAnswer{record: chainview.PaymentRecord{Status: chainview.StatusUnknown, FinalHeight: 9, HasQuorum: true}}
	payment, err := lookUpAmong(t, lookupAnswer{record: chainview.PaymentRecord{Status: chainview.StatusProvisional, FinalHeight: 8}}, unknown)
	assert.NoError(t, err)
	assert.Equal(t, &Payment{Node: "producer-0", Status: chainview.StatusProvisional, FinalHeight: 8}, payment)
}

func TestSlowConfirmationsAreInTheHeadline(t *testing.T) {
	nodes := newHealthyNodes()
	view := nodes[wire.Gateway(0)].Report.Gateway
	// All calls are in the bucket that ends at 500 ms.
	view.Latencies, view.LatencyMaxima = []monitoring.LatencyCounts{{13: 100}}, []float64{0.272}
	cluster := nodes.buildCluster()
	assert.Equal(t, 0.272, cluster.RecentLatency.P99)
	assert.Equal(t, SeverityWarning, cluster.Severity)
	assert.Contains(t, cluster.Summary, "Confirmations are slow")
}

// The gateways' reports stay fresh for 250 ms after the kill.
func TestHeadlineClaimsNoServiceThatTheTilesContradict(t *testing.T) {
	for _, killed := range [][]wire.NodeID{{wire.Producer(0), wire.Producer(1)}, {wire.Broker(0), wire.Broker(1), wire.Broker(2)}} {
		nodes := newHealthyNodes()
		for _, id := range killed {
			nodes[id] = &Node{Name: id.String(), fetchError: errors.New("connection refused")}
		}
		assert.Regexp(t, "^No quorum of (producers|brokers) reports", nodes.buildCluster().Summary)
	}
}

func TestNodeThatIsNotReadyIsNotHealthy(t *testing.T) {
	const reason = "the chain uses the retired key"
	nodes := newHealthyNodes()
	nodes[wire.Gateway(0)].Report.NotReadyReason = reason
	cluster := nodes.buildCluster()
	assert.Equal(t, SeverityWarning, cluster.Severity)
	assert.Equal(t, []string{"Not ready: gateway-0"}, cluster.Findings)
	assert.Contains(t, cluster.Gateways[0].Evidence, reason)

	for _, gateway := range cluster.Gateways {
		gateway.Report.NotReadyReason = reason
	}
	cluster = nodes.buildCluster()
	assert.Equal(t, SeverityCritical, cluster.Severity)
	assert.Contains(t, cluster.Summary, "No gateway is ready")
}

// newSoloNodes has producer-0 sealing alone, producer-1 following it, and producer-2 down.
func newSoloNodes() testNodes {
	nodes := newHealthyNodes()
	for _, node := range nodes {
		if view := node.getView(); view != nil {
			view.IsPreconfirming, view.IsFinalFresh, node.Report.NotReadyReason = false, false, "stale view"
		}
	}
	nodes[wire.Producer(0)].Report.Producer.Role = "solo"
	nodes[wire.Producer(1)].Report.Producer.Role = "follower"
	nodes[wire.Producer(2)] = &Node{Name: "producer-2", fetchError: errors.New("connection refused")}
	return nodes
}

func TestHeadlineSaysThatPaymentsAreRefusedWithoutAQuorum(t *testing.T) {
	assert.Regexp(t, "^Payments are refused", newSoloNodes().buildCluster().Summary)

	nodes := newHealthyNodes()
	view := nodes[wire.Gateway(0)].Report.Gateway
	view.IsPreconfirming, view.IsFinalFresh = false, false
	assert.Regexp(t, "^Payments are refused by 1 of 4 gateways", nodes.buildCluster().Summary)
}

func TestWipedSoloProducerIsBlamedAndItsIntactFollowerIsNot(t *testing.T) {
	nodes := newSoloNodes()
	wiped := nodes[wire.Producer(0)].Report.Producer
	wiped.IsVoter, wiped.NeedsRecovery = false, true
	producers := nodes.buildCluster().Producers
	assert.Equal(t, "solo, cannot vote", producers[0].State)
	assert.Equal(t, Diagnosis{SeverityOK, "follower", "Can vote, and waits for a quorum."}, producers[1].Diagnosis)
}

func TestGapCoversHeightsThatNoNodeSaw(t *testing.T) {
	nodes := newHealthyNodes()
	gateway := nodes[wire.Gateway(0)]
	gateway.receivedAt = time.Now()
	gateway.Report.Gateway.Sightings = []monitoring.Sighting{{Height: 10, Age: 7}, {Height: 12, Age: 1}}
	if gaps := nodes.buildCluster().Gaps; assert.Len(t, gaps, 1) {
		assert.InDelta(t, 6, gaps[0].Seconds, 0.001)
	}
}

func TestHandoverBetweenTheReportsHasALeader(t *testing.T) {
	nodes := newHealthyNodes()
	nodes[wire.Producer(1)].Report.Producer.Role = "follower"
	nodes[wire.Gateway(2)].Report.Gateway.Leader = "producer-2"
	assert.Equal(t, "producer-2", nodes.buildCluster().Leader)

	nodes[wire.Gateway(2)].Report.Gateway = &monitoring.GatewayReport{Leader: "producer-2"}
	assert.Empty(t, nodes.buildCluster().Leader, "a stale view proves no leader")
}
