package jsonrpc

import (
	"io"
	"net"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/network/socket"
)

// measureServing returns the virtual time in which one WebSocket makes the calls of methods, repeatCount times over.
func measureServing(t *testing.T, repeatCount int, methods ...string) time.Duration {
	return measureConnections(t, 1, repeatCount, methods...)
}

// measureConnections is measureServing for connectionCount consecutive WebSockets.
func measureConnections(t *testing.T, connectionCount, repeatCount int, methods ...string) (elapsed time.Duration) {
	synctest.Test(t, func(*testing.T) {
		server := NewServer(Options{})
		defer server.endDraining()
		server.HandlePayments(access.RulePublic, func(calls []*Call) {
			for _, call := range calls {
				switch call.Method() {
				case "invalid":
					call.Finish(nil, Errorf(CodeInvalidInput, "insufficient funds"))
				case "overloaded":
					call.Finish(nil, Errorf(CodeUnavailable, "overloaded"))
				case "repeated":
					call.MarkWasted()
					call.Finish(nil, nil)
				case "resent":
					call.MarkResend()
					call.Finish(nil, nil)
				default:
					call.Finish(nil, nil)
				}
			}
		}, "useful", "invalid", "overloaded", "repeated", "resent")
		var frames strings.Builder
		for _, method := range methods {
			frames.WriteString(encodeClientFrame(ws.OpText, true, buildRequest("1", method, `"0xab"`)))
		}
		start := time.Now()
		for range connectionCount {
			near, far := net.Pipe()
			go func() { _, _ = io.Copy(io.Discard, far) }()
			newFrameServer(strings.Repeat(frames.String(), repeatCount))(server, &socket.Conn{Conn: near})
			_ = near.Close()
		}
		elapsed = time.Since(start)
	})
	return elapsed
}

func TestOnlyMostlyWastedConnectionsAreRateLimited(t *testing.T) {
	const callCount = 3 * wasteBurstCount
	leastTime := wasteBurstCount * time.Second / time.Duration(wastePerCoreSecond*runtime.GOMAXPROCS(0))
	require.Greater(t, measureServing(t, callCount, "invalid"), leastTime)
	require.Greater(t, measureServing(t, callCount, "repeated", "overloaded"), leastTime)
	require.Greater(t, measureServing(t, callCount, "invalid", "resent"), leastTime)
	require.Zero(t, measureServing(t, callCount, "overloaded", "resent"))
	require.Zero(t, measureServing(t, callCount, "invalid", "useful"))

	// A bulk sender's refusals come in runs.
	const runLength = 500
	runs := slices.Concat(slices.Repeat([]string{"useful"}, 4*runLength), slices.Repeat([]string{"invalid"}, runLength))
	require.Zero(t, measureServing(t, callCount/runLength, runs...))
	saved := slices.Concat(slices.Repeat([]string{"useful"}, 30_000), slices.Repeat([]string{"invalid"}, 30_000))
	require.Greater(t, measureServing(t, 1, saved...), leastTime, "the credit is bounded")
}

func TestFloodThatReconnectsIsRateLimited(t *testing.T) {
	const callCount = 5 * wasteBurstCount
	leastTime := wasteBurstCount * time.Second / time.Duration(wastePerCoreSecond*runtime.GOMAXPROCS(0))
	require.Greater(t, measureConnections(t, callCount/freeWasteCount, freeWasteCount, "invalid"), leastTime)
	require.Zero(t, measureConnections(t, callCount/freeWasteCount, freeWasteCount/2, "invalid", "useful"))
}
