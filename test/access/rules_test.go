package access

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
)

// listedCall is a call about the cluster's payment, with the rule that it must meet.
type listedCall struct {
	method string
	rule   access.Rule
	params []any
	// namesNoAddress is set if every address token may make the call.
	namesNoAddress bool
}

// listCalls has every method of a gateway. Add a new method here, and to the table in docs/access.md.
func (c *cluster) listCalls() []listedCall {
	hash, raw := c.payment.Hash(), encodePayment(c.payment)
	number, blockHash := c.receipt.Get("blockNumber").Str, c.receipt.Get("blockHash").Str
	index := c.receipt.Get("transactionIndex").Str
	transfer := map[string]any{"from": sender, "to": receiver, "value": "0x1"}
	newCall := func(rule access.Rule, method string, params ...any) listedCall {
		return listedCall{method: method, rule: rule, params: params}
	}
	return []listedCall{
		newCall(access.RulePublic, "eth_sendRawTransaction", raw),
		newCall(access.RulePublic, "eth_sendRawTransactionSync", raw),
		newCall(access.RulePublicPoll, "eth_chainId"),
		newCall(access.RulePublicPoll, "eth_blockNumber"),
		newCall(access.RulePublicPoll, "eth_getBlockByNumber", number, true),
		newCall(access.RulePublic, "eth_getBlockByNumber", "latest", true),
		newCall(access.RulePublic, "eth_getBlockByHash", blockHash, true),
		newCall(access.RulePublic, "eth_getHeaderByNumber", number),
		newCall(access.RulePublic, "eth_getHeaderByHash", blockHash),
		newCall(access.RulePublic, "eth_getUncleCountByBlockNumber", number),
		newCall(access.RulePublic, "eth_getUncleCountByBlockHash", blockHash),
		newCall(access.RulePublic, "eth_accounts"),
		newCall(access.RulePublic, "eth_coinbase"),
		newCall(access.RulePublic, "eth_gasPrice"),
		newCall(access.RulePublic, "eth_maxPriorityFeePerGas"),
		newCall(access.RulePublic, "eth_feeHistory", "0x2", "latest", []int{50}),
		newCall(access.RulePublic, "eth_getCode", sender, "latest"),
		newCall(access.RulePublic, "eth_getStorageAt", sender, "0x0", "latest"),
		newCall(access.RulePublic, "eth_syncing"),
		newCall(access.RulePublic, "eth_unsubscribe", "0x1"),
		newCall(access.RulePublic, "net_listening"),
		newCall(access.RulePublic, "net_version"),
		newCall(access.RulePublic, "web3_clientVersion"),
		newCall(access.RulePublic, "zanzibar_getConfigChanges"),
		newCall(access.RulePublic, "zanzibar_getGenesis"),
		newCall(access.RulePublic, "zanzibar_getStatus"),
		newCall(access.RulePublic, "zanzibar_getTransactionStatus", hash),
		newCall(access.RulePublic, "zanzibar_getFinalityCertificate", number),
		newCall(access.RulePublic, "zanzibar_getVoids", "0x0", "latest"),
		newCall(access.RulePublic, "zanzibar_unsubscribe", "0x1"),

		newCall(access.RuleAddressPoll, "eth_getTransactionReceipt", hash),
		newCall(access.RuleAddressPoll, "eth_getTransactionByHash", hash),
		newCall(access.RuleAddressPoll, "eth_getTransactionCount", sender, "latest"),
		newCall(access.RuleAddress, "eth_getTransactionCount", sender, "pending"),
		newCall(access.RuleAddress, "eth_getBalance", sender, "latest"),
		newCall(access.RuleAddress, "eth_call", transfer),
		newCall(access.RuleAddress, "eth_estimateGas", transfer),
		newCall(access.RuleAddress, "eth_fillTransaction", transfer),
		newCall(access.RuleAddress, "eth_getRawTransactionByHash", hash),
		newCall(access.RuleAddress, "eth_getTransactionByBlockNumberAndIndex", number, index),
		newCall(access.RuleAddress, "eth_getTransactionByBlockHashAndIndex", blockHash, index),
		newCall(access.RuleAddress, "zanzibar_getPaymentProof", hash),
		newCall(access.RuleAddress, "zanzibar_getPreconfirmation", hash),
		newCall(access.RuleAddress, "zanzibar_listPayments", sender),
		{method: "eth_getLogs", rule: access.RuleAddress, params: []any{struct{}{}}, namesNoAddress: true},
		{method: "eth_newFilter", rule: access.RuleAddress, params: []any{struct{}{}}, namesNoAddress: true},
		{method: "eth_getFilterChanges", rule: access.RuleAddress, params: []any{c.filterID}, namesNoAddress: true},
		{method: "eth_getFilterLogs", rule: access.RuleAddress, params: []any{c.filterID}, namesNoAddress: true},
		{method: "eth_uninstallFilter", rule: access.RuleAddress, params: []any{"0x1"}, namesNoAddress: true},

		newCall(access.RuleOperator, "eth_getBlockReceipts", number),
		newCall(access.RuleOperator, "eth_getBlockTransactionCountByNumber", number),
		newCall(access.RuleOperator, "eth_getBlockTransactionCountByHash", blockHash),
		newCall(access.RuleOperator, "zanzibar_getRawBlock", number),
		newCall(access.RuleOperator, "zanzibar_submitConfigChange", struct{}{}),
		newCall(access.RuleOperator, "eth_subscribe", "unlisted"),
		newCall(access.RuleOperator, "zanzibar_subscribe", "unlisted"),
	}
}

