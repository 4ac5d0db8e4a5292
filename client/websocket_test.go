package client

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// dialFrameServer connects to a server that sends frames, and reports the opcodes that it receives.
func dialFrameServer(t *testing.T, frames ...ws.Frame) (*webSocket, <-chan ws.OpCode) {
	received := make(chan ws.OpCode, len(frames))
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		connection, _, _, err := ws.UpgradeHTTP(request, writer)
		if !assert.NoError(t, err) {
			return
		}
		defer connection.Close()
		for _, frame := range frames {
			_ = ws.WriteFrame(connection, frame) // The client may have closed the connection.
		}
		reader := wsutil.NewServerSideReader(connection)
		for header, err := reader.NextFrame(); err == nil && reader.Discard() == nil; header, err = reader.NextFrame() {
			received <- header.OpCode
		}
	}))
	t.Cleanup(server.Close)
	socket, err := dialWebSocket(t.Context(), &http.Client{Timeout: time.Minute}, server.URL)
	require.NoError(t, err)
	t.Cleanup(socket.close)
	return socket, received
}

func TestWebSocketJoinsFragmentsAndAnswersControlFrames(t *testing.T) {
	socket, received := dialFrameServer(t,
		ws.NewPingFrame(nil), ws.NewFrame(ws.OpText, false, []byte("first ")), ws.NewPingFrame([]byte("ping")),
		ws.NewFrame(ws.OpContinuation, true, []byte("second")), ws.NewCloseFrame(ws.NewCloseFrameBody(ws.StatusGoingAway, "stopping")))
	message, err := socket.readMessage(t.Context())
	require.NoError(t, err)
	require.Equal(t, "first second", string(message))
	_, err = socket.readMessage(t.Context())
	require.Equal(t, wsutil.ClosedError{Code: ws.StatusGoingAway, Reason: "stopping"}, err)
	require.Equal(t, []ws.OpCode{ws.OpPong, ws.OpPong, ws.OpClose}, []ws.OpCode{<-received, <-received, <-received})
}

func TestWebSocketReportsTheReasonOfAStaleGateway(t *testing.T) {
	const statusTryAgainLater = 1013
	socket, _ := dialFrameServer(t, ws.NewCloseFrame(ws.NewCloseFrameBody(statusTryAgainLater, "no fresh source")))
	_, err := socket.readMessage(t.Context())
	require.ErrorContains(t, err, "no fresh source")
}

func TestWebSocketRefusesAnOversizedMessage(t *testing.T) {
	fragment := make([]byte, maxEventBytes/2+1)
	socket, _ := dialFrameServer(t, ws.NewFrame(ws.OpBinary, false, fragment), ws.NewFrame(ws.OpContinuation, true, fragment))
	_, err := socket.readMessage(t.Context())
	require.ErrorContains(t, err, "exceeds")
}

func TestWebSocketReadEndsWithItsContext(t *testing.T) {
	socket, _ := dialFrameServer(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	_, err := socket.readMessage(ctx)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}
