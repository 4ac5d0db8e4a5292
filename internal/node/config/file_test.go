package config

import (
	"testing"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"
)

func FuzzParseFile(f *testing.F) {
	f.Add([]byte(`name = "gateway-0"
data_directory = "data"
genesis_file = "genesis.json"
rpc_listen = ":8545"
metrics_listen = ":7601"
producers = ["a:1", "b:1", "c:1"]
brokers = ["d:1"]
cluster_tls = { ca_file = "ca.crt", certificate_file = "node.crt", key_file = "node.key" }
rpc_limits.max_connections = 5
`))
	f.Fuzz(func(t *testing.T, contents []byte) {
		file, node, err := parseFile(contents)
		if err != nil {
			return
		}
		encoded, err := toml.Marshal(file)
		require.NoError(t, err)
		reparsed, reparsedNode, err := parseFile(encoded)
		require.NoError(t, err)
		require.Equal(t, node, reparsedNode)
		require.Equal(t, file.RPCLimits, reparsed.RPCLimits)
	})
}
