// Package bench tests "zanzibar bench" itself, against one private devnet.
package bench

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/tools/bench/report"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

type cluster struct {
	*devnettest.Devnet
}

func TestBench(t *testing.T) {
	c := cluster{devnettest.Start(t, devnettest.Options{
		GatewayCount: 2, BrokerCount: 3, Arguments: []string{"--private"},
	})}
	c.WaitUntilPreconfirming()
	t.Run("uniform", c.testUniformTraffic)
	t.Run("wallet calls", c.testWalletCalls)
	t.Run("wallet calls at a faulty gateway", c.testWalletCallsAtFaultyGateway)
	t.Run("wallet calls without the token key", c.testWalletCallsWithoutKey)
	t.Run("stopped generator", c.testStoppedGenerator)
	t.Run("stopped producers", c.testStoppedProducers)
	// These leave payments in flight, so a later run would fetch nonces that are about to be used.
	t.Run("killed observer", c.testKilledObserver)
	t.Run("killed generator", c.testKilledGenerator)
}

// benchProcess is a run of the command whose load has lasted a second.
type benchProcess struct {
	*exec.Cmd
	reportJSON bytes.Buffer
	progress   *bufio.Reader
}

func (c cluster) startBench(t *testing.T, arguments ...string) *benchProcess {
	common := []string{"bench", "--dir", c.Directory, "--history=", "--json=-", "--rate=100"}
	process := &benchProcess{Cmd: exec.CommandContext(t.Context(), c.Executable, slices.Concat(common, arguments)...)}
	process.Stdout = &process.reportJSON
	progress, err := process.StderrPipe()
	require.NoError(t, err)
	process.progress = bufio.NewReader(progress)
	require.NoError(t, process.Start())
	for line := ""; !strings.Contains(line, "1 s  preconfirmed"); {
		line, err = process.progress.ReadString('\n')
		t.Log(strings.TrimSpace(line))
		require.NoError(t, err)
	}
	return process
}

// waitForExit returns the rest of the standard error stream, and the exit status.
func (p *benchProcess) waitForExit(t *testing.T) (string, error) {
	log, err := io.ReadAll(p.progress)
	require.NoError(t, err)
	t.Log(string(log))
	return string(log), p.Wait()
}

func (p *benchProcess) parseReport(t *testing.T) *report.Report {
	summary := new(report.Report)
	require.NoError(t, json.Unmarshal(p.reportJSON.Bytes(), summary))
	var text strings.Builder
	require.NoError(t, summary.WriteText(&text))
	t.Log("\n" + text.String())
	return summary
}
