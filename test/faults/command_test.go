package faults

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/tools/checker"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

func TestTwoBenchProcessesAreCheckedTogether(t *testing.T) {
	acquireDevnetSlot(t)
	cluster := devnettest.Start(t, devnettest.Options{GatewayCount: 3})
	common := []string{
		"bench", "--rate=100", "--duration=4s", "--shards=2", "--reads=100", "--readers=2", "--merchants=2", "--hot-sender=0.3",
		fmt.Sprintf("--start-at=%d", time.Now().Add(5*time.Second).Unix()),
	}
	for _, url := range cluster.ListRPCURLs("gateway") {
		common = append(common, "--gateway="+url)
	}
	paths := []string{filepath.Join(t.TempDir(), "0.history"), filepath.Join(t.TempDir(), "1.history")}
	var processes sync.WaitGroup
	for shard, options := range [][]string{{"--transport=http", "--batch=5"}, {"--reader-protocol=binary", "--memo-bytes=300"}} {
		processes.Go(func() {
			output, err := cluster.Run(slices.Concat(common, options, []string{fmt.Sprintf("--shard=%d", shard), "--history=" + paths[shard], "--json=" + paths[shard] + ".json"})...)
			assert.NoError(t, err, output)
		})
	}
	processes.Wait()
	output, err := cluster.Run("check", paths[0], paths[1])
	require.NoError(t, err, output)
	assert.Contains(t, output, "4 readers")
	reportOutput, err := cluster.Run("check", paths[0]+".json", paths[1]+".json")
	require.NoError(t, err, reportOutput)
	assert.Contains(t, reportOutput, regexp.MustCompile(`p50 .*`).FindString(output), "the merged latency")

	history, err := checker.ReadFile(paths[1])
	require.NoError(t, err)
	index := slices.IndexFunc(history.Payments, func(payment checker.Payment) bool { return payment.Outcome == checker.OutcomePreconfirmed })
	require.GreaterOrEqual(t, index, 0)
	history.Payments[index].Slot.Index++
	require.NoError(t, checker.WriteFile(paths[1], history))
	output, err = cluster.Run("check", paths[0], paths[1])
	require.Error(t, err)
	assert.Regexp(t, `FAIL +Promise 3`, output)
	assert.Contains(t, output, history.Payments[index].Hash.String())
}
