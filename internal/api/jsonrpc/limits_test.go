package jsonrpc

import (
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
)

func TestMessageLimits(t *testing.T) {
	server := startTestServer(t, func(limits *Limits) { limits.MaxRequestBytes, limits.MaxBatchCalls = 100_000, 3 })
	socket := server.dial(t)
	request := buildRequest("1", "path", "")
	for limit, message := range map[string]string{
		"max_request_bytes": request + strings.Repeat(" ", 100_001-len(request)),
		"max_batch_calls":   "[" + strings.Repeat(request+",", 3) + request + "]",
		"max_nesting_depth": strings.Repeat("[", 90_000),
	} {
		requireError(t, gjson.Parse(server.post(t, "/", message)), CodeInvalidRequest, limit)
		requireError(t, socket.call(message), CodeInvalidRequest, limit)
	}
	require.True(t, socket.call(request+strings.Repeat(" ", 100_000-len(request))).Get("result").Exists())
}

func TestWaitingReadsLeaveRoomForPayments(t *testing.T) {
	server := startTestServer(t, func(limits *Limits) { limits.MaxWaitingReads, limits.MaxWaitingPayments = 1, 1 })
	socket := server.dial(t)
	socket.send(buildRequest("1", "wait", ""))
	release := <-server.waiting
	requireError(t, socket.call(buildRequest("2", "echo", "1")), CodeUnavailable, "max_waiting_reads")
	require.True(t, socket.call(buildRequest("3", "path", "")).Get("result").Exists(), "an inline method is never refused")

	socket.send(buildRequest("4", "pay", ""))
	payment := <-server.payments
	requireError(t, socket.call(buildRequest("5", "pay", "")), CodeUnavailable, "max_waiting_payments")
	payment.Finish(nil, nil)
	close(release)
}

func TestReadRateLeavesRoomForPayments(t *testing.T) {
	server := startTestServer(t, func(limits *Limits) { limits.MaxClientReadsPerSecond = 2 })
	socket := server.dial(t)
	read := buildRequest("1", "echo", "1")
	socket.send("[" + strings.Repeat(read+",", 3) + buildRequest("2", "pay", "") + "]")
	(<-server.payments).Finish([]byte("true"), nil)
	responses := gjson.Parse(socket.receive()).Array()
	require.True(t, responses[1].Get("result").Exists())
	requireError(t, responses[2], CodeUnavailable, "max_client_reads_per_second")
	require.Equal(t, "max_client_reads_per_second", responses[2].Get("error.data.limit").Str)
	require.True(t, responses[3].Get("result").Bool())
}

func TestReadBesideAPaymentIsNotRefusedForALimit(t *testing.T) {
	server := startTestServer(t, func(limits *Limits) {
		limits.MaxClientReadsPerSecond, limits.MaxWaitingReads, limits.MaxWaitingPayments = 1, 1, 1
	})
	socket, height := server.dial(t), buildRequest("1", "height", "")
	for range 3 {
		require.True(t, gjson.Parse(server.post(t, "/", height)).Get("result").Exists())
		require.NoError(t, waitUntilUnused(t.Context(), server.waitingCalls[classRead]))
	}
	socket.send(buildRequest("2", "wait", ""))
	defer close(<-server.waiting)
	waitingHeight := buildRequest("1", "waitForHeight", "")
	require.True(t, socket.call(height).Get("result").Exists(), "a call that need not wait")
	requireError(t, socket.call(waitingHeight), CodeUnavailable, "max_waiting_reads")

	socket.send("[" + height + "," + buildRequest("3", "pay", "") + "]")
	defer (<-server.payments).Finish(nil, nil)
	requireError(t, socket.call(waitingHeight), CodeOutcomeUnknown, "max_waiting_reads")
	socket.send("[" + waitingHeight + "," + buildRequest("4", "pay", "") + "," + waitingHeight + "]")
	close(<-server.waiting)
	responses := gjson.Parse(socket.receive()).Array()
	require.True(t, responses[0].Get("result").Exists(), responses[0].Raw)
	requireError(t, responses[1], CodeUnavailable, "max_waiting_payments")
	requireError(t, responses[2], CodeOutcomeUnknown, "max_waiting_reads")
}

