package durability

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

const (
	// killCount is the number of killed runs before each command of a procedure.
	killCount = 3
	// maxKillDelay is about the duration of the longest of those commands.
	maxKillDelay = 200 * time.Millisecond
)

// TestInterruptedProceduresLoseNoPayment kills every command of a backup, a restore and a recovery at seeded times, and
// repeats it. The survivor is behind the backup, and the replacements have been started by mistake.
func TestInterruptedProceduresLoseNoPayment(t *testing.T) {
	if !devnettest.IsInNamespaces() {
		devnettest.RerunInNamespaces(t, syscall.CLONE_NEWNS, fmt.Sprint("-seed=", *firstSeed))
		return
	}
	s := &scenario{load: newLoad(startCluster(t, 0), *firstSeed), random: rand.New(rand.NewPCG(*firstSeed, 1))}
	order := s.shuffleProducers()
	survivor, lost := order[0], strings.Join(order[1:], ",")
	evidence, backupPath, changesPath := s.newFilePath(), filepath.Join(t.TempDir(), "chain.backup"), s.newFilePath()
	require.NoError(t, os.WriteFile(changesPath, []byte("[]"), diskio.FileMode))
	withConfig := func(name string, arguments ...string) []string {
		return append(arguments, "--config", s.GetNode(name).ConfigFile)
	}

	s.start()
	s.waitForFinalBlocks(5)
	s.Fault("stop", survivor)
	s.waitForFinalBlocks(10)
	s.runKilled(withConfig(order[1], "backup", filepath.Join(t.TempDir(), "killed.backup")))
	s.runCommand(withConfig(order[1], "backup", backupPath)...)
	s.waitForFinalBlocks(5)
	s.stop()
	// The wipe may cut off an empty block after these, whose seal no other node has yet.
	s.waitForFinalBlocks(2)
	keptHeight := s.getFinalHeight(gateways[1])
	s.Fault("wipe", lost)
	// Otherwise the survivor would catch up from the log.
	s.Fault("cut", "producers", "gateways,brokers")
	s.Fault("start", "producers")
	s.waitForHeights(survivor, "answers", func(heights) bool { return true })

	for _, name := range gateways {
		s.runInterrupted(withConfig(name, "recover", "collect", evidence))
	}
	s.runInterrupted(withConfig(survivor, "recover", "collect", "--backup", backupPath, evidence))
	s.Fault("stop", "producers,brokers")
	for _, name := range slices.Concat(producers, brokers) {
		s.runInterrupted(withConfig(name, "recover", "fence", "--lost", lost, evidence))
	}
	s.runInterrupted([]string{
		"recover", "plan", "--dir", s.Directory, "--changes", changesPath, "--lost", lost,
		"--trust", strings.Join(gateways, ","), "--accept-loss-after", fmt.Sprint(keptHeight), evidence,
	})
	for _, name := range order[1:] {
		output, err := exec.Command(s.Executable, withConfig(name, "recover", "apply", evidence)...).CombinedOutput()
		require.Error(t, err, "%s lacks the history of the backup: %s", name, output)
		require.Contains(t, string(output), "zanzibar restore")
		s.Fault("wipe", name)
		s.runKilled(withConfig(name, "restore", backupPath))
		if _, err := os.Stat(filepath.Join(s.GetNode(name).DataDirectory, "archive")); err != nil {
			s.runCommand(withConfig(name, "restore", backupPath)...)
		}
	}
	for _, name := range slices.Concat(producers, brokers) {
		s.runInterrupted(withConfig(name, "recover", "apply", evidence))
	}
	s.Fault("stop", "gateways")
	s.Fault("heal")
	s.Fault("start", "producers,brokers,gateways")
	s.waitUntilHealthy()
	receipts := s.listReceipts()
	require.NotEmpty(t, receipts)
	require.Zero(t, s.checkPayments(receipts))
	s.runCommand("verify", "--dir", s.Directory)
}

// runKilled starts a command killCount times, and kills each run unless it has ended.
func (s *scenario) runKilled(arguments []string) {
	for range killCount {
		command := exec.Command(s.Executable, arguments...)
		require.NoError(s.t, command.Start())
		delay := time.Duration(s.random.Int64N(int64(maxKillDelay)))
		timer := time.AfterFunc(delay, func() { _ = command.Process.Kill() })
		// Any outcome is allowed.
		_ = command.Wait()
		timer.Stop()
	}
}

// runInterrupted is runKilled, followed by a run that must succeed.
func (s *scenario) runInterrupted(arguments []string) {
	s.t.Helper()
	s.runKilled(arguments)
	s.runCommand(arguments...)
}
