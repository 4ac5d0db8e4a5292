package jsonrpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
)

const smallBudgetBytes = 4 << 20

func newSmallBudgetOptions() Options {
	limits := DefaultLimits()
	limits.MaxBufferedResponseBytes = smallBudgetBytes
	return Options{Limits: limits}
}

func TestNotificationPastTheBudgetClosesOnlyAConnectionWithABacklog(t *testing.T) {
	server := startTestServerWithOptions(t, newSmallBudgetOptions())
	reading := server.dial(t)
	prompt, slow := server.subscribe(reading), server.subscribe(server.dial(t))
	require.Eventually(t, slow.Conn().HoldWrites, time.Minute, time.Millisecond)
	defer slow.Conn().ReleaseWrites()
	for queuedBytes := 0; slow.Notify(make([]byte, crowdedQueueBytes)) == nil; queuedBytes += crowdedQueueBytes {
		require.Less(t, queuedBytes, smallBudgetBytes)
	}
	require.Error(t, slow.Context().Err())

	exhaust := slow.conn.session
	exhaust.charge(server.responseBytes, smallBudgetBytes)
	defer exhaust.release(server.responseBytes, smallBudgetBytes)
	require.NoError(t, prompt.Notify([]byte("1")))
	require.Equal(t, "1", gjson.Get(reading.receive(), "params.result").Raw)
}

func TestReceiptPastTheBudgetDoesNotReadAsARefusal(t *testing.T) {
	server := startTestServerWithOptions(t, newSmallBudgetOptions())
	holder := server.subscribe(server.dial(t)).conn.session
	holder.charge(server.responseBytes, smallBudgetBytes)
	defer holder.release(server.responseBytes, smallBudgetBytes)
	socket := server.dial(t)
	socket.send(buildRequest("1", "pay", ""))
	(<-server.payments).Finish(make([]byte, 2*crowdedQueueBytes), nil)
	requireError(t, gjson.Parse(socket.receive()), CodeOutcomeUnknown, "the payment is taken")
}

func TestLightGatewayRelaysOneMessageOfAConnectionAtATime(t *testing.T) {
	const subscriptionCount, messageBytes = 12, 2 * maxTurnBacklogBytes
	replica := startTestReplica(t, "first", Options{})
	light := startLightServer(t, newSmallBudgetOptions(), 1, replica)
	socket := light.dial(t)
	var sources []*Subscription
	for range subscriptionCount {
		socket.call(buildRequest("1", "test_subscribe", ""))
		socket.receive()
		sources = append(sources, <-replica.subscriptions)
	}
	socket.send(buildRequest("1", "pay", ""))
	call := <-light.payments
	conn := call.GetWebSocket()
	require.Eventually(t, conn.HoldWrites, time.Minute, time.Millisecond)
	call.Finish(nil, nil)
	for _, source := range sources {
		source.UseBinaryMessages(nil)
		require.NoError(t, source.Notify(make([]byte, messageBytes)))
	}
	require.Eventually(t, func() bool { return conn.QueuedBytes() > messageBytes }, time.Minute, time.Millisecond)
	require.Never(t, func() bool { return conn.QueuedBytes() > 2*messageBytes }, 200*time.Millisecond, time.Millisecond)
	require.Greater(t, light.responseBytes.GetUsed(), messageBytes)

	conn.ReleaseWrites()
	socket.receive()
	for range subscriptionCount {
		require.Len(t, socket.receive(), messageBytes)
	}
}