func TestReadBesideAPaymentIsNotRefusedForTheBytesOfRequests(t *testing.T) {
	server := startTestServer(t, nil)
	server.smallRequestBytes.used.Add(1 << 40)
	defer server.smallRequestBytes.used.Add(-1 << 40)
	responses := server.dial(t).call("[" + buildRequest("1", "height", "") + "," + buildRequest("2", "waitForHeight", "") + "," + buildRequest("3", "pay", "") + "]").Array()
	require.True(t, responses[0].Get("result").Exists(), responses[0].Raw)
	requireError(t, responses[1], CodeOutcomeUnknown, "max_buffered_request_bytes")
	requireError(t, responses[2], CodeUnavailable, "max_buffered_request_bytes")
}

func TestBatchOfAStockClientIsRefusedCallByCall(t *testing.T) {
	server := startTestServer(t, nil)
	server.requestBytes.used.Add(1 << 40)
	defer server.requestBytes.used.Add(-1 << 40)
	buildBatch := func(callCount int) string {
		return "[" + buildRequest("1", "height", "") + strings.Repeat(","+buildRequest("2", "pay", ""), callCount-1) + "]"
	}
	responses := gjson.Parse(server.post(t, "/", buildBatch(100))).Array()
	require.Len(t, responses, 100)
	require.True(t, responses[0].Get("result").Exists(), responses[0].Raw)
	for _, response := range responses[1:] {
		requireError(t, response, CodeUnavailable, "max_buffered_request_bytes")
	}
	requireError(t, gjson.Parse(server.post(t, "/", buildBatch(101))), CodeUnavailable, "max_buffered_request_bytes")
}

// ethers sends the height before the payment on a WebSocket, as a message of its own.
func TestRefusedHeightOnAWebSocketThatHasPaidHasAnUnknownOutcome(t *testing.T) {
	server := startTestServer(t, nil)
	socket, waitingHeight := server.dial(t), buildRequest("1", "waitForHeight", "")
	socket.send(buildRequest("2", "pay", ""))
	(<-server.payments).Finish(nil, nil)
	socket.receive()
	server.waitingCalls[classRead].used.Add(1 << 40)
	defer server.waitingCalls[classRead].used.Add(-1 << 40)
	requireError(t, socket.call(waitingHeight), CodeOutcomeUnknown, "max_waiting_reads")
	requireError(t, server.dial(t).call(waitingHeight), CodeUnavailable, "max_waiting_reads")
}

func TestReadsBesidePaymentsTakeNoRoomFromOtherReads(t *testing.T) {
	server := startTestServer(t, func(limits *Limits) { limits.MaxWaitingReads = 1 })
	server.dial(t).send("[" + buildRequest("1", "waitForHeight", "") + "," + buildRequest("2", "pay", "") + "]")
	defer close(<-server.waiting)
	(<-server.payments).Finish(nil, nil)
	response := server.dial(t).call(buildRequest("3", "echo", "1"))
	require.True(t, response.Get("result").Exists(), response.Raw)
}

func TestShutdownWaitsForAReadBesideAPayment(t *testing.T) {
	server := startTestServer(t, nil)
	socket := server.dial(t)
	socket.send("[" + buildRequest("1", "waitForHeight", "") + "," + buildRequest("2", "pay", "") + "]")
	release := <-server.waiting
	(<-server.payments).Finish([]byte("true"), nil)
	shutdownResult := make(chan error, 1)
	go func() { shutdownResult <- server.Shutdown(t.Context()) }()
	require.Never(t, func() bool { return len(shutdownResult) > 0 }, 300*time.Millisecond, 10*time.Millisecond)
	close(release)
	require.Equal(t, "[true,true]", gjson.Get(socket.receive(), "#.result").Raw)
	require.NoError(t, <-shutdownResult)
}

func TestOnlyBulkReadsWaitForATurn(t *testing.T) {
	server := startTestServer(t, nil)
	for range cap(server.readTurns) {
		server.readTurns <- struct{}{}
	}
	read, bulkSocket := buildRequest("1", "echo", "1"), server.dial(t)
	bulkSocket.send("[" + buildRequest("2", "pay", "") + strings.Repeat(","+read, 999) + "]")
	(<-server.payments).Finish(nil, nil)
	require.Len(t, server.dial(t).call("["+read+strings.Repeat(","+read, freeCallCount-1)+"]").Array(), freeCallCount)

	<-server.readTurns
	require.Len(t, gjson.Parse(bulkSocket.receive()).Array(), 1000)
	require.Len(t, gjson.Parse(server.post(t, "/", "["+read+strings.Repeat(","+read, 999)+"]")).Array(), 1000, "the turn was returned")
}