func listSubscriptions() []listedCall {
	const ethereum, zanzibar = "eth_subscribe", "zanzibar_subscribe"
	binary := map[string]any{"encoding": "protobuf"}
	filter := func(addresses ...any) any { return map[string]any{"addresses": addresses, "fromBlock": 1} }
	return []listedCall{
		{method: ethereum, rule: access.RulePublic, params: []any{"newHeads"}},
		{method: ethereum, rule: access.RuleAddress, params: []any{"logs", struct{}{}}, namesNoAddress: true},
		{method: zanzibar, rule: access.RuleAddress, params: []any{"payments", filter(sender)}},
		{method: zanzibar, rule: access.RuleOperator, params: []any{"payments", filter(sender, stranger)}},
		{method: zanzibar, rule: access.RuleOperator, params: []any{"sequence"}},
		{method: zanzibar, rule: access.RuleOperator, params: []any{"sequence", binary}},
	}
}

var (
	apiPaths = []string{"/", "/provisional", "/wallet"}
	// readerMethods are those that a producer lacks.
	readerMethods = []string{"zanzibar_subscribe", "zanzibar_unsubscribe"}
)

// testEveryMethodIsListed takes the methods from the labels of each node's call counter.
func (c *cluster) testEveryMethodIsListed(t *testing.T) {
	listed := map[string]bool{}
	for _, call := range c.listCalls() {
		listed[call.method] = true
	}
	labelPattern := regexp.MustCompile(`zanzibar_rpc_calls_total\{method="(\w+)"`)
	for name, otherMethods := range map[string][]string{"gateway-0": nil, "producer-0": readerMethods} {
		served := slices.Clone(otherMethods)
		metrics := sendRequest(t, http.MethodGet, c.GetNode(name).MetricsURL, http.Header{}, nil)
		for _, match := range labelPattern.FindAllStringSubmatch(metrics.Raw, -1) {
			served = append(served, match[1])
		}
		assert.ElementsMatch(t, slices.Collect(maps.Keys(listed)), served, "the methods of %s", name)
	}
	assert.Equal(t, []string{"/", "/provisional", "/provisional/", "/wallet", "/wallet/"}, jsonrpc.ListPaths())

	// The refusal of an unknown name lists the known ones.
	operator := dialSocket(t, c.gatewayURL, c.operatorToken)
	for suffix, answer := range map[string]response{
		"expected newHeads or logs":         operator.call("eth_subscribe", "unlisted"),
		`expected "sequence" or "payments"`: operator.call("zanzibar_subscribe", "unlisted"),
		`expected "json", or "protobuf" for "sequence"`: operator.call("zanzibar_subscribe", "sequence",
			map[string]any{"encoding": "unlisted"}),
	} {
		assert.True(t, strings.HasSuffix(answer.Get("error.message").Str, suffix), answer.Raw)
	}
}

