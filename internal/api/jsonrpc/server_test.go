package jsonrpc

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/access"
)

func TestTranscripts(t *testing.T) {
	const invalidObject = `"error":{"code":-32600,"message":"invalid request: expected an object whose jsonrpc member is \"2.0\""}}`
	server := startTestServer(t, nil)
	socket := server.dial(t)
	for _, transcript := range []struct{ request, response string }{
		{buildRequest(`1`, "echo", `"a"`), `{"jsonrpc":"2.0","id":1,"result":"a"}`},
		{buildRequest(`"\u0041\""`, "echo", `[1]`), `{"jsonrpc":"2.0","id":"\u0041\"","result":[1]}`},
		{buildRequest(`123456789012345678901.50e0`, "path", ``), `{"jsonrpc":"2.0","id":123456789012345678901.50e0,"result":null}`},
		{` { "method" : "path" , "id" : null , "jsonrpc" : "2.0" } `, `{"jsonrpc":"2.0","id":null,"result":null}`},
		{buildRequest(`1`, "echo", `null`), `{"jsonrpc":"2.0","id":1,"error":{"code":-32602,"message":"missing value for required argument 0"}}`},
		{buildRequest(`1`, "echo", `1,2`), `{"jsonrpc":"2.0","id":1,"error":{"code":-32602,"message":"too many arguments, expected at most 1"}}`},
		{`{"jsonrpc":"2.0","id":1,"method":"echo","params":{}}`, `{"jsonrpc":"2.0","id":1,"error":{"code":-32602,"message":"params must be an array"}}`},
		{buildRequest(`1`, "absent", ``), `{"jsonrpc":"2.0","id":1,"error":{"code":-32601,"message":"the method absent does not exist/is not available"}}`},
		{buildRequest(`1`, "panic", ``), `{"jsonrpc":"2.0","id":1,"error":{"code":-32603,"message":"the handler of panic crashed"}}`},
		{`{"jsonrpc":"2.0",`, `{"jsonrpc":"2.0","id":null,"error":{"code":-32700,"message":"parse error: the request is not valid JSON"}}`},
		{``, `{"jsonrpc":"2.0","id":null,"error":{"code":-32700,"message":"parse error: the request is not valid JSON"}}`},
		{`[]`, `{"jsonrpc":"2.0","id":null,"error":{"code":-32600,"message":"empty batch"}}`},
		{`{"id":7,"method":"path"}`, `{"jsonrpc":"2.0","id":7,` + invalidObject},
		{
			`[` + buildRequest(`1`, "echo", `1`) + `,{"jsonrpc":"2.0","method":"path"},5]`,
			`[{"jsonrpc":"2.0","id":1,"result":1},{"jsonrpc":"2.0","id":null,` + invalidObject + `]`,
		},
	} {
		require.Equal(t, transcript.response, server.post(t, "/", transcript.request), "HTTP: %s", transcript.request)
		require.Equal(t, transcript.response, socket.call(transcript.request).Raw, "WebSocket: %s", transcript.request)
	}
}

func TestNotificationsGetNoResponse(t *testing.T) {
	const notification = `{"jsonrpc":"2.0","method":"path"}`
	server := startTestServer(t, nil)
	require.Empty(t, server.post(t, "/", notification))
	require.Empty(t, server.post(t, "/", "["+notification+"]"))
	socket := server.dial(t)
	socket.send(notification)
	require.EqualValues(t, 2, socket.call(buildRequest("2", "path", "")).Get("id").Int())
}

func TestProvisionalPath(t *testing.T) {
	server := startTestServer(t, nil)
	request := buildRequest("1", "path", "")
	require.Contains(t, server.post(t, "/provisional", request), `"provisional"`)
	require.Equal(t, "provisional", dialWebSocket(t, "ws://"+server.address+"/provisional").call(request).Get("result").Str)
}

