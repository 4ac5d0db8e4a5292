package jsonrpc

import (
	"bytes"
	"testing"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
)

func (s *testServer) subscribe(socket *testSocket) *Subscription {
	id := socket.call(buildRequest("1", "subscribe", "")).Get("result").Str
	require.Equal(socket.t, `{"jsonrpc":"2.0","method":"event","params":{"subscription":"`+id+`","result":"first"}}`, socket.receive())
	return <-s.subscriptions
}

func TestResponsePrecedesNotificationsInASlowBatch(t *testing.T) {
	server := startTestServer(t, nil)
	socket := server.dial(t)
	socket.send("[" + buildRequest("1", "subscribe", "") + "," + buildRequest("2", "wait", "") + "]")
	close(<-server.waiting)
	id := gjson.Get(socket.receive(), "0.result").Str
	require.Equal(t, id, gjson.Get(socket.receive(), "params.subscription").Str)
}

func TestUnsubscribe(t *testing.T) {
	server := startTestServer(t, nil)
	socket := server.dial(t)
	subscription := server.subscribe(socket)
	request := buildRequest("2", "unsubscribe", `"`+subscription.ID()+`"`)
	require.Equal(t, "false", server.dial(t).call(request).Get("result").Raw, "another connection cannot cancel it")
	require.Equal(t, "true", socket.call(request).Get("result").Raw)
	require.ErrorIs(t, subscription.Notify([]byte("1")), ErrClosed)
	require.Equal(t, "false", socket.call(request).Get("result").Raw)
}

func TestSubscriptionEndsWithItsConnection(t *testing.T) {
	server := startTestServer(t, nil)
	socket := server.dial(t)
	subscription := server.subscribe(socket)
	require.NoError(t, socket.Close())
	<-subscription.Context().Done()
	require.ErrorIs(t, subscription.Conn().WaitForDrain(t.Context(), 0), ErrClosed)
}

func TestSubscriptionWithoutIDIsCancelled(t *testing.T) {
	server := startTestServer(t, nil)
	server.dial(t).send(`{"jsonrpc":"2.0","method":"subscribe"}`)
	require.Error(t, (<-server.subscriptions).Context().Err())
}

func TestCloseFollowsQueuedFrames(t *testing.T) {
	server := startTestServer(t, nil)
	socket := server.dial(t)
	subscription := server.subscribe(socket)
	subscription.UseBinaryMessages([]byte{1})
	require.NoError(t, subscription.Queue([]byte{2}))
	subscription.Conn().Close("no fresh source")
	kind, message, err := socket.ReadMessage()
	require.NoError(t, err)
	require.Equal(t, websocket.BinaryMessage, kind)
	require.Equal(t, []byte{1, 2}, message)
	_, _, err = socket.ReadMessage()
	require.Equal(t, &websocket.CloseError{Code: websocket.CloseTryAgainLater, Text: "no fresh source"}, err)
}

func TestWaitForDrainPacesAWriter(t *testing.T) {
	const notificationCount = 64
	server := startTestServer(t, func(limits *Limits) { limits.MaxConnectionQueueBytes = 1 << 20 })
	socket := server.dial(t)
	subscription := server.subscribe(socket)
	payload := bytes.Repeat([]byte("1"), 1<<19)
	go func() {
		for range notificationCount {
			if subscription.Conn().WaitForDrain(t.Context(), 0) == nil {
				_ = subscription.Notify(payload)
			}
		}
	}()
	for range notificationCount {
		require.Greater(t, len(socket.receive()), len(payload))
	}
}

func TestFullQueueClosesTheConnection(t *testing.T) {
	server := startTestServer(t, func(limits *Limits) { limits.MaxConnectionQueueBytes = 1 << 20 })
	subscription := server.subscribe(server.dial(t))
	payload := bytes.Repeat([]byte("1"), 1<<19)
	for subscription.Notify(payload) == nil {
		require.Less(t, subscription.Conn().QueuedBytes(), 2<<20)
	}
	require.Error(t, subscription.Conn().Context().Err())
}

func TestSubscriptionLimits(t *testing.T) {
	server := startTestServer(t, func(limits *Limits) { limits.MaxConnectionSubscriptions, limits.MaxSubscriptions = 1, 2 })
	request := buildRequest("1", "subscribe", "")
	requireError(t, gjson.Parse(server.post(t, "/", request)), CodeMethodNotFound, "needs a WebSocket")
	socket := server.dial(t)
	subscription := server.subscribe(socket)
	requireError(t, socket.call(request), CodeUnavailable, "max_connection_subscriptions")
	server.subscribe(server.dial(t))
	requireError(t, server.dial(t).call(request), CodeUnavailable, "max_subscriptions")
	subscription.Cancel()
	server.subscribe(socket)
}
