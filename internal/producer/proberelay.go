package producer

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// A client that does not reach the leader sends its probes through a follower. If that one has no link to the leader
// either, a second follower relays them, and the leader's answers return the same way.

// returnRoute is the peer through which a client's last probe arrived, and when.
type returnRoute struct {
	peer     wire.Address
	probedAt monotime.Time
}

// relayClientProbe passes a probe of origin toward the leader.
func (m *Machine) relayClientProbe(now monotime.Time, origin wire.NodeID, probe *wire.Probe) {
	leader, nextHop := m.rotation.GetLeader(now)
	if leader != m.index && leader != wire.NoProducer {
		relayed := &wire.Probe{Nonce: probe.Nonce, Barrier: probe.Barrier, Origin: origin, Relay: nextHop != leader}
		m.environment.Send(getPeerAddress(nextHop), relayed)
	}
}

// relayPeerProbe passes a probe that a peer has relayed to the leader, and reports whether it has a link to one.
func (m *Machine) relayPeerProbe(now monotime.Time, from wire.Address, probe *wire.Probe) bool {
	leader, nextHop := m.rotation.GetLeader(now)
	if leader != nextHop || leader == m.index || leader == wire.NoProducer {
		return false
	}
	if m.clients.returnRoutes == nil {
		m.clients.returnRoutes = map[wire.NodeID]returnRoute{}
	}
	m.clients.returnRoutes[probe.Origin] = returnRoute{peer: from, probedAt: now}
	m.relayClientProbe(now, probe.Origin, probe)
	return true
}

// relayAnswer passes a peer's report or refusals to origin, on one route only: a gateway counts its refusals, and would
// take a duplicate for the answer to another copy. Only those of the leader go to another peer, so none loops.
func (m *Machine) relayAnswer(now monotime.Time, from wire.Address, origin wire.NodeID, answer wire.Message) {
	to := wire.Address{Node: origin, Lane: wire.LaneClient}
	route, isKnown := m.clients.returnRoutes[origin]
	if isKnown && route.peer != from && now-route.probedAt < m.genesis.Scale(clientTimeout) {
		if leader, _ := m.rotation.GetLeader(now); from == getPeerAddress(leader) {
			to = route.peer
		}
	}
	m.environment.Send(to, answer)
}
