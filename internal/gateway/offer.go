package gateway

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// The durations scale with the interval.
const (
	// certificateOfferDuration is how long after the loss of the leader the probes carry its last certificates.
	certificateOfferDuration = 5 * time.Second
	// offerRepeatPeriod is the time between offers with the same positions, and the wait for the answer to one.
	offerRepeatPeriod = 200 * time.Millisecond
)

// offer describes a probe that passes the newest signed heartbeats on to a producer, which may have lost its leader.
//
// It is ten times the size of a plain probe, and every gateway makes offers while the leader's answers are late. So a
// link has one offer in transit, and repeats its contents rarely.
type offer struct {
	sentAt                           monotime.Time
	isAnswered                       bool
	committed, sealed, appliedCommit chain.Position
}

// offerHeartbeats adds the signed heartbeats and certificates to probe, if the next offer on link is due.
func (u *upstream) offerHeartbeats(now monotime.Time, link *producerLink, probe *wire.Probe) {
	next := offer{sentAt: now}
	if u.signedHeartbeat != nil {
		next.committed, next.sealed = u.signedHeartbeat.Committed, u.signedHeartbeat.Sealed
	}
	if u.appliedHeartbeat != nil {
		next.appliedCommit = u.appliedHeartbeat.Committed
	}
	last := &link.offer
	isChanged := next.committed != last.committed || next.sealed != last.sealed || next.appliedCommit != last.appliedCommit
	if now-last.sentAt < u.genesis.Scale(offerRepeatPeriod) && (!isChanged || !last.isAnswered) {
		return
	}
	link.offer = next
	probe.Heartbeat = u.signedHeartbeat
	if u.appliedHeartbeat != u.signedHeartbeat {
		probe.EarlierHeartbeat = u.appliedHeartbeat
	}
	if now-u.liveAt < u.genesis.Scale(certificateOfferDuration) {
		probe.Certificates = u.listCertificates()
	}
}

func (u *upstream) listCertificates() (certificates []*chain.Certificate) {
	for _, certificate := range u.certificates {
		if certificate != nil {
			certificates = append(certificates, certificate)
		}
	}
	return certificates
}
