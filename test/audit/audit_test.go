// Package audit_test runs the audit on the devnet, through the command lines that an auditor uses.
package audit_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/test/audit/check"
)

const (
	walletCount = "20000"
	// Devnets of other tests lock a range by listening on its last port. The kernel's ephemeral ports start above these.
	firstBasePort, lastBasePort = 28_000, 31_000
	portCount                   = 1000
)

func runCommand(ctx context.Context, arguments ...string) error {
	if output, err := exec.CommandContext(ctx, arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w\n%s", arguments, err, output)
	}
	return nil
}

func reserveBasePort(t *testing.T) (basePort int) {
	require.Eventually(t, func() bool {
		for basePort = firstBasePort; basePort <= lastBasePort; basePort += portCount {
			if lock, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", basePort+portCount-1)); err == nil {
				t.Cleanup(func() { lock.Close() })
				return true
			}
		}
		return false
	}, 5*time.Minute, time.Second, "no port range is free")
	return basePort
}

func startDevnet(t *testing.T, executable, directory string) {
	command := exec.Command(executable, "devnet", "up", "--dir", directory, "--wallets", walletCount, "--gateways", "3", "--faults", "--base-port", strconv.Itoa(reserveBasePort(t)))
	command.Stderr = t.Output()
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		assert.NoError(t, command.Process.Signal(syscall.SIGTERM))
		assert.NoError(t, command.Wait())
	})
	require.Eventually(t, func() bool {
		_, err := os.Stat(filepath.Join(directory, "devnet.json"))
		return err == nil
	}, 2*time.Minute, 100*time.Millisecond, "the devnet did not become ready")
}

func TestAuditOfTheDevnet(t *testing.T) {
	directory, err := os.MkdirTemp("", "zanzibar-audit-")
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the record and the nodes' logs are in %s", directory)
		} else {
			assert.NoError(t, os.RemoveAll(directory))
		}
	})
	devnet, recordDirectory, zanzibar := filepath.Join(directory, "devnet"), filepath.Join(directory, "record"), filepath.Join(directory, "zanzibar")
	runAudit := func(arguments ...string) error {
		return runCommand(t.Context(), append([]string{filepath.Join(directory, "audit"), "--record", recordDirectory}, arguments...)...)
	}
	require.NoError(t, runCommand(t.Context(), "go", "build", "-o", directory, "./cmd/audit", "../../cmd/zanzibar"))
	startDevnet(t, zanzibar, devnet)

	require.NoError(t, runAudit("plan", "--nodes", filepath.Join(devnet, "devnet.json"), "--genesis", filepath.Join(devnet, "genesis.json"),
		"--wallets", walletCount, "--duration", "2m", "--start-in", "2s", "--shards", "2", "--rate", strconv.Itoa(min(75*runtime.NumCPU(), 600))))
	var group errgroup.Group
	group.Go(func() error { return runAudit("run", "--shard", "0") })
	group.Go(func() error { return runAudit("run", "--shard", "1", "--readers", "0", "--herd", "4") })
	group.Go(func() error { return runAudit("apply", "--devnet", devnet, "--zanzibar", zanzibar) })
	require.NoError(t, group.Wait())
	require.NoError(t, runAudit("collect"))

	input, err := check.ReadInput(recordDirectory)
	require.NoError(t, err)
	report, err := check.Run(input, 0)
	require.NoError(t, err)
	t.Log("\n", report)
	assert.Empty(t, report.ListFailed())
	// Whether a void episode voids anything depends on the leader and on the phase of the block. No block is corrupted in so short a run.
	assert.Subset(t, []check.Name{check.VoidDelay, check.Scrub}, report.ListUntested())

	group.SetLimit(min(runtime.NumCPU(), 4))
	for _, corruption := range check.Corruptions {
		group.Go(func() error {
			assert.NoError(t, corruption.RequireReport(input, report, 0))
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

func TestRigImportsNoProductCode(t *testing.T) {
	output, err := exec.Command("go", "list", "-deps", "-test", "-f", "{{if and .Module .Module.Main}}{{.ImportPath}}{{end}}", "./...").Output()
	require.NoError(t, err)
	require.NotEmpty(t, output)
	for line := range strings.Lines(string(output)) {
		assert.Contains(t, line, "/test/audit")
	}
}
