package faultproxy_test

import (
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/network/clusterca"
	"github.com/zamora-pay/zanzibar/internal/network/transport"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/faultproxy"
)

const testTimeout = time.Minute

type testNode struct {
	*transport.Mesh
	t     testing.TB
	id    wire.NodeID
	inbox chan wire.Message
}

// testNetwork has one gateway that reaches one producer and one broker through proxies, on both lanes.
type testNetwork struct {
	*faultproxy.Network
	gateway, producer, broker *testNode
}

func newTestNetwork(t testing.TB) *testNetwork {
	authority, err := clusterca.Create(filepath.Join(t.TempDir(), "ca"))
	require.NoError(t, err)
	listen := func() net.Listener {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		return listener
	}
	var members []faultproxy.Node
	startNode := func(id wire.NodeID) *testNode {
		files, err := authority.Issue(t.TempDir(), id, time.Hour)
		require.NoError(t, err)
		credentials, err := transport.LoadCredentials(id, common.Hash{}, files)
		require.NoError(t, err)
		node, listener := &testNode{t: t, id: id, inbox: make(chan wire.Message, 4096)}, listen()
		node.Mesh = transport.NewMesh(transport.Options{
			Credentials: credentials, Handler: func(_ wire.Address, message wire.Message) { node.inbox <- message },
		})
		go func() { _ = node.Serve(listener, nil) }()
		t.Cleanup(node.Close)
		members = append(members, faultproxy.Node{Credentials: credentials, Endpoint: listener.Addr().String()})
		return node
	}
	n := &testNetwork{gateway: startNode(wire.Gateway(0)), producer: startNode(wire.Producer(1)), broker: startNode(wire.Broker(0))}
	n.Network = faultproxy.NewNetwork(t.Context(), members)
	for _, target := range []*testNode{n.producer, n.broker} {
		listener := listen()
		n.Relay(listener, n.gateway.id, target.id)
		for _, lane := range []wire.Lane{wire.LaneLog, wire.LaneClient} {
			n.gateway.Dial(target.on(lane), listener.Addr().String())
			n.waitForLink(target, lane)
		}
	}
	return n
}

func (n *testNetwork) waitForLink(target *testNode, lane wire.Lane) {
	waitUntil(target.t, func() bool { return n.gateway.IsConnected(target.on(lane)) && target.IsConnected(n.gateway.on(lane)) })
}

func (n *testNode) on(lane wire.Lane) wire.Address { return wire.Address{Node: n.id, Lane: lane} }
func (n *testNode) asSet() []wire.NodeID           { return []wire.NodeID{n.id} }

func (n *testNode) receive() wire.Message {
	n.t.Helper()
	select {
	case message := <-n.inbox:
		return message
	case <-time.After(testTimeout):
		require.FailNow(n.t, "no message arrived")
		return nil
	}
}

// deliver sends message and expects it as the receiver's next one.
func (n *testNode) deliver(receiver *testNode, lane wire.Lane, message wire.Message) wire.Message {
	n.t.Helper()
	n.Send(receiver.on(lane), message)
	received := receiver.receive()
	require.Equal(n.t, wire.AppendEncoding(nil, message), wire.AppendEncoding(nil, received))
	return received
}

func waitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, time.Millisecond)
}

// forEachLane runs test on a lane that is relayed as bytes and on the one whose TLS is terminated.
func forEachLane(t *testing.T, test func(*testing.T, *testNetwork, wire.Lane)) {
	t.Parallel()
	for _, lane := range []wire.Lane{wire.LaneClient, wire.LaneLog} {
		t.Run(lane.String(), func(t *testing.T) {
			t.Parallel()
			test(t, newTestNetwork(t), lane)
		})
	}
}

func TestOneWayCutWithholdsOneDirectionUntilHealed(t *testing.T) {
	forEachLane(t, func(t *testing.T, n *testNetwork, lane wire.Lane) {
		n.Cut(n.gateway.asSet(), n.producer.asSet())
		n.gateway.Send(n.producer.on(lane), &wire.LogRead{Nonce: 1})
		n.producer.deliver(n.gateway, lane, &wire.LogRead{Nonce: 2})
		n.gateway.deliver(n.broker, lane, &wire.LogRead{Nonce: 3})
		waitUntil(t, func() bool { return !n.producer.IsConnected(n.gateway.on(lane)) })
		require.Empty(t, n.producer.inbox)

		n.Heal(n.producer.asSet(), n.gateway.asSet())
		require.Equal(t, &wire.LogRead{Nonce: 1}, n.producer.receive())
	})
}

func TestLinkReturnsAfterACutThatOutlastsIt(t *testing.T) {
	forEachLane(t, func(t *testing.T, n *testNetwork, lane wire.Lane) {
		n.Cut(n.gateway.asSet(), n.producer.asSet())
		n.Cut(n.producer.asSet(), n.gateway.asSet())
		waitUntil(t, func() bool {
			return !n.gateway.IsConnected(n.producer.on(lane)) && !n.producer.IsConnected(n.gateway.on(lane))
		})
		n.Heal(n.producer.asSet(), n.gateway.asSet())
		n.waitForLink(n.producer, lane)
		n.gateway.deliver(n.producer, lane, &wire.LogRead{Nonce: 1})
	})
}

