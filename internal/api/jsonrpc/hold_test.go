package jsonrpc

import (
	"strconv"
	"strings"
	"testing"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
)

func TestHeldAnswersArriveAfterTheRelease(t *testing.T) {
	const callCount = 20
	for name, test := range map[string]struct {
		resultBytes int
		isClosed    bool
	}{
		"written inline":           {resultBytes: 10},
		"more than a socket takes": {resultBytes: maxInlineWriteBytes},
		"closed meanwhile":         {resultBytes: 10, isClosed: true},
	} {
		t.Run(name, func(t *testing.T) {
			server := startTestServer(t, nil)
			socket := server.dial(t)
			calls := make([]*Call, callCount)
			for index := range calls {
				socket.send(buildRequest(strconv.Itoa(index), "pay", ""))
				calls[index] = <-server.payments
			}
			conn := calls[0].GetWebSocket()
			require.True(t, conn.HoldWrites())
			conn.ReleaseWrites()
			require.True(t, conn.HoldWrites(), "an empty release has kept the right to write")
			require.False(t, conn.HoldWrites())
			for _, call := range calls {
				call.Finish([]byte(strings.Repeat("1", test.resultBytes)), nil)
			}
			if test.isClosed {
				conn.Close("test")
			}
			require.Greater(t, conn.QueuedBytes(), callCount*test.resultBytes)
			conn.ReleaseWrites()
			for index := range calls {
				require.EqualValues(t, index, gjson.Get(socket.receive(), "id").Int())
			}
			if test.isClosed {
				_, _, err := socket.ReadMessage()
				require.True(t, websocket.IsCloseError(err, websocket.CloseTryAgainLater), "%v", err)
				conn.writerDone.Wait()
				require.False(t, conn.HoldWrites())
			}
		})
	}
}
