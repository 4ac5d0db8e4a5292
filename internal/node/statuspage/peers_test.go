package statuspage

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/node/monitoring"
	"github.com/zamora-pay/zanzibar/internal/node/starvation"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// A frozen gateway passes /readyz, and has a low lag because a balancer that checks /readyz/preconfirming avoids it.
func TestOnlyAPreconfirmingPeerCanReplaceAStarvedGateway(t *testing.T) {
	preconfirming := &monitoring.GatewayReport{IsPreconfirming: true}
	for name, testCase := range map[string]struct {
		report  monitoring.Report
		isReady bool
	}{
		"preconfirming": {monitoring.Report{Gateway: preconfirming}, true},
		"frozen":        {monitoring.Report{Gateway: &monitoring.GatewayReport{}}, false},
		"stopping":      {monitoring.Report{Gateway: preconfirming, NotReadyReason: "the node is stopping"}, false},
		"starting":      {monitoring.Report{}, false},
	} {
		t.Run(name, func(t *testing.T) {
			report := testCase.report
			report.Name = "gateway-1"
			report.TimerLag = 0.5
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				assert.NoError(t, json.NewEncoder(writer).Encode(&report))
			}))
			defer server.Close()
			address := server.Listener.Addr().String()
			endpoints := map[string]string{"gateway-0": address, "gateway-1": address, "producer-0": address}
			var peers []starvation.Peer
			// On a busy machine a fetch may reach its timeout, which gives the zero value.
			for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
				peers = FetchPeerGateways(t.Context(), endpoints, wire.NodeID{Role: wire.RoleGateway})
				require.Len(t, peers, 1)
				if peers[0].Lag > 0 {
					break
				}
			}
			require.Equal(t, starvation.Peer{IsReady: testCase.isReady, Lag: time.Second / 2}, peers[0])
		})
	}
}
