package operations

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// runDeployScript runs script in directory, after deploy/functions.sh. No host answers unless script defines curl.
func runDeployScript(t *testing.T, directory, script string) (string, error) {
	functions, err := os.ReadFile("../../deploy/functions.sh")
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), "bash", "-c", string(functions)+"curl() { false; }\n"+script)
	command.Dir = directory
	output, err := command.CombinedOutput()
	return string(output), err
}

func writeFiles(t *testing.T, directory string, files map[string]string) {
	for name, contents := range files {
		path := filepath.Join(directory, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
	}
}

func TestInterruptedCopyInstallsNothing(t *testing.T) {
	// The first 100 bytes of the program run too.
	program, key := "#!/bin/sh\necho zanzibar\n"+strings.Repeat("#\n", 100), strings.Repeat("k", 200)
	const stubs = `
ssh() { head -c "$BYTE_COUNT" | (cd machine && command=${2//\/usr\/local\/bin/bin} && eval "${command//\/var\/lib\/zanzibar/.}"); }
sudo() { if [[ $1 == -u ]]; then shift 2; fi; "$@"; }
`
	for call, installed := range map[string]struct{ path, contents string }{
		"install_program broker-0": {"machine/bin/zanzibar", program}, "install_file broker-0 signing.key": {"machine/broker-0/signing.key", key},
	} {
		directory := t.TempDir()
		writeFiles(t, directory, map[string]string{"nodes.txt": "broker-0 host\n", "zanzibar": program, "cluster/nodes/broker-0/signing.key": key, installed.path: "old"})
		for _, attempt := range []struct{ byteCount, expected string }{{"100", "old"}, {"1000", installed.contents}} {
			output, err := runDeployScript(t, directory, "BYTE_COUNT="+attempt.byteCount+stubs+call)
			require.Equal(t, attempt.expected == "old", err != nil, "%s: %s", call, output)
			actual, err := os.ReadFile(filepath.Join(directory, installed.path))
			require.NoError(t, err)
			require.Equal(t, attempt.expected, string(actual), call)
		}
	}
}

func TestInstalledFileIsSyncedBeforeAndAfterItsRename(t *testing.T) {
	directory := t.TempDir()
	writeFiles(t, directory, map[string]string{"nodes.txt": "broker-0 host\n", "cluster/nodes/broker-0/ca.crt": "new", "machine/broker-0/ca.crt": "old", "bin/sync": "#!/bin/sh\necho \"$1 $(cat ca.crt)\"\n"})
	output, err := runDeployScript(t, directory, `chmod +x bin/sync; PATH=$PWD/bin:$PATH
ssh() { cd machine && eval "${2//\/var\/lib\/zanzibar/.}"; }
sudo() { shift 2; "$@"; }
install_file broker-0 ca.crt`)
	require.NoError(t, err, output)
	require.Equal(t, "ca.crt.new old\n. new\n", output)
}

func TestURLsOfIPv6HostsHaveBrackets(t *testing.T) {
	directory := t.TempDir()
	writeFiles(t, directory, map[string]string{"nodes.txt": "producer-0 fd00::2\nproducer-1 10.0.0.3\n"})
	output, err := runDeployScript(t, directory, `
curl() {
	case ${*: -1} in
	'http://[fd00::2]:7601/readyz') echo ok ;;
	'http://[fd00::2]:7601/metrics') echo zanzibar_producer_missing_blocks 0 ;;
	esac
}
wait_until_ready producer-0 0 && wait_for_history producer-0 > /dev/null && list_urls producer`)
	require.NoError(t, err, output)
	require.Equal(t, "producer-0 is ready\nhttp://[fd00::2]:8545,http://10.0.0.3:8545\n", output)
}

func TestProducerIsNotRestartedIfAnotherFailsDuringTheCopy(t *testing.T) {
	directory := t.TempDir()
	writeFiles(t, directory, map[string]string{"nodes.txt": "producer-0 a\nproducer-1 b\n", "zanzibar": "#!/bin/sh\n",
		"cluster/nodes/producer-0/node.toml": "read_access = 'public'\n"})
	output, err := runDeployScript(t, directory, `
chmod +x zanzibar
ssh() { echo "$2" >&2; touch copied; }
wait_until_ready() { [[ $1 == producer-0 || ! -e copied ]]; }
restart_nodes producer-0`)
	require.Error(t, err)
	require.Contains(t, output, "zanzibar.new")
	require.Contains(t, output, "producer-0 is not restarted")
	require.NotContains(t, output, "systemctl")
}

func TestUpgradeWithoutReadAccessChangesNoNode(t *testing.T) {
	directory := t.TempDir()
	writeFiles(t, directory, map[string]string{
		"nodes.txt": "gateway-0 a\n", "zanzibar": "", "cluster/nodes/gateway-0/node.toml": "name = 'gateway-0'\n",
		"cluster/genesis.json": `{"blockIntervalMilliseconds": 1000}`,
	})
	output, err := runDeployScript(t, directory, `ssh() { echo "$2"; }; wait_until_ready() { :; }; upgrade_nodes`)
	require.Error(t, err)
	require.Equal(t, "gateway-0 has no read_access; choose with: zanzibar init set-access private|public\n", output)
}

// Gateways and verifiers dial the producers, and read their hosts only at the start.
func TestHostChangeRestartsGatewaysAndVerifiers(t *testing.T) {
	document, err := os.ReadFile("../../docs/operations.md")
	require.NoError(t, err)
	match := regexp.MustCompile("(?s)To change the `host` itself:.*?Run `(restart_nodes [^`]*)`").FindSubmatch(document)
	require.NotNil(t, match)
	directory := t.TempDir()
	writeFiles(t, directory, map[string]string{"nodes.txt": "producer-0 a\nbroker-0 b\ngateway-0 c\nverifier-0 d\n"})
	output, err := runDeployScript(t, directory, `restart_nodes() { echo "$@"; }; `+string(match[1]))
	require.NoError(t, err, output)
	require.ElementsMatch(t, []string{"gateway-0", "verifier-0"}, strings.Fields(output))
}

func TestDocumentedChangeSubmitsNoFileOfAnEarlierOne(t *testing.T) {
	const fakeCommands = `install_file() { :; }
zanzibar() {
	case $2 in
	new-key) echo "0x$$" ;;
	propose) [[ ! -e $3 ]] && echo "$$" >"$3" ;;
	submit) [[ $(<"$3") == "$$" ]] && echo "submitted its own" || echo "submitted an earlier one" ;;
	esac
}
`
	blockCount := 0
	for _, name := range []string{"runbook.md", "changes.md"} {
		document, err := os.ReadFile("../../docs/" + name)
		require.NoError(t, err)
		for _, match := range regexp.MustCompile("```sh\n([^`]*zanzibar change propose[^`]*)```").FindAllSubmatch(document, -1) {
			blockCount++
			directory := t.TempDir()
			for range 2 {
				output, err := runDeployScript(t, directory, fakeCommands+string(match[1]))
				require.NoError(t, err, output)
				require.Equal(t, "submitted its own\n", output, "%s", match[1])
			}
		}
	}
	require.Equal(t, 3, blockCount)
}

// A producer that runs refuses the plan, so a second run must only finish the starts.
func TestApplyPlanCanBeRepeatedAfterAProducerHasStarted(t *testing.T) {
	const stubs = `
run_on_node() { :; }
send_evidence() { :; }
run_recover_step() { [[ ! -e $1.started ]]; }
start_node() { [[ $1 != "$UNREACHABLE" ]] && touch "$1.started"; }
wait_until_ready() { [[ $1 != "$UNREADY" ]]; }
`
	directory := t.TempDir()
	writeFiles(t, directory, map[string]string{
		"nodes.txt": "producer-0 host\nproducer-1 host\nbroker-0 host\n", "evidence/plan.json": "{}",
	})
	output, err := runDeployScript(t, directory, "UNREACHABLE=producer-1"+stubs+"apply_plan")
	require.Error(t, err, output)
	require.FileExists(t, filepath.Join(directory, "producer-0.started"))
	output, err = runDeployScript(t, directory, "UNREADY=producer-1"+stubs+"apply_plan")
	require.Error(t, err, output)
	require.FileExists(t, filepath.Join(directory, "producer-1.started"))
	require.NoDirExists(t, filepath.Join(directory, "evidence"), "the next recovery must not find this plan")
}

func TestOneOfFiveProducersIsRestartedOnlyWhileThreeOthersAreReady(t *testing.T) {
	directory := t.TempDir()
	writeFiles(t, directory, map[string]string{
		"nodes.txt": "producer-0 a\nproducer-1 b\nproducer-2 c\nproducer-3 d\nproducer-4 e\n",
	})
	for unready, isAllowed := range map[string]bool{"producer-[04]": true, "producer-[34]": false} {
		output, err := runDeployScript(t, directory,
			"wait_until_ready() { [[ $1 != "+unready+" ]]; }; check_other_nodes producer-0")
		require.Equal(t, isAllowed, err == nil, output)
	}
}

// A light gateway is not ready while its only replica is down, so neither may wait for the other's restart.
func TestUpgradeFirstRestartsAllNodesThatAreNotReady(t *testing.T) {
	const stubs = `
chmod +x zanzibar
check_configuration() { :; }
stage_program() { :; }
install_staged_program() { :; }
install_configuration() { :; }
run_on_node() { echo "$1"; rm -f "$1.down"; }
wait_until_ready() { [[ ! -e $1.down && ! ($1 == gateway-0 && -e gateway-1.down) ]]; }
`
	directory := t.TempDir()
	writeFiles(t, directory, map[string]string{
		"nodes.txt": "producer-0 a\nproducer-1 b\nproducer-2 c\nbroker-0 d\nbroker-1 e\ngateway-0 f\ngateway-1 g\n",
		"zanzibar":  "#!/bin/sh\n", "producer-2.down": "", "broker-1.down": "", "gateway-1.down": "",
	})
	output, err := runDeployScript(t, directory, stubs+"upgrade_nodes")
	require.NoError(t, err, output)
	require.Equal(t, "gateway-0 gateway-1 broker-1 producer-2 broker-0 producer-0 producer-1",
		strings.Join(strings.Fields(output), " "))

	output, err = runDeployScript(t, directory, stubs+`touch broker-1.down; run_on_node() { echo "$1"; }; upgrade_nodes`)
	require.Error(t, err)
	require.Equal(t, "broker-1\n", output, "no ready node is restarted while another stays down")

	output, err = runDeployScript(t, directory, stubs+"wait_until_ready() { false; }; upgrade_nodes")
	require.Error(t, err)
	require.Equal(t, "no producer answers /readyz; no node was changed\n", output)
}

func TestNoNodeIsChangedWhileAnEditOfTheTopologyHasNoEffect(t *testing.T) {
	directory := t.TempDir()
	writeFiles(t, directory, map[string]string{"nodes.txt": "broker-0 a\n", "cluster/topology.toml": "",
		"zanzibar": "#!/bin/sh\n[ $2 = --help ] && printf 'Commands:\\n  sync  Copy\\n' || { echo \"refused $*\"; exit 1; }\n"})
	for _, call := range []string{"restart_nodes broker-0", "upgrade_nodes", "install_node broker-0"} {
		output, err := runDeployScript(t, directory, "chmod +x zanzibar; ssh() { echo changed; }\n"+call)
		require.Error(t, err)
		require.Equal(t, "refused init sync --dir cluster\n", output)
	}
}
