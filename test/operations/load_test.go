package operations

import (
	"os"
	"runtime"
	"strconv"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/node/monitoring"
)

// load is a running "zanzibar bench".
type load struct {
	*cluster
	targets []string
}

// startLoad returns once every target gateway has confirmed payments of the load.
func (c *cluster) startLoad(targets ...string) *load {
	c.t.Helper()
	rate := min(200, 25*runtime.NumCPU())
	arguments := []string{
		"bench", "--rate", strconv.Itoa(rate), "--duration", "3m", "--wallets", "100", "--readers", "2", "--reads", "10",
		"--funding-key-file", "funding.key", "--history", "bench.history",
	}
	for _, name := range targets {
		arguments = append(arguments, "--gateway", c.getRPCURL(name))
	}
	for _, name := range producers {
		arguments = append(arguments, "--producer", c.getRPCURL(name))
	}
	c.startProcess("bench", arguments...)
	l := &load{c, targets}
	l.waitForConfirmations(targets...)
	return l
}

func countConfirmations(report *monitoring.Report) (total uint64) {
	if seconds := report.Gateway.Latencies; len(seconds) > 0 {
		return seconds[0].Sum()
	}
	return 0
}

// waitForConfirmations waits until each of the gateways preconfirms, and has confirmed payments in the last full second.
func (l *load) waitForConfirmations(names ...string) {
	l.t.Helper()
	for _, name := range names {
		l.waitForReport(name, "confirming payments", func(report *monitoring.Report) bool {
			return report.Gateway.IsPreconfirming && countConfirmations(report) > 0
		})
	}
}

// finish lets the load run for two more blocks, ends it, and requires that its history keeps every promise.
func (l *load) finish() {
	l.t.Helper()
	l.waitForFinalBlocks(l.targets[0], 2)
	require.NoError(l.t, l.signalProcess("bench", os.Interrupt), "zanzibar bench")
	l.t.Log(l.runCommand("check", "bench.history"))
}