func TestHTTPStatusAndCORS(t *testing.T) {
	server := startTestServerWithOptions(t, Options{AllowedOrigins: access.Origins{access.AnyOrigin}})
	for _, testCase := range []struct {
		method, path    string
		status          int
		origin, headers string
	}{
		{http.MethodOptions, "/", http.StatusNoContent, "*", "content-type,x-wallet"},
		{http.MethodPost, "/", http.StatusOK, "*", ""},
		{http.MethodGet, "/", http.StatusOK, "*", ""},
		{http.MethodPut, "/", http.StatusMethodNotAllowed, "*", ""},
		{http.MethodPost, "/other", http.StatusNotFound, "", ""},
	} {
		request, err := http.NewRequest(testCase.method, "http://"+server.address+testCase.path, nil)
		require.NoError(t, err)
		request.Header.Set("Access-Control-Request-Headers", "content-type,x-wallet")
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, testCase.status, response.StatusCode, testCase)
		require.Equal(t, testCase.origin, response.Header.Get("Access-Control-Allow-Origin"), testCase)
		require.Equal(t, testCase.headers, response.Header.Get("Access-Control-Allow-Headers"), testCase)
	}
}

func TestLargeMessages(t *testing.T) {
	server := startTestServer(t, nil)
	socket := server.dial(t)
	for _, length := range []int{1000, 8 << 10, largeMessageBytes, writeBufferBytes, 17 << 20} {
		value := `"` + strings.Repeat("v", length) + `"`
		request, expected := buildRequest("1", "echo", value), `{"jsonrpc":"2.0","id":1,"result":`+value+`}`
		require.True(t, server.post(t, "/", request) == expected, "HTTP, %d bytes", length)
		// The client splits a long message into frames.
		require.True(t, socket.call(request).Raw == expected, "WebSocket, %d bytes", length)

		chunked, err := http.Post("http://"+server.address, "application/json", io.MultiReader(strings.NewReader(request)))
		require.NoError(t, err)
		body, err := io.ReadAll(chunked.Body)
		require.NoError(t, err)
		require.NoError(t, chunked.Body.Close())
		require.True(t, string(body) == expected, "chunked HTTP, %d bytes", length)
	}
}

func TestPaymentsArriveInOrderAndFinishInAnyOrder(t *testing.T) {
	const callCount = 500
	server := startTestServer(t, nil)
	socket := server.dial(t)
	for index := range callCount {
		socket.send(buildRequest(strconv.Itoa(index), "pay", ""))
	}
	calls := make([]*Call, callCount)
	for index := range calls {
		calls[index] = <-server.payments
		require.Equal(t, strconv.Itoa(index), calls[index].request.id)
	}
	for index := callCount - 1; index >= 0; index-- {
		calls[index].Finish([]byte("true"), nil)
		require.EqualValues(t, index, gjson.Get(socket.receive(), "id").Int())
	}
}

func TestBatchIsOneCallOfThePaymentHandler(t *testing.T) {
	server := &testServer{Server: NewServer(Options{})}
	server.HandlePayments(access.RulePublic, func(calls []*Call) {
		for _, call := range calls {
			call.Finish([]byte(strconv.Itoa(len(calls))), nil)
		}
	}, "pay")
	server.address = serveOnLoopback(t, server.Server)
	batch := "[" + strings.Repeat(buildRequest("1", "pay", "")+",", 999) + buildRequest("1", "pay", "") + "]"
	require.EqualValues(t, 1000, gjson.Get(server.post(t, "/", batch), "999.result").Int())
	require.EqualValues(t, 1000, server.dial(t).call(batch).Get("999.result").Int())
}

func TestPingIsAnswered(t *testing.T) {
	socket := startTestServer(t, nil).dial(t)
	var pong string
	socket.SetPongHandler(func(payload string) error { pong = payload; return nil })
	require.NoError(t, socket.WriteMessage(websocket.PingMessage, []byte("ping")))
	socket.call(buildRequest("1", "path", ""))
	require.Equal(t, "ping", pong)
}

