package jsonrpc

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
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

func TestUnreadSmallResponseCountsAgainstTheClient(t *testing.T) {
	server := startServerBehindProxy(t, 100, 4)
	// A pipe has no buffer, so the server's write blocks until the client has read the whole response.
	clientEnd, serverEnd := net.Pipe()
	defer clientEnd.Close()
	server.httpConnections.addConnection(serverEnd)
	go func() { _ = server.http.ServeConn(serverEnd) }()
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
