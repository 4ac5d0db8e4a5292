package transport_test

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/network/transport"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

func newSubmit(byteCount int) *wire.Submit {
	return &wire.Submit{Payments: []wire.Submission{{Raw: bytes.Repeat([]byte{byte(byteCount)}, byteCount)}}}
}

func TestMessagesOfAllSizesArriveInOrderInBothDirections(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t)
	gateway, broker := cluster.start(wire.Gateway(3)), cluster.start(wire.Broker(1))
	gateway.connect(broker, wire.LaneLog, broker.endpoint)
	sizes := []int{1, 100, 16<<10 - 40, 16 << 10, 300 << 10, 20 << 10, 7 << 20, 5}
	for _, pair := range [][2]*testNode{{gateway, broker}, {broker, gateway}} {
		sender, receiver := pair[0], pair[1]
		sender.Send(receiver.on(wire.LaneLog), newSubmit(wire.MaxMessageBytes+1))
		for _, size := range sizes {
			sender.Send(receiver.on(wire.LaneLog), newSubmit(size))
		}
		for _, size := range sizes {
			received := receiver.receive()
			require.Equal(t, sender.on(wire.LaneLog), received.from)
			require.True(t, reflect.DeepEqual(newSubmit(size), received.message), "message of %d bytes", size)
		}
	}
}

func TestPeersThatBothDialShareOneConnection(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t)
	first, second := cluster.start(wire.Producer(0)), cluster.start(wire.Producer(2))
	toFirst := newBlackhole(t, first.endpoint)
	second.Dial(first.on(wire.LanePeer), toFirst.endpoint)
	first.Dial(first.on(wire.LanePeer), toFirst.endpoint)
	first.connect(second, wire.LanePeer, second.endpoint)
	second.Send(first.on(wire.LanePeer), &wire.LogRead{Nonce: 7})
	require.Equal(t, &wire.LogRead{Nonce: 7}, first.receive().message)
	require.Zero(t, toFirst.getConnectionCount())
}

func TestSendDropsWithoutALink(t *testing.T) {
	t.Parallel()
	gateway := newCluster(t).start(wire.Gateway(0))
	gateway.Send(wire.Address{Node: wire.Broker(0), Lane: wire.LaneLog}, &wire.LogRead{})
	require.Equal(t, 1.0, gateway.sumMetric("dropped_messages_total"))
}

func TestBlockedHandlerFillsOnlyItsOwnQueueAndKeepsTheLink(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t)
	gateway, other := cluster.start(wire.Gateway(0)), cluster.start(wire.Gateway(1))
	producer := cluster.start(wire.Producer(0))
	gateway.connect(producer, wire.LaneClient, producer.endpoint)
	gateway.connect(producer, wire.LaneLog, producer.endpoint)

	const messageCount = 200
	message := newSubmit(1 << 20)
	for range messageCount {
		gateway.Send(producer.on(wire.LaneClient), message)
	}
	droppedCount := int(gateway.sumMetric("dropped_messages_total"))
	require.Positive(t, droppedCount)
	producer.Send(gateway.on(wire.LaneLog), &wire.LogRead{Nonce: 1})
	require.Equal(t, &wire.LogRead{Nonce: 1}, gateway.receive().message)

	// The handler stays blocked for as long as it takes a silent link to time out.
	relay := newBlackhole(t, producer.endpoint)
	other.connect(producer, wire.LaneLog, relay.endpoint)
	relay.update(true, "")
	waitUntil(t, func() bool { return producer.sumMetric("link_up") == 2 })

	for range messageCount - droppedCount {
		require.Equal(t, gateway.on(wire.LaneClient), producer.receive().from)
	}
}

func TestCloseFlushesQueuedMessages(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t)
	first, second := cluster.start(wire.Producer(0)), cluster.start(wire.Producer(1))
	first.connect(second, wire.LanePeer, second.endpoint)
	for nonce := range uint64(10) {
		first.Send(second.on(wire.LanePeer), &wire.LogRead{Nonce: nonce})
	}
	first.Close()
	for nonce := range uint64(10) {
		require.Equal(t, &wire.LogRead{Nonce: nonce}, second.receive().message)
	}
}

