package provision_test

import (
	"crypto/tls"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/tools/provision"
)

const validTopology = `
[genesis]
chain_id = 77
turn_length = 1

[ports]
cluster = 7000

[[producer]]
host = "10.0.0.1"
[[producer]]
host = "producer-b.example"
listen_host = "10.0.0.2"
[[producer]]
host = "fd00::3"

[[broker]]
host = "10.0.0.1"
ports = { cluster = 7100, metrics = 7101, admin = 7102 }

[[gateway]]
host = "10.0.2.1"
`

var openingBalances = []allocation.Row{{Address: common.Address{1}, Balance: *uint256.NewInt(500), Line: 2}}

func parseValidTopology(t *testing.T) *provision.Topology {
	topology, err := provision.ParseTopology([]byte(validTopology))
	require.NoError(t, err)
	return topology
}

func createDeployment(t *testing.T) string {
	directory := filepath.Join(t.TempDir(), "cluster")
	_, err := provision.CreateDeployment(t.Context(), directory, parseValidTopology(t), openingBalances)
	require.NoError(t, err)
	return directory
}

// installBundle moves a bundle away from the cluster directory, as copying it to its machine does.
func installBundle(t *testing.T, directory string, node wire.NodeID) (*config.Node, string) {
	installed := filepath.Join(t.TempDir(), node.String())
	require.NoError(t, os.Rename(provision.GetBundlePath(directory, node), installed))
	configuration, err := config.Load(filepath.Join(installed, provision.ConfigurationName))
	require.NoError(t, err)
	return configuration, installed
}

func TestEachBundleIsCompleteByItself(t *testing.T) {
	directory := createDeployment(t)
	producer, bundle := installBundle(t, directory, wire.Producer(1))
	require.Equal(t, []string{"10.0.0.1:7000", "producer-b.example:7000", "[fd00::3]:7000"}, producer.Producers)
	require.Equal(t, []string{"10.0.0.2:7000", "10.0.0.2:8545", "127.0.0.1:7602"}, []string{producer.ClusterListen, producer.RPCListen, producer.AdminListen})
	require.Equal(t, []uint64{77, 1}, []uint64{producer.Genesis.ChainID, producer.Genesis.TurnLength})

	accountsFile, err := os.Open(producer.GenesisAccountsFile)
	require.NoError(t, err)
	defer accountsFile.Close()
	accounts, _, err := ledger.ReadSnapshot(accountsFile, producer.Genesis)
	require.NoError(t, err)
	require.Equal(t, uint256.NewInt(500), accounts.GetTotalSupply())

	data, err := datadir.Open(producer.DataDirectory, producer.ID, producer.Genesis.ComputeHash())
	require.NoError(t, err)
	defer data.Close()
	require.True(t, data.IsInitialized())

	unit, err := os.ReadFile(filepath.Join(bundle, "zanzibar-producer-1.service"))
	require.NoError(t, err)
	require.Contains(t, string(unit), "ExecStart=/usr/local/bin/zanzibar producer --config /var/lib/zanzibar/producer-1/node.toml\n")

	broker, _ := installBundle(t, directory, wire.Broker(0))
	require.Equal(t, ":7100", broker.ClusterListen)
	gateway, _ := installBundle(t, directory, wire.Gateway(0))
	require.Equal(t, []string{"10.0.0.1:7100"}, gateway.Brokers)
	require.Nil(t, gateway.Keyring)
}

func TestKeysAreOwnerOnlyAndTheAuthorityKeyIsInNoBundle(t *testing.T) {
	directory := createDeployment(t)
	keyCounts := map[string]int{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if contents, _ := os.ReadFile(path); strings.Contains(string(contents), "PRIVATE KEY") {
			info, err := entry.Info()
			require.NoError(t, err)
			require.Equal(t, fs.FileMode(0o600), info.Mode(), path)
			keyCounts[filepath.Base(filepath.Dir(path))]++
		}
		return err
	}))
	require.Equal(t, map[string]int{"ca": 1, "cluster": 1, "producer-0": 2, "producer-1": 2, "producer-2": 2, "broker-0": 2, "gateway-0": 1}, keyCounts)
}

