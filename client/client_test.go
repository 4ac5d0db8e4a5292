package client

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// lossyConnection discards what is written to it once isDead is set, as a NAT does that has lost its table.
type lossyConnection struct {
	net.Conn
	isDead atomic.Bool
}

func (c *lossyConnection) Write(data []byte) (int, error) {
	if c.isDead.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestCallsLeaveADeadHTTP2Connection(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = writer.Write([]byte(`{"jsonrpc":"2.0","id":1,"result":"` + request.Proto + `"}`))
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	connection, err := New([]string{server.URL}, Options{AttemptTimeout: 300 * time.Millisecond})
	require.NoError(t, err)
	defer connection.Close()
	var newest atomic.Pointer[lossyConnection]
	transport := connection.options.HTTPClient.Transport.(*http.Transport)
	transport.TLSClientConfig, transport.ForceAttemptHTTP2 = server.Client().Transport.(*http.Transport).TLSClientConfig, true
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		lossy := &lossyConnection{Conn: socket}
		newest.Store(lossy)
		return lossy, err
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	var protocol string
	require.NoError(t, connection.Call(ctx, &protocol, "eth_chainId"))
	require.Equal(t, "HTTP/2.0", protocol)

	newest.Load().isDead.Store(true)
	// Overlapping calls keep the connection from ever being idle.
	const callCount = 3
	results := make(chan error, callCount)
	for range callCount {
		go func() { results <- connection.Call(ctx, new(string), "eth_chainId") }()
		time.Sleep(100 * time.Millisecond)
	}
	for range callCount {
		require.NoError(t, <-results)
	}
}
