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

	"github.com/zamora-pay/zanzibar/internal/clusterstatus"
	"github.com/zamora-pay/zanzibar/internal/endpoints"
)

// startNode serves the wallet API and /readyz of a gateway that is stale unless staleReason is empty.
func startNode(t *testing.T, staleReason string) *httptest.Server {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/readyz" {
			if staleReason != "" {
				http.Error(writer, staleReason, http.StatusServiceUnavailable)
			}
			return
		}
		var call struct {
			ID     int
			Method string
		}
		assert.NoError(t, json.NewDecoder(request.Body).Decode(&call))
		answer := `"result":{"role":"gateway","leader":"producer-1","sealedHeight":"0x11","finalHeight":"0x10","preconfirming":false}`
		if call.Method == "eth_blockNumber" {
			answer = fmt.Sprintf(`"error":{"code":-32005,"message":%q}`, staleReason)
		}
		fmt.Fprintf(writer, `{"jsonrpc":"2.0","id":%d,%s}`, call.ID, answer)
	}))
	t.Cleanup(server.Close)
	return server
}

func TestTableShowsEveryState(t *testing.T) {
	ready, stale, stopped := startNode(t, ""), startNode(t, "stale view"), startNode(t, "")
	stopped.Close()
	var output strings.Builder
	require.NoError(t, clusterstatus.WriteTable(&output, clusterstatus.Collect(t.Context(), []endpoints.Node{
		{Name: "broker-0", MetricsURL: ready.URL + "/metrics"},
		{Name: "gateway-0", RPCURL: ready.URL, MetricsURL: ready.URL + "/metrics"},
		{Name: "gateway-1", RPCURL: stale.URL, MetricsURL: stale.URL + "/metrics"},
		{Name: "gateway-2", RPCURL: stale.URL},
		{Name: "gateway-3", RPCURL: stopped.URL, MetricsURL: stopped.URL},
	})))
	assert.Equal(t, `NODE|STATE|LEADER|SEALED|FINAL|PRECONFIRMING|DETAIL
broker-0|ready|-|-|-|-|
gateway-0|ready|producer-1|17|16|no|
gateway-1|not ready|producer-1|17|16|no|stale view
gateway-2|not ready|producer-1|17|16|no|stale view
gateway-3|down|-|-|-|-|connect: connection refused

2 of 5 nodes are ready. Block 16 is final. The blocks up to 17 are provisional. Preconfirmations are paused.
`, regexp.MustCompile(` {2,}`).ReplaceAllString(output.String(), "|"))
}
