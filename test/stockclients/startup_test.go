package stockclients

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
)

// testStartingGateway calls a gateway while it starts over slow links, and then starts it while it is cut off.
func (c *cluster) testStartingGateway(t *testing.T) {
	const name = "gateway-0"
	defer c.WaitUntilPreconfirming()
	defer c.Fault("heal")
	gateway := dialEndpoint(t, c.GetNode(name).RPCURL)
	c.Fault("kill", name)
	c.Fault("delay", name, "producers", "40")
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	firstAnswer := make(chan string, 1)
	go func() {
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			// This call does not wait for a view, so it shows the state of the gateway as its port opens.
			if isSyncing, err := gateway.tryCall("eth_syncing"); err == nil {
				firstAnswer <- isSyncing.Raw
				return
			}
		}
		firstAnswer <- "no answer"
	}()
	c.Fault("start", name)
	require.Equal(t, "false", <-firstAnswer)

	c.Fault("kill", name)
	c.Fault("cut", name, "producers,brokers")
	c.Fault("start", name)
	gateway = dialEndpoint(t, c.GetNode(name).RPCURL)
	gateway.requireRefusal(jsonrpc.CodeUnavailable, "try another node", "eth_blockNumber")
}