func TestLinkConnectsAndWorksWithTwoSecondsOfDelayEachWay(t *testing.T) {
	forEachLane(t, func(t *testing.T, n *testNetwork, lane wire.Lane) {
		const delay = 2 * time.Second
		n.Cut(n.gateway.asSet(), n.producer.asSet())
		n.Cut(n.producer.asSet(), n.gateway.asSet())
		waitUntil(t, func() bool {
			return !n.gateway.IsConnected(n.producer.on(lane)) && !n.producer.IsConnected(n.gateway.on(lane))
		})
		n.SetDelay(n.gateway.asSet(), n.producer.asSet(), delay)
		n.EndCut(n.gateway.id, n.producer.id)
		n.waitForLink(n.producer, lane)
		sentAt := time.Now()
		n.gateway.deliver(n.producer, lane, &wire.LogRead{Nonce: 1})
		n.producer.deliver(n.gateway, lane, &wire.LogRead{Nonce: 2})
		require.GreaterOrEqual(t, time.Since(sentAt), 2*delay)
	})
}

func TestLossStallsButNeitherDropsNorReorders(t *testing.T) {
	forEachLane(t, func(t *testing.T, n *testNetwork, lane wire.Lane) {
		n.SetLoss(n.gateway.asSet(), n.producer.asSet(), 100)
		n.producer.Send(n.gateway.on(lane), &wire.LogRead{})
		waitUntil(t, func() bool { return !n.gateway.IsConnected(n.producer.on(lane)) })
		require.Empty(t, n.gateway.inbox)
		n.Heal(n.gateway.asSet(), n.producer.asSet())
		require.Equal(t, &wire.LogRead{}, n.gateway.receive())
		n.waitForLink(n.producer, lane)

		n.SetLoss(n.gateway.asSet(), n.producer.asSet(), 5)
		// A segment holds at most windowSize messages, so at least 100 segments can be lost while later ones are in flight.
		const windowSize, messageCount = 4, 400
		for nonce := range uint64(messageCount + windowSize) {
			if nonce >= windowSize {
				require.Equal(t, &wire.LogRead{Nonce: nonce - windowSize}, n.gateway.receive())
			}
			if nonce < messageCount {
				n.producer.Send(n.gateway.on(lane), &wire.LogRead{Nonce: nonce})
			}
		}
	})
}

func TestFrozenGatewayAnswersFromItsOldWindow(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	root := chain.NewDefaultGenesis().BuildSeal()
	first := chain.NewOpen(chain.NewChildHeader(root, chain.KindOpen), chain.NullSigner{})
	second := chain.NewOpen(chain.NewChildHeader(first, chain.KindOpen), chain.NullSigner{})
	oldAck := &wire.AppendAck{Producer: 1, Ack: chain.BrokerAck{Broker: 2, Prefix: first.Prefix()}}
	n.producer.deliver(n.gateway, wire.LaneLog, &wire.Append{Entry: first})
	n.gateway.deliver(n.producer, wire.LaneLog, oldAck)
	oldView := n.gateway.deliver(n.producer, wire.LaneLog, &wire.LogView{Producer: 1, Nonce: 5, Tip: first.Position()})
	// The proxy has recorded a message once the next one in the same direction has passed.
	n.producer.deliver(n.gateway, wire.LaneLog, &wire.LogRead{})
	n.gateway.deliver(n.producer, wire.LaneLog, &wire.LogRead{})

	n.Freeze(n.gateway.asSet())
	waitUntil(t, func() bool { return !n.broker.IsConnected(n.gateway.on(wire.LaneLog)) })
	n.gateway.Send(n.producer.on(wire.LaneLog), &wire.LogView{Producer: 1, Nonce: 6})
	ask := func(request wire.Message) wire.Message {
		n.producer.Send(n.gateway.on(wire.LaneLog), request)
		return n.producer.receive()
	}
	require.Equal(t, oldAck, ask(&wire.Append{Entry: second}))
	require.Equal(t, oldView, ask(&wire.LogRead{Producer: 1, Nonce: 6}))
	known := []chain.Position{root.Position()}
	held := ask(&wire.Fetch{ID: 9, Target: first.Position(), Known: known})
	require.Equal(t, chain.MustEncodeRLP(&wire.FetchResult{ID: 9, Producer: 1, Entries: []*chain.Entry{first}}), chain.MustEncodeRLP(held))
	require.Empty(t, ask(&wire.Fetch{ID: 10, Target: second.Position(), Known: known}).(*wire.FetchResult).Entries)
	require.Equal(t, map[string]uint64{"gateway-0": 4}, n.CountFrozenAnswers())
	n.producer.deliver(n.gateway, wire.LaneClient, &wire.BrokerReport{Nonce: 7})

	n.Heal(n.gateway.asSet(), n.broker.asSet())
	require.Equal(t, oldAck, ask(&wire.Append{Entry: second}), "healing the brokers' side does not end a freeze")
	require.False(t, n.broker.IsConnected(n.gateway.on(wire.LaneLog)))

	n.Heal(n.gateway.asSet(), n.producer.asSet())
	n.producer.deliver(n.gateway, wire.LaneLog, &wire.Append{Entry: second})
	n.waitForLink(n.broker, wire.LaneLog)
}
