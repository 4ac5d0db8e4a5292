package endpoints

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/tools/provision"
)

func TestNodeWithRPCTLSHasAnHTTPSURL(t *testing.T) {
	directory := t.TempDir()
	topology, err := os.ReadFile("../../../deploy/topology.toml")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, provision.TopologyName), topology, 0o600))
	bundle := provision.GetBundlePath(directory, wire.Gateway(1))
	require.NoError(t, os.MkdirAll(bundle, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(bundle, provision.ConfigurationName), []byte("[rpc_tls]\ncertificate_file = 'a'\nkey_file = 'b'\n"), 0o600))

	nodes, err := Load(directory)
	require.NoError(t, err)
	for _, node := range nodes {
		require.Equal(t, node.Name == "gateway-1", strings.HasPrefix(node.RPCURL, "https://"), node)
		require.True(t, strings.HasPrefix(node.MetricsURL, "http://"), node)
	}
}

func TestAPIOnTheLoopbackOfAnotherMachineHasNoURL(t *testing.T) {
	topology, err := provision.ReadTopology("../../../deploy/topology.toml")
	require.NoError(t, err)
	topology.Producers[1].Host = "127.0.0.1"
	directory := t.TempDir()
	_, err = provision.CreateDeployment(t.Context(), directory, topology, nil)
	require.NoError(t, err)
	nodes, err := Load(directory)
	require.NoError(t, err)
	require.Equal(t, []string{"", "http://127.0.0.1:8545"}, []string{nodes[0].RPCURL, nodes[1].RPCURL})
}
