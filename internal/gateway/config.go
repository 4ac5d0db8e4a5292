package gateway

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// ProposeConfigChange sends change to every producer, so that a leader which ignores it delays it by one turn at most.
func (m *Machine) ProposeConfigChange(change *chain.ConfigChange) {
	m.sendToRole(wire.RoleProducer, chain.ProducerCount, &wire.ConfigProposal{Change: *change})
}

// announceKeyChanges repeats the final key changes once per interval. It is how a broker, which has no ledger, learns
// of them, and how a producer that has missed them can still verify what the gateways relay.
func (m *Machine) announceKeyChanges(now monotime.Time) {
	if now < m.nextAnnouncementAt || m.id.Role != wire.RoleGateway {
		return
	}
	m.nextAnnouncementAt = now + m.genesis.Interval()
	if changes := m.replica.View().GetFinalSchedule(m.genesis).GetKeyChanges(chain.NewestBlock); len(changes) > 0 {
		message := &wire.KeyChanges{Changes: changes}
		m.sendToRole(wire.RoleBroker, len(m.genesis.BrokerKeys), message)
		m.sendToRole(wire.RoleProducer, chain.ProducerCount, message)
	}
}

func (m *Machine) sendToRole(role wire.Role, nodeCount int, message wire.Message) {
	for index := range nodeCount {
		m.environment.Send(wire.Address{Node: wire.NodeID{Role: role, Index: uint16(index)}, Lane: wire.LaneClient}, message)
	}
}
