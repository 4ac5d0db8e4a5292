package logclient

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// testLog is the client of a leader, with gateways and brokers that answer reads. A test sends the acks itself.
type testLog struct {
	*Client
	branch   *chainfixture.Branch
	now      monotime.Time
	needsLog bool
	// isFollower steps the client without a tip.
	isFollower bool
	// roundTrips holds the delay of each gateway that answers reads.
	roundTrips map[wire.NodeID]time.Duration
	// The first answeringCount brokers answer a read with view.
	answeringCount int
	view           wire.LogView
	reads, sent    []sentMessage
}

type sentMessage struct {
	at      monotime.Time
	gateway wire.NodeID
	message wire.Message
}

func (l *testLog) Send(to wire.Address, message wire.Message) {
	if _, isRead := message.(*wire.LogRead); isRead {
		l.reads = append(l.reads, sentMessage{l.now, to.Node, message})
	} else {
		l.sent = append(l.sent, sentMessage{l.now, to.Node, message})
	}
}

// newTestLog returns a healthy log. Gateway 0 is the primary, gateway 1 is active too, and gateway 2 is unused.
func newTestLog() *testLog {
	network := chainfixture.NewNetwork(1)
	l := &testLog{branch: network.NewBranch(), now: monotime.Origin, roundTrips: map[wire.NodeID]time.Duration{}, answeringCount: len(network.Brokers)}
	open := l.branch.Head()
	l.Client = New(Options{
		Genesis: network.Genesis, Index: open.Producer, Tree: entrytree.NewRooted(l.branch.Entries[0]), Signer: network.Producers[open.Producer],
		Sender: l, Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
	})
	l.Tree.Insert(open)
	l.acknowledge(0, open, 0, 1, 2)
	for index := range uint16(3) {
		l.roundTrips[wire.Gateway(index)] = time.Millisecond
		l.ObserveGateway(l.now, wire.Gateway(index))
	}
	l.advance(time.Second)
	l.acknowledge(0, l.appendBatch(1), 0, 1, 2)
	l.sent = nil
	return l
}

func (l *testLog) advance(duration time.Duration) {
	for end := l.now + duration; l.now < end; l.now += time.Millisecond {
		l.reads = slices.DeleteFunc(l.reads, l.tryAnswerRead)
		for gateway := range l.roundTrips {
			l.ObserveGateway(l.now, gateway) // Its probe arrives.
		}
		tip := l.branch.Head()
		if l.isFollower {
			tip = nil
		}
		l.Step(l.now, tip, l.needsLog)
	}
}

// tryAnswerRead reports whether the read has been answered or lost.
func (l *testLog) tryAnswerRead(sent sentMessage) bool {
	roundTrip, isAnswering := l.roundTrips[sent.gateway]
	if l.now < sent.at+roundTrip {
		return false
	}
	if read, isRead := sent.message.(*wire.LogRead); isRead && isAnswering {
		for broker := range l.answeringCount {
			l.view.Broker, l.view.Nonce = uint8(broker), read.Nonce
			l.HandleView(l.now, sent.gateway, &l.view)
		}
	}
	return true
}

// largePaymentCount makes a batch larger than minStripedBytes and minResendBytes.
const largePaymentCount = 640

func (l *testLog) appendBatch(paymentCount int) *chain.Entry {
	return l.appendEntry(l.branch.AddTransfers(slices.Repeat([]chainfixture.Transfer{{Receiver: 1, Value: 1}}, paymentCount)...))
}

func (l *testLog) appendEntry(entry *chain.Entry) *chain.Entry {
	l.Tree.Insert(entry)
	l.Append(l.now, &wire.Append{Entry: entry})
	return entry
}

func (l *testLog) acknowledge(gatewayIndex uint16, entry *chain.Entry, brokers ...uint8) {
	for _, broker := range brokers {
		l.HandleAck(wire.Gateway(gatewayIndex), &chain.BrokerAck{Broker: broker, Prefix: entry.Prefix()})
	}
}

// appendsByGateway holds the sequence numbers of the appended entries by the index of their gateway.
type appendsByGateway map[uint16][]uint64

func (l *testLog) takeAppends() appendsByGateway {
	appends := appendsByGateway{}
	for _, sent := range l.sent {
		if message, isAppend := sent.message.(*wire.Append); isAppend {
			appends[sent.gateway.Index] = append(appends[sent.gateway.Index], message.Entry.Sequence)
		}
	}
	l.sent = nil
	return appends
}