// checkRule makes call with each kind of token.
func (c *cluster) checkRule(t *testing.T, call listedCall, where string, send func(token string) response) {
	description := fmt.Sprintf("%s %v at %s", call.method, call.params, where)
	anonymous := send("")
	foreign := send(c.issueAddressToken(time.Hour, stranger))
	own := send(c.issueAddressToken(time.Hour, sender))
	operator := send(c.operatorToken)

	expectedCode := map[access.Rule]int{
		access.RuleAddressPoll: jsonrpc.CodeOutcomeUnknown,
		access.RuleAddress:     jsonrpc.CodeUnauthorized, access.RuleOperator: jsonrpc.CodeUnauthorized,
	}[call.rule]
	assert.Equal(t, expectedCode, anonymous.getErrorCode(), "without a token: %s: %s", description, anonymous.Raw)
	expectedCode = jsonrpc.CodeUnauthorized
	if call.rule.IsPublic() || call.namesNoAddress {
		expectedCode = 0
	}
	assert.Equal(t, expectedCode, foreign.getErrorCode(), "with another's token: %s: %s", description, foreign.Raw)
	if call.rule == access.RuleOperator {
		assert.Equal(t, jsonrpc.CodeUnauthorized, own.getErrorCode(), "with an address token: %s", description)
	} else {
		assert.Zero(t, own.getErrorCode(), "with the sender's token: %s: %s", description, own.Raw)
	}
	assert.False(t, operator.isDenied(), "with an operator token: %s: %s", description, operator.Raw)
	if call.method != "eth_sendRawTransactionSync" {
		assertNoSecret(t, anonymous.Raw+foreign.Raw, description)
	}
}

func (c *cluster) testMethodRules(t *testing.T) {
	expiredToken := c.issueAddressToken(-time.Minute, sender)
	for _, call := range c.listCalls() {
		for _, node := range []string{c.gatewayURL, c.producerURL} {
			if node == c.producerURL && slices.Contains(readerMethods, call.method) {
				continue
			}
			for _, path := range apiPaths {
				c.checkRule(t, call, node+path, func(token string) response {
					return postCall(t, node+path, token, call.method, call.params...)
				})
				c.checkRule(t, call, "the WebSocket of "+node+path, func(token string) response {
					opened := dialSocket(t, node+path, token)
					defer opened.Close()
					return opened.call(call.method, call.params...)
				})
			}
		}
		expired := postCall(t, c.gatewayURL, expiredToken, call.method, call.params...)
		expected := []int{http.StatusUnauthorized, jsonrpc.CodeUnauthorized}
		switch {
		case call.rule == access.RulePublicPoll:
			expected = []int{http.StatusOK, 0}
		case call.rule == access.RuleAddressPoll:
			expected = []int{http.StatusOK, jsonrpc.CodeOutcomeUnknown}
		case strings.HasPrefix(call.method, "eth_send"):
			expected = []int{http.StatusUnauthorized, jsonrpc.CodeOutcomeUnknown}
		}
		assert.Equal(t, expected, []int{expired.status, expired.getErrorCode()},
			"%s with an expired token", call.method)
		assertNoSecret(t, expired.Raw, call.method)
	}
	receiverToken := c.issueAddressToken(time.Hour, stranger, receiver)
	for _, method := range []string{
		"eth_getTransactionReceipt", "eth_getRawTransactionByHash", "zanzibar_getPaymentProof",
	} {
		answer := postCall(t, c.gatewayURL, receiverToken, method, c.payment.Hash())
		assert.NotNil(t, answer.Get("result").Value(), "%s by the receiver: %s", method, answer.Raw)
	}
	balance := postCall(t, c.gatewayURL, receiverToken, "eth_getBalance", sender, "latest")
	assert.Equal(t, jsonrpc.CodeUnauthorized, balance.getErrorCode(), "the receiver reads the sender's balance")
}

