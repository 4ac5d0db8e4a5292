package jsonrpc

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
	"golang.org/x/time/rate"
)

// requireFlushesKeepOrder sends more than the socket holds while the client does not read, so a
// Flush that waited would never return.
func requireFlushesKeepOrder(t *testing.T, server *testServer, socket *testSocket) {
	const messageCount, paddingBytes = 3000, 10_000
	subscription := server.subscribe(socket)
	for index := range messageCount {
		require.NoError(t, subscription.Queue(fmt.Appendf(nil, `[%d,"%s"]`, index, strings.Repeat("x", index%2*paddingBytes))))
		subscription.Conn().Flush()
	}
	require.Positive(t, subscription.Conn().QueuedBytes())
	for index := range messageCount {
		result := gjson.Get(socket.receive(), "params.result").Array()
		require.EqualValues(t, index, result[0].Int())
		require.Len(t, result[1].Str, index%2*paddingBytes)
	}
	require.Equal(t, "1", socket.call(buildRequest("1", "echo", "1")).Get("result").Raw)
}

func TestFlushNeverWaitsAndKeepsOrder(t *testing.T) {
	server := startTestServer(t, nil)
	requireFlushesKeepOrder(t, server, server.dial(t))
}

func TestHTTPResponseLastsAsLongAsTheClientReads(t *testing.T) {
	t.Parallel()
	const callCount, readBytes = 48, 1 << 20
	server := startTestServer(t, func(limits *Limits) { limits.TimeoutSeconds = 2 })
	request := buildRequest("1", "large", "")
	response, err := http.Post("http://"+server.address, "application/json", strings.NewReader("["+request+strings.Repeat(","+request, callCount-1)+"]"))
	require.NoError(t, err)
	defer response.Body.Close()
	// At this rate the whole response takes more than twice the timeout.
	limiter := rate.NewLimiter(10, 1)
	for range callCount {
		require.NoError(t, limiter.Wait(t.Context()))
		_, err := io.CopyN(io.Discard, response.Body, readBytes)
		require.NoError(t, err)
	}
	rest, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.EqualValues(t, response.ContentLength, callCount*readBytes+len(rest))
}

func TestIdleWebSocketGetsPings(t *testing.T) {
	t.Parallel()
	socket := startTestServer(t, func(limits *Limits) { limits.TimeoutSeconds = 2 }).dial(t)
	answerPing, pingCount := socket.PingHandler(), 0
	socket.SetPingHandler(func(payload string) error {
		if pingCount++; pingCount == 3 {
			socket.send(buildRequest("1", "echo", "1"))
		}
		return answerPing(payload)
	})
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(time.Minute)))
	require.Equal(t, "1", gjson.Get(socket.receive(), "result").Raw)
}

func TestInvalidUTF8IsNeverEchoed(t *testing.T) {
	server := startTestServer(t, nil)
	request := buildRequest("\"\xff\"", "echo", "1")
	for _, response := range []gjson.Result{server.dial(t).call(request), gjson.Parse(server.post(t, "/", request))} {
		requireError(t, response, CodeParseError, "UTF-8")
		require.True(t, utf8.ValidString(response.Raw))
	}
}
