package report

import (
	"bytes"
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/checker"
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