func (c *cluster) testSubscriptionRules(t *testing.T) {
	for _, call := range listSubscriptions() {
		for _, node := range []string{c.gatewayURL, c.producerURL} {
			if node == c.producerURL && slices.Contains(readerMethods, call.method) {
				continue
			}
			for _, path := range apiPaths {
				c.checkRule(t, call, node+path, func(token string) response {
					opened := dialSocket(t, node+path, token)
					defer opened.Close()
					return opened.call(call.method, call.params...)
				})
			}
		}
	}
}

// metricsRoutes has the rule of every route of the metrics port, by the expression that registers it.
var metricsRoutes = map[string]struct {
	path string
	rule access.Rule
}{
	`"GET /"`:                                   {"/", access.RulePublic},
	`"GET /metrics"`:                            {"/metrics", access.RulePublic},
	`"GET /healthz"`:                            {"/healthz", access.RulePublic},
	`"GET /readyz"`:                             {"/readyz", access.RulePublic},
	`"GET /readyz/preconfirming"`:               {"/readyz/preconfirming", access.RulePublic},
	`"GET "+nodePath`:                           {"/status/node", access.RulePublic},
	`"GET "+admissionPath`:                      {"/status/node/admission", access.RulePublic},
	`"GET /status/cluster"`:                     {"/status/cluster", access.RulePublic},
	`"OPTIONS /status/"`:                        {"/status/cluster", access.RulePublic},
	`"GET "+nodePaymentPath+"{hash}"`:           {"/status/node/payments/HASH", access.RuleOperator},
	`"GET "+nodeAddressPath+"{address}"`:        {"/status/node/addresses/ADDRESS", access.RuleOperator},
	`"GET /status/cluster/addresses/{address}"`: {"/status/cluster/addresses/ADDRESS", access.RuleOperator},
	`"GET /status/cluster/payments/{hash}"`:     {"/status/cluster/payments/HASH", access.RuleOperator},
}

// listRegisteredRoutes reads the source, because an http.ServeMux does not list its routes.
func listRegisteredRoutes(t *testing.T) (routes []string) {
	paths, err := filepath.Glob("../../internal/node/*/*.go")
	require.NoError(t, err)
	routePattern := regexp.MustCompile(`(\w+)\.Handle(?:Func)?\(([^,]+),`)
	for _, path := range paths {
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, match := range routePattern.FindAllStringSubmatch(string(source), -1) {
			// The admin port admits only the holder of the node's own key.
			if match[1] != "Admin" && !strings.HasSuffix(path, "_test.go") {
				routes = append(routes, match[2])
			}
		}
	}
	return routes
}

func (c *cluster) testMetricsPort(t *testing.T) {
	assert.ElementsMatch(t, slices.Collect(maps.Keys(metricsRoutes)), listRegisteredRoutes(t))
	deniedTokens := []string{
		"", "invalid", c.issueAddressToken(time.Hour, sender),
		c.IssueToken(access.Scope{IsOperator: true}, -time.Minute),
	}
	placeholders := strings.NewReplacer("HASH", c.payment.Hash().Hex(), "ADDRESS", sender.Hex())
	for _, name := range []string{"gateway-0", "producer-0", "broker-0"} {
		node := c.GetNode(name)
		for _, route := range metricsRoutes {
			url := node.GetMonitoringURL(placeholders.Replace(route.path))
			// A broker holds no chain, and passes the cluster's lookups on.
			hasAnswer := name != "broker-0" || !strings.HasPrefix(route.path, "/status/node/")
			for _, token := range deniedTokens {
				answer := sendRequest(t, http.MethodGet, url, newBearerHeader(token), nil)
				assertNoSecret(t, answer.Raw, url)
				if hasAnswer {
					assert.Equal(t, route.rule == access.RuleOperator, answer.status == http.StatusUnauthorized, url)
				}
			}
			if route.rule == access.RuleOperator && hasAnswer {
				answer := sendRequest(t, http.MethodGet, url, newBearerHeader(c.operatorToken), nil)
				assert.Equal(t, http.StatusOK, answer.status, "%s: %s", url, answer.Raw)
			}
		}
	}
}
