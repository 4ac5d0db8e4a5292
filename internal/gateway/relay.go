package gateway

import (
	"github.com/zamora-pay/zanzibar/internal/wire"
)

// Relay passes one message of wire.LaneLog between a producer and the brokers. It keeps no state and
// checks no signature, because both ends do. It is safe for concurrent use if sender is.
func Relay(sender wire.Sender, brokerCount int, from wire.Address, message wire.Message) {
	send := func(node wire.NodeID) { sender.Send(wire.Address{Node: node, Lane: wire.LaneLog}, message) }
	if from.Node.Role == wire.RoleProducer {
		switch message := message.(type) {
		case *wire.Append, *wire.Heartbeat, *wire.LogRead:
			for broker := range brokerCount {
				send(wire.Broker(uint8(broker)))
			}
		case *wire.Fetch:
			send(wire.Broker(message.Broker))
		}
		return
	}
	switch message := message.(type) {
	case *wire.AppendAck:
		send(wire.Producer(message.Producer))
	case *wire.AppendRefusal:
		send(wire.Producer(message.Producer))
	case *wire.LogView:
		send(wire.Producer(message.Producer))
	case *wire.FetchResult:
		send(wire.Producer(message.Producer))
	}
}
