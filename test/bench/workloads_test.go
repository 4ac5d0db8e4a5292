package bench

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/tools/bench/report"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

// runBench requires that all checks pass.
func (c cluster) runBench(t *testing.T, arguments ...string) (*report.Report, *checker.History) {
	historyPath := filepath.Join(t.TempDir(), "bench.history")
	process := c.startBench(t, append(arguments, "--history="+historyPath)...)
	_, exitError := process.waitForExit(t)
	summary := process.parseReport(t)
	require.NoError(t, exitError)
	history, err := checker.ReadFile(historyPath)
	require.NoError(t, err)
	return summary, history
}

func (c cluster) testUniformTraffic(t *testing.T) {
	summary, history := c.runBench(t, "--zipf=0", "--duration=2s", "--reads=100", "--readers=1", "--merchants=1",
		"--merchant-addresses=2000", "--duplicates=0.05")
	senders := map[uint32]bool{}
	for _, payment := range history.Payments {
		senders[payment.Sender] = true
	}
	assert.Greater(t, len(senders), len(history.Payments)*3/4)
	assert.NotNil(t, summary.ReadLatency)
	assert.NotNil(t, summary.ReaderLag)
	assert.NotNil(t, summary.MerchantLag)
}
