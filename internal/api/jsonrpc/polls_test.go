package jsonrpc

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/network/connlimit"
)

// holdPolls returns once a poll from send has joined the queue, where it stays until release. A waiter that has reached
// its timeout needs the queue's lock to leave, so the duration of the test does not matter.
func (s *testServer) holdPolls(t *testing.T, count int, send func()) (release func()) {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
		s.polls.waitForWaiters(t, 0)
		send()
		for end := time.Now().Add(maxPollDelay); time.Now().Before(end); time.Sleep(time.Millisecond) {
			s.polls.mu.Lock()
			if s.polls.mu.waiters.Len() >= count {
				return s.polls.mu.Unlock
			}
			s.polls.mu.Unlock()
		}
	}
	require.FailNow(t, "the polls did not wait together", "count %d", count)
	return nil
}

// A stock client reports the loss of its receipt poll as the failure of its payment.
func TestWaitingPollKeepsItsConnectionAtAFullPort(t *testing.T) {
	const capacity = 32
	for name, testCase := range map[string]struct{ maxConnectionCount, portCapacity int }{
		"max_connections":     {capacity, 100 * capacity},
		"limit of open files": {100 * capacity, capacity},
	} {
		t.Run(name, func(t *testing.T) {
			limits := DefaultLimits()
			limits.MaxConnections = testCase.maxConnectionCount
			server := newServerWithoutFreeThreads(Options{Limits: limits, PortCapacity: testCase.portCapacity})
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			limited := connlimit.NewListener(listener, testCase.portCapacity, slog.New(slog.DiscardHandler))
			server.address = serveOnListener(t, server.Server, limited)

			var poll net.Conn
			release := server.holdPolls(t, 1, func() { poll = server.sendCall(t, "", "height") })
			func() {
				defer release()
				firstIdle := server.sendCall(t, "", "path")
				require.Equal(t, http.StatusOK, readStatus(t, firstIdle))
				for range 3 * capacity {
					require.Equal(t, http.StatusOK, readStatus(t, server.sendCall(t, "", "path")))
				}
				_, err = io.Copy(io.Discard, firstIdle)
				require.NoError(t, err, "the port is not full")
			}()
			require.Equal(t, http.StatusOK, readStatus(t, poll))
		})
	}
}

func TestWaitingPollsLeaveHalfOfTheirClientsShareToPayments(t *testing.T) {
	const share = 8
	server := startServerWithoutFreeThreads(t, Options{PortCapacity: 4 * share})
	release := server.holdPolls(t, 2*share, func() {
		for count := range 2 * share {
			server.sendCall(t, "", "height")
			// Polls that arrived together could exceed the share before they wait.
			for end := time.Now().Add(maxPollDelay); server.polls.countWaiters() <= count; {
				if time.Now().After(end) {
					return
				}
				time.Sleep(100 * time.Microsecond)
			}
		}
	})
	defer release()
	for range share / 2 {
		payment := server.sendCall(t, "", "pay")
		select {
		case call := <-server.payments:
			defer call.Finish(nil, nil)
		case <-time.After(time.Minute):
			require.FailNow(t, "the payment was not admitted", "status %d", readStatus(t, payment))
		}
	}
}
