package producer

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// heartbeatPeriod is the greatest time between two broadcasts of a leader. It scales with the interval.
	heartbeatPeriod = 25 * time.Millisecond
	// The heartbeats that reach every node are batchesPerBroadcast batches apart, within the two bounds, but never
	// closer than the batches. The gateways that wait for a position get theirs at once.
	batchesPerBroadcast = 3
	minBroadcastSpacing = 4 * time.Millisecond
	maxBroadcastSpacing = 12 * time.Millisecond
)

// publisher decides who gets a heartbeat, and when.
type publisher struct {
	counter uint64
	// last holds the positions of the previous step in which the producer had something to report.
	last wire.Heartbeat
	// preconfirmedSequence is the end of the newest certificate that has been published.
	preconfirmedSequence uint64
	ledAt                monotime.Time
	broadcastAt          monotime.Time
	isBroadcastPending   bool
}

// buildHeartbeat returns an unsigned heartbeat.
func (m *Machine) buildHeartbeat(now monotime.Time) *wire.Heartbeat {
	m.publisher.counter++
	heartbeat := &wire.Heartbeat{
		Counter: m.publisher.counter, Preconfirming: m.log.IsPreconfirming(now), Certificates: m.listPublishedCertificates(),
	}
	m.rotation.FillHeartbeat(now, heartbeat)
	return heartbeat
}

// getBroadcastTime returns when a pending broadcast is due. It is a little early in a step that cuts a batch, and
// otherwise a little late, so that under load it shares each write with an entry.
func (m *Machine) getBroadcastTime(now monotime.Time) monotime.Time {
	batchSpacing := m.getBatchSpacing(now)
	spacing := max(minBroadcastSpacing, min(batchesPerBroadcast*batchSpacing, maxBroadcastSpacing), batchSpacing)
	dueAt := m.publisher.broadcastAt + spacing
	if m.cutAt == now {
		return dueAt - batchSpacing/2
	}
	return dueAt + batchSpacing
}

func (m *Machine) publishHeartbeat(now monotime.Time) {
	p := &m.publisher
	isLeading, isCertified := m.rotation.Role() != rotation.RoleFollower, m.certificates.hasNewDurable
	m.certificates.hasNewDurable = false
	if isLeading {
		p.ledAt = now
	} else if now-p.ledAt > m.genesis.Interval() {
		// For one interval after a handover, the old leader still reports on its last entries.
		p.isBroadcastPending, m.certificates.isBroadcastOwed = false, false
		m.finalityCertifier.broadcastHeight = m.rotation.Finality.Final().Block
		return
	}
	var current wire.Heartbeat
	m.rotation.FillHeartbeat(now, &current)
	previous := p.last
	p.last = current
	isReportable := isLeading || current.Committed.Epoch == current.Epoch
	isCommitted := isReportable && current.Committed != previous.Committed
	hasNewBlock := isReportable && (current.Final != previous.Final || current.Sealed != previous.Sealed || current.UnstoredCount != previous.UnstoredCount)
	// In a burst of seals the periodic broadcast suffices. Every node checks the signature of each.
	isUrgent := hasNewBlock && !m.rotation.CanPipelineSeal(now) || current.Live != previous.Live || current.Solo != previous.Solo || !isLeading && isCertified ||
		m.isCertificateOverdue()

	p.isBroadcastPending = p.isBroadcastPending || isCertified || isCommitted && !m.log.IsPreconfirming(now)
	isBroadcast := isUrgent || p.isBroadcastPending && now >= m.getBroadcastTime(now) ||
		isLeading && now-p.broadcastAt >= m.genesis.Scale(heartbeatPeriod)
	if !isBroadcast && !isCommitted && !isCertified {
		return
	}

	var heartbeat *wire.Heartbeat
	getHeartbeat := func() *wire.Heartbeat {
		if heartbeat == nil {
			heartbeat = m.buildHeartbeat(now)
			if isBroadcast || isCertified {
				heartbeat.Proof = m.rotation.ExportProof(now, m.log.ListBrokerClocks)
				heartbeat.FinalityCertificates = m.listAnnouncedFinality(heartbeat.Final.Block)
				heartbeat.BrokerClocks = m.log.ListNewestBrokerClocks()
				heartbeat.KeyDigest = m.getFinalSchedule().ComputeKeyDigest(m.chain.Final().Block)
				// On a direct link, TLS proves the author. A broadcast passes through gateways, and so may the report of a
				// certificate, without which a producer that no quorum leader confirms would void the newest preconfirmations.
				heartbeat.TLSSignature = m.environment.SignWithTLSKey(heartbeat.GetTLSStatement())
				heartbeat.Signature = m.signer.Sign(chain.DomainHeartbeat, heartbeat.Tip.Block, heartbeat.Statement())
			}
		}
		return heartbeat
	}
	for _, c := range m.clients.list {
		isAwaited := isCommitted && c.acceptanceSequence > previous.Committed.Sequence ||
			isCertified && c.confirmationSequence > p.preconfirmedSequence
		if (isAwaited || isUrgent || isBroadcast && c.isSubscribed) && c.isReachable(now, m.genesis) {
			m.environment.Send(c.address, getHeartbeat())
		}
	}
	if isCertified {
		for _, certificate := range m.certificates.durable {
			p.preconfirmedSequence = max(p.preconfirmedSequence, certificate.Prefix.Position.Sequence)
		}
	}
	if isBroadcast {
		p.broadcastAt, p.isBroadcastPending = now, false
		m.log.SendHeartbeat(now, getHeartbeat())
		m.sendToPeers(getHeartbeat())
		m.finalityCertifier.broadcastHeight = current.Final.Block
		m.certificates.isBroadcastOwed = false
	}
}
