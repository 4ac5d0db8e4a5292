package client_test

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"golang.org/x/time/rate"

	"github.com/zamora-pay/zanzibar/client"
)

// startLimitedGateway admits the reads of a batch one by one, as a node does. readCount counts those that it has admitted.
func startLimitedGateway(t *testing.T, cluster *fakeCluster, readsPerSecond int) (url string, readCount *atomic.Int64) {
	handler, limiter, readCount := cluster.newHandler(t), rate.NewLimiter(rate.Limit(readsPerSecond), readsPerSecond), new(atomic.Int64)
	answerCall := func(body json.RawMessage) any {
		var call struct {
			ID     json.RawMessage
			Method string
		}
		assert.NoError(t, json.Unmarshal(body, &call))
		if !strings.HasPrefix(call.Method, "eth_send") {
			if !limiter.Allow() {
				return map[string]any{"jsonrpc": "2.0", "id": call.ID, "error": client.Error{Code: client.CodeUnavailable, Message: "refused", Data: map[string]any{"limit": "max_client_reads_per_second"}}}
			}
			readCount.Add(1)
		}
		recorder, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(body))
		request.Header.Set("Content-Type", "application/json")
		handler.ServeHTTP(recorder, request)
		return json.RawMessage(recorder.Body.Bytes())
	}
	return startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		var calls []json.RawMessage
		if json.Unmarshal(body, &calls) != nil {
			_ = json.NewEncoder(writer).Encode(answerCall(body))
			return
		}
		answers := make([]any, len(calls))
		for index, call := range calls {
			answers[index] = answerCall(call)
		}
		_ = json.NewEncoder(writer).Encode(answers)
	}), readCount
}

func TestPayoutsUseALowReadLimitForTheirLookups(t *testing.T) {
	t.Parallel()
	const payoutCount = 60
	p := newPayroll(t, payoutCount)
	url, readCount := startLimitedGateway(t, p.cluster, 20)
	p.url = url
	p.finishAndRequirePaidOnce()
	assert.Less(t, readCount.Load(), int64(4*payoutCount))
}
