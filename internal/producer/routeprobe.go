package producer

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// maxHeldRouteProbeCount bounds the route probes that wait at a leader. Those beyond it are dropped.
const maxHeldRouteProbeCount = 1 << 16

// heldRouteProbe waits until the sequencer has taken the payments that arrived before it.
type heldRouteProbe struct {
	wire.RouteProbe
	origin    wire.NodeID
	arrivedAt monotime.Time
}

// handleRouteProbe holds the probe of a Submit if this producer leads, and otherwise passes it on as it does payments.
func (m *Machine) handleRouteProbe(now monotime.Time, origin wire.NodeID, submit *wire.Submit) {
	switch leader, nextHop := m.rotation.GetLeader(now); {
	case leader == m.index:
		if len(m.clients.routeProbes) < maxHeldRouteProbeCount {
			m.clients.routeProbes = append(m.clients.routeProbes, heldRouteProbe{*submit.RouteProbe, origin, now})
		}
	case nextHop != wire.NoProducer && submit.ForwardCount < maxForwardCount:
		m.environment.Send(getPeerAddress(nextHop), &wire.Submit{Origin: origin, ForwardCount: submit.ForwardCount + 1, RouteProbe: submit.RouteProbe})
	}
}

func (m *Machine) answerRouteProbes(now monotime.Time) {
	held := m.clients.routeProbes
	for ; len(held) > 0 && !m.sequencer.HasRequestFrom(held[0].arrivedAt); held = held[1:] {
		answer := held[0].RouteProbe
		answer.QueueTime += monotime.ToMicroseconds(now - held[0].arrivedAt)
		m.environment.Send(wire.Address{Node: held[0].origin, Lane: wire.LaneClient}, &answer)
	}
	m.clients.routeProbes = held
}
