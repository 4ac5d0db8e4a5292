package jsonrpc

import (
	"fmt"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
)

func measureMemory() (liveBytes, allocatedBytes int) {
	var statistics runtime.MemStats
	// The second collection empties the pools.
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc + statistics.StackInuse), int(statistics.TotalAlloc)
}

func TestIdleWebSocketKeepsNoBufferAndNoWriter(t *testing.T) {
	// The race detector makes a pool drop a quarter of its buffers, so that of the header must outweigh the others.
	const connectionCount, headerBytes = 500, 256 << 10
	server := startTestServer(t, func(limits *Limits) { limits.MaxHeaderBytes = headerBytes })
	dialer := websocket.Dialer{ReadBufferSize: 128, WriteBufferSize: 128}
	bytesBefore, allocatedBefore := measureMemory()
	goroutinesBefore := runtime.NumGoroutine()
	for range connectionCount {
		conn, response, err := dialer.Dial("ws://"+server.address, nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		t.Cleanup(func() { _ = conn.Close() })
		server.subscribe(&testSocket{Conn: conn, t: t})
	}
	bytesAfter, allocatedAfter := measureMemory()
	connectionBytes := (bytesAfter - bytesBefore) / connectionCount
	handshakeBytes := (allocatedAfter - allocatedBefore) / connectionCount
	t.Logf("a connection allocates %d bytes and keeps %d, with the client's", handshakeBytes, connectionBytes)
	require.Less(t, handshakeBytes, headerBytes)
	require.Less(t, connectionBytes, readBufferBytes)
	require.Less(t, runtime.NumGoroutine()-goroutinesBefore, connectionCount+maxIdleWorkers)
}

// The first messages find the connection idle and the later ones busy. Each is cut at another byte.
func TestMessagesSurviveTheReleaseOfTheReadBuffer(t *testing.T) {
	server := startTestServer(t, nil)
	for cutIndex := range 8 {
		socket := server.dial(t)
		for index := range 2 * maxIdleBurstCount {
			text := strconv.Quote(strings.Repeat("x", index%3*readBufferBytes))
			frame := encodeClientFrame(ws.OpText, true, buildRequest(strconv.Itoa(index), "echo", text))
			for _, part := range []string{frame[:cutIndex], frame[cutIndex:]} {
				_, err := socket.NetConn().Write([]byte(part))
				require.NoError(t, err)
				time.Sleep(100 * time.Microsecond)
			}
			response := gjson.Parse(socket.receive())
			require.EqualValues(t, index, response.Get("id").Int())
			require.Equal(t, text, response.Get("result").Raw)
		}
	}
}

func TestIdleWebSocketOutlastsTheMessageTimeout(t *testing.T) {
	t.Parallel()
	socket := startTestServer(t, func(limits *Limits) { limits.TimeoutSeconds = 1 }).dial(t)
	// A message that exceeds the read buffer sets a deadline.
	large := fmt.Sprintf("%q", strings.Repeat("x", 2*readBufferBytes))
	require.Equal(t, large, socket.call(buildRequest("1", "echo", large)).Get("result").Raw)
	time.Sleep(1500 * time.Millisecond)
	require.Equal(t, "1", socket.call(buildRequest("2", "echo", "1")).Get("result").Raw)
}
