// Package benchtest runs the load generator beside the steps of a Go test.
package benchtest

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/tools/bench"
	"github.com/zamora-pay/zanzibar/internal/tools/bench/report"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

// RunScript generates workload while script runs on the test's goroutine. It then requires all promises, and no void.
func RunScript(
	t testing.TB, cluster *bench.Cluster, workload *bench.Workload, script func(*bench.Session),
) *checker.History {
	sessions, finished := make(chan *bench.Session), make(chan struct{})
	var log bytes.Buffer
	var history *checker.History
	var runErr error
	go func() {
		defer close(sessions)
		shareSession := func(ctx context.Context, session *bench.Session) error {
			sessions <- session
			select {
			case <-finished:
			case <-ctx.Done():
			}
			return nil
		}
		history, runErr = bench.Run(t.Context(), cluster, *workload, bench.Options{Log: &log, Script: shareSession})
	}()
	if session := <-sessions; session != nil {
		script(session)
		close(finished)
		<-sessions
	}
	require.NoError(t, runErr, log.String())
	summary := report.Build(history)
	require.NoError(t, summary.WriteText(&log))
	t.Log("\n" + log.String())
	require.NoError(t, summary.Judge())
	assert.Zero(t, summary.StrandedCount, "a healthy cluster must take every resent payment")
	assert.Zero(t, summary.VoidedCount, "at most one producer failed")
	return history
}
