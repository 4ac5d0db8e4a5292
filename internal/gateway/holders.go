package gateway

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// recentForkAge is the age up to which a report of forked batches makes a query ask that producer,
// although the others suffice.
const recentForkAge = 250 * time.Millisecond

// HolderEvidence is what the probes prove about the unresolved batches of one producer. Each time is the send time
// of the newest probe with that result. It applies only to requests that arrived at or before that time.
type HolderEvidence struct {
	// CoveredAt: the current view holds, or has the outcome of, every payment that the producer had stored when it answered.
	CoveredAt monotime.Time
	// MayLackBatches is that field of the answer of CoveredAt.
	MayLackBatches bool
	// ForkedAt: the producer answered with wire.StoredBatches.IsForked.
	ForkedAt monotime.Time
}

// isDenialSince reports whether the producer cannot have stored, before since, a payment that the view lacks.
func (e HolderEvidence) isDenialSince(since monotime.Time) bool {
	return e.CoveredAt >= since && !e.MayLackBatches
}

func (p *Proofs) listDenialsSince(since monotime.Time) membership.Set {
	return p.Members.Members().Filter(func(producer uint8) bool { return p.Holders[producer].isDenialSince(since) })
}

// HasReportsSince reports whether more answers to the probes sent at or after since could spare no query of a producer.
func (p Proofs) HasReportsSince(since monotime.Time) bool {
	reporters := p.Members.Members().Filter(func(producer uint8) bool {
		return max(p.Holders[producer].CoveredAt, p.Holders[producer].ForkedAt) >= since
	})
	return p.Members.HasAll(reporters) || p.Members.IntersectsEveryQuorum(p.listDenialsSince(since))
}

// storageReport is a producer's answer to the probe of sentAt.
type storageReport struct {
	wire.StoredBatches
	sentAt monotime.Time
}

// holderTracker derives the HolderEvidence of one producer from its probes and their answers.
type holderTracker struct {
	// covered is the newest report that the view has covered, and waiting holds the later ones, oldest first.
	covered storageReport
	waiting []storageReport
	// probedAt is the send time of the newest probe, and answeredAt that of the newest one with an answer.
	probedAt, answeredAt monotime.Time
	forkedAt             monotime.Time
}

func (h *holderTracker) observeReport(report storageReport) {
	if report.sentAt < h.answeredAt {
		return
	}
	if h.answeredAt = report.sentAt; report.IsForked {
		h.forkedAt = report.sentAt
	} else {
		h.waiting = append(h.waiting[max(0, len(h.waiting)+1-maxWaitingProofCount):], report)
	}
}

// RequestReports asks for a probe of every producer, sent at or after since.
func (m *Machine) RequestReports(since monotime.Time) {
	m.upstream.reportsRequestedAt = max(m.upstream.reportsRequestedAt, since)
}

// isCovered needs Tip itself in the view. A final block of its height may have abandoned it.
func (u *upstream) isCovered(report *storageReport) bool {
	return u.replica.View().Final.Block >= report.ResolvedHeight && (report.Tip.IsZero() || u.replica.Contains(report.Tip))
}

func (u *upstream) applyReports() {
	for producer := range u.genesis.Members().All() {
		h := &u.producers[producer].holder
		for index := range slices.Backward(h.waiting) {
			if u.isCovered(&h.waiting[index]) {
				h.covered = h.waiting[index]
				h.waiting = slices.Delete(h.waiting, 0, index+1)
				break
			}
		}
	}
}

func (u *upstream) getHolderEvidence() (evidence [membership.IndexLimit]HolderEvidence) {
	for producer := range u.genesis.Members().All() {
		h := &u.producers[producer].holder
		evidence[producer].ForkedAt = h.forkedAt
		// The view may have been reverted since applyReports.
		if u.isCovered(&h.covered) {
			evidence[producer].CoveredAt, evidence[producer].MayLackBatches = h.covered.sentAt, h.covered.MayLackBatches
		}
	}
	return evidence
}

// getPeersCoveredTime returns wire.Probe.PeersCoveredAt of an embedded gateway. An accepted payment that this producer
// has lost is stored by a peer, and by one of any N - Q + 1 peers that have lost nothing.
func (u *upstream) getPeersCoveredTime() monotime.Time {
	members, evidence := u.genesis.Members(), u.getHolderEvidence()
	allCoveredAt := monotime.Time(math.MaxInt64)
	var intactCoveredAt [membership.IndexLimit]monotime.Time
	for peer := range members.Peers(uint8(u.id.Index)) {
		allCoveredAt = min(allCoveredAt, evidence[peer].CoveredAt)
		if !evidence[peer].MayLackBatches {
			intactCoveredAt[peer] = evidence[peer].CoveredAt
		}
	}
	getTime := func(member uint8) monotime.Time { return intactCoveredAt[member] }
	return max(allCoveredAt, membership.GetBlockingValue(members, getTime, cmp.Compare))
}
