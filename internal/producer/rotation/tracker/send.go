package tracker

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// SendStatus sets the fields of status that describe the link to p. It then sends a copy, if p may be waiting for
// one of its changes or StatusPeriod has passed.
func (t *Tracker) SendStatus(now monotime.Time, p *Peer, status *wire.PeerStatus, sender wire.Sender) {
	status.Clock = uint64(now)
	status.Token = p.token
	status.SeenPromise = p.seenPromise
	status.SeenAck = p.seenAck
	status.HearsReceiver = t.IsReachable(now, p)
	status.EchoToken = 0
	status.EchoClock = 0
	status.EchoDelay = 0
	status.EchoBarrierRound = 0
	if p.Status != nil {
		status.EchoToken = p.Status.Token
		status.EchoClock = p.Status.Clock
		status.EchoDelay = monotime.ToMicroseconds(now - p.Link.GetLastArrival())
		status.EchoBarrierRound = p.Status.BarrierRound
	}
	if p.lastSent != nil {
		isPeriodOver := now-monotime.Time(p.lastSent.Clock) >= t.timeouts.StatusPeriod
		if !isPeriodOver && !t.isUrgentChange(p, status) {
			return
		}
		status.Clock = max(status.Clock, p.lastSent.Clock+1)
	}
	p.lastSent = new(*status)
	sender.Send(wire.Address{Node: wire.Producer(p.Index), Lane: wire.LanePeer}, p.lastSent)
}

func (t *Tracker) isUrgentChange(p *Peer, status *wire.PeerStatus) bool {
	last := p.lastSent
	isAckForPeer := status.Ack != last.Ack && t.members.GetEpochOwner(status.Ack.Epoch) == p.Index
	return isAckForPeer || hasElectionChange(last, status) ||
		hasProgressChange(last, status) || hasLinkChange(last, status)
}

func hasElectionChange(last, next *wire.PeerStatus) bool {
	return next.Promise != last.Promise || next.Promised != last.Promised ||
		next.Proposal != last.Proposal || next.Handover != last.Handover ||
		next.Leader != last.Leader || next.LeadingEpoch != last.LeadingEpoch || next.LeadingSolo != last.LeadingSolo ||
		next.Voter != last.Voter || next.LacksQuorum != last.LacksQuorum || GetRank(next) != GetRank(last)
}

func hasProgressChange(last, next *wire.PeerStatus) bool {
	hasNewSeal := next.HeadSeal != last.HeadSeal && next.IsSealTimed
	return hasNewSeal || next.Final != last.Final || next.ProvenHeight != last.ProvenHeight ||
		next.BarrierRound != last.BarrierRound || next.EchoBarrierRound != last.EchoBarrierRound
}

func hasLinkChange(last, next *wire.PeerStatus) bool {
	return next.Token != last.Token || next.EchoToken != last.EchoToken ||
		next.HearsReceiver != last.HearsReceiver || next.Subscribe != last.Subscribe ||
		next.DiskVersions != last.DiskVersions || next.StoredDiskVersion != last.StoredDiskVersion
}
