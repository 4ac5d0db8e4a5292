package gateway

import (
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// holderQuorum is the number of producers that store an accepted payment. Any that many producers therefore include one of them.
	holderQuorum = 2
	// recentForkAge is the age up to which a report of forked batches makes a query ask that producer, although the others suffice.
	recentForkAge = 250 * time.Millisecond
)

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

func (p Proofs) countDenialsSince(since monotime.Time) (denialCount int) {
	for _, evidence := range p.Holders {
		if evidence.isDenialSince(since) {
			denialCount++
		}
	}
	return denialCount
}

// HasReportsSince reports whether more answers to the probes sent at or after since could spare no query of a producer.
func (p Proofs) HasReportsSince(since monotime.Time) bool {
	return p.countDenialsSince(since) >= holderQuorum ||
		!slices.ContainsFunc(p.Holders[:], func(e HolderEvidence) bool { return max(e.CoveredAt, e.ForkedAt) < since })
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
	for producer := range u.producers {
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

func (u *upstream) getHolderEvidence() (evidence [chain.ProducerCount]HolderEvidence) {
	for producer := range evidence {
		h := &u.producers[producer].holder
		evidence[producer].ForkedAt = h.forkedAt
		// The view may have been reverted since applyReports.
		if u.isCovered(&h.covered) {
			evidence[producer].CoveredAt, evidence[producer].MayLackBatches = h.covered.sentAt, h.covered.MayLackBatches
		}
	}
	return evidence
}

// getPeersCoveredTime returns wire.Probe.PeersCoveredAt of an embedded gateway.
func (u *upstream) getPeersCoveredTime() monotime.Time {
	evidence, index := u.getHolderEvidence(), u.id.Index
	return min(evidence[(index+1)%chain.ProducerCount].CoveredAt, evidence[(index+2)%chain.ProducerCount].CoveredAt)
}
