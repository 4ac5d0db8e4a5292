package config_test

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/tools/provision"
)

type bundles struct {
	t         *testing.T
	directory string
}

func createBundles(t *testing.T) *bundles {
	topology := provision.NewDefaultTopology()
	topology.Producers = []provision.Machine{{Host: "p0"}, {Host: "p1"}, {Host: "p2"}}
	topology.Brokers, topology.Gateways = []provision.Machine{{Host: "b0"}}, []provision.Machine{{Host: "g0"}}
	directory := t.TempDir()
	_, err := provision.CreateDeployment(t.Context(), directory, topology, nil)
	require.NoError(t, err)
	return &bundles{t: t, directory: directory}
}

// loadWith loads a node's configuration with one line set, or removed if it is only a field name, or with a table added.
func (b *bundles) loadWith(node wire.NodeID, change string) (*config.Node, error) {
	bundle := provision.GetBundlePath(b.directory, node)
	original, err := os.ReadFile(filepath.Join(bundle, provision.ConfigurationName))
	require.NoError(b.t, err)
	contents := string(original) + change
	if !strings.HasPrefix(change, "[") {
		field, _, isSet := strings.Cut(change, " = ")
		contents = regexp.MustCompile(`(?m)^`+field+` = .*\n`).ReplaceAllString(string(original), "")
		if isSet {
			contents = change + "\n" + contents
		}
	}
	path := filepath.Join(bundle, "changed.toml")
	require.NoError(b.t, os.WriteFile(path, []byte(contents), 0o644))
	return config.Load(path)
}

func (b *bundles) mustLoadWith(node wire.NodeID, change string) *config.Node {
	loaded, err := b.loadWith(node, change)
	require.NoError(b.t, err)
	return loaded
}

func TestLoadAppliesDefaultsAndResolvesPaths(t *testing.T) {
	b := createBundles(t)
	broker := b.mustLoadWith(wire.Broker(0), "admin_listen")
	require.Equal(t, filepath.Join(provision.GetBundlePath(b.directory, broker.ID), "data"), broker.DataDirectory)
	require.Equal(t, "127.0.0.1:0", broker.AdminListen)
	require.Equal(t, []uint64{64 << 20, 1 << 20}, []uint64{broker.RetentionBytes, broker.RecordByteLimit})
	require.True(t, broker.IsAllowed(wire.Gateway(7)))
	verifier, err := chain.NewVerifier(broker.Genesis)
	require.NoError(t, err)
	require.True(t, verifier.VerifyBroker(0, chain.DomainBrokerAck, 0, nil, broker.Keyring.FindSigner(broker.Genesis.BrokerKeys[0]).Sign(chain.DomainBrokerAck, 0, nil)))

	expected := jsonrpc.DefaultLimits()
	expected.MaxConnections = 9
	require.Equal(t, expected, b.mustLoadWith(wire.Gateway(0), "[rpc_limits]\nmax_connections = 9").RPCLimits)
}

func TestAllowList(t *testing.T) {
	b := createBundles(t)
	producer := b.mustLoadWith(wire.Producer(0), `allowed_gateways = ["gateway-1"]`)
	require.True(t, producer.IsAllowed(wire.Gateway(1)))
	require.False(t, producer.IsAllowed(wire.Gateway(0)))
	require.True(t, producer.IsAllowed(wire.Verifier(0)))
	require.False(t, b.mustLoadWith(wire.Producer(0), `allowed_verifiers = ["verifier-1"]`).IsAllowed(wire.Verifier(0)))
	require.False(t, b.mustLoadWith(wire.Producer(0), `allowed_gateways = []`).IsAllowed(wire.Gateway(0)))
}

func TestPublicTLSServesTheConfiguredCertificate(t *testing.T) {
	gateway := createBundles(t).mustLoadWith(wire.Gateway(0), "[rpc_tls]\ncertificate_file = 'node.crt'\nkey_file = 'node.key'")
	certificate, err := gateway.RPCTLS.GetCertificate(&tls.ClientHelloInfo{})
	require.NoError(t, err)
	require.Equal(t, []string{"gateway-0"}, certificate.Leaf.DNSNames)
}

func TestLoadErrorsNameTheField(t *testing.T) {
	b := createBundles(t)
	producer, broker, gateway := wire.Producer(0), wire.Broker(0), wire.Gateway(0)
	for _, test := range []struct {
		node             wire.NodeID
		change, expected string
	}{
		{producer, "retention = 5", "line 1: unknown field retention"},
		{producer, "retention_blocks = -5", "line 1: field retention_blocks"},
		{producer, "name = 'sequencer-0'", "field name"},
		{producer, "rpc_listen", "field rpc_listen is missing"},
		{producer, "metrics_listen = '9100'", `field metrics_listen is "9100", expected host:port`},
		{producer, "producers = ['a:1', ':2', 'c:3']", "field producers[1]"},
		{producer, "producers = ['a:1']", "field producers has 1 endpoints"},
		{producer, "allowed_gateways = ['broker-0']", "field allowed_gateways[0]"},
		{producer, "signing_key_file = '../producer-1/signing.key'", "not the key that the genesis lists for producer-0"},
		{producer, "signing_key_file = 'node.crt'", "field signing_key_file"},
		{producer, "genesis_file = 'absent.json'", "field genesis_file"},
		{broker, "record_byte_limit = 1000000", "field record_byte_limit is 1000000, below"},
		{broker, "retention_blocks = 5", "field retention_blocks does not apply to a broker"},
		{broker, "[rpc_limits]\nmax_connections = 9", "field rpc_limits does not apply to a broker"},
		{gateway, "trusted_proxies = ['10.0.0.0/24', 'balancer']", `field trusted_proxies[1] is "balancer"`},
		{gateway, "payment_cache_bytes = 1000", "field payment_cache_bytes is 1000, expected at least"},
		{gateway, "name = 'gateway-1'", "field cluster_tls: certificate"},
		{gateway, "[rpc_tls]\ncertificate_file = 'node.crt'", "field rpc_tls.key_file is missing"},
		{gateway, "[reader_limits]\nmax_addresses = 0", "max_addresses is 0"},
	} {
		_, err := b.loadWith(test.node, test.change)
		require.ErrorContains(t, err, test.expected)
	}

	require.NoError(t, os.Chmod(filepath.Join(provision.GetBundlePath(b.directory, broker), "signing.key"), 0o644))
	_, err := b.loadWith(broker, "admin_listen")
	require.ErrorContains(t, err, "signing.key has mode 0644")
}
