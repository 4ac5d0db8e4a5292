// Package devnettest runs a devnet of real processes for a Go test.
package devnettest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet"
	"github.com/zamora-pay/zanzibar/internal/tools/provision"
)

const (
	// DefaultWalletCount is the number of wallets of a devnet whose Options set none.
	DefaultWalletCount = 10_000
	// readyTimeout leaves room for the race detector on two cores.
	readyTimeout = 3 * time.Minute
	pollInterval = 20 * time.Millisecond
)

// Options configure a devnet. Zero values mean 10,000 wallets, 3 producers, 5 brokers and 12 gateways.
type Options struct {
	WalletCount   int
	ProducerCount int
	BrokerCount   int
	GatewayCount  int
	// LightGatewayCount of the gateways, the last ones, have no ledger.
	LightGatewayCount int
	// MaxRoundTrip is 0 for the default.
	MaxRoundTrip time.Duration
	// HasLinkFaults enables cut, delay, loss and freeze.
	HasLinkFaults bool
	// HasRaceDetector builds the nodes with -race even if the test is built without it.
	HasRaceDetector bool
	// Executable is the program to run. The default is a build of this source.
	Executable string
	// Directory holds a stored chain to resume. The default is a new temporary directory.
	Directory string
	// Arguments are added to the command line of "devnet up", and override the fields above.
	Arguments []string
}

// Devnet is a running devnet. Its methods fail the test on an error, so call them from the test's goroutine.
// Other goroutines use package devnet with Directory.
type Devnet struct {
	Directory  string
	Executable string
	BasePort   int
	t          testing.TB
	arguments  []string
	// supervisor is nil while the devnet is stopped. exited delivers its exit status.
	supervisor *exec.Cmd
	exited     chan error
}

// Start builds the program, starts a devnet and returns when it preconfirms. At the end of the test
// it stops the devnet, fails the test if a node has panicked or had a data race, and prints the end
// of each log if the test has failed.
func Start(t testing.TB, options Options) *Devnet {
	t.Helper()
	if options.Executable == "" {
		options.Executable = selectExecutable(t, options.HasRaceDetector)
	}
	d := &Devnet{
		Directory: cmp.Or(options.Directory, filepath.Join(t.TempDir(), "devnet")), Executable: options.Executable,
		BasePort: ReservePortRange(t), t: t,
	}
	d.arguments = append([]string{
		"devnet", "up", "--dir", d.Directory, "--base-port", strconv.Itoa(d.BasePort),
		"--wallets", strconv.Itoa(cmp.Or(options.WalletCount, DefaultWalletCount)),
		"--producers", strconv.Itoa(cmp.Or(options.ProducerCount, membership.DefaultSize)),
		"--brokers", strconv.Itoa(cmp.Or(options.BrokerCount, devnet.DefaultBrokerCount)),
		"--gateways", strconv.Itoa(cmp.Or(options.GatewayCount, devnet.DefaultGatewayCount)),
		"--faults=" + strconv.FormatBool(options.HasLinkFaults),
	}, options.Arguments...)
	if options.LightGatewayCount > 0 {
		d.arguments = append(d.arguments, "--light-gateways", strconv.Itoa(options.LightGatewayCount))
	}
	if options.MaxRoundTrip > 0 {
		d.arguments = append(d.arguments, "--max-round-trip", options.MaxRoundTrip.String())
	}
	RemoveVoteNotesAtCleanup(t, d.Directory)
	t.Cleanup(d.cleanUp)
	d.Resume()
	return d
}

// RemoveVoteNotesAtCleanup removes the vote notes of the cluster in directory at the end of the test. Call it before
// registering the cleanup that stops the nodes.
func RemoveVoteNotesAtCleanup(t testing.TB, directory string) {
	t.Cleanup(func() {
		if err := devnet.RemoveVoteNotes(directory); err != nil {
			t.Errorf("remove the vote notes of %s: %v", directory, err)
		}
	})
}

func (d *Devnet) getSupervisorLogPath() string { return d.Directory + ".log" }

