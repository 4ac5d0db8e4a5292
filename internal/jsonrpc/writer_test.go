package jsonrpc

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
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
