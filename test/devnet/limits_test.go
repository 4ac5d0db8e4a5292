package devnet_test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

const fileLimit = 256

// restartWithFileLimit runs a node of cluster under fileLimit. The node must last until the end of the test.
func restartWithFileLimit(t *testing.T, cluster *devnettest.Devnet, node *devnet.Node) *os.Process {
	cluster.Fault("stop", node.Name)
	var log strings.Builder
	command := exec.Command("sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, fileLimit), "sh", cluster.Executable, node.Role, "--config", node.ConfigFile)
	command.Stderr, command.SysProcAttr = &log, devnet.NewProcessAttributes()
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Signal(syscall.SIGTERM)
		if err := command.Wait(); err != nil || t.Failed() || strings.Contains(log.String(), "too many open files") {
			t.Errorf("%s ended with %v:\n%s", node.Name, err, &log)
		}
	})
	require.Eventually(t, func() bool { return devnet.CheckPreconfirming(t.Context(), node) == nil }, testTimeout, pollInterval)
	return command.Process
}

// openIdleConnections opens more connections to each port of node than it has descriptors.
func openIdleConnections(t *testing.T, node *devnet.Node) {
	configuration, err := config.Load(node.ConfigFile)
	require.NoError(t, err)
	for _, address := range []string{configuration.RPCListen, configuration.MetricsListen, configuration.AdminListen, configuration.ClusterListen} {
		for count := 0; address != "" && count < fileLimit+50; count++ {
			connection, err := net.Dial("tcp", address)
			require.NoError(t, err)
			t.Cleanup(func() { _ = connection.Close() })
		}
	}
}

// requireNoPermanentError reads what precedes the snapshot that a gateway has just loaded.
func requireNoPermanentError(t *testing.T, gateway *devnet.Node) {
	client, err := rpc.Dial(gateway.RPCURL)
	require.NoError(t, err)
	defer client.Close()
	var head hexutil.Uint64
	require.NoError(t, client.Call(&head, "eth_blockNumber"))
	var history struct{ GasUsedRatio []float64 }
	require.NoError(t, client.Call(&history, "eth_feeHistory", head, head))
	require.Len(t, history.GasUsedRatio, int(head))
	var refusal rpc.Error
	require.ErrorAs(t, client.Call(new(string), "eth_getBalance", allocation.DeriveDevnetAddress(0), "earliest"), &refusal)
	require.Equal(t, jsonrpc.CodeUnavailable, refusal.ErrorCode(), refusal)
}

func TestRestartedNodesServeThroughIdleConnectionsAndSIGHUP(t *testing.T) {
	cluster := devnettest.Start(t, smallDevnet)
	sendPayment := func(node *devnet.Node) {
		output, err := cluster.Run("send", "--dir", cluster.Directory, "--url", node.RPCURL)
		require.NoError(t, err, output)
	}
	gateway, producer := cluster.GetNode("gateway-0"), cluster.GetNode("producer-0")
	sendPayment(&gateway)
	for _, node := range []*devnet.Node{&gateway, &producer} {
		process := restartWithFileLimit(t, cluster, node)
		if node == &gateway {
			requireNoPermanentError(t, node)
		}
		openIdleConnections(t, node)
		require.NoError(t, process.Signal(syscall.SIGHUP))
		sendPayment(node)
		require.Eventually(t, func() bool { return devnet.CheckPreconfirming(t.Context(), node) == nil }, testTimeout, pollInterval)
	}
}
