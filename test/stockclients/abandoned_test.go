package stockclients

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

// Each retry of an abandoned request would hold its buffers, and take a gateway's time from the clients that wait.
func TestHAProxyDoesNotRetryForAClientThatHasLeft(t *testing.T) {
	var attemptCount atomic.Int32
	arrived, ended := make(chan struct{}, 16), make(chan struct{}, 16)
	gateway := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPost {
			return
		}
		_, _ = io.Copy(io.Discard, request.Body)
		attemptCount.Add(1)
		arrived <- struct{}{}
		<-request.Context().Done()
		ended <- struct{}{}
	}))
	t.Cleanup(gateway.Close)
	balancerURL := devnettest.StartHAProxyBefore(t, devnettest.FindTool(t, "haproxy"), gateway.URL)

	ctx, leave := context.WithCancel(t.Context())
	defer leave()
	go func() {
		<-arrived
		leave()
	}()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, balancerURL, strings.NewReader("{}"))
	require.NoError(t, err)
	_, err = http.DefaultClient.Do(request) //nolint:bodyclose // There is no response.
	require.ErrorIs(t, err, context.Canceled)
	<-ended
	// HAProxy starts a retry when it ends an attempt, or up to 1 s later.
	require.Never(t, func() bool { return attemptCount.Load() > 1 }, 2*time.Second, pollInterval)
}
