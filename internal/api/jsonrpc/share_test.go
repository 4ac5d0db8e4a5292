package jsonrpc

import (
	"fmt"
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
)

func buildBatch(method string, callCount int) string {
	request := buildRequest("1", method, "")
	return "[" + strings.Repeat(request+",", callCount-1) + request + "]"
}

// postWithoutReading sends body, and returns once the response has begun.
func (s *testServer) postWithoutReading(t *testing.T, body string) {
	connection, err := net.Dial("tcp", s.address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	_, err = fmt.Fprintf(connection, "POST / HTTP/1.1\r\nHost: test\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	require.NoError(t, err)
	_, err = io.ReadFull(connection, make([]byte, 1))
	require.NoError(t, err)
}

func TestSlowConnectionsLeaveRoomForResults(t *testing.T) {
	server := startTestServer(t, nil)
	server.postWithoutReading(t, buildBatch("large", 1000))
	for _, response := range gjson.Parse(server.post(t, "/", buildBatch("large", 20))).Array() {
		require.Len(t, response.Get("result").Str, 1<<20, "%s", response.Get("error"))
	}
	for range 20 {
		server.postWithoutReading(t, buildBatch("large", 1000))
	}
	require.Len(t, server.dial(t).call(buildRequest("1", "large", "")).Get("result").Str, 1<<20)
}

func TestUnreadWebSocketLeavesRoomForResults(t *testing.T) {
	const limitBytes = 16 << 20
	server := startTestServer(t, func(limits *Limits) { limits.MaxBufferedResponseBytes = limitBytes })
	socket, batch := server.dial(t), []byte("["+strings.Repeat("1,", 999)+"1]")
	go func() {
		for socket.WriteMessage(websocket.TextMessage, batch) == nil {
		}
	}()
	require.Eventually(t, func() bool { return server.responseBytes.used.Load() > crowdedQueueBytes }, time.Minute, time.Millisecond)
	require.Never(t, func() bool { return server.responseBytes.used.Load() > limitBytes/2 }, time.Second, time.Millisecond)
}

func TestOneConnectionLeavesRoomForRequests(t *testing.T) {
	for name, test := range map[string]struct {
		changeLimits func(*Limits)
		message      string
		messageCount int
	}{
		"max_buffered_request_bytes": {func(limits *Limits) { limits.MaxBufferedRequestBytes = 4 << 20 }, buildRequest("1", "pay", "") + strings.Repeat(" ", 100_000), 50},
		"max_waiting_payments":       {func(limits *Limits) { limits.MaxWaitingPayments = 3000 }, buildRequest("1", "pay", ""), 3100},
	} {
		t.Run(name, func(t *testing.T) {
			server := startTestServer(t, test.changeLimits)
			defer func() {
				for len(server.payments) > 0 {
					(<-server.payments).Finish(nil, nil)
				}
			}()
			greedy := server.dial(t)
			for range test.messageCount {
				greedy.send(test.message)
			}
			greedy.send(buildRequest("2", "path", ""))
			for response := gjson.Parse(greedy.receive()); response.Get("id").Int() != 2; response = gjson.Parse(greedy.receive()) {
				requireError(t, response, CodeUnavailable, name)
			}
			other := server.dial(t)
			other.send(test.message)
			require.EqualValues(t, 2, other.call(buildRequest("2", "path", "")).Get("id").Int(), "the payment waits, and is not refused")
			// A refusal of the next message follows the handover of the payments before it.
			for _, socket := range []*testSocket{greedy, other} {
				socket.call("[]")
			}
		})
	}
}

func TestOneClientLeavesRoomForOthers(t *testing.T) {
	limits := DefaultLimits()
	limits.MaxBufferedResponseBytes = 32 << 20
	server := startTestServerWithOptions(t, Options{Limits: limits, TrustedProxies: TrustedProxies{netip.MustParsePrefix("127.0.0.1/32")}})
	// The connections of one client each hold so little that only its own share stops them.
	for _, budget := range []*Budget{server.responseBytes, server.requestBytes, server.Server.subscriptions, server.waitingCalls[classRead], server.waitingCalls[classPayment]} {
		client := server.clients.getRates(netip.MustParseAddr("192.0.2.1"))
		for {
			holder, amount := &session{rates: client}, int(budget.limit/smallAmountDivisor)
			if refusal := holder.acquire(budget, amount); refusal != nil {
				require.Contains(t, refusal.Message, "this client's share of max_")
				require.Contains(t, refusal.Message, "share of "+gjson.GetBytes(refusal.encode(), "data.limit").Str+",")
				break
			}
			defer holder.release(budget, amount)
		}
	}
	socket, response, err := websocket.DefaultDialer.Dial("ws://"+server.address, http.Header{"X-Forwarded-For": {"192.0.2.2"}})
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	defer socket.Close()
	other := &testSocket{Conn: socket, t: t}
	for _, request := range []string{buildRequest("1", "echo", `"`+strings.Repeat("x", 100_000)+`"`), buildRequest("1", "subscribe", "")} {
		require.True(t, other.call(request).Get("result").Exists())
	}
}

func TestSmallWaitingRequestsCountAgainstABudget(t *testing.T) {
	const limitBytes, messageCount = 1 << 20, 400
	payment := buildRequest("1", "pay", "")
	for name, message := range map[string]string{
		"padding": payment + strings.Repeat(" ", 4000),
		"results": "[" + strings.Repeat(buildRequest("3", "path", "")+",", 9) + payment + "]",
	} {
		t.Run(name, func(t *testing.T) {
			server := startTestServer(t, func(limits *Limits) { limits.MaxBufferedRequestBytes = limitBytes })
			defer func() {
				for len(server.payments) > 0 {
					(<-server.payments).Finish(nil, nil)
				}
			}()
			greedy := server.dial(t)
			for range messageCount {
				greedy.send(message)
			}
			greedy.send(buildRequest("2", "path", ""))
			refusedCount := 0
			for response := gjson.Parse(greedy.receive()); response.Get("id").Int() != 2; response = gjson.Parse(greedy.receive()) {
				responses := response.Array()
				requireError(t, responses[len(responses)-1], CodeUnavailable, "max_buffered_request_bytes")
				require.EqualValues(t, 1, responses[len(responses)-1].Get("id").Int())
				refusedCount++
			}
			require.Less(t, (messageCount-refusedCount)*4000, limitBytes/2)
			other := server.dial(t)
			other.send(message)
			require.EqualValues(t, 2, other.call(buildRequest("2", "path", "")).Get("id").Int(), "the payment waits, and is not refused")
			for _, socket := range []*testSocket{greedy, other} {
				socket.call("[]")
			}
		})
	}
}

func TestLargeRequestsLeaveRoomForSmallBatches(t *testing.T) {
	server := startTestServer(t, nil)
	holder := &session{rates: server.clients.getRates(netip.MustParseAddr("127.0.0.1"))}
	holder.charge(server.requestBytes, int(server.requestBytes.limit))
	defer holder.release(server.requestBytes, int(server.requestBytes.limit))
	require.EqualValues(t, 7, server.dial(t).call("["+buildRequest("1", "echo", "7")+"]").Get("0.result").Int())
}

func TestLongErrorMessageIsTruncated(t *testing.T) {
	for _, character := range []string{"x", "<", "€"} {
		encoded := Errorf(CodeInvalidParams, "unknown field %s", strings.Repeat(character, 15_000)).encode()
		require.LessOrEqual(t, len(encoded), batchResultBytes)
		require.Regexp(t, `^unknown field `+character+`+\.\.\.$`, gjson.GetBytes(encoded, "message").Str)
	}
}