func TestCreateDeploymentRefusesDevnetWalletsAndAUsedDirectory(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "cluster")
	rows := []allocation.Row{openingBalances[0], {Address: allocation.DeriveDevnetAddress(3000), Line: 9}}
	_, err := provision.CreateDeployment(t.Context(), directory, parseValidTopology(t), rows)
	require.ErrorContains(t, err, "line 9")
	require.ErrorContains(t, err, "devnet wallet 3000")
	require.NoDirExists(t, directory)

	directory = createDeployment(t)
	_, err = provision.CreateDeployment(t.Context(), directory, parseValidTopology(t), openingBalances)
	require.ErrorContains(t, err, "not empty")
	require.FileExists(t, filepath.Join(directory, provision.GenesisName))
}

func TestFindRoundedBalance(t *testing.T) {
	for balances, expectedLine := range map[string]int{
		"2500000000000000000000 123456789012345 0":      0,
		"7 1234567890123460000000 1234567890123470000":  2,
		"1234567890123400000000":                        1,
		"1234567890123460000000 1234567890123456789012": 0,
	} {
		var rows []allocation.Row
		for index, balance := range strings.Fields(balances) {
			rows = append(rows, allocation.Row{Line: index + 1, Balance: *uint256.MustFromDecimal(balance)})
		}
		row, isFound := provision.FindRoundedBalance(rows)
		require.Equal(t, expectedLine != 0, isFound, balances)
		require.Equal(t, expectedLine, row.Line, balances)
	}
}

func TestAddGatewayTakesTheNextIndex(t *testing.T) {
	directory := createDeployment(t)
	for index := uint16(1); index <= 2; index++ {
		deployment, err := provision.OpenDeployment(directory)
		require.NoError(t, err)
		_, err = deployment.AddNode(wire.RoleGateway, provision.Machine{Host: "10.0.2.1"})
		require.ErrorContains(t, err, "both use 10.0.2.1:8545")
		node, err := deployment.AddNode(wire.RoleGateway, provision.Machine{Host: fmt.Sprint("10.0.3.", index), Ports: provision.Ports{RPC: 443}})
		require.NoError(t, err)
		require.Equal(t, wire.Gateway(index), node)
		gateway, _ := installBundle(t, directory, node)
		require.Equal(t, ":443", gateway.RPCListen)
		require.Equal(t, []string{"10.0.0.1:7100"}, gateway.Brokers)
	}
}

func TestAddingAndRemovingGatewaysUpdatesTheOtherBundles(t *testing.T) {
	directory := createDeployment(t)
	openDeployment := func() *provision.Deployment {
		deployment, err := provision.OpenDeployment(directory)
		require.NoError(t, err)
		return deployment
	}
	path := filepath.Join(provision.GetBundlePath(directory, wire.Producer(0)), provision.ConfigurationName)
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll("\ufeffretention_blocks = 7 # edited on Windows\n"+string(contents), "\n", "\r\n")), 0o600))

	require.ErrorContains(t, openDeployment().RemoveNode(wire.RoleGateway, "gateway-0"), "expected at least 1")
	_, err = openDeployment().AddNode(wire.RoleGateway, provision.Machine{Host: "10.0.3.1"})
	require.NoError(t, err)
	require.NoError(t, openDeployment().RemoveNode(wire.RoleGateway, "gateway-0"))
	require.NoDirExists(t, provision.GetBundlePath(directory, wire.Gateway(0)))
	for _, name := range []string{"gateway-0", "gateway-9", "broker-0", "x"} {
		require.ErrorContains(t, openDeployment().RemoveNode(wire.RoleGateway, name), "is not a gateway")
	}
	node, err := openDeployment().AddNode(wire.RoleGateway, provision.Machine{Host: "10.0.2.1"})
	require.NoError(t, err, "the host of a removed gateway is free")
	require.Equal(t, wire.Gateway(2), node, "the name of a removed gateway is not")

	paths, err := openDeployment().RenewCertificates(nil)
	require.NoError(t, err)
	require.Len(t, paths, 6)
	producer, err := config.Load(path)
	require.NoError(t, err)
	require.EqualValues(t, 7, producer.RetentionBlocks)
	require.Equal(t, openDeployment().Topology.BuildConfiguration(wire.Producer(0)).StatusEndpoints, producer.StatusEndpoints)
	require.NotContains(t, producer.StatusEndpoints, "gateway-0")
}

