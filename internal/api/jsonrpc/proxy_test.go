package jsonrpc

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
	"github.com/valyala/fasthttp"

	"github.com/zamora-pay/zanzibar/internal/api/access"
)

var loopbackProxy = TrustedProxies{netip.MustParsePrefix("127.0.0.1/32")}

func findClient(t *testing.T, peer string, headers ...string) string {
	proxies, err := ParseTrustedProxies([]string{"10.0.0.0/24", "fd00::1"})
	require.NoError(t, err)
	var request fasthttp.RequestCtx
	request.Init(new(fasthttp.Request), &net.TCPAddr{IP: net.ParseIP(peer)}, nil)
	for _, header := range headers {
		request.Request.Header.Add("x-forwarded-for", header)
	}
	return proxies.findClient(&request).String()
}

func TestOnlyATrustedProxyNamesTheClient(t *testing.T) {
	for _, test := range [][]string{
		// The expected client, the peer, and the header lines.
		{"192.0.2.1", "192.0.2.1", "192.0.2.9"},
		{"10.0.0.1", "10.0.0.1"},
		{"192.0.2.1", "10.0.0.1", "192.0.2.1"},
		{"192.0.2.1", "10.0.0.1", "192.0.2.9, 10.0.0.3, 192.0.2.1"},
		{"192.0.2.1", "10.0.0.1", "192.0.2.9", "192.0.2.1:4711"},
		{"192.0.2.1", "fd00::1", "192.0.2.9,::ffff:192.0.2.1 , 10.0.0.2"},
		{"2001:db8::7", "10.0.0.1", "[2001:db8::7]:443"},
		{"10.0.0.2", "10.0.0.1", "192.0.2.9, unknown, 10.0.0.2"},
	} {
		require.Equal(t, test[0], findClient(t, test[1], test[2:]...), test)
	}
}

func FuzzClientCannotChooseItsAddress(f *testing.F) {
	f.Add("10.0.0.2, 192.0.2.9")
	f.Fuzz(func(t *testing.T, forged string) {
		require.Equal(t, "192.0.2.1", findClient(t, "10.0.0.1", forged+", 192.0.2.1"))
		require.Equal(t, "192.0.2.1", findClient(t, "192.0.2.1", forged))
		require.True(t, netip.MustParseAddr(findClient(t, "10.0.0.1", forged)).IsValid())
	})
}

func TestParseTrustedProxiesRefusesUnsafeNetworks(t *testing.T) {
	for text, expected := range map[string]string{
		"proxy.example": "expected an IP address", "0.0.0.0/0": "every client", "10.0.0.7/8": "the address 10.0.0.7 or the network 10.0.0.0/8",
	} {
		_, err := ParseTrustedProxies([]string{text})
		require.ErrorContains(t, err, expected)
	}
}

func TestClientsBehindATrustedProxyHaveSeparateRates(t *testing.T) {
	limits := DefaultLimits()
	limits.MaxClientReadsPerSecond = 1
	server := NewServer(Options{Limits: limits, TrustedProxies: loopbackProxy})
	server.Handle("read", access.RulePublic, func(*Call) ([]byte, error) { return []byte("true"), nil })
	address, read := serveOnLoopback(t, server), buildRequest("1", "read", "")
	for _, client := range []string{"192.0.2.1", "192.0.2.2", "192.0.2.3"} {
		conn, response, err := websocket.DefaultDialer.Dial("ws://"+address, http.Header{fasthttp.HeaderXForwardedFor: {client}})
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		responses := (&testSocket{conn, t}).call("[" + read + "," + read + "]").Array()
		require.True(t, responses[0].Get("result").Bool(), "the rate of the previous client is used up")
		requireError(t, responses[1], CodeUnavailable, "max_client_reads_per_second")
		require.NoError(t, conn.Close())
	}
	// One pooled HTTP connection carries the requests of many clients.
	for _, client := range []string{"192.0.2.4", "192.0.2.5"} {
		request, err := http.NewRequest(http.MethodPost, "http://"+address, strings.NewReader(read))
		require.NoError(t, err)
		request.Header.Set(fasthttp.HeaderXForwardedFor, client)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		require.True(t, gjson.GetBytes(body, "result").Bool())
	}
}

func TestOneClientCannotHoldAllWebSockets(t *testing.T) {
	limits := DefaultLimits()
	limits.MaxClientWebSockets = 1
	address := serveOnLoopback(t, NewServer(Options{Limits: limits, TrustedProxies: loopbackProxy}))
	dial := func(client string) (*websocket.Conn, int) {
		conn, response, err := websocket.DefaultDialer.Dial("ws://"+address, http.Header{fasthttp.HeaderXForwardedFor: {client}})
		require.NotNil(t, response, err)
		require.NoError(t, response.Body.Close())
		if conn != nil {
			t.Cleanup(func() { _ = conn.Close() })
		}
		return conn, response.StatusCode
	}
	first, _ := dial("192.0.2.1")
	_, status := dial("192.0.2.1")
	require.Equal(t, http.StatusServiceUnavailable, status)
	_, status = dial("192.0.2.2")
	require.Equal(t, http.StatusSwitchingProtocols, status)
	require.NoError(t, first.Close())
	require.Eventually(t, func() bool { conn, _ := dial("192.0.2.1"); return conn != nil }, time.Minute, time.Millisecond)
}
