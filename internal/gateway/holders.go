package gateway

import (
	"slices"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// maxUnansweredProbeCount is the number of periodic probes without an answer after which a producer is out of reach.
// Unlike a timeout, it does not elapse while this node is paused. For a request, only the probes sent after it count,
// because the producer may have returned since the earlier ones.
const maxUnansweredProbeCount = 6

// HolderEvidence is what the probes prove about the unresolved batches of one producer. Each field is the send time
// of the newest probe with that result. It applies only to requests that arrived at or before that time.
type HolderEvidence struct {
	// CoveredAt: the current view holds, or has the outcome of, every payment that the producer had stored when it answered.
	CoveredAt monotime.Time
	// ForkedAt: the producer answered with wire.StoredBatches.IsForked.
	ForkedAt monotime.Time
	// UnreachableAt: it was the first of maxUnansweredProbeCount probes without an answer, and none has been answered since.
	UnreachableAt monotime.Time
}

// HasReportsSince reports whether a probe of each producer, sent at or after since, has a result.
func (p Proofs) HasReportsSince(since monotime.Time) bool {
	return !slices.ContainsFunc(p.Holders[:], func(e HolderEvidence) bool { return max(e.CoveredAt, e.ForkedAt, e.UnreachableAt) < since })
}

// IsUnreachableSince reports whether a probe that was sent at or after since has shown producer to be out of reach.
func (p Proofs) IsUnreachableSince(producer wire.NodeID, since monotime.Time) bool {
	return p.Holders[producer.Index].UnreachableAt >= since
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
	probedAt, answeredAt    monotime.Time
	forkedAt, unreachableAt monotime.Time
	// unansweredProbeCount last rose at countedAt.
	unansweredProbeCount int
	countedAt            monotime.Time
	// periodicProbeTimes holds the send times of the newest periodic probes, indexed by unansweredProbeCount modulo its length.
	periodicProbeTimes [maxUnansweredProbeCount]monotime.Time
}

func (h *holderTracker) isOutOfReach() bool { return h.unansweredProbeCount > maxUnansweredProbeCount }

func (h *holderTracker) observePeriodicProbe(now monotime.Time) {
	h.unansweredProbeCount, h.countedAt = h.unansweredProbeCount+1, now
	oldest := &h.periodicProbeTimes[h.unansweredProbeCount%maxUnansweredProbeCount]
	if h.isOutOfReach() {
		h.unreachableAt = *oldest
	}
	*oldest = now
}

func (h *holderTracker) observeReport(report storageReport) {
	// A producer that answers was only slow, so the queries in progress must still ask it.
	if h.unansweredProbeCount, h.unreachableAt = 0, 0; report.sentAt < h.answeredAt {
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
		if u.id != wire.Producer(uint8(producer)) {
			evidence[producer].UnreachableAt = h.unreachableAt
		}
		// The view may have been reverted since applyReports.
		if u.isCovered(&h.covered) {
			evidence[producer].CoveredAt = h.covered.sentAt
		}
	}
	return evidence
}
