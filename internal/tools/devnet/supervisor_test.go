package devnet_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

func newOptions(t *testing.T) devnet.Options {
	executable, err := os.Executable()
	require.NoError(t, err)
	// The race detector would otherwise keep each node for a second at its exit.
	t.Setenv("GORACE", "atexit_sleep_ms=0")
	return devnet.Options{
		Directory: filepath.Join(t.TempDir(), strings.Repeat("long name ", 20)), Executable: executable, Output: io.Discard,
		WalletCount: new(10), BrokerCount: new(1), GatewayCount: new(2), BasePort: new(devnettest.ReservePortRange(t)),
	}
}

type runningDevnet struct {
	t         *testing.T
	directory string
	stop      func()
}

func startDevnet(t *testing.T, options devnet.Options) *runningDevnet {
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan error, 1)
	go func() { done <- devnet.Run(ctx, &options) }()
	d := &runningDevnet{t: t, directory: options.Directory, stop: sync.OnceFunc(func() {
		cancel()
		require.NoError(t, <-done)
	})}
	devnettest.RemoveVoteNotesAtCleanup(t, options.Directory)
	t.Cleanup(d.stop)
	waitUntil(t, func() bool {
		_, err := devnet.ReadManifest(options.Directory)
		return err == nil || len(done) > 0
	})
	return d
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, 5*time.Millisecond)
}

func (d *runningDevnet) readManifest() *devnet.Manifest {
	manifest, err := devnet.ReadManifest(d.directory)
	require.NoError(d.t, err)
	return manifest
}

func (d *runningDevnet) getNode(name string) devnet.Node {
	node, isFound := d.readManifest().FindNode(name)
	require.True(d.t, isFound)
	return node
}

func (d *runningDevnet) applyFault(line string) *devnet.FaultResult {
	d.t.Helper()
	result, err := devnet.ApplyFault(d.t.Context(), d.directory, strings.Fields(line)...)
	require.NoError(d.t, err)
	return result
}

func (d *runningDevnet) requireFaultError(line, expected string) {
	d.t.Helper()
	_, err := devnet.ApplyFault(d.t.Context(), d.directory, strings.Fields(line)...)
	require.ErrorContains(d.t, err, expected)
}

func (d *runningDevnet) isReady(name string) bool {
	node := d.getNode(name)
	return devnet.CheckPreconfirming(d.t.Context(), &node) == nil
}

func isAlive(pid int) bool { return syscall.Kill(pid, 0) == nil }

func TestStopEndsEveryNodeAndResumeKeepsTheChain(t *testing.T) {
	options := newOptions(t)
	d := startDevnet(t, options)
	manifest := d.readManifest()
	require.Len(t, manifest.Nodes, 3+1+2)
	require.Equal(t, fmt.Sprintf("http://127.0.0.1:%d", *options.BasePort), d.getNode("gateway-0").RPCURL)
	require.Empty(t, d.getNode("broker-0").RPCURL)
	genesis, err := config.ReadGenesis(manifest.GenesisFile)
	require.NoError(t, err)
	require.Equal(t, "10"+strings.Repeat("0", 24), genesis.TotalSupply.Dec())
	require.ErrorContains(t, devnet.Run(t.Context(), &options), "already running")
	require.Equal(t, manifest, d.readManifest())

	d.applyFault("pause gateway-1")
	d.stop()
	for _, node := range manifest.Nodes {
		require.False(t, isAlive(node.PID), node.Name)
		require.Equal(t, "stopped gracefully", devnet.ReadLogTail(node.LogFile, 1), node.Name)
	}
	_, err = devnet.ApplyFault(t.Context(), options.Directory, "heal")
	require.ErrorIs(t, err, devnet.ErrNotRunning)
	require.NoFileExists(t, filepath.Join(options.Directory, devnet.ManifestName))

	balancesFile := filepath.Join(t.TempDir(), "balances.csv")
	require.NoError(t, os.WriteFile(balancesFile, []byte("address,balance\n0x"+strings.Repeat("11", 20)+",5\n"), 0o644))
	for expected, change := range map[string]func(*devnet.Options){
		"--wallets is 11, but the chain": func(options *devnet.Options) { options.WalletCount = new(11) },
		"--brokers is 3, but the chain":  func(options *devnet.Options) { options.BrokerCount = new(3) },
		"differs from the opening":       func(options *devnet.Options) { options.BalancesFile = balancesFile },
		"--base-port is 65000":           func(options *devnet.Options) { options.BasePort = new(65000) },
		"but a devnet has 999":           func(options *devnet.Options) { options.GatewayCount = new(400) },
	} {
		conflicting := options
		change(&conflicting)
		require.ErrorContains(t, devnet.Run(t.Context(), &conflicting), expected)
	}

	options.WalletCount, options.BrokerCount, options.GatewayCount = nil, nil, new(3)
	options.BasePort, options.HasLinkFaults = new(devnettest.ReservePortRange(t)), true
	resumed := startDevnet(t, options).readManifest()
	require.Len(t, resumed.Nodes, 3+1+3)
	require.Equal(t, 10, resumed.WalletCount)
	resumedGenesis, err := config.ReadGenesis(resumed.GenesisFile)
	require.NoError(t, err)
	require.Equal(t, genesis.ComputeHash(), resumedGenesis.ComputeHash())
}