func TestAddedGatewaysAreLinkedWithLightOnes(t *testing.T) {
	directory := createDeployment(t)
	deployment, err := provision.OpenDeployment(directory)
	require.NoError(t, err)
	load := func(index uint16) *config.Node {
		path := filepath.Join(provision.GetBundlePath(directory, wire.Gateway(index)), provision.ConfigurationName)
		node, err := config.Load(path)
		require.NoError(t, err)
		return node
	}
	require.Empty(t, load(0).ClusterListen)
	_, err = deployment.AddNode(wire.RoleGateway, provision.Machine{Host: "10.0.3.1", IsLight: true})
	require.NoError(t, err)
	require.NotEmpty(t, load(0).ClusterListen)
	require.Empty(t, load(1).ClusterListen)
	require.ErrorContains(t, deployment.RemoveNode(wire.RoleGateway, "gateway-0"), "light is set on every gateway")

	added := provision.Machine{Host: "10.0.3.2", Ports: provision.Ports{Cluster: 7700}}
	_, err = deployment.AddNode(wire.RoleGateway, added)
	require.NoError(t, err)
	require.Len(t, load(1).Replicas, 2)
	require.NoError(t, deployment.RemoveNode(wire.RoleGateway, "gateway-0"))
	require.Equal(t, map[wire.NodeID]string{wire.Gateway(2): "10.0.3.2:7700"}, load(1).Replicas)
	require.False(t, load(2).IsLightGateway())
}

func TestRemovalRevokesAGatewayWhoseBundleWasMoved(t *testing.T) {
	directory := createDeployment(t)
	deployment, err := provision.OpenDeployment(directory)
	require.NoError(t, err)
	_, err = deployment.AddNode(wire.RoleGateway, provision.Machine{Host: "10.0.3.1"})
	require.NoError(t, err)
	_, removed := installBundle(t, directory, wire.Gateway(0))
	require.NoError(t, deployment.RemoveNode(wire.RoleGateway, "gateway-0"))

	_, other := installBundle(t, directory, wire.Producer(0))
	require.NoError(t, os.Rename(filepath.Join(other, "ca.crt"), filepath.Join(removed, "ca.crt")))
	_, err = config.Load(filepath.Join(removed, provision.ConfigurationName))
	require.ErrorContains(t, err, "revoked")
}

func TestAddingAndRemovingVerifiersUpdatesTheGateways(t *testing.T) {
	directory := createDeployment(t)
	deployment, err := provision.OpenDeployment(directory)
	require.NoError(t, err)
	for _, host := range []string{"10.0.4.1", "10.0.4.2"} {
		_, err = deployment.AddNode(wire.RoleVerifier, provision.Machine{Host: host, Ports: provision.Ports{Cluster: 7700}})
		require.NoError(t, err)
	}
	require.NoError(t, deployment.RemoveNode(wire.RoleVerifier, "verifier-0"))

	gateway, _ := installBundle(t, directory, wire.Gateway(0))
	require.Equal(t, map[wire.NodeID]string{wire.Verifier(1): "10.0.4.2:7700"}, gateway.Verifiers)
	require.Contains(t, gateway.StatusEndpoints, "verifier-1")
	verifier, _ := installBundle(t, directory, wire.Verifier(1))
	require.Equal(t, ":7700", verifier.ClusterListen)
	require.Equal(t, gateway.Producers, verifier.Producers)
	require.Nil(t, verifier.Keyring)
}

