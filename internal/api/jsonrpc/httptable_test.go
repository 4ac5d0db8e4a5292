package jsonrpc

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func startServerBehindProxy(t *testing.T, maxConnectionCount, portCapacity int) *testServer {
	limits := DefaultLimits()
	limits.MaxConnections = maxConnectionCount
	return startTestServerWithOptions(t, Options{Limits: limits, PortCapacity: portCapacity, TrustedProxies: TrustedProxies{netip.MustParsePrefix("127.0.0.1/32")}})
}

func formatPost(client, body string) string {
	return fmt.Sprintf("POST / HTTP/1.1\r\nHost: node\r\nX-Forwarded-For: %s\r\nContent-Length: %d\r\n\r\n%s", client, len(body), body)
}

// sendCall calls method on a new connection.
func (s *testServer) sendCall(t *testing.T, client, method string) net.Conn {
	connection := s.dialTCP(t)
	_, err := io.WriteString(connection, formatPost(client, buildRequest("1", method, "")))
	require.NoError(t, err)
	return connection
}

func readStatus(t *testing.T, connection net.Conn) int {
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

func TestIdleConnectionsAreReplacedAtMaxConnections(t *testing.T) {
	server := startServerBehindProxy(t, 8, 0)
	busy := server.sendCall(t, "192.0.2.1", "wait")
	release := <-server.waiting
	oldest := server.dialTCP(t)
	for range 20 {
		require.Equal(t, http.StatusOK, readStatus(t, server.sendCall(t, "192.0.2.1", "path")))
	}
	require.Equal(t, http.StatusOK, readStatus(t, server.sendCall(t, "192.0.2.2", "path")))
	server.dial(t).call(buildRequest("1", "path", ""))
	_, err := oldest.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	close(release)
	require.Equal(t, http.StatusOK, readStatus(t, busy))
}

func TestOneClientCannotFillMaxConnections(t *testing.T) {
	server := startServerBehindProxy(t, 8, 0)
	for range 7 {
		server.sendCall(t, "192.0.2.1", "wait")
		defer close(<-server.waiting)
	}
	require.Equal(t, http.StatusServiceUnavailable, readStatus(t, server.sendCall(t, "192.0.2.1", "path")))
	server.sendCall(t, "192.0.2.2", "wait")
	defer close(<-server.waiting)
	require.Equal(t, http.StatusServiceUnavailable, readStatus(t, server.sendCall(t, "192.0.2.3", "path")))
}

func TestRefusedRequestKeepsItsConnection(t *testing.T) {
	server := startServerBehindProxy(t, 100, 4)
	server.sendCall(t, "192.0.2.1", "wait")
	defer close(<-server.waiting)
	connection := server.sendCall(t, "192.0.2.1", "path")
	require.Equal(t, http.StatusServiceUnavailable, readStatus(t, connection))
	_, err := io.WriteString(connection, formatPost("192.0.2.2", buildRequest("1", "path", "")))
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, readStatus(t, connection))
}

func TestClientsAreUnpinnedWithTheirConnections(t *testing.T) {
	server := startServerBehindProxy(t, 8, 0)
	socket := server.dial(t)
	socket.call(buildRequest("1", "path", ""))
	pinned := server.clients.getRates(netip.MustParseAddr("127.0.0.1"))
	for index := range uint32(maxTrackedClients + 1) {
		server.clients.getRates(netip.AddrFrom4([4]byte{10, byte(index >> 16), byte(index >> 8), byte(index)}))
	}
	require.Same(t, pinned, server.clients.getRates(netip.MustParseAddr("127.0.0.1")))
	require.NoError(t, socket.Close())

	// Most of these connections are evicted, some during a request.
	var clients sync.WaitGroup
	for index := range 32 {
		connection := server.dialTCP(t)
		clients.Go(func() {
			defer connection.Close()
			for requestIndex := range 20 {
				client := fmt.Sprint("192.0.2.", (index+requestIndex/2)%5)
				_, _ = io.WriteString(connection, formatPost(client, buildRequest("1", "path", "")))
				_, _ = connection.Read(make([]byte, 4096))
			}
		})
	}
	clients.Wait()
	require.Eventually(t, func() bool {
		table := server.httpConnections
		table.mu.Lock()
		defer table.mu.Unlock()
		server.clients.mu.Lock()
		defer server.clients.mu.Unlock()
		return table.mu.connections.Len() == 0 && table.busyCount.Load() == 0 && len(server.clients.mu.pinned) == 0
	}, time.Minute, time.Millisecond)
}

func TestUnreadSmallResponseCountsAgainstTheClient(t *testing.T) {
	server := startServerBehindProxy(t, 100, 4)
	// A pipe has no buffer, so the server's write blocks until the client has read the whole response.
	clientEnd, serverEnd := net.Pipe()
	defer clientEnd.Close()
	handle := getHandle(makeDetachable(serverEnd))
	server.httpConnections.addConnection(handle)
	go func() { _ = server.http.ServeConn(handle) }()
	_, err := io.WriteString(clientEnd, formatPost("", buildRequest("1", "path", "")))
	require.NoError(t, err)
	first := make([]byte, 1)
	_, err = clientEnd.Read(first)
	require.NoError(t, err)
	// The HTTP server gives a pipe the address 0.0.0.0.
	require.Equal(t, http.StatusServiceUnavailable, readStatus(t, server.sendCall(t, "0.0.0.0", "path")))

	response, err := http.ReadResponse(bufio.NewReader(io.MultiReader(strings.NewReader(string(first)), clientEnd)), nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Eventually(t, func() bool { return readStatus(t, server.sendCall(t, "0.0.0.0", "path")) == http.StatusOK }, time.Minute, 10*time.Millisecond)
}
