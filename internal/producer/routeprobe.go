package producer

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// maxHeldRouteProbeCount bounds each list of waiting route probes. Those beyond it are dropped.
	maxHeldRouteProbeCount = 1 << 16
	// unfitRouteDelay is added to the route of an unfit follower, so that gateways use it only when the
	// others have a queue as long. It exceeds two rounds of probes, and scales with the interval.
	unfitRouteDelay = 50 * time.Millisecond
)

// heldRouteProbe waits until the sequencer has taken the payments that arrived before it.
type heldRouteProbe struct {
	wire.RouteProbe
	origin       wire.NodeID
	forwardCount uint8
	arrivedAt    monotime.Time
}

// handleRouteProbe takes the probe of a Submit.
func (m *Machine) handleRouteProbe(now monotime.Time, origin wire.NodeID, submit *wire.Submit) {
	probe := heldRouteProbe{*submit.RouteProbe, origin, submit.ForwardCount, now}
	if !m.IsOnProbation() {
		m.routeProbe(now, probe)
	} else if len(m.clients.deferredRouteProbes) < maxHeldRouteProbeCount {
		m.clients.deferredRouteProbes = append(m.clients.deferredRouteProbes, probe)
	}
}

// routeProbe holds probe if this producer leads, and otherwise passes it on as it does payments.
func (m *Machine) routeProbe(now monotime.Time, probe heldRouteProbe) {
	switch leader, nextHop := m.rotation.GetLeader(now); {
	case leader == m.index:
		if len(m.clients.routeProbes) < maxHeldRouteProbeCount {
			probe.arrivedAt = now
			m.clients.routeProbes = append(m.clients.routeProbes, probe)
		}
	case nextHop != wire.NoProducer && probe.forwardCount < maxForwardCount:
		m.environment.Send(getPeerAddress(nextHop), &wire.Submit{Origin: probe.origin, ForwardCount: probe.forwardCount + 1, RouteProbe: &probe.RouteProbe})
	}
}

func (m *Machine) answerRouteProbes(now monotime.Time) {
	deferred := m.clients.deferredRouteProbes
	for ; len(deferred) > 0 && now-deferred[0].arrivedAt >= m.genesis.Scale(unfitRouteDelay); deferred = deferred[1:] {
		m.routeProbe(now, deferred[0])
	}
	m.clients.deferredRouteProbes = deferred
	held := m.clients.routeProbes
	for ; len(held) > 0 && !m.sequencer.HasRequestFrom(held[0].arrivedAt); held = held[1:] {
		answer := held[0].RouteProbe
		answer.QueueTime += monotime.ToMicroseconds(now - held[0].arrivedAt)
		m.environment.Send(wire.Address{Node: held[0].origin, Lane: wire.LaneClient}, &answer)
	}
	m.clients.routeProbes = held
}
