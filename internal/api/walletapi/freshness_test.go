package walletapi

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func formatCall(method, params string) string {
	return fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":%q,"params":[%s]}`, method, params)
}

// post sends body with the headers, each of which has the form "Name: value".
func (n *testNode) post(path, body string, headers ...string) (status int, response gjson.Result) {
	request, err := http.NewRequest(http.MethodPost, "http://"+n.address+path, strings.NewReader(body))
	require.NoError(n.t, err)
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Set(name, value)
	}
	answer, err := http.DefaultClient.Do(request)
	require.NoError(n.t, err)
	defer answer.Body.Close()
	contents, err := io.ReadAll(answer.Body)
	require.NoError(n.t, err)
	return answer.StatusCode, gjson.ParseBytes(contents)
}

func (n *testNode) answerNextSubmission(record chainview.PaymentRecord, err error) {
	go func() { (<-n.submissions).Done(record, err) }()
}

func TestEveryResultOfAViewWithoutAQuorumIsMarkedStale(t *testing.T) {
	node := startTestNode(t)
	hash := `"` + node.addPayment().Hash.Hex() + `"`
	node.branch.Seal()
	node.publish()
	calls := map[string]string{
		"eth_blockNumber": "", "eth_gasPrice": "", "eth_maxPriorityFeePerGas": "", "eth_feeHistory": `1,"latest"`,
		"eth_getBalance": `"` + sender.Hex() + `"`, "eth_getBlockByNumber": `"latest",false`, "eth_syncing": "",
		"eth_getTransactionReceipt": hash, "zanzibar_getTransactionStatus": hash, "zanzibar_getStatus": "",
		"zanzibar_getVoids": `"0x0","0x1"`,
	}
	lapsed := chainfixture.Fresh
	lapsed.QuorumLapsed = true
	for _, freshness := range []chainview.Freshness{chainfixture.Fresh, lapsed, soloFreshness} {
		node.SetFreshness(freshness)
		for method, params := range calls {
			batch := "[" + formatCall(method, params) + "," + formatCall("eth_chainId", "") + "]"
			_, response := node.post("/provisional", batch)
			require.True(t, response.Get("0.result").Exists(), response.Raw)
			require.Equal(t, freshness != chainfixture.Fresh, response.Get("0.stale").Bool(), method)
			require.False(t, response.Get("1.stale").Exists())
		}
	}
	_, refusal := node.post("/", formatCall("eth_getBalance", calls["eth_getBalance"]))
	require.Equal(t, `[-32005]`, refusal.Get("[error.code,stale]").Raw)
}

func TestOnlyAProxyGetsStatus503FromANodeThatCannotServe(t *testing.T) {
	const direct, proxied = "Accept: */*", "X-Forwarded-For: 192.0.2.1"
	const failover = "Zanzibar-Failover: "
	const onStale, onCutOff, never = failover + "stale", failover + "cut-off", failover + "never"
	node := startTestNode(t)
	send := formatCall(methodSend, fmt.Sprintf(`"%#x"`, node.addPayment().Raw))
	balance, height := formatCall("eth_getBalance", `"`+sender.Hex()+`"`), formatCall("eth_blockNumber", "")
	fresh, stale, cutOff := chainfixture.Fresh, soloFreshness, chainview.Freshness{}
	for index, test := range []struct {
		freshness          chainview.Freshness
		path, body, header string
		sendError          error
		status, code       int
	}{
		{cutOff, "/", balance, direct, nil, 200, jsonrpc.CodeUnavailable},
		{cutOff, "/", balance, proxied, nil, 503, jsonrpc.CodeUnavailable},
		{cutOff, "/", balance, onCutOff, nil, 503, jsonrpc.CodeUnavailable},
		{cutOff, "/", balance, never, nil, 200, jsonrpc.CodeUnavailable},
		{cutOff, "/", formatCall("eth_chainId", ""), onStale, nil, 200, 0},
		{cutOff, "/", height, direct, nil, 200, jsonrpc.CodeUnavailable},
		{cutOff, "/", height, onStale, nil, 503, jsonrpc.CodeOutcomeUnknown},
		{stale, "/", balance, proxied, nil, 200, jsonrpc.CodeUnavailable},
		{stale, "/", balance, onStale, nil, 503, jsonrpc.CodeUnavailable},
		{stale, "/", balance, onCutOff, nil, 200, jsonrpc.CodeUnavailable},
		{stale, "/provisional", balance, onStale, nil, 200, 0},
		{stale, "/", height, onStale, nil, 503, 0},
		{stale, "/", "[" + send + "," + height + "]", onStale, nil, 200, 0},
		{cutOff, "/", send, direct, chainview.ErrUnavailable, 200, jsonrpc.CodeUnavailable},
		{cutOff, "/", send, proxied, chainview.ErrUnavailable, 503, jsonrpc.CodeUnavailable},
		{cutOff, "/", "[" + send + "," + height + "]", proxied, chainview.ErrOutcomeUnknown, 200, 0},
		{cutOff, "/", send, onStale, chainview.ErrOutcomeUnknown, 503, jsonrpc.CodeOutcomeUnknown},
		// An earlier node of the balancer may have taken the payment.
		{fresh, "/", send, onStale, chainview.ErrUnavailable, 200, jsonrpc.CodeOutcomeUnknown},
		{fresh, "/", send, "Zanzibar-Failover: yes", nil, 400, 0},
	} {
		node.SetFreshness(test.freshness)
		if strings.Contains(test.body, methodSend) && test.status != 400 {
			node.answerNextSubmission(chainview.PaymentRecord{}, test.sendError)
		}
		status, response := node.post(test.path, test.body, test.header)
		code := int(response.Get("error.code").Int())
		require.Equal(t, []int{test.status, test.code}, []int{status, code}, "case %d: %s", index, response.Raw)
	}
}

