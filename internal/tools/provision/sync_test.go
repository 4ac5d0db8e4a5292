package provision_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/tools/provision"
)

// replaceText puts replacement at the start of the file if original is empty.
func replaceText(t *testing.T, path, original, replacement string) {
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(contents), original)
	require.NoError(t, os.WriteFile(path, []byte(strings.Replace(string(contents), original, replacement, 1)), 0o600))
}

func loadHistoryURL(t *testing.T, directory string, index uint8) string {
	loaded, err := config.Load(getConfigurationPath(directory, wire.Producer(index)))
	require.NoError(t, err)
	return loaded.HistoryURL
}

func syncTopology(t *testing.T, directory string) []string {
	descriptions, err := provision.SyncTopology(directory, false)
	require.NoError(t, err)
	return descriptions
}

func TestEditsOfTheTopologyReachTheBundles(t *testing.T) {
	directory := createDeployment(t)
	topologyPath, producerPath := filepath.Join(directory, provision.TopologyName), getConfigurationPath(directory, wire.Producer(0))
	require.Empty(t, syncTopology(t, directory))
	replaceText(t, producerPath, "", "# a week\nretention_blocks = 604800\n")
	replaceText(t, topologyPath, "", "history_url = 'file:///first'\ntrusted_proxies = ['10.0.9.0/24']\n")
	deployment, err := provision.OpenDeployment(directory)
	require.NoError(t, err)
	_, err = deployment.AddNode(wire.RoleGateway, provision.Machine{Host: "10.0.2.2"})
	require.NoError(t, err)
	require.Empty(t, syncTopology(t, directory), "the addition has copied them")
	require.Equal(t, "file:///first", loadHistoryURL(t, directory, 2))
	contents, err := os.ReadFile(producerPath)
	require.NoError(t, err)
	require.Contains(t, string(contents), "# a week\nretention_blocks = 604800\n")
	contents, err = os.ReadFile(getConfigurationPath(directory, wire.Gateway(0)))
	require.NoError(t, err)
	require.Contains(t, string(contents), "10.0.9.0/24")

	replaceText(t, producerPath, "first", "own")
	require.Empty(t, syncTopology(t, directory))
	require.Equal(t, "file:///own", loadHistoryURL(t, directory, 0), "the later edit counts")
	replaceText(t, topologyPath, "first", "second")
	require.Len(t, syncTopology(t, directory), 3)
	require.Equal(t, "file:///second", loadHistoryURL(t, directory, 0))
}

func TestBundlesOfAnEarlierReleaseThatContradictTheTopologyAreRefused(t *testing.T) {
	for _, edit := range [][2]string{{"", "history_url = 'file:///shared'\n"}, {"'private'", "'public'"}} {
		directory := createDeployment(t)
		producerPath := getConfigurationPath(directory, wire.Producer(0))
		require.NoError(t, os.Remove(filepath.Join(directory, "topology.synced.toml")))
		replaceText(t, filepath.Join(directory, provision.TopologyName), edit[0], edit[1])
		replaceText(t, producerPath, "", "retention_blocks = 10\n")
		_, err := openDeployment(t, directory).AddNode(wire.RoleVerifier, provision.Machine{Host: "10.0.2.2"})
		require.NoError(t, err)
		_, err = provision.SyncTopology(directory, false)
		require.ErrorContains(t, err, "--keep-bundles")
		_, err = provision.SyncBundle(producerPath)
		require.Equal(t, edit[0] == "", err != nil, "only a retention without the storage prevents a start")

		_, err = provision.SyncTopology(directory, true)
		require.NoError(t, err)
		require.Empty(t, syncTopology(t, directory))
		require.Empty(t, loadHistoryURL(t, directory, 0))
	}
}

func TestEmptyListInTheTopologyOfAnEarlierReleaseIsNotIgnored(t *testing.T) {
	directory := createDeployment(t)
	require.NoError(t, os.Remove(filepath.Join(directory, "topology.synced.toml")))
	replaceText(t, getConfigurationPath(directory, wire.Gateway(0)), "", "trusted_proxies = ['10.0.0.9']\n")
	replaceText(t, filepath.Join(directory, provision.TopologyName), "", "trusted_proxies = []\n")
	_, err := provision.SyncTopology(directory, false)
	require.ErrorContains(t, err, "trusted_proxies")
}

func TestFieldThatOnlyABundleOfAnEarlierReleaseHasIsKept(t *testing.T) {
	directory := createDeployment(t)
	require.NoError(t, os.Remove(filepath.Join(directory, "topology.synced.toml")))
	replaceText(t, getConfigurationPath(directory, wire.Producer(0)), "", "history_url = 'file:///own'\n")
	require.Empty(t, syncTopology(t, directory))
	require.Equal(t, "file:///own", loadHistoryURL(t, directory, 0))
}

