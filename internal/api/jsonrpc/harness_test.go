package jsonrpc

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/network/socket"
)

// testServer has the methods echo, path, panic, large, wait, pay, subscribe and unsubscribe.
type testServer struct {
	*Server
	address string
	// payments receives the calls of pay, unanswered.
	payments chan *Call
	// waiting receives a channel for each call of wait. Closing it answers the call.
	waiting       chan chan struct{}
	subscriptions chan *Subscription
}

func startTestServer(t testing.TB, changeLimits func(*Limits)) *testServer {
	limits := DefaultLimits()
	if changeLimits != nil {
		changeLimits(&limits)
	}
	return startTestServerWithTLS(t, limits, nil)
}

func startTestServerWithTLS(t testing.TB, limits Limits, tlsConfig *tls.Config) *testServer {
	return startTestServerWithOptions(t, Options{Limits: limits, TLS: tlsConfig})
}

func startTestServerWithOptions(t testing.TB, options Options) *testServer {
	server := newTestServer(options)
	server.address = serveOnLoopback(t, server.Server)
	return server
}

func newTestServer(options Options) *testServer {
	server := &testServer{
		Server:   NewServer(options),
		payments: make(chan *Call, 4096), waiting: make(chan chan struct{}, 16), subscriptions: make(chan *Subscription, 16),
	}
	server.Handle("echo", access.RulePublic, func(call *Call) ([]byte, error) {
		var value gjson.Result
		err := call.ParseParams(1, &value)
		return []byte(value.Raw), err
	})
	server.HandleInline("path", access.RulePublic, func(call *Call) ([]byte, error) {
		if call.IsProvisional() {
			return []byte(`"provisional"`), nil
		}
		return nil, nil
	})
	server.HandleBesidePayments("height", access.RulePublic, func(*Call) ([]byte, error) { return []byte("1"), nil })
	server.Handle("panic", access.RulePublic, func(*Call) ([]byte, error) { panic("test") })
	large := []byte(`"` + strings.Repeat("x", 1<<20) + `"`)
	server.HandleInline("large", access.RulePublic, func(*Call) ([]byte, error) { return large, nil })
	wait := func(call *Call) ([]byte, error) {
		if call.Stage() != StageAlone {
			return nil, ErrNextStage
		}
		release := make(chan struct{})
		server.waiting <- release
		select {
		case <-release:
			return []byte("true"), nil
		case <-call.Context().Done():
			return nil, call.Context().Err()
		}
	}
	server.Handle("wait", access.RulePublic, wait)
	server.HandleBesidePayments("waitForHeight", access.RulePublic, wait)
	server.HandlePayments(access.RulePublic, func(calls []*Call) {
		for _, call := range calls {
			server.payments <- call
		}
	}, "pay")
	server.HandleInline("subscribe", access.RulePublic, func(call *Call) ([]byte, error) {
		return call.Subscribe("event", func(subscription *Subscription) {
			_ = subscription.Notify([]byte(`"first"`))
			server.subscriptions <- subscription
		})
	})
	server.HandleInline("unsubscribe", access.RulePublic, Unsubscribe)
	return server
}

func serveOnLoopback(t testing.TB, server *Server) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return serveOnListener(t, server, listener)
}

// serveOnListener also checks that the server holds no budget after its shutdown.
func serveOnListener(t testing.TB, server *Server, listener net.Listener) string {
	served := make(chan error, 1)
	go func() { served <- server.Serve(socket.Listener{Listener: listener}) }()
	t.Cleanup(func() {
		ctx, cancel := context.WithTimeout(context.Background(), server.getTimeout())
		defer cancel()
		require.NoError(t, server.Shutdown(ctx))
		require.NoError(t, <-served)
		require.NoError(t, waitUntilUnused(ctx, server.requestBytes, server.smallRequestBytes, server.responseBytes, server.subscriptions, server.filterBytes))
	})
	return listener.Addr().String()
}

func (s *testServer) post(t testing.TB, path, body string) string {
	response, err := http.Post("http://"+s.address+path, "application/json", strings.NewReader(body))
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
	contents, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(contents)
}

type testSocket struct {
	*websocket.Conn
	t testing.TB
}

func dialWebSocket(t testing.TB, url string) *testSocket {
	conn, response, err := websocket.DefaultDialer.Dial(url, nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	t.Cleanup(func() { _ = conn.Close() })
	return &testSocket{Conn: conn, t: t}
}

func (s *testServer) dial(t testing.TB) *testSocket { return dialWebSocket(t, "ws://"+s.address) }

func (s *testSocket) send(message string) {
	require.NoError(s.t, s.WriteMessage(websocket.TextMessage, []byte(message)))
}

func (s *testSocket) receive() string {
	_, message, err := s.ReadMessage()
	require.NoError(s.t, err)
	return string(message)
}

func (s *testSocket) call(message string) gjson.Result {
	s.send(message)
	return gjson.Parse(s.receive())
}

func buildRequest(id, method, params string) string {
	return `{"jsonrpc":"2.0","id":` + id + `,"method":"` + method + `","params":[` + params + `]}`
}

func requireError(t testing.TB, response gjson.Result, code int, message string) {
	t.Helper()
	require.EqualValues(t, code, response.Get("error.code").Int(), "%.300s", response.Raw)
	require.Contains(t, response.Get("error.message").Str, message)
}