func TestClientsAreAddressesOrIPv6Networks(t *testing.T) {
	clients := newClientTable(DefaultLimits(), 100)
	getRates := func(address string) *clientRates { return clients.getRates(netip.MustParseAddr(address)) }
	require.Same(t, getRates("2001:db8::1"), getRates("2001:db8::2"))
	require.NotSame(t, getRates("2001:db8::1"), getRates("2001:db8:0:1::1"))
	require.NotSame(t, getRates("192.0.2.1"), getRates("192.0.2.2"))
}

func TestByteBudgets(t *testing.T) {
	server := startTestServer(t, func(limits *Limits) {
		limits.MaxBufferedRequestBytes, limits.MaxBufferedResponseBytes = 150_000, 1
	})
	socket := server.dial(t)
	padded := buildRequest("1", "pay", "") + strings.Repeat(" ", 100_000)
	socket.send(padded)
	payment := <-server.payments
	requireError(t, gjson.Parse(server.post(t, "/", padded)), CodeUnavailable, "max_buffered_request_bytes")
	payment.Finish(nil, nil)
	// The payment's response counts until it is written.
	require.NoError(t, waitUntilUnused(t.Context(), server.responseBytes))

	large := buildRequest("1", "large", "")
	responses := gjson.Parse(server.post(t, "/", "["+large+","+large+"]")).Array()
	require.Len(t, responses[0].Get("result").Str, 1<<20, "an unused budget grants one result of any size")
	requireError(t, responses[1], CodeUnavailable, "max_buffered_response_bytes")
}

func TestUnreadSmallResponsesAreBounded(t *testing.T) {
	const socketCount = 4
	for name, test := range map[string]struct{ limitBytes, otherClientBytes, reachedBytes int64 }{
		"by the shares of the connections": {limitBytes: 4 << 20, reachedBytes: socketCount * crowdedQueueBytes},
		// Here the shares would allow 1 MiB for each connection.
		"by the node-wide limit": {limitBytes: 512 << 20, otherClientBytes: 511 << 20, reachedBytes: 512 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			server := startTestServer(t, func(limits *Limits) { limits.MaxBufferedResponseBytes = int(test.limitBytes) })
			used := &server.responseBytes.used
			used.Add(test.otherClientBytes)
			defer used.Add(-test.otherClientBytes)
			// Each response is 50 times as long as its request.
			batch := []byte("[" + strings.Repeat("1,", 999) + "1]")
			for range socketCount {
				socket := server.dial(t)
				go func() {
					for socket.WriteMessage(websocket.TextMessage, batch) == nil {
					}
				}()
			}
			require.Eventually(t, func() bool { return used.Load() > test.reachedBytes }, time.Minute, time.Millisecond)
			require.Never(t, func() bool { return used.Load() > test.limitBytes+socketCount<<18 }, time.Second, time.Millisecond)
			require.Equal(t, "1", server.dial(t).call(buildRequest("1", "echo", "1")).Get("result").Raw, "a client that reads is still served")
		})
	}
}

func TestWebSocketLimit(t *testing.T) {
	server := startTestServer(t, func(limits *Limits) { limits.MaxConnections = 8 })
	for range 8 {
		server.dial(t).call(buildRequest("1", "path", ""))
	}
	_, response, err := websocket.DefaultDialer.Dial("ws://"+server.address, nil)
	require.Error(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
}

func TestClientThatStopsReadingIsDropped(t *testing.T) {
	server := startTestServer(t, func(limits *Limits) { limits.TimeoutSeconds = 2 })
	socket := server.dial(t)
	socket.call(buildRequest("1", "path", ""))
	for range 200 {
		socket.send(buildRequest("1", "large", ""))
	}
	require.NoError(t, waitUntilUnused(t.Context(), server.webSockets, server.responseBytes))
}

func TestValidateNamesTheLimit(t *testing.T) {
	limits := DefaultLimits()
	require.NoError(t, limits.Validate())
	limits.MaxBatchCalls = 0
	require.ErrorContains(t, limits.Validate(), "max_batch_calls")
}
