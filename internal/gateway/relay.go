package gateway

import (
	"slices"
	"sync"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// Relay passes the messages of wire.LaneLog between the producers and the brokers. It checks no signature,
// because both ends do. It is safe for concurrent use if its sender is.
type Relay struct {
	sender       wire.Sender
	members      membership.Configuration
	brokerCount  int
	brokerQuorum int
	mu           struct {
		sync.Mutex
		acks [membership.IndexLimit]ackFilter
	}
}

// NewRelay returns the relay of one gateway.
func NewRelay(genesis *chain.Genesis, sender wire.Sender) *Relay {
	r := &Relay{
		sender:       sender,
		members:      genesis.Members(),
		brokerCount:  len(genesis.BrokerKeys),
		brokerQuorum: genesis.BrokerQuorum(),
	}
	for producer := range r.mu.acks {
		r.mu.acks[producer].newest = make([]chain.Position, r.brokerCount)
	}
	return r
}

// HandleMessage passes on one message.
func (r *Relay) HandleMessage(from wire.Address, message wire.Message) {
	if from.Node.Role == wire.RoleProducer {
		switch message := message.(type) {
		case *wire.Append, *wire.Heartbeat, *wire.LogRead:
			for broker := range r.brokerCount {
				r.send(wire.Broker(uint8(broker)), message)
			}
		case *wire.Fetch:
			r.send(wire.Broker(message.Broker), message)
		}
		return
	}
	switch message := message.(type) {
	case *wire.AppendAck:
		r.relayAck(message)
	case *wire.AppendRefusal:
		r.send(wire.Producer(message.Producer), message)
	case *wire.LogView:
		r.send(wire.Producer(message.Producer), message)
	case *wire.FetchResult:
		r.send(wire.Producer(message.Producer), message)
	}
}

func (r *Relay) send(node wire.NodeID, message wire.Message) {
	r.sender.Send(wire.Address{Node: node, Lane: wire.LaneLog}, message)
}

func (r *Relay) relayAck(ack *wire.AppendAck) {
	if !r.members.Contains(ack.Producer) || int(ack.Ack.Broker) >= r.brokerCount {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, released := range r.mu.acks[ack.Producer].add(ack, r.brokerQuorum) {
		r.send(wire.Producer(ack.Producer), released)
	}
}

// maxHeldAckCount bounds the acks that wait for a majority. Two near brokers send about that many in 250 ms.
const maxHeldAckCount = 128

// ackFilter passes on the acks for one producer only when they complete a majority, and drops those that come
// after it. The leader then wakes once per batch and verifies only the signatures that its certificate needs.
//
// A broker repeats an ack when the leader repeats an append, and such an ack passes at once. So whatever the
// filter withholds wrongly, after a loss or on a fork, costs the leader one resend.
type ackFilter struct {
	// newest holds each broker's acknowledged position of highest rank, and released the highest that a majority has reached.
	newest   []chain.Position
	released chain.Position
	held     []*wire.AppendAck
}

// add returns the acks to pass on now.
func (f *ackFilter) add(ack *wire.AppendAck, quorum int) []*wire.AppendAck {
	broker, position := ack.Ack.Broker, ack.Ack.Prefix.Position
	if !position.Outranks(f.newest[broker]) {
		return []*wire.AppendAck{ack}
	}
	if f.newest[broker] = position; !position.Outranks(f.released) {
		return nil
	}
	f.hold(ack)

	aheadCount, lowest := 0, position
	for _, newest := range f.newest {
		if newest.Outranks(f.released) {
			if aheadCount++; lowest.Outranks(newest) {
				lowest = newest
			}
		}
	}
	if aheadCount < quorum {
		return nil
	}
	acks := f.held
	f.held, f.released = nil, lowest
	return acks
}

// hold adds ack to those that wait. It covers its broker's earlier ones of that block, but cannot replace them: a
// certificate uses only acks of committed entries, and a near broker is a round trip ahead of a distant quorum.
func (f *ackFilter) hold(ack *wire.AppendAck) {
	if len(f.held) == maxHeldAckCount {
		dropped := 0
		for index, other := range f.held {
			if other.Ack.Broker == ack.Ack.Broker && other.Ack.Prefix.Position.Block == ack.Ack.Prefix.Position.Block {
				dropped = index
			}
		}
		f.held = slices.Delete(f.held, dropped, dropped+1)
	}
	f.held = append(f.held, ack)
}
