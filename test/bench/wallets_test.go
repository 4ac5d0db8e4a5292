package bench

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

// testWalletCalls has senders with one payment at a time, and a hot one with many, at both gateways.
func (c cluster) testWalletCalls(t *testing.T) {
	summary, history := c.runBench(t,
		"--wallet-calls", "--rate=200", "--duration=2s", "--hot-sender=0.3", "--memo-bytes=20")
	assert.Zero(t, summary.StrandedCount)
	require.Len(t, history.WalletCalls, len(history.Payments))
	verifiedCount := 0
	for index, calls := range history.WalletCalls {
		require.Equal(t, checker.WalletAnswered, calls.Fill)
		require.LessOrEqual(t, calls.FillLatency, history.Payments[index].FirstSendDelay)
		if calls.Proof == checker.WalletVerified {
			verifiedCount++
		}
	}
	assert.EqualValues(t, len(history.Payments), summary.FillLatency.Count)
	assert.Positive(t, verifiedCount)
	assert.EqualValues(t, summary.ProofLatency.Count-summary.ProofLatency.MissCount, verifiedCount)
}

// faultyGateway is a proxy that checks the tokens at /wallet. It refuses one fill and one proof, and changes the
// nonce of another fill.
type faultyGateway struct {
	t     *testing.T
	proxy *httputil.ReverseProxy

	mu struct {
		sync.Mutex
		callCounts map[string]int
	}
}

// The numbers of the faulty calls are far apart, so that they belong to different payments.
const refusedFillNumber, wrongFillNumber, refusedProofNumber = 1, 10, 60

func (g *faultyGateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.URL.Path != "/wallet" {
		g.proxy.ServeHTTP(writer, request)
		return
	}
	body, err := io.ReadAll(request.Body)
	assert.NoError(g.t, err)
	request.Body = io.NopCloser(bytes.NewReader(body))
	method := gjson.GetBytes(body, "method").Str
	g.checkToken(request, gjson.GetBytes(body, "params.0.from").Str)
	g.mu.Lock()
	g.mu.callCounts[method]++
	callNumber := g.mu.callCounts[method]
	g.mu.Unlock()
	switch {
	case callNumber == refusedFillNumber && method == "eth_fillTransaction",
		callNumber == refusedProofNumber && method == "zanzibar_getPaymentProof":
		_, _ = io.WriteString(writer, `{"jsonrpc":"2.0","id":1,"error":{"code":-32005,"message":"overloaded"}}`)
	case callNumber == wrongFillNumber && method == "eth_fillTransaction":
		response := httptest.NewRecorder()
		g.proxy.ServeHTTP(response, request)
		_, _ = io.WriteString(writer, strings.Replace(response.Body.String(), `"nonce":"0x`, `"nonce":"0xfff`, 1))
	default:
		g.proxy.ServeHTTP(writer, request)
	}
}

// checkToken requires a token for one address, which is sender unless that is empty.
func (g *faultyGateway) checkToken(request *http.Request, sender string) {
	claims := jwt.MapClaims{}
	token := access.ParseBearerToken([]byte(request.Header.Get("Authorization")))
	_, _, err := jwt.NewParser().ParseUnverified(string(token), claims)
	assert.NoError(g.t, err)
	addresses, _ := claims["addresses"].([]any)
	if assert.Len(g.t, addresses, 1) && sender != "" {
		assert.Equal(g.t, sender, strings.ToLower(addresses[0].(string)))
	}
}

func (c cluster) testWalletCallsAtFaultyGateway(t *testing.T) {
	target, err := url.Parse(c.GetNode("gateway-0").RPCURL)
	require.NoError(t, err)
	gateway := &faultyGateway{t: t, proxy: httputil.NewSingleHostReverseProxy(target)}
	gateway.mu.callCounts = map[string]int{}
	server := httptest.NewServer(gateway)
	defer server.Close()

	process := c.startBench(t, "--wallet-calls", "--zipf=0", "--duration=1500ms", "--gateway="+server.URL)
	log, err := process.waitForExit(t)
	summary := process.parseReport(t)
	require.Error(t, err)
	assert.Contains(t, log, "check failed: Wallets get the right nonces, fees and proofs (violations: 1)")
	assert.Zero(t, summary.StrandedCount)
	assert.Positive(t, summary.FillLatency.MissCount)
	assert.Positive(t, summary.ProofLatency.MissCount)
	assert.GreaterOrEqual(t, summary.Latency.MissCount, int64(2), "each refusal is a miss")
	gateway.mu.Lock()
	defer gateway.mu.Unlock()
	assert.Len(t, gateway.mu.callCounts, 3)
	assert.Greater(t, gateway.mu.callCounts["eth_fillTransaction"], summary.PaymentCount)
	assert.Equal(t, summary.PaymentCount, gateway.mu.callCounts["zanzibar_getPaymentProof"])
}

func (c cluster) testWalletCallsWithoutKey(t *testing.T) {
	tokenPath := filepath.Join(t.TempDir(), "token")
	token := c.IssueToken(access.Scope{IsOperator: true}, time.Hour)
	require.NoError(t, os.WriteFile(tokenPath, []byte(token), 0o600))
	output, err := c.Run("bench", "--wallet-calls", "--history=", "--token-file="+tokenPath,
		"--gateway="+c.GetNode("gateway-0").RPCURL)
	require.Error(t, err)
	assert.Contains(t, output, "pass --dir")
}
