package scenario

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/tools/bench"
	"github.com/zamora-pay/zanzibar/internal/tools/bench/report"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

func TestBuiltInScenariosHaveValidWorkloadsAndExpectAnEffect(t *testing.T) {
	scenarios, err := List()
	require.NoError(t, err)
	require.NotEmpty(t, scenarios)
	for _, scenario := range scenarios {
		var workload bench.Workload
		flags := pflag.NewFlagSet("test", pflag.ContinueOnError)
		workload.RegisterFlags(flags)
		require.NoError(t, scenario.ApplyWorkload(flags))
		require.NoError(t, workload.Validate(), scenario.Name)
		require.NotEmpty(t, scenario.Steps[len(scenario.Steps)-1].Expect, scenario.Name)
	}
}

func TestUserFlagOverridesTheFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "mine.toml")
	require.NoError(t, os.WriteFile(path, []byte("[workload]\nrate = 5\nreaders = 2\n[[step]]\naction = 'heal'"), 0o600))
	scenario, err := Load(path)
	require.NoError(t, err)
	var workload bench.Workload
	flags := pflag.NewFlagSet("test", pflag.ContinueOnError)
	workload.RegisterFlags(flags)
	require.NoError(t, flags.Parse([]string{"--rate=9"}))
	require.NoError(t, scenario.ApplyWorkload(flags))
	assert.Equal(t, 9.0, workload.Rate)
	assert.Equal(t, 2, workload.ReaderCount)
}

func TestMistakesAreNamed(t *testing.T) {
	for contents, expected := range map[string]string{
		"":                                    "no [[step]]",
		"[[step]]\nwiat = '1s'":               "wiat",
		"[[step]]\nwait = '-1s'":              "negative",
		"[[step]]\naction = 'explode leader'": "step 1",
		"[[step]]\naction = 'cut leader'":     "step 1",
		"[[step]]\nexpect = ['nothing']":      `"nothing"`,
		"[[step]]\nbefore_handover = true":    "after_seal",
	} {
		_, err := Parse([]byte(contents))
		assert.ErrorContains(t, err, expected)
	}
}

func TestRecoveryFigures(t *testing.T) {
	fault := checker.Fault{BeganAt: 10 * time.Second, InForceAt: 10010 * time.Millisecond}
	history := &checker.History{
		Payments: []checker.Payment{
			{ScheduledAt: 10005 * time.Millisecond, Latency: 1000, Outcome: checker.OutcomePreconfirmed},
			{ScheduledAt: 10020 * time.Millisecond, Latency: 1000, Outcome: checker.OutcomeFinal},
			{ScheduledAt: 10030 * time.Millisecond, Latency: 200_000, Outcome: checker.OutcomePreconfirmed},
		},
		Heads: []checker.Head{{Number: 11, SeenAt: 11 * time.Second}, {Number: 12, SeenAt: 12 * time.Second}, {Number: 13, SeenAt: 13 * time.Second}},
		Readers: []checker.Reader{
			{Seals: []checker.ReaderSeal{{Number: 11, ReceivedAt: 12100 * time.Millisecond}, {Number: 12, ReceivedAt: 12500 * time.Millisecond}}},
			{IsStalling: true},
		},
	}
	assert.EqualValues(t, 230, measurePreconfirmationPause(history, fault))
	assert.EqualValues(t, 2500, measureCatchUp(history, fault))
	history.Readers[1].IsStalling = false
	assert.Equal(t, report.Miss, measureCatchUp(history, fault))
}

func FuzzParse(f *testing.F) {
	contents, err := builtInFiles.ReadFile("files/frozen-tail.toml")
	require.NoError(f, err)
	f.Add(contents)
	f.Fuzz(func(t *testing.T, contents []byte) {
		if scenario, err := Parse(contents); err == nil {
			require.NotEmpty(t, scenario.Steps)
		}
	})
}
