package stockclients

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

// TestDefaultListenersGetEachDepositOnce polls every 4 s, behind both balancers and a proxy without retries, so that
// consecutive polls reach different gateways, one of them a light one. A producer restarts meanwhile.
func TestDefaultListenersGetEachDepositOnce(t *testing.T) {
	nginx, haproxy := devnettest.FindTool(t, "nginx"), devnettest.FindTool(t, "haproxy")
	buildScripts(t)
	c := startClusterWithLightGateways(t, 1)
	port := devnettest.ReservePortRange(t)
	ctx, cancel := context.WithTimeout(t.Context(), 3*stepTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "node", "build/deposits.js", c.ListRPCURLs("gateway")[0],
		c.formatPrivateKey(0), c.formatPrivateKey(c.takeWallet()),
		c.StartNginx(nginx, port), c.StartHAProxy(haproxy, port+1), c.rpcURL)
	var report bytes.Buffer
	command.Stderr = &report
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	deposits := bufio.NewScanner(output)
	deposits.Scan()
	c.Fault("kill", "producer-1")
	c.startNodes("producer-1")
	_ = input.Close()
	_, _ = io.Copy(io.Discard, output)
	require.NoError(t, command.Wait(), report.String())
}
