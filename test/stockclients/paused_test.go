package stockclients

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// viemTimeout is the time after which viem reports a request as failed.
const viemTimeout = 10 * time.Second

// testPausedGateway requires that a payment which a balancer gives to a paused gateway succeeds on another one before
// viem's timeout. Otherwise it executes when the gateway resumes, after its payer has seen a failure.
func (c *cluster) testPausedGateway(t *testing.T, balancers map[string]string) {
	// These are idle for longer than a balancer waits for an HTTP response.
	idleSockets := map[string]ethereum.Subscription{}
	for name, balancerURL := range balancers {
		socket := dialEndpoint(t, "ws"+strings.TrimPrefix(balancerURL, "http"))
		subscription, err := socket.client.EthSubscribe(t.Context(), make(chan any), "logs", map[string]any{})
		require.NoError(t, err)
		idleSockets[name] = subscription
	}
	c.Fault("pause", "gateway-0")
	var group sync.WaitGroup
	for name, balancerURL := range balancers {
		for range 2 * balancedGatewayCount {
			balancer, payment := dialEndpoint(t, balancerURL), c.signPayment(c.takeWallet(), 0, nil)
			group.Go(func() {
				startTime := time.Now()
				_, err := balancer.tryCall("eth_sendRawTransactionSync", payment.raw)
				assert.NoError(t, err, name)
				assert.Less(t, time.Since(startTime), viemTimeout, name)
			})
		}
	}
	time.Sleep(viemTimeout)
	c.Fault("resume", "gateway-0")
	group.Wait()
	for name, socket := range idleSockets {
		assert.Empty(t, socket.Err(), "%s has closed an idle WebSocket", name)
	}
	c.WaitUntilPreconfirming()
}

// testPausedGatewayWithoutAQuorum requires that a call which the other gateways hand back does not wait for the paused one.
func (c *cluster) testPausedGatewayWithoutAQuorum(t *testing.T, balancerURL string) {
	c.Fault("pause", "gateway-0,producer-0,producer-1")
	defer c.WaitUntilPreconfirming()
	defer c.Fault("resume", "gateway-0,producer-0,producer-1")
	for _, address := range c.ListRPCURLs("gateway")[1:] {
		c.waitUntilStale(t, address)
	}
	var group sync.WaitGroup
	for range 8 * balancedGatewayCount {
		group.Go(func() {
			startTime := time.Now()
			assert.True(t, postCall(t, balancerURL, "eth_blockNumber").Get("result").Exists())
			// The first attempt may go to the paused gateway. A second one there would take at least as long.
			assert.Less(t, time.Since(startTime), viemTimeout*3/2)
		})
	}
	group.Wait()
}
