package operations

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// restartStubs makes a restart print the node's name. A node is ready unless the file NAME.down exists, which the
// restart of TRIGGER creates for each of FAILING.
const restartStubs = `
chmod +x zanzibar
check_configuration() { :; }
stage_program() { :; }
install_staged_program() { :; }
install_configuration() { :; }
wait_until_ready() { [[ ! -e $1.down ]] || { echo "$1 is not ready" >&2; false; }; }
run_on_node() {
	local failing
	echo "$1" >>restarted
	rm -f "$1.down"
	[[ $1 != "$TRIGGER" ]] || for failing in $FAILING; do touch "$failing.down"; done
}
trap 'echo "restarts:" $(cat restarted)' EXIT
touch restarted
`

// runRestartScript runs script for three producers, brokerCount brokers, and three gateways, of which gateway-0 is
// light. It returns the restarted nodes, separated by spaces.
func runRestartScript(t *testing.T, brokerCount int, script string) (restarted string, err error) {
	nodeList := "producer-0 a\nproducer-1 b\nproducer-2 c\ngateway-0 d\ngateway-1 e\ngateway-2 f\n"
	for index := range brokerCount {
		nodeList += fmt.Sprintf("broker-%d g\n", index)
	}
	directory := t.TempDir()
	writeFiles(t, directory, map[string]string{
		"nodes.txt": nodeList, "zanzibar": "#!/bin/sh\n", "cluster/nodes/gateway-0/node.toml": "[replicas]\n",
		"cluster/nodes/gateway-1/node.toml": "", "cluster/nodes/gateway-2/node.toml": "",
	})
	output, err := runDeployScript(t, directory, restartStubs+script)
	_, restarted, isFound := strings.Cut(output, "restarts:")
	require.True(t, isFound, output)
	return strings.TrimSpace(restarted), err
}

func TestUpgradeStopsAfterANodeIsLost(t *testing.T) {
	const gatewayNames = "gateway-0 gateway-1 gateway-2"
	const brokerNames = " broker-0 broker-1 broker-2 broker-3 broker-4"
	for name, test := range map[string]struct{ trigger, failing, expected string }{
		"the only other gateway with a ledger": {"gateway-0", "gateway-2", "gateway-0"},
		"an upgraded gateway":                  {"gateway-2", "gateway-0", gatewayNames},
		"two brokers":                          {"broker-1", "broker-0 broker-4", gatewayNames + " broker-0 broker-1"},
		"one broker":                           {"broker-2", "broker-0", gatewayNames + brokerNames},
		"a producer, during the last restart": {
			"producer-2", "producer-0", gatewayNames + brokerNames + " producer-0 producer-1 producer-2",
		},
	} {
		t.Run(name, func(t *testing.T) {
			script := fmt.Sprintf("TRIGGER=%s FAILING='%s' upgrade_nodes", test.trigger, test.failing)
			restarted, err := runRestartScript(t, 5, script)
			require.Equal(t, test.expected, restarted)
			require.Error(t, err)
		})
	}
}

func TestRestartIsRefusedOnlyIfTheClusterNeedsTheNode(t *testing.T) {
	for name, test := range map[string]struct {
		brokerCount  int
		script, node string
		isAllowed    bool
	}{
		"the fourth ready broker of five": {5, "touch broker-0.down", "broker-4", true},
		"the third ready broker of five":  {5, "touch broker-{0,1}.down", "broker-4", false},
		"a broker that is down":           {5, "touch broker-{0,1,4}.down", "broker-4", true},
		"the only broker":                 {1, ":", "broker-0", true},
		"one of two brokers":              {2, ":", "broker-0", true},
		"the last ready replica":          {5, "touch gateway-2.down", "gateway-1", false},
		"a light gateway":                 {5, "touch gateway-2.down", "gateway-0", true},
		"a gateway that is down":          {5, "touch gateway-{0,1,2}.down", "gateway-1", true},
		"the only replica":                {5, "sed -i /gateway-2/d nodes.txt", "gateway-1", true},
	} {
		t.Run(name, func(t *testing.T) {
			restarted, err := runRestartScript(t, test.brokerCount, test.script+"; restart_nodes "+test.node)
			require.Equal(t, test.isAllowed, err == nil)
			require.Equal(t, test.isAllowed, restarted == test.node)
		})
	}
}