func TestLinkIsReplacedAfterASilentPartition(t *testing.T) {
	t.Parallel()
	for name, isReachable := range map[string]bool{"by timeout": true, "because no new connection is answered": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := newCluster(t)
			gateway, broker := cluster.start(wire.Gateway(0)), cluster.start(wire.Broker(0))
			relay := newBlackhole(t, broker.endpoint)
			gateway.connect(broker, wire.LaneLog, relay.endpoint)
			relay.update(true, "")
			if !isReachable {
				relay.listener.Close()
			}
			waitUntil(t, func() bool { return !gateway.IsConnected(broker.on(wire.LaneLog)) })
			// The partition lasts until a handshake has timed out, or several TCP connections have failed.
			waitUntil(t, func() bool { return strings.Contains(gateway.log.String(), "cannot connect") })
			relay.update(false, broker.endpoint)
			if !isReachable {
				relay.listen(t, relay.endpoint)
			}
			waitUntil(t, func() bool { return gateway.IsConnected(broker.on(wire.LaneLog)) })
			broker.Send(gateway.on(wire.LaneLog), &wire.LogRead{Nonce: 2})
			require.Equal(t, &wire.LogRead{Nonce: 2}, gateway.receive().message)
		})
	}
}

func TestSilentLinkToAReachableNodeIsKeptUntilItsTimeout(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t)
	gateway, broker := cluster.start(wire.Gateway(0)), cluster.start(wire.Broker(0))
	relay := newBlackhole(t, broker.endpoint)
	gateway.connect(broker, wire.LaneLog, relay.endpoint)
	relay.update(false, broker.endpoint)
	waitUntil(t, func() bool { return !gateway.IsConnected(broker.on(wire.LaneLog)) })
	waitUntil(t, func() bool { return strings.Contains(gateway.log.String(), "link down") })
	require.NotContains(t, gateway.log.String(), "replaced")
}

func TestSecondProcessIsRefusedUntilTheFirstEnds(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t)
	first, target := cluster.start(wire.Producer(0)), cluster.start(wire.Producer(1))
	first.connect(target, wire.LanePeer, target.endpoint)
	second := cluster.start(wire.Producer(0))
	second.Dial(target.on(wire.LanePeer), target.endpoint)
	waitUntil(t, func() bool { return len(second.Errors()) > 0 })
	require.ErrorIs(t, <-second.Errors(), transport.ErrDuplicateProcess)
	require.False(t, second.IsConnected(target.on(wire.LanePeer)))
	require.Empty(t, first.Errors())
	target.Send(first.on(wire.LanePeer), &wire.LogRead{Nonce: 1})
	require.Equal(t, &wire.LogRead{Nonce: 1}, first.receive().message)

	first.Close()
	waitUntil(t, func() bool { return second.IsConnected(target.on(wire.LanePeer)) })
}

func TestOlderProcessKeepsRunningWhenANewerOneHoldsItsLink(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t)
	older, target, witness := cluster.start(wire.Gateway(0)), cluster.start(wire.Broker(0)), cluster.start(wire.Broker(1))
	older.connect(witness, wire.LaneLog, witness.endpoint)
	newer := cluster.start(wire.Gateway(0))
	newer.connect(target, wire.LaneLog, target.endpoint)
	older.Dial(target.on(wire.LaneLog), target.endpoint)
	waitUntil(t, func() bool { return target.sumMetric("refused_connections_total") >= 4 })
	newer.Dial(witness.on(wire.LaneLog), witness.endpoint)
	waitUntil(t, func() bool { return len(newer.Errors()) > 0 })
	require.Empty(t, older.Errors())
}

func TestRestartedProcessReplacesALinkThatWasNeverClosed(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t)
	first, target := cluster.start(wire.Producer(0)), cluster.start(wire.Producer(1))
	relay := newBlackhole(t, target.endpoint)
	first.connect(target, wire.LanePeer, relay.endpoint)
	relay.update(true, "")
	restarted := cluster.start(wire.Producer(0))
	restarted.connect(target, wire.LanePeer, target.endpoint)
	target.Send(first.on(wire.LanePeer), &wire.LogRead{Nonce: 1})
	require.Equal(t, &wire.LogRead{Nonce: 1}, restarted.receive().message)
	require.Empty(t, restarted.Errors())
}

func TestHelloPrecedesEveryMessage(t *testing.T) {
	cluster := newCluster(t)
	broker := cluster.start(wire.Broker(0))
	outbox := broker.NewOutbox()
	for index := range uint16(200) {
		gateway := cluster.startWith(transport.Options{Credentials: cluster.newCredentials(wire.Gateway(index)), Handler: func(wire.Address, wire.Message) {}}, nil)
		gateway.Dial(broker.on(wire.LaneLog), broker.endpoint)
		for !gateway.IsConnected(broker.on(wire.LaneLog)) {
			outbox.Send(gateway.on(wire.LaneLog), &wire.LogRead{})
			outbox.Flush()
		}
		require.NotContains(t, gateway.log.String(), "cannot connect")
		gateway.Close()
	}
}
