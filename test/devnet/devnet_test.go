// Package devnet_test checks the commands init, devnet, producer, broker and gateway on real processes.
package devnet_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

const (
	testTimeout  = 2 * time.Minute
	pollInterval = 20 * time.Millisecond
)

var smallDevnet = devnettest.Options{WalletCount: 100, BrokerCount: 3, GatewayCount: 2}

// isRunning is false for a zombie, which an init process that does not reap leaves behind.
func isRunning(pid int) bool {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	return err == nil && !strings.Contains(string(status), "(zombie)")
}

func TestNodesDieWithAKilledSupervisorAndTheChainResumes(t *testing.T) {
	cluster := devnettest.Start(t, smallDevnet)
	genesisHash := cluster.ReadGenesis().ComputeHash()
	cluster.Fault("pause", "gateway-1")
	nodes := cluster.ReadManifest().Nodes
	cluster.Kill()
	for _, node := range nodes {
		require.Eventually(t, func() bool { return !isRunning(node.PID) }, testTimeout, pollInterval, node.Name)
	}
	output, err := cluster.Run("devnet", "fault", "--dir", cluster.Directory, "heal")
	require.Error(t, err)
	require.Contains(t, output, "no devnet is running")

	cluster.Resume()
	require.Equal(t, genesisHash, cluster.ReadGenesis().ComputeHash())
	cluster.Stop()
	require.NoFileExists(t, filepath.Join(cluster.Directory, devnet.ManifestName))
}

func TestFreezeAnswersTheProducersAndHealEndsIt(t *testing.T) {
	options := smallDevnet
	options.HasLinkFaults = true
	cluster := devnettest.Start(t, options)
	output, err := cluster.Run("devnet", "fault", "--dir", cluster.Directory, "freeze", "gateways")
	require.NoError(t, err, output)
	gateway := cluster.GetNode("gateway-0")
	require.Eventually(t, func() bool {
		counts, _ := devnet.CountFrozenAnswers(t.Context(), cluster.Directory)
		return counts["gateway-0"]+counts["gateway-1"] > 0 && devnet.CheckPreconfirming(t.Context(), &gateway) != nil
	}, testTimeout, pollInterval)
	cluster.Fault("heal", "gateways", "producers")
	cluster.WaitUntilPreconfirming()
}

func TestSecondProcessWithAProducersKeysExits(t *testing.T) {
	cluster := devnettest.Start(t, smallDevnet)
	for _, name := range []string{"producer-0", "producer-2"} {
		original := cluster.GetNode(name)
		contents, err := os.ReadFile(original.ConfigFile)
		require.NoError(t, err)
		contents = regexp.MustCompile(`(?m)^(\w+_listen) = .*$`).ReplaceAll(contents, []byte(`$1 = '127.0.0.1:0'`))
		contents = regexp.MustCompile(`(?m)^data_directory = .*$`).ReplaceAll(contents, []byte(`data_directory = 'second-data'`))
		secondFile := filepath.Join(filepath.Dir(original.ConfigFile), "second.toml")
		require.NoError(t, os.WriteFile(secondFile, contents, 0o600))

		output, err := cluster.Run("producer", "--config", secondFile)
		require.Error(t, err)
		require.Contains(t, output, "already running with this node's identity")
		require.Equal(t, original, cluster.GetNode(name))
		cluster.WaitUntilPreconfirming()
	}
}

func TestBundlesOfInitFormAClusterThatAnAddedGatewayJoins(t *testing.T) {
	executable, directory, nextPort := devnettest.BuildExecutable(t), t.TempDir(), devnettest.ReservePortRange(t)
	run := func(arguments ...string) {
		command := exec.Command(executable, arguments...)
		command.Dir = directory
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	var topology strings.Builder
	names := []string{"broker-0", "producer-0", "producer-1", "producer-2", "gateway-0"}
	for _, name := range names {
		role, _, _ := strings.Cut(name, "-")
		fmt.Fprintf(&topology, "[[%s]]\nhost = '127.0.0.1'\nlisten_host = '127.0.0.1'\nports = {cluster = %d, rpc = %d, metrics = %d, admin = %d}\n",
			role, nextPort, nextPort+1, nextPort+2, nextPort+3)
		nextPort += 4
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "topology.toml"), []byte(topology.String()), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "balances.csv"), []byte("address,balance\n0x"+strings.Repeat("11", 20)+",5\n"), 0o600))
	run("init", "--topology", "topology.toml", "--alloc", "balances.csv")
	devnettest.RemoveVoteNotesAtCleanup(t, filepath.Join(directory, "cluster"))

	startNode := func(name string) *devnet.Node {
		role, _, _ := strings.Cut(name, "-")
		path := filepath.Join(directory, "cluster", "nodes", name, "node.toml")
		configuration, err := config.Load(path)
		require.NoError(t, err)
		var log strings.Builder
		command := exec.Command(executable, role, "--config", path)
		command.Stderr, command.SysProcAttr = &log, devnet.NewProcessAttributes()
		require.NoError(t, command.Start())
		t.Cleanup(func() {
			_ = command.Process.Signal(syscall.SIGTERM)
			if err := command.Wait(); err != nil || t.Failed() {
				t.Errorf("%s ended with %v:\n%s", name, err, &log)
			}
		})
		return &devnet.Node{RPCURL: "http://" + configuration.RPCListen, MetricsURL: "http://" + configuration.MetricsListen + "/metrics"}
	}
	waitUntilPreconfirming := func(node *devnet.Node) {
		require.Eventually(t, func() bool { return devnet.CheckPreconfirming(t.Context(), node) == nil }, testTimeout, pollInterval)
	}
	var last *devnet.Node
	for _, name := range names {
		last = startNode(name)
	}
	waitUntilPreconfirming(last)

	run("init", "renew")
	run("init", "add-gateway", "--host", "127.0.0.1", "--listen-host", "127.0.0.1",
		"--rpc-port", fmt.Sprint(nextPort), "--metrics-port", fmt.Sprint(nextPort+1), "--admin-port", fmt.Sprint(nextPort+2))
	waitUntilPreconfirming(startNode("gateway-1"))
}
