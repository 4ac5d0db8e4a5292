package stockclients

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

// clientRun tells a client what to test. Every client pays in a loop until stopPaying is closed. Then
// it waits for receipts, reads the history, checks its error classes and its newHeads subscription.
type clientRun struct {
	*cluster
	wallet    uint64
	isLogDown bool
	// paid receives a value after a payment, unless it is full.
	paid       chan struct{}
	stopPaying chan struct{}
}

func (r *clientRun) reportPayment() {
	select {
	case r.paid <- struct{}{}:
	default:
	}
}

func (r *clientRun) isPaying() bool {
	select {
	case <-r.stopPaying:
		return false
	default:
		return true
	}
}

func TestStockClients(t *testing.T) {
	buildScripts(t)
	cluster := startCluster(t)
	t.Run("healthy", func(t *testing.T) { cluster.runClients(t, false, func() {}) })
	t.Run("payment types", cluster.testPaymentTypes)
	t.Run("separate purchases", cluster.testSeparatePurchases)
	t.Run("copies at all gateways", cluster.testCopiesAtAllGateways)
	t.Run("colliding hash prefixes", cluster.testCollidingPaymentsAtOnce)
	t.Run("starting gateway", cluster.testStartingGateway)
	t.Run("log down", func(t *testing.T) {
		cluster.stopLog(t)
		defer cluster.startNodes("brokers")
		cluster.runClients(t, true, func() {})
	})
	t.Run("one producer left", cluster.testClientsWithOneProducerLeft)
	t.Run("leader killed", func(t *testing.T) {
		cluster.runClients(t, false, func() { require.Len(t, cluster.Fault("kill", "leader").Nodes, 1) })
	})
}

func TestStockClientsOnLightGateways(t *testing.T) {
	buildScripts(t)
	cluster := startClusterWithLightGateways(t, gatewayCount-1)
	t.Run("copies at all gateways", cluster.testCopiesAtAllGateways)
	t.Run("colliding hash prefixes", cluster.testCollidingPaymentsInSequence)
	t.Run("one producer left", cluster.testClientsWithOneProducerLeft)
}

// runClients runs all clients at once, and calls applyFault while each is paying.
func (c *cluster) runClients(t *testing.T, isLogDown bool, applyFault func()) {
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	stopPaying := make(chan struct{})
	var runs []*clientRun
	for name, runClient := range map[string]func(*clientRun, context.Context) error{
		"viem":      func(run *clientRun, ctx context.Context) error { return run.runScript(ctx, "build/viem.js") },
		"ethers":    func(run *clientRun, ctx context.Context) error { return run.runScript(ctx, "build/ethers.js") },
		"ethclient": (*clientRun).runEthclient,
		"cast":      (*clientRun).runCast,
	} {
		run := &clientRun{cluster: c, wallet: c.takeWallet(), isLogDown: isLogDown, paid: make(chan struct{}, 1), stopPaying: stopPaying}
		runs = append(runs, run)
		group.Go(func() error {
			if err := runClient(run, ctx); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			return nil
		})
	}
	waitForPayments := func() {
		for _, run := range runs {
			select {
			case <-run.paid:
			case <-ctx.Done():
			}
		}
	}
	waitForPayments()
	applyFault()
	// The first report may be of a payment before the fault.
	waitForPayments()
	waitForPayments()
	close(stopPaying)
	require.NoError(t, group.Wait())
}

// buildScripts installs the locked packages and compiles the TypeScript, which also checks its types.
func buildScripts(t *testing.T) {
	devnettest.FindTool(t, "npm")
	commands := [][]string{{"run", "build"}}
	if exec.Command("npm", "ls").Run() != nil {
		commands = [][]string{{"ci", "--ignore-scripts", "--no-audit"}, {"run", "build"}}
	}
	for _, arguments := range commands {
		output, err := exec.CommandContext(t.Context(), "npm", arguments...).CombinedOutput()
		require.NoError(t, err, "npm %v: %s", arguments, output)
	}
}

func (r *clientRun) runScript(ctx context.Context, path string) error {
	command := exec.CommandContext(ctx, "node", path)
	command.Env = append(os.Environ(), "RPC_URL="+r.rpcURL, "WS_URL="+r.wsURL,
		"PRIVATE_KEY="+r.formatPrivateKey(r.wallet), "IS_LOG_DOWN="+strconv.FormatBool(r.isLogDown))
	var errorOutput bytes.Buffer
	outputReader, outputWriter := io.Pipe()
	defer outputWriter.Close()
	command.Stdout, command.Stderr = outputWriter, &errorOutput
	input, err := command.StdinPipe()
	if err != nil {
		return err
	}
	go func() {
		<-r.stopPaying
		_ = input.Close()
	}()
	go func() {
		for lines := bufio.NewScanner(outputReader); lines.Scan(); {
			r.reportPayment()
		}
	}()
	if err := command.Run(); err != nil {
		return fmt.Errorf("%w: %s", err, errorOutput.String())
	}
	return nil
}