// Resume starts the devnet again after Stop, and returns when it preconfirms.
func (d *Devnet) Resume() {
	d.t.Helper()
	logFile, err := os.OpenFile(d.getSupervisorLogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	require.NoError(d.t, err)
	defer logFile.Close()
	command := exec.Command(d.Executable, d.arguments...)
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, devnet.NewProcessAttributes()
	require.NoError(d.t, command.Start())
	exited := make(chan error, 1)
	d.supervisor, d.exited = command, exited
	go func() { exited <- command.Wait() }()
	timeout := time.After(readyTimeout)
	for {
		if manifest, err := devnet.ReadManifest(d.Directory); err == nil && manifest.SupervisorPID == command.Process.Pid {
			return
		}
		select {
		case err := <-exited:
			d.supervisor = nil
			d.t.Fatalf("devnet up exited before it was ready: %v", err)
		case <-timeout:
			d.t.Fatalf("the devnet is not ready after %s", readyTimeout)
		case <-time.After(pollInterval):
		}
	}
}

// Stop sends SIGTERM to the supervisor and waits until it and all nodes have exited.
func (d *Devnet) Stop() {
	d.t.Helper()
	require.NoError(d.t, d.signalAndWait(syscall.SIGTERM))
}

// Kill sends SIGKILL to the supervisor, which takes all nodes with it.
func (d *Devnet) Kill() { _ = d.signalAndWait(syscall.SIGKILL) }

func (d *Devnet) signalAndWait(signal syscall.Signal) error {
	if d.supervisor == nil {
		return nil
	}
	_ = d.supervisor.Process.Signal(signal) // If the process has exited, its status says why.
	d.supervisor = nil
	return <-d.exited
}

func (d *Devnet) cleanUp() {
	if err := d.signalAndWait(syscall.SIGTERM); err != nil {
		d.t.Errorf("devnet up: %v", err)
	}
	paths, _ := filepath.Glob(filepath.Join(d.Directory, "logs", "*.log"))
	CheckLogs(d.t, append(paths, d.getSupervisorLogPath()))
}

// Fault applies a fault with the arguments of "devnet fault", and returns the nodes that it selected.
func (d *Devnet) Fault(arguments ...string) *devnet.FaultResult {
	d.t.Helper()
	result, err := devnet.ApplyFault(d.t.Context(), d.Directory, arguments...)
	require.NoError(d.t, err, "fault %v", arguments)
	return result
}

// ReadManifest returns the current devnet.json.
func (d *Devnet) ReadManifest() *devnet.Manifest {
	d.t.Helper()
	manifest, err := devnet.ReadManifest(d.Directory)
	require.NoError(d.t, err)
	return manifest
}

// ReadGenesis returns the genesis of the chain.
func (d *Devnet) ReadGenesis() *chain.Genesis {
	d.t.Helper()
	genesis, err := config.ReadGenesis(d.ReadManifest().GenesisFile)
	require.NoError(d.t, err)
	return genesis
}

// GetNode returns the node with that name.
func (d *Devnet) GetNode(name string) devnet.Node {
	d.t.Helper()
	node, isFound := d.ReadManifest().FindNode(name)
	require.True(d.t, isFound, "the devnet has no node %s", name)
	return node
}

// IssueToken returns a token of the devnet's chain. A negative lifetime gives one that has expired.
func (d *Devnet) IssueToken(scope access.Scope, lifetime time.Duration) string {
	d.t.Helper()
	issuer, err := provision.OpenTokenIssuer(d.Directory)
	require.NoError(d.t, err)
	token, err := issuer.IssueToken(scope, time.Now().Add(lifetime))
	require.NoError(d.t, err)
	return token
}

// ListRPCURLs returns the HTTP URLs of the nodes of a role, "gateway" or "producer".
func (d *Devnet) ListRPCURLs(role string) []string {
	d.t.Helper()
	var urls []string
	for _, node := range d.ReadManifest().ListNodes(role) {
		urls = append(urls, node.RPCURL)
	}
	return urls
}

// WaitUntilPreconfirming waits until every running producer and gateway serves preconfirmations.
func (d *Devnet) WaitUntilPreconfirming() {
	d.t.Helper()
	ctx, cancel := context.WithTimeout(d.t.Context(), readyTimeout)
	defer cancel()
	for _, node := range d.ReadManifest().Nodes {
		if node.RPCURL == "" || node.State != devnet.StateRunning {
			continue
		}
		var lastError error
		for err := devnet.CheckPreconfirming(ctx, &node); err != nil; err = devnet.CheckPreconfirming(ctx, &node) {
			if ctx.Err() != nil {
				require.NoError(d.t, errors.Join(lastError, fmt.Errorf("%s is not preconfirming after %s", node.Name, readyTimeout)))
			}
			lastError = err
			time.Sleep(pollInterval)
		}
	}
}

// Run runs the program with arguments and returns its combined output.
func (d *Devnet) Run(arguments ...string) (string, error) {
	output, err := exec.CommandContext(d.t.Context(), d.Executable, arguments...).CombinedOutput()
	return string(output), err
}
