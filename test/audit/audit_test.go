// Package audit_test runs the audit on the devnet, through the command lines that an auditor uses.
package audit_test

import (
	"errors"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/test/audit/check"
)

// keyChangeDelay leaves proofs from before the first key change in the record.
const keyChangeDelay = 15 * time.Second

func TestAuditOfTheDevnet(t *testing.T) {
	cluster := startDevnet(t)
	directory, devnet, zanzibar := cluster.parentDirectory, cluster.directory, cluster.executable
	recordDirectory := filepath.Join(directory, "record")
	runAudit := func(arguments ...string) error {
		return runCommand(t.Context(), append([]string{filepath.Join(directory, "audit"), "--record", recordDirectory}, arguments...)...)
	}

	require.NoError(t, runAudit("plan", "--nodes", filepath.Join(devnet, "devnet.json"), "--genesis", filepath.Join(devnet, "genesis.json"),
		"--wallets", walletCount, "--duration", "2m", "--start-in", "2s", "--shards", "2", "--rate", strconv.Itoa(min(75*runtime.NumCPU(), 600))))
	var group errgroup.Group
	group.Go(func() error { return runAudit("run", "--shard", "0") })
	group.Go(func() error { return runAudit("run", "--shard", "1", "--readers", "0", "--herd", "4") })
	group.Go(func() error { return runAudit("apply", "--devnet", devnet, "--zanzibar", zanzibar) })
	group.Go(func() error {
		time.Sleep(keyChangeDelay)
		return errors.Join(cluster.changeKey("broker-3"), cluster.changeKey("producer-1"))
	})
	require.NoError(t, group.Wait())
	require.NoError(t, runAudit("collect", "--shard", "1"))
	require.NoError(t, runAudit("collect"))
	// The record is complete, so the chain may now get other payments.
	latePayments := cluster.sendPayments(t, 0, 1, 2, 3, 4, 5)

	input, err := check.ReadInput(recordDirectory)
	require.NoError(t, err)
	report, err := check.Run(input, 0)
	require.NoError(t, err)
	t.Log("\n", report)
	assert.Empty(t, report.ListFailed())
	// Whether a void episode voids anything depends on the leader and on the phase of the block. No block is corrupted in so short a run.
	assert.Subset(t, []check.Name{check.VoidDelay, check.Scrub}, report.ListUntested())

	group.SetLimit(min(runtime.NumCPU(), 4))
	for _, corruption := range check.ListCorruptions(report) {
		group.Go(func() error {
			assert.NoError(t, corruption.RequireReport(input, report, 0))
			return nil
		})
	}
	require.NoError(t, group.Wait())

	earlyPayments := cluster.listFirstPayments(t)
	t.Run("altered proofs", func(t *testing.T) { cluster.checkAlteredProofs(t, earlyPayments) })
	t.Run("altered proofs after a key change", func(t *testing.T) { cluster.checkAlteredProofs(t, latePayments) })
	t.Run("altered blocks", func(t *testing.T) { cluster.checkAlteredBlock(t, earlyPayments[0].block) })
	t.Run("replaced key", func(t *testing.T) { cluster.checkReplacedKey(t, latePayments[0]) })
	t.Run("pruned history", func(t *testing.T) { cluster.checkPrunedHistory(t, latePayments[0]) })
}

func TestRigImportsNoProductCode(t *testing.T) {
	output, err := exec.Command("go", "list", "-deps", "-test", "-f", "{{if and .Module .Module.Main}}{{.ImportPath}}{{end}}", "./...").Output()
	require.NoError(t, err)
	require.NotEmpty(t, output)
	for line := range strings.Lines(string(output)) {
		assert.Contains(t, line, "/test/audit")
	}
}
