package eventloop

import (
	"log/slog"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

func TestPanicInAStepEndsTheProcessDespiteRecover(t *testing.T) {
	const childVariable = "ZANZIBAR_TEST_PANICKING_STEP"
	if os.Getenv(childVariable) != "" {
		loop := New(NewClock(), slog.New(slog.DiscardHandler))
		loop.step = func() monotime.Time { panic("ledger diverged") }
		loop.mutex.Unlock()
		defer func() { _ = recover() }()
		loop.Poll()
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.CombinedOutput()
	require.Error(t, err, "the process survived the panic")
	require.Contains(t, string(output), "panic: ledger diverged")
	require.Contains(t, string(output), "stepAndUnlock", "the output lacks the stack of the step")
}
