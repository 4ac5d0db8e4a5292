package rotation

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// reachability records whether the gateways reach this producer. A leader that they reach only through a peer
// can seal but not preconfirm, so it hands over to that peer. An outage of the log relays no probe, and moves no lead.
type reachability struct {
	// reachedAt is the last direct probe of a gateway that had not needed a relay shortly before.
	reachedAt monotime.Time
	// relayedAt holds the time of each gateway's last relayed probe.
	relayedAt map[wire.NodeID]monotime.Time
	// isUnreachable is set from such a handover until reachedAt advances. Meanwhile the peers skip this producer's turns.
	isUnreachable bool
}

// ObserveProbe records a probe from sender, which is a gateway, a peer that relays it, or an embedded gateway.
func (m *Machine) ObserveProbe(now monotime.Time, sender wire.Address, probe *wire.Probe) {
	r := &m.reachability
	switch {
	case sender.Lane == wire.LanePeer && probe.Origin.Role == wire.RoleGateway:
		if p := m.getPeer(uint8(sender.Node.Index)); p != nil {
			p.relayedAt, r.relayedAt[probe.Origin] = now, now
		}
	case sender.Node.Role == wire.RoleGateway && now-r.relayedAt[sender.Node] > m.timing.TakeoverTimeout:
		r.reachedAt, r.isUnreachable = now, false
	}
}

// findReachableSuccessor returns a fit peer that the gateways reach while none of them reaches this leader, or nil.
func (m *Machine) findReachableSuccessor(now monotime.Time) *peer {
	if now-m.reachability.reachedAt <= m.timing.TakeoverTimeout {
		return nil
	}
	return m.findPeer(func(p *peer) bool { return now-p.relayedAt < m.timing.PeerAckTimeout && m.isFitSuccessor(now, p) })
}