func TestDeploymentsShareNoChainIDByDefault(t *testing.T) {
	chainIDs := map[uint64]bool{1234: true, 7701: true}
	for range 2 {
		topology, err := provision.ReadTopology("../../../deploy/topology.toml")
		require.NoError(t, err)
		directory := t.TempDir()
		_, err = provision.CreateDeployment(t.Context(), directory, topology, openingBalances)
		require.NoError(t, err)
		opened, err := provision.OpenDeployment(directory)
		require.NoError(t, err)
		require.Equal(t, opened.Genesis.ChainID, opened.Topology.Genesis.ChainID)
		require.NotContains(t, chainIDs, opened.Genesis.ChainID)
		chainIDs[opened.Genesis.ChainID] = true
	}
}

func TestOnlyATestDeploymentTakesTheChainIDOfTheDevnet(t *testing.T) {
	topology := parseValidTopology(t)
	require.Empty(t, topology.ListWarnings())
	topology.Genesis.ChainID = 7701
	require.Len(t, topology.ListWarnings(), 1)
	topology.Genesis.ChainID = 1234
	_, err := provision.CreateDeployment(t.Context(), t.TempDir(), topology, openingBalances)
	require.ErrorContains(t, err, "field genesis.chain_id is 1234")
	directory := t.TempDir()
	_, err = provision.CreateTestDeployment(t.Context(), directory, topology, provision.Funding{WalletCount: 1})
	require.NoError(t, err)
	producer, _ := installBundle(t, directory, wire.Producer(0))
	require.Equal(t, ":8545", producer.RPCListen, "the benchmark reads the producers from another machine")
	_, err = provision.OpenDeployment(directory)
	require.NoError(t, err)
}

func TestProducerServesItsAPIOnLoopbackByDefault(t *testing.T) {
	directory := createDeployment(t)
	producer, _ := installBundle(t, directory, wire.Producer(0))
	gateway, _ := installBundle(t, directory, wire.Gateway(0))
	require.Equal(t, []string{"127.0.0.1:8545", ":8545"}, []string{producer.RPCListen, gateway.RPCListen})
}

func TestRenewedCertificateMatchesAKeyThatTheOperatorNoLongerHolds(t *testing.T) {
	directory := createDeployment(t)
	bundle := provision.GetBundlePath(directory, wire.Broker(0))
	certificatePath, keyPath := filepath.Join(bundle, "node.crt"), filepath.Join(t.TempDir(), "node.key")
	require.NoError(t, os.Rename(filepath.Join(bundle, "node.key"), keyPath))
	original, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	require.NoError(t, err)

	deployment, err := provision.OpenDeployment(directory)
	require.NoError(t, err)
	deployment.Topology.CertificateValidityDays = 1000
	paths, err := deployment.RenewCertificates([]string{"broker-0"})
	require.NoError(t, err)
	require.Equal(t, []string{certificatePath}, paths)
	renewed, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	require.NoError(t, err)
	require.True(t, renewed.Leaf.NotAfter.After(original.Leaf.NotAfter))

	paths, err = deployment.RenewCertificates(nil)
	require.NoError(t, err)
	require.Len(t, paths, 5)
	_, err = deployment.RenewCertificates([]string{"broker-1"})
	require.ErrorContains(t, err, `"broker-1" is not in`)
}

