package clusterstatus_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/node/monitoring"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/tools/clusterstatus"
	"github.com/zamora-pay/zanzibar/internal/tools/endpoints"
)

// startStaleAPI serves the wallet API of a gateway with a stale view.
func startStaleAPI(t *testing.T) *httptest.Server {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var call struct {
			ID     int
			Method string
		}
		assert.NoError(t, json.NewDecoder(request.Body).Decode(&call))
		answer := `"result":{"role":"gateway","leader":"producer-1","sealedHeight":"0x11","finalHeight":"0x10","preconfirming":false}`
		if call.Method == "eth_getBalance" {
			answer = `"error":{"code":-32005,"message":"stale view"}`
		}
		fmt.Fprintf(writer, `{"jsonrpc":"2.0","id":%d,%s}`, call.ID, answer)
	}))
	t.Cleanup(server.Close)
	return server
}

// newReportingNode returns a node whose metrics port serves report, and whose public API is out of reach.
func newReportingNode(t *testing.T, report monitoring.Report) endpoints.Node {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		assert.Equal(t, "/status/node", request.URL.Path)
		assert.NoError(t, json.NewEncoder(writer).Encode(report))
	}))
	t.Cleanup(server.Close)
	return endpoints.Node{Name: report.Name, MetricsURL: server.URL + "/metrics"}
}

func formatTable(t *testing.T, nodes ...endpoints.Node) string {
	genesis := chain.NewDefaultGenesis()
	genesis.ProducerKeys = make([]chain.PublicKey, membership.DefaultSize)
	genesis.BrokerKeys = make([]chain.PublicKey, 1)
	var output strings.Builder
	require.NoError(t, clusterstatus.WriteTable(&output, clusterstatus.Collect(t.Context(), genesis, nodes)))
	return regexp.MustCompile(` {2,}`).ReplaceAllString(output.String(), "|")
}

func TestTableFallsBackToThePublicAPI(t *testing.T) {
	stale, stopped := startStaleAPI(t), startStaleAPI(t)
	stopped.Close()
	assert.Equal(t, `NODE|STATE|HEALTH|LEADER|SEALED|FINAL|PRECONFIRMING|VERSION|PROTOCOLS|DETAIL
broker-0|down|-|-|-|-|-|-|-|connection refused
gateway-0|not ready|-|producer-1|17|16|no|-|-|stale view
gateway-1|not ready|-|producer-1|17|16|no|-|-|stale view
gateway-2|down|-|-|-|-|-|-|-|connect: connection refused

0 of 4 nodes are ready. Block 16 is final. The blocks up to 17 are provisional. Preconfirmations are paused.
`, formatTable(t,
		endpoints.Node{Name: "broker-0", MetricsURL: stopped.URL},
		endpoints.Node{Name: "gateway-0", RPCURL: stale.URL, MetricsURL: stopped.URL},
		endpoints.Node{Name: "gateway-1", RPCURL: stale.URL},
		endpoints.Node{Name: "gateway-2", RPCURL: stopped.URL, MetricsURL: stopped.URL},
	))
}

func TestTableShowsWhatTheStatusPageShows(t *testing.T) {
	blocks := monitoring.BlockReport{
		SealedHeight: 16, FinalHeight: 16, Sightings: []monitoring.Sighting{{Height: 15, Age: 1.5}, {Height: 16, PaymentCount: 500, Age: 0.25}},
		Voids: []monitoring.Void{{Block: 9, FirstIndex: 4, LastBlock: 12, IsFinal: true}},
	}
	frozen := monitoring.GatewayReport{BlockReport: blocks, Leader: "producer-0", IsFinalFresh: true, IsProvisionalFresh: true, BrokerProgressAges: []float64{7}}
	fresh := monitoring.GatewayReport{BlockReport: blocks, Leader: "producer-0", IsPreconfirming: true, IsFinalFresh: true, IsProvisionalFresh: true, LatencyMaxima: []float64{0.002}, Latencies: []monitoring.LatencyCounts{{2: 500}}}
	fresh.ProtocolVersion = 1
	leader := monitoring.ProducerReport{Role: "leader", IsVoter: true, LogGateways: []monitoring.LogGateway{{Name: "gateway-0"}, {Name: "gateway-2", IsClosed: true}}}
	assert.Equal(t, `NODE|STATE|HEALTH|LEADER|SEALED|FINAL|PRECONFIRMING|VERSION|PROTOCOLS|DETAIL
producer-0|ready|leader|producer-0|16|16|yes|v1.2.0|1-2|appends through gateway-2
broker-0|ready|current|-|-|-|-|-|-|
gateway-0|ready|frozen|producer-0|16|16|no|-|-|No progress from a broker majority for 7.0 s.
gateway-1|not ready|starting|-|-|-|-|-|-|Loading its state.

3 of 4 nodes are ready. Block 16 is final. Protocol version 1 is active.
Worst block gap in the last 2 s: 1.25 s (limit 1.50 s).
Payments in recent blocks: 400.0/s.
Confirmations: 100.0/s, p50 1.5 ms, p99 2.0 ms.
Newest void mark: block 9, from index 4, and every block up to 12.
Preconfirmations are paused; blocks are on schedule.
Frozen: gateway-0
Starting: gateway-1
`, formatTable(t,
		newReportingNode(t, monitoring.Report{
			Name: "producer-0", Version: "v1.2.0", MinProtocolVersion: 1, MaxProtocolVersion: 2, Producer: &leader, Gateway: &fresh,
		}),
		newReportingNode(t, monitoring.Report{Name: "broker-0", Broker: &monitoring.BrokerReport{}}),
		newReportingNode(t, monitoring.Report{Name: "gateway-0", Gateway: &frozen}),
		newReportingNode(t, monitoring.Report{Name: "gateway-1", NotReadyReason: "the node is catching up"}),
	))
}

func TestTableSaysWhichFurtherFailuresTheClusterSurvives(t *testing.T) {
	fresh := &monitoring.GatewayReport{IsPreconfirming: true, IsFinalFresh: true, IsProvisionalFresh: true}
	nodes := []endpoints.Node{
		newReportingNode(t, monitoring.Report{Name: "broker-0", Broker: &monitoring.BrokerReport{}}),
		newReportingNode(t, monitoring.Report{Name: "gateway-0", Gateway: fresh}),
	}
	for index, impairment := range []string{"", "", "its disk is full"} {
		report := &monitoring.ProducerReport{Role: "follower", IsVoter: true, Impairment: impairment}
		name := fmt.Sprint("producer-", index)
		nodes = append(nodes, newReportingNode(t, monitoring.Report{Name: name, Producer: report, Gateway: fresh}))
	}
	for index, site := range []string{"a", "a", "a", "a", "b"} {
		nodes[index].Site = site
	}
	assert.Contains(t, formatTable(t, nodes...), `
Preconfirmations survive the loss of 0 of 2 working producers and 0 of 1 working brokers.
If site a is lost, the chain stops, because no producer remains.
If site b is lost, preconfirmations continue.
`)

	light := newReportingNode(t, monitoring.Report{Name: "gateway-1", Gateway: fresh})
	light.Site = "a"
	light.IsLight = true
	nodes[1].Site = "b"
	assert.Contains(t, formatTable(t, append(nodes, light)...), "If site b is lost, gateways fail /readyz")
}