func TestTimeInABalancerDoesNotAgeARepeat(t *testing.T) {
	node := startTestNode(t)
	send := formatCall(methodSend, fmt.Sprintf(`"%#x"`, node.addPayment().Raw))
	for delay, isKnown := range map[time.Duration]bool{8 * time.Second: true, 0: false, -time.Hour: false} {
		node.answerNextSubmission(chainview.PaymentRecord{IsRepeat: true, RepeatDelay: 8 * time.Second}, nil)
		start := fmt.Sprintf("X-Request-Start: t=%.3f", float64(time.Now().Add(-delay).UnixMilli())/1000)
		_, response := node.post("/", send, "Zanzibar-Failover: stale", start)
		require.Equal(t, isKnown, strings.HasPrefix(response.Get("error.message").Str, "already known"), delay)
	}
}

func TestTimeInABalancerCountsTowardALongSyncTimeout(t *testing.T) {
	const second = time.Second
	for _, test := range []struct{ timeout, proxyDelay, expected time.Duration }{
		{30 * second, 0, 30 * second},
		{30 * second, 17 * second, 13 * second},
		{30 * second, time.Minute, defaultSyncTimeout},
		{second, time.Minute, second},
	} {
		require.Equal(t, test.expected, deductProxyDelay(test.timeout, test.proxyDelay), "%+v", test)
	}
}

func TestOnlyAttemptsAtOneCallShareARequestTag(t *testing.T) {
	node := startTestNode(t)
	send := formatCall(methodSend, fmt.Sprintf(`"%#x"`, node.addPayment().Raw))
	readTags := func(body string, headers ...string) (tags []uint32) {
		done := make(chan struct{})
		go func() {
			defer close(done)
			for range strings.Count(body, methodSend) {
				submission := <-node.submissions
				tags = append(tags, submission.RequestTag)
				submission.Done(chainview.PaymentRecord{}, nil)
			}
		}()
		node.post("/", body, append(headers, "Zanzibar-Failover: stale", "X-Request-Start: t=1000.5")...)
		<-done
		return tags
	}
	first := readTags(send, "Zanzibar-Request-Id: a")
	require.NotZero(t, first[0])
	require.Equal(t, first, readTags(send, "Zanzibar-Request-Id: a"))
	require.NotEqual(t, first, readTags(send, "Zanzibar-Request-Id: b"))
	require.Zero(t, readTags(send)[0])
	ofBatch := readTags("["+send+","+send+"]", "Zanzibar-Request-Id: a")
	require.NotEqual(t, ofBatch[0], ofBatch[1])
}
