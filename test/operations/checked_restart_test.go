package operations

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoNodeStopsBeforeEveryConfigurationIsChecked(t *testing.T) {
	c := createCluster(t)
	c.startAllNodes()
	c.setWorkstationProgram(c.executable)
	runScript, processes := c.prepareMachines(), maps.Clone(c.processes)
	path := getConfigurationPath("broker-4")
	valid := c.readFile(path)
	for _, test := range []struct{ script, expectedError, invalid string }{
		{"upgrade_nodes --full-stop", "retention_byte", "retention_byte = 1\n" + valid},
		{"upgrade_nodes", "field cluster_tls", strings.Replace(valid, "node.crt", "absent.crt", 1)},
		// RFC 5737 reserves this address for documentation, so no machine can bind it.
		{
			"restart_nodes broker-0 broker-4", "field cluster_listen",
			strings.Replace(valid, "cluster_listen = '127.0.0.1", "cluster_listen = '192.0.2.1", 1),
		},
	} {
		c.writeFile(path, test.invalid)
		output, err := runScript("wait_until_ready() { :; }; " + test.script)
		require.Error(t, err, test.script)
		require.Regexp(t, "(?s)"+test.expectedError+".*broker-4 would not start.*no node was changed", output)
		require.True(t, maps.Equal(processes, c.processes), "%s has restarted a node", test.script)
	}
	c.writeFile(path, valid)
	// The second run finds its program installed.
	for range 2 {
		output, err := runScript("restart_nodes broker-4")
		require.NoError(t, err, output)
		require.NotSame(t, processes["broker-4"], c.processes["broker-4"])
		processes = maps.Clone(c.processes)
	}
}

// The script stands for a release without check-configuration, to which an upgrade goes back.
func TestEarlierProgramChecksTheConfigurationToo(t *testing.T) {
	const program = `#!/bin/sh
case $1 in
--*) echo zanzibar ;;
gateway)
	if grep -q later_field "$3"; then echo "zanzibar: unknown field" >&2; exit 1; fi
	echo "zanzibar: $3 configures broker-0; run it with \"zanzibar broker\"" >&2; exit 1 ;;
esac
`
	const stubs = `
ssh() { (cd machine && command=${2//\/usr\/local\/bin/$PWD} && eval "${command//\/var\/lib\/zanzibar/$PWD}"); }
sudo() { if [[ $1 == -u ]]; then shift 2; fi; "$@"; }
`
	for contents, isAccepted := range map[string]bool{"name = 'broker-0'\n": true, "later_field = 1\n": false} {
		directory := t.TempDir()
		writeFiles(t, directory, map[string]string{
			"nodes.txt": "broker-0 host\n", "zanzibar": program,
			"cluster/nodes/broker-0/node.toml": contents, "machine/broker-0/node.toml": "installed",
		})
		output, err := runDeployScript(t, directory, stubs+"stage_program broker-0")
		require.Equal(t, isAccepted, err == nil, output)
		installed, err := os.ReadFile(filepath.Join(directory, "machine/broker-0/node.toml"))
		require.NoError(t, err)
		require.Equal(t, "installed", string(installed))
	}
}

func TestNodesOfOneHostAreAskedOnTheirOwnPorts(t *testing.T) {
	const stubs = `
curl() {
	case ${*: -1} in
	http://a:7601/readyz) echo ok ;;
	http://a:7601/status/node) echo '{"name":"producer-0","version":"v1"}' ;;
	*) echo "no answer at ${*: -1}"; false ;;
	esac
}
`
	directory := t.TempDir()
	writeFiles(t, directory, map[string]string{
		"nodes.txt":                          "producer-0 a\nbroker-0 a\nbroker-1 a\ngateway-0 a\n",
		"cluster/nodes/producer-0/node.toml": "metrics_listen = ':7601'\n",
		"cluster/nodes/broker-0/node.toml":   "# metrics_listen = ':7601'\r\n metrics_listen=\"[::]:7611\" # shared\r\n",
		"cluster/nodes/broker-1/node.toml":   "metrics_listen = ':7601'\n",
		"cluster/nodes/gateway-0/node.toml":  "rpc_listen = '10.0.0.1:8546'\n",
	})
	output, _ := runDeployScript(t, directory,
		stubs+`list_urls gateway; for name in producer-0 broker-0 broker-1; do wait_until_ready $name 0; done`)
	require.Equal(t, `http://a:8546
producer-0 is ready
broker-0 is not ready after 0 s: no answer at http://a:7611/readyz
broker-1 is not ready after 0 s: http://a:7601 answers as producer-0
`, output)
}

func TestUpgradeSkipsOnlyAGatewayWhoseMachineIsOff(t *testing.T) {
	const stubs = `
touch $OFF.down
stage_program() { [[ $1 != "$OFF" ]]; }
is_machine_off() { [[ $IS_OFF ]]; }
upgrade_nodes`
	for variables, expected := range map[string]string{
		"OFF=gateway-0 IS_OFF=1":  "gateway-1 gateway-2 broker-0 producer-0 producer-1 producer-2",
		"OFF=gateway-0 IS_OFF=":   "",
		"OFF=producer-2 IS_OFF=1": "",
	} {
		restarted, err := runRestartScript(t, 1, variables+stubs)
		require.Error(t, err, "one node still has the earlier program")
		require.Equal(t, expected, restarted, variables)
	}
}