func TestTLS(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	server := startTestServerWithTLS(t, DefaultLimits(), certificateSource.TLS.Clone())
	response, err := certificateSource.Client().Post("https://"+server.address, "application/json", strings.NewReader(buildRequest("1", "echo", "5")))
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.EqualValues(t, 5, gjson.GetBytes(body, "result").Int())

	dialer := websocket.Dialer{TLSClientConfig: certificateSource.Client().Transport.(*http.Transport).TLSClientConfig}
	conn, upgrade, err := dialer.Dial("wss://"+server.address, nil)
	require.NoError(t, err)
	defer upgrade.Body.Close()
	defer conn.Close()
	requireFlushesKeepOrder(t, server, &testSocket{Conn: conn, t: t})
}

func TestShutdownAnswersCallsInFlight(t *testing.T) {
	server := startTestServer(t, nil)
	socket := server.dial(t)
	socket.send(buildRequest("1", "pay", ""))
	httpResponse := make(chan string)
	go func() { httpResponse <- server.post(t, "/", buildRequest("1", "pay", "")) }()
	calls := []*Call{<-server.payments, <-server.payments}

	shutdownResult := make(chan error)
	go func() { shutdownResult <- server.Shutdown(t.Context()) }()
	<-server.draining.Done()
	requireError(t, socket.call(buildRequest("2", "pay", "")), CodeUnavailable, "shutting down")
	for _, call := range calls {
		call.Finish([]byte("true"), nil)
	}
	require.Contains(t, <-httpResponse, `"result":true`)
	require.Contains(t, socket.receive(), `"result":true`)
	_, _, err := socket.ReadMessage()
	require.True(t, websocket.IsCloseError(err, websocket.CloseGoingAway), err)
	require.NoError(t, <-shutdownResult)
}

func TestShutdownServesAnHTTPRequestThatIsStillArriving(t *testing.T) {
	server := startTestServer(t, nil)
	connection, err := net.Dial("tcp", server.address)
	require.NoError(t, err)
	defer connection.Close()
	body := buildRequest("1", "echo", "7")
	_, err = fmt.Fprintf(connection, "POST / HTTP/1.1\r\nHost: node\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n", len(body))
	require.NoError(t, err)
	_, err = connection.Read(make([]byte, 1024))
	require.NoError(t, err)

	shutdownResult := make(chan error)
	go func() { shutdownResult <- server.Shutdown(t.Context()) }()
	<-server.drained.Done()
	_, err = io.WriteString(connection, body)
	require.NoError(t, err)
	response, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.Contains(t, string(response), `"result":7`)
	require.NoError(t, <-shutdownResult)
}

func TestShutdownCancelsCallsAtItsDeadline(t *testing.T) {
	server := startTestServer(t, nil)
	socket := server.dial(t)
	socket.send(buildRequest("1", "wait", ""))
	<-server.waiting
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, server.Shutdown(ctx), context.Canceled)
	require.NoError(t, waitUntilUnused(t.Context(), server.waitingCalls[classRead]))
}

// expiringContext reports a deadline and does not end at it, so that no test depends on the speed of cancelled calls.
type expiringContext struct {
	context.Context
	deadline time.Time
}

func (c expiringContext) Deadline() (time.Time, bool) { return c.deadline, true }

func TestShutdownAnswersTheCallsThatItCancels(t *testing.T) {
	server := startTestServer(t, nil)
	socket := server.dial(t)
	socket.send(buildRequest("1", "wait", ""))
	socket.send("[" + buildRequest("2", "waitForHeight", "") + "," + buildRequest("3", "pay", "") + "]")
	httpResponse := make(chan string, 1)
	go func() { httpResponse <- server.post(t, "/", buildRequest("4", "wait", "")) }()
	for range 3 {
		<-server.waiting
	}
	(<-server.payments).Finish([]byte("true"), nil)

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	require.NoError(t, server.Shutdown(expiringContext{ctx, time.Now().Add(cancelMargin)}))
	requireError(t, gjson.Parse(<-httpResponse), CodeUnavailable, "canceled")
	for range 2 {
		requireError(t, gjson.Parse(socket.receive()).Array()[0], CodeUnavailable, "canceled")
	}
	_, _, err := socket.ReadMessage()
	require.True(t, websocket.IsCloseError(err, websocket.CloseGoingAway), err)
}
