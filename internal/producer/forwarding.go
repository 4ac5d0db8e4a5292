package producer

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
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
	sentAt [chain.ProducerCount]monotime.Time
	// lossCount is described at wire.ProducerReport. It last rose at countedAt.
	lossCount     uint64
	countedAt     monotime.Time
	isLossPending bool
}

// forwardRequests passes a follower's requests toward the leader. They stay queued while there is none.
func (m *Machine) forwardRequests(now monotime.Time) {
	_, nextHop := m.rotation.GetLeader(now)
	if nextHop == wire.NoProducer {
		m.delegateRequests(now)
		return
	}
	var submit *wire.Submit
	byteCount, sentBytes := 0, 0
	for sentBytes < maxForwardBytesPerStep {
		request := m.sequencer.TakeForForwarding(now)
		if request == nil {
			break
		}
		if request.ForwardCount >= maxForwardCount {
			m.sequencer.RefuseUnavailable(request, "the producers disagree about the leader")
			continue
		}
		if submit != nil && (submit.Origin != request.Origin || submit.ForwardCount != request.ForwardCount+1 || byteCount >= maxForwardBytes) {
			m.environment.Send(getPeerAddress(nextHop), submit)
			submit, byteCount, sentBytes = nil, 0, sentBytes+byteCount
		}
		if submit == nil {
			submit = &wire.Submit{Origin: request.Origin, ForwardCount: request.ForwardCount + 1}
		}
		submission := request.Submission
		submission.MaxWait = monotime.ToMicroseconds(request.GetDeadline() - now)
		submit.Payments, byteCount = append(submit.Payments, submission), byteCount+len(submission.Raw)
	}
	if submit != nil {
		m.environment.Send(getPeerAddress(nextHop), submit)
		m.forwarding.sentAt[nextHop] = now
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
	for index, sentAt := range f.sentAt {
		if now-sentAt < m.genesis.Interval() && !m.rotation.IsPeerConnected(now, uint8(index)) {
			f.sentAt[index], f.isLossPending = 0, true
		}
	}
	if f.isLossPending && now-f.countedAt >= m.genesis.Scale(minLossReportSpacing) {
		f.lossCount, f.countedAt, f.isLossPending = f.lossCount+1, now, false
	}
}
