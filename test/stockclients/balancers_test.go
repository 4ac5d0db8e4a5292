package stockclients

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

const (
	balancedGatewayCount = devnettest.BalancedGatewayCount
	payerCount           = 12
	// cutDuration covers the wait of a send that was forwarded as the cut began.
	cutDuration = 9 * time.Second
)

// startInvoiceLoop returns once an invoice is paid. The result ends the loop, and checks its invoices.
func (c *cluster) startInvoiceLoop(ctx context.Context, t *testing.T, name, balancerURL string) (finish func()) {
	arguments := []string{"build/invoices.js", c.ListRPCURLs("gateway")[balancedGatewayCount], balancerURL}
	for range payerCount {
		arguments = append(arguments, c.formatPrivateKey(c.takeWallet()))
	}
	command := exec.CommandContext(ctx, "node", arguments...)
	var report bytes.Buffer
	command.Stderr = &report
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	bufio.NewScanner(output).Scan()
	go func() { _, _ = io.Copy(io.Discard, output) }()
	return func() {
		_ = input.Close()
		assert.NoError(t, command.Wait(), name)
		t.Logf("%s: %s", name, report.String())
	}
}

// TestBalancers runs default clients behind nginx and HAProxy with the files of deploy/.
func TestBalancers(t *testing.T) {
	nginx, haproxy := devnettest.FindTool(t, "nginx"), devnettest.FindTool(t, "haproxy")
	buildScripts(t)
	c := startCluster(t)
	port := devnettest.ReservePortRange(t)
	balancers := map[string]string{"nginx": c.StartNginx(nginx, port), "HAProxy": c.StartHAProxy(haproxy, port+1)}

	t.Run("invoices", func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*stepTimeout)
		defer cancel()
		for name, balancerURL := range balancers {
			defer c.startInvoiceLoop(ctx, t, name, balancerURL)()
		}
		for index, action := range []string{"stop", "kill", "stop"} {
			gateway := fmt.Sprintf("gateway-%d", index)
			c.Fault(action, gateway)
			c.Fault("start", gateway)
			time.Sleep(time.Second)
		}
		c.Fault("cut", "gateway-0", "producers,brokers")
		time.Sleep(cutDuration / 2)
		c.Fault("kill", "gateway-1")
		c.Fault("start", "gateway-1")
		time.Sleep(cutDuration / 2)
		c.Fault("heal")
		c.WaitUntilPreconfirming()
	})
	t.Run("paused gateway", func(t *testing.T) { c.testPausedGateway(t, balancers) })
	t.Run("a gateway is cut off with one producer", func(t *testing.T) { c.testStaleGateway(t, balancers) })
	t.Run("paused gateway without a quorum", func(t *testing.T) {
		c.testPausedGatewayWithoutAQuorum(t, balancers["nginx"])
	})
	t.Run("one producer left", func(t *testing.T) { c.testBalancersWithOneProducerLeft(t, balancers) })
}

func (c *cluster) waitUntilStale(t *testing.T, address string) {
	require.Eventually(t, func() bool {
		return postCall(t, address, "eth_blockNumber").Get("stale").Bool()
	}, stepTimeout, pollInterval)
}

// testStaleGateway requires that the frozen height of a gateway is marked, and that no balancer passes it on.
func (c *cluster) testStaleGateway(t *testing.T, balancers map[string]string) {
	c.Fault("cut", "gateway-0,producer-0", "producer-1,producer-2,brokers,gateway-1,gateway-2,gateway-3")
	defer c.WaitUntilPreconfirming()
	defer c.Fault("heal")
	staleURL := c.GetNode("gateway-0").RPCURL
	c.waitUntilStale(t, staleURL)
	runNode(t, "build/stale.js", staleURL)
	dialEndpoint(t, staleURL).call("eth_blockNumber")
	for name, balancerURL := range balancers {
		for range 4 * balancedGatewayCount {
			response := postCall(t, balancerURL, "eth_blockNumber")
			isFresh := response.Get("result").Exists() && !response.Get("stale").Exists()
			require.True(t, isFresh, "%s: %s", name, response.Raw)
			socket := dialEndpoint(t, "ws"+strings.TrimPrefix(balancerURL, "http"))
			socket.call("eth_getBalance", c.genesis.FeeAccount, "latest")
		}
	}
}

// testBalancersWithOneProducerLeft requires the answers of the gateways themselves, although all of them are stale.
func (c *cluster) testBalancersWithOneProducerLeft(t *testing.T, balancers map[string]string) {
	c.Fault("pause", "producer-0,producer-1")
	defer c.Fault("resume", "producer-0,producer-1")
	for _, address := range c.ListRPCURLs("gateway") {
		c.waitUntilStale(t, address)
		// The mark precedes the survivor's step down, until which a gateway still forwards payments to it.
		dialEndpoint(t, address).waitUntil(func(_ gjson.Result, err error) bool {
			return err != nil && strings.Contains(err.Error(), "/provisional")
		}, "eth_getBalance", c.genesis.FeeAccount, "latest")
	}
	for name, balancerURL := range balancers {
		require.True(t, postCall(t, balancerURL, "eth_blockNumber").Get("stale").Bool(), name)
		dialEndpoint(t, balancerURL+"/provisional").call("eth_getBalance", c.genesis.FeeAccount, "latest")
		payment := c.signPayment(c.takeWallet(), 0, nil)
		balancer := dialEndpoint(t, balancerURL)
		data := balancer.requireRefusal(jsonrpc.CodeOutcomeUnknown, "/provisional", send, payment.raw)
		require.Equal(t, payment.hash.Hex(), data, name)
	}
}

// postCall returns the whole response to a call without parameters, which must have HTTP status 200.
func postCall(t *testing.T, address, method string) gjson.Result {
	body := strings.NewReader(`{"jsonrpc":"2.0","id":1,"method":"` + method + `"}`)
	response, err := http.Post(address, "application/json", body)
	if !assert.NoError(t, err) {
		return gjson.Result{}
	}
	defer response.Body.Close()
	contents, err := io.ReadAll(response.Body)
	assert.NoError(t, err)
	assert.Equal(t, http.StatusOK, response.StatusCode, "%s", contents)
	return gjson.ParseBytes(contents)
}
