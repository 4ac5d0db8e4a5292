package report

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

// buildHistory returns 1,000 payments that take 1 to 1,000 ms. The first missCount had a failed attempt.
func buildHistory(missCount int) *checker.History {
	history := &checker.History{Duration: 2 * time.Second, Nodes: []checker.Node{{}}, Faults: []checker.Fault{{Text: "kill <leader>"}}}
	for index := range 1000 {
		history.Payments = append(history.Payments, checker.Payment{
			Latency: checker.Microseconds(1000 * (index + 1)), Outcome: checker.OutcomePreconfirmed,
		})
		if index < missCount {
			history.Payments[index].Flags = checker.FlagFailed
		}
	}
	return history
}

func TestMissesRankAboveEveryLatency(t *testing.T) {
	latency := Build(buildHistory(0)).Latency
	assert.InEpsilon(t, 990, float64(latency.P99), 0.002)
	assert.Equal(t, 0.1, latency.ShareWithinTarget)

	latency = Build(buildHistory(5)).Latency
	assert.InEpsilon(t, 995, float64(latency.P99), 0.002)
	assert.Equal(t, Miss, latency.P999)
	assert.Equal(t, 0.095, latency.ShareWithinTarget)
}

func TestEveryFormShowsAMiss(t *testing.T) {
	summary := Build(buildHistory(20))
	var text, encoded, page bytes.Buffer
	require.NoError(t, summary.WriteText(&text))
	require.NoError(t, summary.WriteJSON(&encoded))
	require.NoError(t, summary.WriteHTML(&page))
	assert.Contains(t, text.String(), "p99 miss")
	var decoded struct{ Latency map[string]any }
	require.NoError(t, json.Unmarshal(encoded.Bytes(), &decoded))
	assert.Contains(t, decoded.Latency, "p99Ms")
	assert.Nil(t, decoded.Latency["p99Ms"])
	assert.Contains(t, page.String(), "kill &lt;leader&gt;")
	assert.NotRegexp(t, "NaN|Inf|ZgotmplZ|https?://", page.String())
}

func TestOnlyChecksAndEffectsFailARun(t *testing.T) {
	assert.ErrorContains(t, Build(new(checker.History)).Judge(), "none of the 0 payments")
	history := buildHistory(0)
	for index := range history.Payments {
		history.Payments[index].Outcome = checker.OutcomeAccepted
	}
	history.Findings = []checker.Finding{{Name: "a speed target"}}
	assert.NoError(t, Build(history).Judge())
	history.Findings[0].IsRequired = true
	assert.ErrorContains(t, Build(history).Judge(), "not observed")
}

func writeReport(t *testing.T, history *checker.History) string {
	t.Helper()
	var encoded bytes.Buffer
	require.NoError(t, Build(history).WriteJSON(&encoded))
	path := filepath.Join(t.TempDir(), "report.json")
	require.NoError(t, os.WriteFile(path, encoded.Bytes(), 0o600))
	return path
}

func TestMergedReportsEqualTheReportOfMergedHistories(t *testing.T) {
	first, second := buildHistory(0), buildHistory(30)
	second.Payments = second.Payments[:400]
	second.Payments[0].Hash[0] = 1
	merged, err := MergeFiles([]string{writeReport(t, first), writeReport(t, second)})
	require.NoError(t, err)
	require.NoError(t, first.Merge(second))
	expected := Build(first)
	assert.Equal(t, Miss, merged.Latency.P99)
	assert.Equal(t, expected.Latency, merged.Latency)
	assert.Equal(t, expected.Seconds, merged.Seconds)
	assert.Equal(t, expected.OutcomeCounts, merged.OutcomeCounts)
	assert.Equal(t, expected.Goodput, merged.Goodput)
}

func TestReportOfVersion2IsMerged(t *testing.T) {
	for version, isAccepted := range map[int]bool{1: false, 2: true, FormatVersion: true, FormatVersion + 1: false} {
		summary := Build(buildHistory(1))
		summary.FormatVersion = version
		encoded, err := json.Marshal(summary)
		require.NoError(t, err)
		path := filepath.Join(t.TempDir(), "report.json")
		require.NoError(t, os.WriteFile(path, encoded, 0o600))
		merged, err := MergeFiles([]string{path, writeReport(t, buildHistory(0))})
		if !isAccepted {
			assert.ErrorContains(t, err, "format version")
			continue
		}
		require.NoError(t, err)
		assert.Equal(t, FormatVersion, merged.FormatVersion)
		assert.Equal(t, 2000, merged.PaymentCount)
	}
}

func TestMergeKeepsViolationsAndComparesChains(t *testing.T) {
	first, second, late := buildHistory(0), buildHistory(1), buildHistory(2)
	first.Blocks, second.Blocks = []checker.Block{{Number: 7, Hash: common.Hash{1}}}, []checker.Block{{Number: 7, Hash: common.Hash{2}}}
	second.Payments[5].Outcome, late.Origin = checker.OutcomeInvalid, time.Unix(1, 0)
	firstPath := writeReport(t, first)
	merged, err := MergeFiles([]string{firstPath, writeReport(t, second)})
	require.NoError(t, err)
	require.Len(t, merged.Verdicts, 2)
	assert.Equal(t, []int{1, 1}, []int{merged.Verdicts[0].ViolationCount, merged.Verdicts[1].ViolationCount})
	assert.ErrorContains(t, merged.Judge(), checker.ChainVerdictName)

	_, err = MergeFiles([]string{firstPath, firstPath})
	assert.ErrorContains(t, err, "given twice")
	_, err = MergeFiles([]string{firstPath, writeReport(t, late)})
	assert.ErrorContains(t, err, "--start-at")
}
