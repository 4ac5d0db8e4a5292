package ranking

import (
	"slices"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/timing"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// relayDetector finds that the gateways reach a leader only through a peer. An outage of the log relays no probe.
type relayDetector struct {
	timeouts *timing.Timeouts
	// reachedAt is the last direct probe of a gateway that had not needed a relay shortly before.
	reachedAt monotime.Time
	// relayedAtByPeer and relayedAtByGateway hold the times of the last relayed probes.
	relayedAtByPeer    [membership.IndexLimit]monotime.Time
	relayedAtByGateway map[wire.NodeID]monotime.Time
	// isRelayed stays set until reachedAt advances.
	isRelayed bool
}

func newRelayDetector(now monotime.Time, timeouts *timing.Timeouts) relayDetector {
	return relayDetector{timeouts: timeouts, reachedAt: now, relayedAtByGateway: map[wire.NodeID]monotime.Time{}}
}

func (d *relayDetector) observeProbe(now monotime.Time, sender wire.Address, probe *wire.Probe) {
	switch {
	case sender.Lane == wire.LanePeer && probe.Origin.Role == wire.RoleGateway:
		d.relayedAtByPeer[sender.Node.Index] = now
		d.relayedAtByGateway[probe.Origin] = now
	case sender.Node.Role == wire.RoleGateway && now-d.relayedAtByGateway[sender.Node] > d.timeouts.TakeoverTimeout:
		d.reachedAt = now
		d.isRelayed = false
	}
}

// update must be called in each step of a leader, after the probes of that step.
func (d *relayDetector) update(now monotime.Time) {
	hasRelay := now-slices.Max(d.relayedAtByPeer[:]) < d.timeouts.PeerAckTimeout
	if hasRelay && now-d.reachedAt > d.timeouts.TakeoverTimeout {
		d.isRelayed = true
	}
}

// isRelay reports whether that peer has just relayed a probe, which shows that a gateway reaches it.
func (d *relayDetector) isRelay(now monotime.Time, peer uint8) bool {
	return now-d.relayedAtByPeer[peer] < d.timeouts.PeerAckTimeout
}
