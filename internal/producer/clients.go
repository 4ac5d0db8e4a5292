package producer

import (
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// clientTimeout is the silence after which a gateway gets no more pushes. It scales with the interval.
	clientTimeout = 500 * time.Millisecond
	// maxProbeHold is how long a leader holds a barrier probe that it cannot confirm. It scales with the interval.
	maxProbeHold      = 500 * time.Millisecond
	maxHeldProbeCount = 4096
)

// client is a gateway, or the gateway embedded in a producer, as this producer sees it.
type client struct {
	address      wire.Address
	probedAt     monotime.Time
	isSubscribed bool
	// reachedLeaderAt is the time of the last probe that showed that the client hears a live leader and this producer.
	reachedLeaderAt monotime.Time
	// The client gets a heartbeat of its own as soon as the committed position advances toward
	// acceptanceSequence, or the preconfirmed position toward confirmationSequence.
	acceptanceSequence, confirmationSequence uint64
}

func (c *client) isReachable(now monotime.Time, genesis *chain.Genesis) bool {
	return now-c.probedAt < genesis.Scale(clientTimeout)
}

func (c *client) await(sequence uint64, needsAcceptance bool) {
	if needsAcceptance {
		c.acceptanceSequence = max(c.acceptanceSequence, sequence)
	} else {
		c.confirmationSequence = max(c.confirmationSequence, sequence)
	}
}

type heldProbe struct {
	// sealedHeight is that of the newest seal in the step in which the probe arrived. A burst of later seals must not hold it.
	sealedHeight uint64
	*wire.Probe
	from      wire.Address
	arrivedAt monotime.Time
	// barrierRound is set for a barrier probe.
	barrierRound uint64
}

// clients holds one record per node with a certificate, which bounds it.
type clients struct {
	list        []*client
	byNode      map[wire.NodeID]*client
	probes      []heldProbe
	routeProbes []heldRouteProbe
	light       wire.LightGateways
	// returnRoutes holds the clients whose probes a peer has passed to this follower.
	returnRoutes map[wire.NodeID]returnRoute
	// deferredRouteProbes wait at an unfit producer, for unfitRouteDelay.
	deferredRouteProbes []heldRouteProbe
}

func (c *clients) get(node wire.NodeID) *client {
	known := c.byNode[node]
	if known == nil {
		if c.byNode == nil {
			c.byNode = map[wire.NodeID]*client{}
		}
		known = &client{address: wire.Address{Node: node, Lane: wire.LaneClient}}
		c.byNode[node], c.list = known, append(c.list, known)
	}
	return known
}

// listWaitingGateways returns the gateways that wait for a position. Acks are cumulative, so the heartbeat
// that ends the wait may name any later entry, and the gateway can use it only if it holds that entry too.
func (m *Machine) listWaitingGateways() (indexes []uint16) {
	for _, c := range m.clients.list {
		isWaiting := c.confirmationSequence > m.publisher.preconfirmedSequence || c.acceptanceSequence > m.rotation.Finality.Committed().Sequence
		if isWaiting && c.address.Node.Role == wire.RoleGateway && len(indexes) < wire.MaxOriginCount {
			indexes = append(indexes, c.address.Node.Index)
		}
	}
	return indexes
}

// sendToSubscribers exempts the embedded gateway from clientTimeout. Its silence is only a long step, and it
// would notice the missed entries of a solo block no earlier than at the seal.
func (m *Machine) sendToSubscribers(now monotime.Time, message wire.Message) {
	for _, c := range m.clients.list {
		if c.isSubscribed && (c.address.Node == wire.Producer(m.index) || c.isReachable(now, m.genesis)) {
			m.environment.Send(c.address, m.clients.light.Adapt(c.address, message))
		}
	}
}