func TestTopologyErrorsNameTheField(t *testing.T) {
	for _, test := range []struct{ old, new, expected string }{
		{"chain_id", "chainid", "line 3: unknown field genesis.chainid"},
		{"chain_id = 77", `chain_id = "77"`, "line 3: field genesis.chain_id"},
		{"turn_length = 1", "turn_length = 0", "genesis.turn_length is 0"},
		{"turn_length = 1", `fee_account = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAee"`, "fails its EIP-55 checksum"},
		{"turn_length = 1", "chain_id = 5\nChain_ID = 6", "line 5: unknown field Chain_ID"},
		{"turn_length = 1", `fee_account = "0x12"`, "line 4: field genesis.fee_account"},
		{"turn_length = 1", `max_round_trip = "301ms"`, "genesis.max_round_trip is 301 ms, expected at most 300 ms"},
		{"turn_length = 1", `max_round_trip = "1.5ms"`, "expected 0 or more whole milliseconds"},
		{"turn_length = 1", "max_round_trip = 150", `the round trip is "150", expected a duration`},
		{"[[broker]]", "[[broker]]\nleader_priority = 1", "broker-0: field leader_priority applies only to a producer"},
		{"[[producer]]", "[[producer]]\nleader_priority = 256", "field leader_priority is 256 for producer-0"},
		{"cluster = 7000", "cluster = 70000", "line 7: field ports.cluster"},
		{"cluster = 7000", "cluster = 0", "ports.cluster of producer-0 is 0"},
		{"metrics = 7101, ", "", "ports.metrics of producer-0 and ports.metrics of broker-0 both use 10.0.0.1:7601"},
		{`"10.0.2.1"`, `"10.0.2.1:8545"`, "gateway-0: field host"},
		{"[[broker]]", "[[broker]]\nremoved = true", "field removed applies only to a gateway"},
		{"[[gateway]]", "[[producer]]", "[[producer]] tables is 4, expected 3 or 5"},
		{"[ports]\ncluster = 7000", "[service]\ndirectory = \"a b\"", "field service.directory"},
	} {
		_, err := provision.ParseTopology([]byte(strings.Replace(validTopology, test.old, test.new, 1)))
		require.ErrorContains(t, err, test.expected)
	}
}

func FuzzParseTopology(f *testing.F) {
	f.Add([]byte(validTopology))
	f.Fuzz(func(t *testing.T, contents []byte) {
		if topology, err := provision.ParseTopology(contents); err == nil {
			for _, node := range topology.ListNodes() {
				require.Equal(t, node.String(), topology.BuildConfiguration(node).Name)
			}
		}
	})
}

func TestDeploymentRefusesTheZeroAddress(t *testing.T) {
	topology := provision.NewDefaultTopology()
	_, err := provision.CreateDeployment(t.Context(), t.TempDir(), topology, []allocation.Row{{Line: 2}})
	require.ErrorContains(t, err, "line 2: 0x0000000000000000000000000000000000000000 is the zero address")
	topology.Genesis.FeeAccount.Address = [20]byte{}
	_, err = provision.CreateDeployment(t.Context(), t.TempDir(), topology, nil)
	require.ErrorContains(t, err, "genesis.fee_account: 0x0000000000000000000000000000000000000000 is the zero address")
}

func TestTrustedProxiesOfTheTopologyReachTheGateways(t *testing.T) {
	topology, err := provision.ParseTopology([]byte("trusted_proxies = ['10.0.3.0/24']\n" +
		"producer = [{host = 'a'}, {host = 'b'}, {host = 'c'}]\nbroker = [{host = 'd'}]\ngateway = [{host = 'e'}]"))
	require.NoError(t, err)
	directory := t.TempDir()
	_, err = provision.CreateDeployment(t.Context(), directory, topology, nil)
	require.NoError(t, err)
	gateway, err := config.Load(filepath.Join(provision.GetBundlePath(directory, wire.Gateway(0)), provision.ConfigurationName))
	require.NoError(t, err)
	require.Len(t, gateway.TrustedProxies, 1)
	require.Equal(t, "10.0.3.0/24", gateway.TrustedProxies[0].String())
}