func TestProcessFaults(t *testing.T) {
	d := startDevnet(t, newOptions(t))
	original := d.getNode("producer-1")
	require.Equal(t, []string{"producer-1"}, d.applyFault("kill leader").Nodes)
	require.False(t, isAlive(original.PID))
	require.Equal(t, devnet.StateStopped, d.getNode("producer-1").State)

	bystander := d.getNode("producer-0")
	d.applyFault("start producers")
	require.NotEqual(t, original.PID, d.getNode("producer-1").PID)
	require.True(t, d.isReady("producer-1"))
	require.Equal(t, bystander, d.getNode("producer-0"))

	d.applyFault("pause producer-2")
	require.Equal(t, devnet.StatePaused, d.getNode("producer-2").State)
	require.False(t, d.isReady("producer-2"))
	d.applyFault("resume producer-2")
	require.True(t, d.isReady("producer-2"))

	broker := d.getNode("broker-0")
	d.applyFault("stop broker-0")
	require.Equal(t, "stopped gracefully", devnet.ReadLogTail(broker.LogFile, 1))
	require.NoError(t, os.WriteFile(filepath.Join(broker.DataDirectory, refusalFileName), nil, 0o644))
	d.requireFaultError("start brokers", "found "+refusalFileName)
	d.applyFault("wipe broker-0")
	entries, err := os.ReadDir(broker.DataDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
	d.applyFault("start broker-0")

	require.NoError(t, syscall.Kill(d.getNode("gateway-1").PID, syscall.SIGKILL))
	waitUntil(t, func() bool { return d.getNode("gateway-1").State == devnet.StateStopped })

	d.requireFaultError("kill gateway-0,gateway-2", "no node gateway-2")
	require.Equal(t, devnet.StateRunning, d.getNode("gateway-0").State)
	d.requireFaultError("cut gateways brokers", "--faults")
	d.applyFault("heal")
}

func TestLinkFaultsReachOnlyTheNamedNodes(t *testing.T) {
	options := newOptions(t)
	options.HasLinkFaults = true
	d := startDevnet(t, options)
	for fault, heal := range map[string]string{
		"cut gateway-0,leader leader":       "heal leader gateways",
		"cut --one-way brokers gateway-0":   "heal",
		"loss gateway-0 producers 100":      "heal gateway-0 producers",
		"delay gateway-0 producer-2 600000": "heal",
		"freeze gateway-0":                  "heal gateway-0 producers",
	} {
		d.applyFault(fault)
		waitUntil(t, func() bool { return !d.isReady("gateway-0") && d.isReady("gateway-1") })
		d.applyFault(heal)
		waitUntil(t, func() bool { return d.isReady("gateway-0") })
	}
	d.requireFaultError("freeze brokers", "gateways only")
}

func TestControlRefusesARequestWithoutTheToken(t *testing.T) {
	d := startDevnet(t, newOptions(t))
	var address struct{ URL string }
	contents, err := os.ReadFile(filepath.Join(d.directory, "control.json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(contents, &address))
	response, err := http.Post(address.URL+"/fault", "text/plain", strings.NewReader(`["kill","gateways"]`))
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusUnauthorized, response.StatusCode)
}

func TestStartFailsClearlyAndLeavesNothingRunning(t *testing.T) {
	options := newOptions(t)
	listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", *options.BasePort+3))
	require.NoError(t, err)
	require.ErrorContains(t, devnet.Run(t.Context(), &options), fmt.Sprintf("port %d is not available", *options.BasePort+3))
	require.NoError(t, listener.Close())

	d := startDevnet(t, options)
	producer, broker := d.getNode("producer-2"), d.getNode("broker-0")
	d.stop()
	require.NoError(t, os.WriteFile(filepath.Join(producer.DataDirectory, refusalFileName), nil, 0o644))
	err = devnet.Run(t.Context(), &options)
	require.ErrorContains(t, err, "producer-2 ended with exit status 1")
	require.ErrorContains(t, err, "found "+refusalFileName)
	require.Equal(t, "stopped gracefully\nstopped gracefully", devnet.ReadLogTail(broker.LogFile, 2))
}

func TestInterruptedCreationIsRepeatedButAnotherClusterIsRefused(t *testing.T) {
	options := newOptions(t)
	require.NoError(t, os.MkdirAll(filepath.Join(options.Directory, "nodes"), 0o755))
	require.ErrorContains(t, devnet.Run(t.Context(), &options), "already exists")
	require.NoError(t, os.Remove(filepath.Join(options.Directory, "nodes")))

	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	interrupted := options
	interrupted.WalletCount = new(20_000)
	require.NoError(t, devnet.Run(cancelled, &interrupted))
	require.Equal(t, 10, startDevnet(t, options).readManifest().WalletCount)
}

func TestNodeKeepsTheProgramThatItWasStartedWith(t *testing.T) {
	options := newOptions(t)
	d := startDevnet(t, options)
	program := filepath.Join(t.TempDir(), "other-build")
	script := fmt.Sprintf("#!/bin/sh\necho 'the other build runs'\nexec '%s' \"$@\"\n", options.Executable)
	require.NoError(t, os.WriteFile(program, []byte(script), 0o700))
	d.requireFaultError("start --program "+program+" gateway-0", "stop it first")
	d.applyFault("kill gateway-0")
	d.requireFaultError("start --program "+program+".missing gateway-0", "no such file")
	d.applyFault("start --program " + program + " gateway-0")
	d.applyFault("kill gateways")
	d.applyFault("start gateways")
	for name, expectedCount := range map[string]int{"gateway-0": 2, "gateway-1": 0} {
		log := devnet.ReadLogTail(d.getNode(name).LogFile, 100)
		require.Equal(t, expectedCount, strings.Count(log, "the other build runs"), name)
	}
}

func TestNumberOfProducersIsFixedByTheGenesis(t *testing.T) {
	options := newOptions(t)
	options.ProducerCount = new(4)
	require.ErrorContains(t, devnet.Run(t.Context(), &options), "--producers is 4, expected 3 or 5")
	options.ProducerCount = new(5)
	startDevnet(t, options).stop()
	options.ProducerCount = new(3)
	require.ErrorContains(t, devnet.Run(t.Context(), &options), "was created with 5")
	options.ProducerCount = nil
	require.Len(t, startDevnet(t, options).readManifest().ListNodes("producer"), 5)
}
