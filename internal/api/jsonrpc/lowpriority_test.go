package jsonrpc

import (
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
)

func TestLowPriorityQueueServesTheNewestWaiterFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, order := newLowPriorityQueue(1), make(chan int, 3)
		require.True(t, queue.takeTurn(0))
		for index := range cap(order) {
			go func() {
				assert.True(t, queue.takeTurn(time.Hour))
				order <- index
			}()
			synctest.Wait()
		}
		require.False(t, queue.wait(time.Second))
		for _, expected := range []int{2, 1, 0} {
			queue.releaseTurn()
			require.Equal(t, expected, <-order)
		}
		queue.releaseTurn()
		require.True(t, queue.wait(0))
		require.Equal(t, 1, queue.mu.freeTurnCount)
	})
}

// newServerWithoutFreeThreads returns a server whose queues give no turn until the test releases one.
func newServerWithoutFreeThreads(options Options) *testServer {
	server := newTestServer(options)
	server.polls, server.handshakes = newLowPriorityQueue(0), newLowPriorityQueue(0)
	server.SetPriority("echo", PrioritySheddable)
	server.SetPriority("height", PriorityDelayed)
	return server
}

func startServerWithoutFreeThreads(t *testing.T, options Options) *testServer {
	server := newServerWithoutFreeThreads(options)
	server.address = serveOnLoopback(t, server.Server)
	return server
}

func (q *lowPriorityQueue) waitForWaiters(t *testing.T, count int) {
	require.Eventually(t, func() bool { return q.countWaiters() == count }, time.Minute, time.Millisecond)
}

func TestPollsAreShedOnlyInABacklog(t *testing.T) {
	server := startServerWithoutFreeThreads(t, Options{})
	batch := "[" + buildRequest("1", "echo", "7") + "," + buildRequest("2", "height", "") + "]"
	require.Equal(t, "[7,1]", gjson.Get(server.post(t, "/", batch), "#.result").Raw)

	for range minShedBacklog {
		go server.polls.takeTurn(time.Hour)
		defer server.polls.releaseTurn()
	}
	server.polls.waitForWaiters(t, minShedBacklog)
	response := gjson.Parse(server.post(t, "/", batch))
	requireError(t, response.Get("0"), CodeUnavailable, "serves payments first")
	require.Equal(t, "1000", response.Get("0.error.data.retryAfterMilliseconds").Raw)
	require.Equal(t, "1", response.Get("1.result").Raw)
}

func TestHandshakesWaitWhileOpenConnectionsAreServed(t *testing.T) {
	source := httptest.NewTLSServer(nil)
	defer source.Close()
	server := startServerWithoutFreeThreads(t, Options{TLS: &tls.Config{Certificates: source.TLS.Certificates}})
	clientConfig := source.Client().Transport.(*http.Transport).TLSClientConfig
	connect := func() <-chan *tls.Conn {
		connected := make(chan *tls.Conn, 1)
		go func() {
			connection, err := tls.Dial("tcp", server.address, clientConfig)
			assert.NoError(t, err)
			connected <- connection
		}()
		return connected
	}
	// grantTurn lets one waiter pass. Its turn then goes to a waiter that keeps it.
	grantTurn := func() {
		server.handshakes.mu.Lock()
		defer server.handshakes.mu.Unlock()
		waiters := &server.handshakes.mu.waiters
		close(waiters.Remove(waiters.Back()).(chan struct{}))
		waiters.PushBack(make(chan struct{}))
	}
	herd := connect()
	server.handshakes.waitForWaiters(t, 1)
	wallet := connect()
	server.handshakes.waitForWaiters(t, 2)
	grantTurn()
	connection := <-wallet
	defer connection.Close()
	_, err := io.WriteString(connection, formatPost("", buildRequest("1", "path", "")))
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, readStatus(t, connection))
	require.Empty(t, herd)

	_, err = io.WriteString(connection, "GET / HTTP/1.1\r\nHost: node\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"+
		"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n")
	require.NoError(t, err)
	server.handshakes.waitForWaiters(t, 2)
	server.handshakes.releaseTurn()
	require.Equal(t, http.StatusSwitchingProtocols, readStatus(t, connection))
	require.NoError(t, (<-herd).Close())
}
