package jsonrpc

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/gobwas/ws"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/access"
)

func (s *testServer) dialTCP(t testing.TB) *net.TCPConn {
	connection, err := net.Dial("tcp", s.address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection.(*net.TCPConn)
}

func writePost(t testing.TB, connection net.Conn, contentLength int64, body string) {
	_, err := fmt.Fprintf(connection, "POST / HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n%s", contentLength, body)
	require.NoError(t, err)
}

func TestMaximalAnnouncedLengthEndsOnlyItsConnection(t *testing.T) {
	server := startTestServer(t, nil)
	body := strings.Repeat(" ", 20_000)
	connection := server.dialTCP(t)
	writePost(t, connection, math.MaxInt64, body)
	require.NoError(t, connection.CloseWrite())
	_, _ = io.Copy(io.Discard, connection)

	raw := server.dial(t).NetConn().(*net.TCPConn)
	require.NoError(t, ws.WriteHeader(raw, ws.Header{Fin: true, OpCode: ws.OpText, Masked: true, Length: math.MaxInt64}))
	_, err := io.WriteString(raw, body)
	require.NoError(t, err)
	require.NoError(t, raw.CloseWrite())
	_, _ = io.Copy(io.Discard, raw)

	require.Equal(t, "1", server.dial(t).call(buildRequest("1", "echo", "1")).Get("result").Raw)
}

func FuzzReadMessage(f *testing.F) {
	for _, announcedLength := range []int64{math.MinInt64, -1, 0, 19_999, 20_000, 20_001, 100_000, 100_001, math.MaxInt64 - 1, math.MaxInt64} {
		f.Add(announcedLength, uint32(20_000))
	}
	f.Add(int64(-1), uint32(100_001))
	limits := DefaultLimits()
	limits.MaxRequestBytes = 100_000
	server := NewServer(Options{Limits: limits})
	f.Fuzz(func(t *testing.T, announcedLength int64, length uint32) {
		body := bytes.Repeat([]byte{'x'}, int(length%200_000))
		exchange := &exchange{session: &session{server: server, rates: new(clientRates)}}
		message, err := exchange.readMessage(iotest.HalfReader(bytes.NewReader(body)), announcedLength)
		exchange.release()
		require.Zero(t, server.requestBytes.used.Load())
		if len(body) <= limits.MaxRequestBytes && announcedLength <= int64(len(body)) {
			require.NoError(t, err)
			require.Equal(t, body, message)
		} else {
			require.Error(t, err)
		}
	})
}

func TestTruncatedBodyRunsNoCall(t *testing.T) {
	server := startTestServer(t, nil)
	connection := server.dialTCP(t)
	writePost(t, connection, 30_000, buildRequest("1", "echo", "1")+strings.Repeat(" ", 20_000))
	require.NoError(t, connection.CloseWrite())
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusBadRequest, response.StatusCode)
}

func TestPanicOutsideAHandlerEndsOnlyItsConnection(t *testing.T) {
	server := &testServer{Server: NewServer(Options{})}
	server.HandleInline("path", access.RulePublic, func(*Call) ([]byte, error) { return nil, nil })
	server.HandlePayments(access.RulePublic, func([]*Call) { panic("test") }, "pay")
	server.HandleInline("subscribe", access.RulePublic, func(call *Call) ([]byte, error) {
		return call.Subscribe("event", func(*Subscription) { panic("test") })
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() { _ = server.Serve(listener) }()
	server.address = listener.Addr().String()

	response, err := http.Post("http://"+server.address, "application/json", strings.NewReader(buildRequest("1", "pay", "")))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusInternalServerError, response.StatusCode)
	for _, method := range []string{"pay", "subscribe"} {
		socket := server.dial(t)
		socket.send(buildRequest("1", method, ""))
		for err = nil; err == nil; {
			_, _, err = socket.ReadMessage()
		}
		require.True(t, websocket.IsCloseError(err, websocket.CloseInternalServerErr), "%s: %v", method, err)
	}
	require.True(t, server.dial(t).call(buildRequest("1", "path", "")).Get("result").Exists())
}

func TestUnreadPongsAreBounded(t *testing.T) {
	ping := ws.MustCompileFrame(ws.MaskFrame(ws.NewPingFrame(make([]byte, ws.MaxControlFramePayloadSize))))
	pings := bytes.Repeat(ping, 1000)
	for _, isInsideMessage := range []bool{false, true} {
		server := startTestServer(t, nil)
		socket := server.dial(t)
		socket.call(buildRequest("1", "subscribe", ""))
		raw, conn := socket.NetConn(), (<-server.subscriptions).Conn()
		if isInsideMessage {
			require.NoError(t, ws.WriteFrame(raw, ws.MaskFrame(ws.NewFrame(ws.OpText, false, []byte("[")))))
		}
		for range 200 {
			_, err := raw.Write(pings)
			require.NoError(t, err)
			require.Less(t, conn.QueuedBytes(), 1<<20, "isInsideMessage %v", isInsideMessage)
		}
		require.NoError(t, raw.Close())
	}
}

func TestNewestPingIsAnswered(t *testing.T) {
	const pingCount = 100_000
	socket := startTestServer(t, nil).dial(t)
	for index := range pingCount {
		require.NoError(t, socket.WriteControl(websocket.PingMessage, fmt.Appendf(nil, "%0125d", index+1), time.Time{}))
	}
	socket.SetPongHandler(func(payload string) error {
		if payload == fmt.Sprintf("%0125d", pingCount) {
			return io.EOF
		}
		return nil
	})
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(10*time.Second)))
	_, _, err := socket.ReadMessage()
	require.ErrorIs(t, err, io.EOF)
}