func TestBundleInsideItsClusterDirectoryGetsTheEditsAtItsStart(t *testing.T) {
	directory := createDeployment(t)
	replaceText(t, filepath.Join(directory, provision.TopologyName), "", "history_url = 'file:///shared'\n")
	names, err := provision.SyncBundle(getConfigurationPath(directory, wire.Producer(0)))
	require.NoError(t, err)
	require.Equal(t, []string{"history_url"}, names)
	require.Equal(t, "file:///shared", loadHistoryURL(t, directory, 0))

	_, installed := installBundle(t, directory, wire.Producer(1))
	names, err = provision.SyncBundle(filepath.Join(installed, provision.ConfigurationName))
	require.NoError(t, err)
	require.Empty(t, names)
}

func TestEditOfTheTopologyWithoutAnEffectIsRefused(t *testing.T) {
	for _, edit := range []struct{ original, replacement, expected string }{
		{"turn_length = 1", "turn_length = 2", "the genesis is fixed"},
		{"host = 'fd00::3'", "host = 'fd00::3'\nleader_priority = 1", "the genesis is fixed"},
		{"host = 'fd00::3'", "host = 'fd00::4'", "set producers to"},
		{"rpc = 8545", "rpc = 9545", "set rpc_listen to :9545"},
		{"listen_host = '10.0.0.2'", "", "set cluster_listen to :7000"},
		{"user = 'zanzibar'", "user = 'payments'", "the table service"},
		{"[[gateway]]", "[[gateway]]\nhost = '10.0.2.1'\n[[gateway]]\nports = {rpc = 1, metrics = 2, admin = 3}", "gateway-1 has no bundle"},
	} {
		directory := createDeployment(t)
		topologyPath := filepath.Join(directory, provision.TopologyName)
		replaceText(t, topologyPath, "", "history_url = 'file:///shared'\n")
		replaceText(t, topologyPath, edit.original, edit.replacement)
		_, err := provision.SyncTopology(directory, false)
		require.ErrorContains(t, err, edit.expected)
		require.Empty(t, loadHistoryURL(t, directory, 0))
	}
}

func TestChangedHostIsAcceptedOnceTheBundlesHaveIt(t *testing.T) {
	directory := createDeployment(t)
	replaceText(t, filepath.Join(directory, provision.TopologyName), "fd00::3", "fd00::4")
	for _, node := range []wire.NodeID{wire.Producer(0), wire.Producer(1), wire.Producer(2), wire.Gateway(0)} {
		replaceText(t, getConfigurationPath(directory, node), "[fd00::3]:7000", "[fd00::4]:7000")
	}
	require.Empty(t, syncTopology(t, directory))
}

func readConfiguration(t *testing.T, directory string, node wire.NodeID) string {
	contents, err := os.ReadFile(getConfigurationPath(directory, node))
	require.NoError(t, err)
	return string(contents)
}

func openDeployment(t *testing.T, directory string) *provision.Deployment {
	deployment, err := provision.OpenDeployment(directory)
	require.NoError(t, err)
	return deployment
}

func TestRemovalOfTheLastLightGatewayIsNoPendingEdit(t *testing.T) {
	directory := createDeployment(t)
	node, err := openDeployment(t, directory).AddNode(wire.RoleGateway, provision.Machine{Host: "10.0.2.2", IsLight: true})
	require.NoError(t, err)
	require.NoError(t, openDeployment(t, directory).RemoveNode(wire.RoleGateway, node.String()))
	require.Empty(t, syncTopology(t, directory))
}

func TestAddedGatewayGetsTheLaterEdits(t *testing.T) {
	for _, isAddedByEarlierRelease := range []bool{false, true} {
		directory := createDeployment(t)
		topologyPath, syncedPath := filepath.Join(directory, provision.TopologyName), filepath.Join(directory, "topology.synced.toml")
		replaceText(t, topologyPath, "'private'", "'public'")
		if isAddedByEarlierRelease {
			syncTopology(t, directory)
		}
		synced, err := os.ReadFile(syncedPath)
		require.NoError(t, err)
		node, err := openDeployment(t, directory).AddNode(wire.RoleGateway, provision.Machine{Host: "10.0.2.2"})
		require.NoError(t, err)
		if isAddedByEarlierRelease {
			require.NoError(t, os.WriteFile(syncedPath, synced, 0o600))
		}
		replaceText(t, topologyPath, "'public'", "'private'")
		syncTopology(t, directory)
		require.Contains(t, readConfiguration(t, directory, node), "read_access = 'private'")
		require.Contains(t, readConfiguration(t, directory, wire.Gateway(0)), "read_access = 'private'")
	}
}

func TestSetAccessIsRecordedWhileAnotherEditIsPending(t *testing.T) {
	directory := createDeployment(t)
	topologyPath := filepath.Join(directory, provision.TopologyName)
	replaceText(t, topologyPath, "", "history_url = 'file:///shared'\n")
	deployment := openDeployment(t, directory)
	deployment.Topology.ReadAccess = "public"
	_, err := deployment.SetAccess(false)
	require.NoError(t, err)
	replaceText(t, topologyPath, "'public'", "'private'")
	syncTopology(t, directory)
	require.Contains(t, readConfiguration(t, directory, wire.Gateway(0)), "read_access = 'private'")
	require.Equal(t, "file:///shared", loadHistoryURL(t, directory, 0))
}
