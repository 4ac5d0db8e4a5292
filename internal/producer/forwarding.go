package producer

import (
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/flow"
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// maxForwardCount ends a forwarding loop between producers that disagree about the leader.
	maxForwardCount = 6
	// maxForwardBytes bounds one forwarded message, and maxForwardBytesPerStep all of one step.
	maxForwardBytes        = 256 << 10
	maxForwardBytesPerStep = 1 << 20
	// minLossReportSpacing bounds the resends that a flapping link causes. It scales with the interval.
	minLossReportSpacing = 250 * time.Millisecond
)

// forwarding records where a follower has passed requests. It keeps no copy of them: their gateways do.
type forwarding struct {
	// sentAt holds the time of the last Submit to each peer, or 0.
	sentAt [membership.IndexLimit]monotime.Time
	// lossCount is described at wire.ProducerReport. It last rose at countedAt.
	lossCount     uint64
	countedAt     monotime.Time
	isLossPending bool
	// windows bound the requests that each peer has not echoed, by their send time. The votes follow them on that link,
	// and after a change of leader they are a whole backlog.
	windows [membership.IndexLimit]flow.Window
}

type pendingSubmit struct {
	submit    *wire.Submit
	byteCount int
}

// forwardRequests passes a follower's requests toward the leader. They stay queued while there is none.
func (m *Machine) forwardRequests(now monotime.Time) {
	_, nextHop := m.rotation.GetLeader(now)
	if nextHop == wire.NoProducer {
		m.delegateRequests(now)
		return
	}
	if m.rotation.IsAboutToLead(now) {
		return
	}
	// Consecutive nonces of a sender may all have different origins, so each origin has a Submit of its own.
	var pending []pendingSubmit
	window := &m.forwarding.windows[nextHop]
	m.observeSendQueue(now, window, nextHop)
	// The rate of the chain opens the window of a link that has not carried requests lately.
	room := window.GetRoom(now) + m.replication.window.GetSize(now) - flow.MinTransferBytes
	for sentBytes := 0; sentBytes < min(room, maxForwardBytesPerStep); {
		request := m.sequencer.TakeForForwarding(now)
		if request == nil {
			break
		}
		if request.ForwardCount >= maxForwardCount {
			m.sequencer.RefuseUnavailable(request, "the producers disagree about the leader")
			continue
		}
		index := slices.IndexFunc(pending, func(p pendingSubmit) bool {
			return p.submit.Origin == request.Origin && p.submit.Incarnation == request.Incarnation &&
				p.submit.ForwardCount == request.ForwardCount+1 && p.byteCount < maxForwardBytes
		})
		if index < 0 {
			index = len(pending)
			pending = append(pending, pendingSubmit{submit: &wire.Submit{
				Origin: request.Origin, Incarnation: request.Incarnation, ForwardCount: request.ForwardCount + 1,
			}})
		}
		p, submission := &pending[index], request.Submission
		submission.MaxWait = monotime.ToMicroseconds(request.GetDeadline() - now)
		p.submit.Payments, p.byteCount, sentBytes = append(p.submit.Payments, submission), p.byteCount+len(submission.Raw), sentBytes+len(submission.Raw)
	}
	for _, p := range pending {
		m.environment.Send(getPeerAddress(nextHop), p.submit)
		m.forwarding.sentAt[nextHop] = now
		window.RecordSent(now, uint64(now), p.byteCount)
	}
}

// HandleLinkUp takes a new link to remote. The previous one may have lost the requests that were passed on it.
func (m *Machine) HandleLinkUp(now monotime.Time, remote wire.Address) {
	if f := &m.forwarding; remote.Lane == wire.LanePeer && now-f.sentAt[remote.Node.Index] < m.genesis.Interval() {
		f.sentAt[remote.Node.Index], f.isLossPending = 0, true
	}
}

// detectForwardingLoss counts the loss of a peer soon after requests were passed to it.
func (m *Machine) detectForwardingLoss(now monotime.Time) {
	f := &m.forwarding
	for index := range m.genesis.Members().Peers(m.index) {
		if now-f.sentAt[index] < m.genesis.Interval() && !m.rotation.Links.IsPeerConnected(now, index) {
			f.sentAt[index], f.isLossPending = 0, true
		}
	}
	if f.isLossPending && now-f.countedAt >= m.genesis.Scale(minLossReportSpacing) {
		f.lossCount, f.countedAt, f.isLossPending = f.lossCount+1, now, false
	}
}