func (m *Machine) handleProbe(now monotime.Time, from wire.Address, probe *wire.Probe) {
	m.rotation.Ranker.ObserveProbe(now, from, probe)
	if from.Lane == wire.LaneClient {
		m.clients.light.ObserveProbe(from, probe)
		c := m.clients.get(from.Node)
		c.probedAt, c.isSubscribed = now, probe.Subscribe
		if probe.Tip.IsZero() {
			c.reachedLeaderAt = now
		}
		if from.Node.Role == wire.RoleGateway {
			m.log.ObserveGateway(now, from.Node)
		}
		if probe.EarlierHeartbeat != nil {
			m.releaseEntries(now, probe.EarlierHeartbeat.ListPositions()...)
		}
		if probe.Heartbeat != nil {
			m.observeRelayedHeartbeat(now, probe.Heartbeat)
			if len(probe.Heartbeat.Certificates) > 0 && from.Node != wire.Producer(m.index) && m.rotation.NeedsLog(now) {
				// The lost leader's last certificates may exist only at gateways. The embedded gateway archives them.
				m.environment.Send(m.clients.get(wire.Producer(m.index)).address, probe.Heartbeat)
			}
		}
		if len(probe.Certificates) > 0 && from.Node != wire.Producer(m.index) {
			m.environment.Send(m.clients.get(wire.Producer(m.index)).address, &wire.Heartbeat{
				Producer: wire.NoProducer, Committed: m.rotation.Finality.Committed(), Final: m.rotation.Finality.Final(), Certificates: probe.Certificates,
			})
		}
		if from.Node == wire.Producer(m.index) {
			m.observePeersCovered(monotime.Time(probe.PeersCoveredAt))
		}
		if from.Node == wire.Producer(m.index) && m.rotation.NeedsLog(now) {
			// The embedded gateway has links of its own, and its view waits for a final block that only it has heard of.
			m.rotation.Finality.ObserveGatewayFinal(probe.Final)
		}
		if !probe.IsLight {
			m.fetchFromGateway(now, from, probe.Tip)
		}
		if probe.Relay {
			delete(m.clients.returnRoutes, from.Node)
			m.relayClientProbe(now, from.Node, probe)
		}
	} else if probe.Relay && m.relayPeerProbe(now, from, probe) {
		return
	}
	if len(m.clients.probes) < maxHeldProbeCount {
		held := heldProbe{Probe: probe, from: from, arrivedAt: now}
		if probe.Barrier {
			held.barrierRound = m.rotation.RequestBarrier()
		}
		m.clients.probes = append(m.clients.probes, held)
	}
}

// answerProbes reports the producer's state after this step. A quorum leader holds a barrier probe
// until it is confirmed, so that a handover shows as latency.
func (m *Machine) answerProbes(now monotime.Time) {
	if len(m.clients.probes) == 0 {
		return
	}
	leader, nextHop := m.rotation.GetLeader(now)
	isOverloaded := leader == m.index && (m.sequencer.IsOverloaded() || m.isReplicationOverloaded(now))
	nextHandover := m.rotation.PlanHandover(now)
	var heartbeat *wire.Heartbeat
	for index := range m.clients.probes {
		if probe := &m.clients.probes[index]; probe.sealedHeight == 0 {
			probe.sealedHeight = m.rotation.GetSealedHeight()
		}
	}
	m.clients.probes = slices.DeleteFunc(m.clients.probes, func(probe heldProbe) bool {
		isConfirmed := probe.Barrier && m.rotation.IsConfirmed(now, probe.barrierRound)
		// A client may have seen the header of a published seal, and then expects the block from any node.
		if probe.Barrier && (!isConfirmed || m.rotation.HasUnshownSeal(now, probe.sealedHeight)) && m.rotation.Role() == rotation.RoleLeader && now-probe.arrivedAt < m.genesis.Scale(maxProbeHold) {
			return false
		}
		if heartbeat == nil && (leader == m.index || m.rotation.HasLeaderlessSeal(now)) {
			heartbeat = m.buildHeartbeat(now)
		}
		m.environment.Send(probe.from, &wire.ProducerReport{
			Nonce: probe.Nonce, Origin: probe.Origin, Producer: m.index, Incarnation: m.rotation.Incarnation(),
			Confirmed: isConfirmed, Leader: leader, Heartbeat: heartbeat, Final: m.rotation.Finality.Final(), Overloaded: m.environment.IsVerifierOverloaded(probe.from.Node) || isOverloaded,
			Provisional: m.rotation.GetProvisionalSeal(now), Delegating: probe.from.Node == wire.Producer(m.index) && m.findDelegates(now) != nil,
			ForwardingLossCount: m.forwarding.lossCount, Stored: m.describeStoredBatches(), IsLeaderIndirect: nextHop != leader,
			NextHandover: nextHandover.CountFromEarlier(now - probe.arrivedAt),
		})
		return true
	})
}
