package statuspage

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/node/monitoring"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestGapsUseTheFirstSightingByAnyNode(t *testing.T) {
	now := time.Now()
	newViewer := func(reportAge time.Duration, sightings ...monitoring.Sighting) *Node {
		view := &monitoring.GatewayReport{BlockReport: monitoring.BlockReport{Sightings: sightings}}
		return &Node{Report: &monitoring.Report{Gateway: view}, receivedAt: now.Add(-reportAge)}
	}
	var cluster Cluster
	cluster.mergeBlocks([]*Node{
		// This node was cut off, and saw block 11 late.
		newViewer(0, monitoring.Sighting{Height: 10, Age: 4}, monitoring.Sighting{Height: 11, Age: 1}, monitoring.Sighting{Height: 12, Age: 1}),
		newViewer(time.Second, monitoring.Sighting{Height: 11, Age: 2}),
	}, now)
	assert.Equal(t, []Gap{{Height: 11, Age: 3, Seconds: 1}, {Height: 12, Age: 1, Seconds: 2}}, cluster.Gaps)
}

func TestOutageOfOneNodeIsNoGapAfterTheOthersHaveDroppedItsBlocks(t *testing.T) {
	var cluster Cluster
	var viewers []*Node
	now := time.Now()
	for _, sightings := range [][]monitoring.Sighting{
		{{Height: 6, Age: 63}, {Height: 7, Age: 58}, {Height: 9, Age: 58}},
		{{Height: 8, Age: 61}, {Height: 9, Age: 60}},
	} {
		viewers = append(viewers, &Node{Report: &monitoring.Report{Gateway: &monitoring.GatewayReport{BlockReport: monitoring.BlockReport{Sightings: sightings}}}, receivedAt: now})
	}
	cluster.mergeBlocks(viewers, now)
	assert.Equal(t, []Gap{{Height: 9, Age: 60, Seconds: 1}}, cluster.Gaps)
}

func TestGatewayDiagnosis(t *testing.T) {
	cluster := Cluster{members: membership.MustNew(3), BrokerQuorum: 2, ProgressBound: 0.25}
	cutOff, connected := []float64{0.1, 9, 9}, []float64{0.1, 9, 0.1}
	for _, test := range []struct {
		view              monitoring.GatewayReport
		areBrokersServing bool
		expectedState     string
	}{
		{monitoring.GatewayReport{BrokerProgressAges: cutOff, IsFinalFresh: true, IsProvisionalFresh: true}, true, "frozen"},
		{monitoring.GatewayReport{BrokerProgressAges: cutOff, IsFinalFresh: true, IsProvisionalFresh: true}, false, "final only"},
		{monitoring.GatewayReport{BrokerProgressAges: connected, IsFinalFresh: true, IsProvisionalFresh: true}, true, "final only"},
		{monitoring.GatewayReport{BrokerProgressAges: connected, IsProvisionalFresh: true}, true, "provisional"},
		{monitoring.GatewayReport{BrokerProgressAges: connected}, true, "stale"},
	} {
		assert.Equal(t, test.expectedState, cluster.diagnoseGateway(&test.view, test.areBrokersServing).State, "%+v", test)
	}
}

func TestVotingProducerWithMissingBlocksIsNotHealthy(t *testing.T) {
	producer := &monitoring.ProducerReport{Role: "follower", IsVoter: true, MissingBlockCount: 9}
	assert.Equal(t, Diagnosis{SeverityWarning, "backfilling", "Lacks 9 older blocks, so keep its peers' disks."}, diagnoseProducer(&monitoring.Report{Producer: producer}))
}

func TestBrokerServesThePageFromTheOtherNodes(t *testing.T) {
	endpoints := map[string]string{}
	addNode := func(listedName string, id wire.NodeID, report *monitoring.Report, lookupError error) *httptest.Server {
		mux := http.NewServeMux()
		report.Name = id.String()
		Register(mux, Options{
			Node: id, Genesis: chainfixture.NewNetwork(1).Genesis, Endpoints: endpoints, BuildReport: func() *monitoring.Report { return report },
			GetBackend: func() (chainview.Backend, error) {
				record := chainview.PaymentRecord{Status: chainview.StatusVoid, Voided: []chain.Slot{{Block: 7, Index: 3}}}
				return lookupAnswer{record: record, err: lookupError}, nil
			},
		})
		server := httptest.NewUnstartedServer(mux)
		endpoints[listedName] = server.Listener.Addr().String()
		return server
	}
	servers := []*httptest.Server{
		addNode("broker-0", wire.Broker(0), &monitoring.Report{Broker: &monitoring.BrokerReport{}}, chainview.ErrUnavailable),
		addNode("gateway-0", wire.Gateway(0), &monitoring.Report{Gateway: &monitoring.GatewayReport{IsPreconfirming: true}}, chainview.ErrUnavailable),
		addNode("gateway-2", wire.Gateway(2), &monitoring.Report{Gateway: &monitoring.GatewayReport{}, LoopAges: map[string]float64{"gateway": 5}}, nil),
		addNode("gateway-10", wire.Gateway(11), &monitoring.Report{}, nil),
	}
	for _, server := range servers {
		server.Start()
		defer server.Close()
	}
	fetch := func(path, origin string, target any) (allowedOrigin string) {
		request, err := http.NewRequest(http.MethodGet, servers[0].URL+path, nil)
		require.NoError(t, err)
		request.Header.Set("Origin", origin)
		response, err := servers[0].Client().Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		require.NoError(t, json.NewDecoder(response.Body).Decode(target))
		return response.Header.Get("Access-Control-Allow-Origin")
	}

	var cluster Cluster
	assert.Equal(t, servers[1].URL, fetch("/status/cluster", servers[1].URL, &cluster))
	assert.Equal(t, []string{"Stalled: gateway-2", "Unreachable: gateway-10"}, cluster.Findings)
	assert.Contains(t, cluster.Gateways[2].Evidence, `answers as "gateway-11"`)
	var payment Payment
	assert.Empty(t, fetch("/status/cluster/payments/"+common.Hash{1}.Hex(), "http://example.test", &payment))
	assert.Equal(t, Payment{Node: "gateway-2", Status: chainview.StatusVoid, Voided: []Slot{{Block: 7, Index: 3}}}, payment)
}