func TestOlderArrivalTimeEarnsNoTokens(t *testing.T) {
	limits := DefaultLimits()
	limits.MaxClientReadsPerSecond = 10
	rates, start := newClientTable(limits, math.MaxInt).getRates(netip.MustParseAddr("192.0.2.1")), time.Now()
	allowedCount := 0
	for index := range 1000 {
		if rates.allowCall(classRead, start.Add(time.Duration(index%2)*500*time.Millisecond)) {
			allowedCount++
		}
	}
	require.LessOrEqual(t, allowedCount, 15)
}

func TestOneClientCannotFillThePort(t *testing.T) {
	server := startTestServerWithOptions(t, Options{Limits: DefaultLimits(), PortCapacity: 8, TrustedProxies: TrustedProxies{netip.MustParsePrefix("127.0.0.1/32")}})
	dial := func(client string) int {
		socket, response, err := websocket.DefaultDialer.Dial("ws://"+server.address, http.Header{"X-Forwarded-For": {client}})
		if err == nil {
			t.Cleanup(func() { _ = socket.Close() })
		}
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	for range 4 {
		require.Equal(t, http.StatusSwitchingProtocols, dial("192.0.2.1"))
	}
	require.Equal(t, http.StatusServiceUnavailable, dial("192.0.2.1"))
	require.Equal(t, http.StatusSwitchingProtocols, dial("192.0.2.2"))
	require.Contains(t, server.post(t, "/", buildRequest("1", "echo", "1")), "result")
	// That request counts until the server has returned from the write, which may be after the client has read the response.
	require.Eventually(t, func() bool {
		return server.clients.getRates(netip.MustParseAddr("127.0.0.1")).requestCount.Load() == 0
	}, time.Minute, time.Millisecond)

	request := buildRequest("1", "wait", "")
	var releases []chan struct{}
	for range 2 {
		writePost(t, server.dialTCP(t), int64(len(request)), request)
		releases = append(releases, <-server.waiting)
	}
	response, err := http.Post("http://"+server.address, "application/json", strings.NewReader(buildRequest("1", "echo", "1")))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
	for _, release := range releases {
		close(release)
	}
}

func TestSlowlyReadResponseIsComplete(t *testing.T) {
	server := startTestServer(t, func(limits *Limits) { limits.TimeoutSeconds = 2 })
	large := buildRequest("1", "large", "")
	batch := "[" + strings.Repeat(large+",", 19) + large + "]"
	// At this rate the kernel wakes a blocked writer less often than the timeout.
	readSlowly := func(reader io.Reader) error {
		for range 50 {
			if _, err := io.CopyN(io.Discard, reader, 20_000); err != nil {
				return err
			}
			time.Sleep(100 * time.Millisecond)
		}
		_, err := io.Copy(io.Discard, reader)
		return err
	}
	t.Run("HTTP", func(t *testing.T) {
		t.Parallel()
		response, err := http.Post("http://"+server.address, "application/json", strings.NewReader(batch))
		require.NoError(t, err)
		defer response.Body.Close()
		require.NoError(t, readSlowly(response.Body))
	})
	t.Run("WebSocket", func(t *testing.T) {
		t.Parallel()
		socket := server.dial(t)
		socket.send(batch)
		_, reader, err := socket.NextReader()
		require.NoError(t, err)
		require.NoError(t, readSlowly(reader))
	})
}
