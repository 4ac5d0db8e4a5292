package sealtimer

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/tracker"
	"github.com/zamora-pay/zanzibar/internal/producer/watchdog"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// GetDeadline returns when the watchdog expires.
func (t *Timer) GetDeadline() monotime.Time { return t.watchdog.GetDeadline() }

// HandlePublished records that the owner has published its seal of that height to its clients.
func (t *Timer) HandlePublished(now monotime.Time, height uint64) {
	t.publishedHeight = max(t.publishedHeight, height)
	t.watchdog.RecordPublication(now, height)
}

// RecordProof passes a proof to the watchdog, unless its seal is behind the head and so no progress to a client.
func (t *Timer) RecordProof(now monotime.Time, proof watchdog.Proof) {
	if proof.Height >= t.pacer.GetHeight() {
		t.watchdog.RecordProof(now, proof)
	}
}

// IsExpired reports whether the producer must seal now, whatever its role.
func (t *Timer) IsExpired(now monotime.Time) bool { return t.watchdog.IsExpired(now) }

// RestartDeadline records that the producer could not seal until now.
func (t *Timer) RestartDeadline(now monotime.Time) { t.watchdog.Restart(now) }

// RecordPause records a pause of the process that ended at now.
func (t *Timer) RecordPause(now monotime.Time) { t.watchdog.RecordPause(now) }

// PostponeDeadline is watchdog.Watchdog.Postpone.
func (t *Timer) PostponeDeadline(until monotime.Time) { t.watchdog.Postpone(until) }

// RecordStatus takes every status of p, also one that was queued for too long to be admitted. After a pause, the
// statuses show whether the other producers have sealed meanwhile.
func (t *Timer) RecordStatus(now monotime.Time, p *tracker.Peer, status *wire.PeerStatus) {
	if status.HeadSeal.Block < t.pacer.GetHeight() || !status.IsSealTimed {
		return
	}
	unqueuedAt := min(now, p.Link.TranslateClock(monotime.Time(status.Clock)))
	sealAge := monotime.FromMicroseconds(status.SealAge)
	t.reportedSealAt = max(t.reportedSealAt, unqueuedAt-t.peers.Detector.EstimateTransit(&p.Link)-sealAge)
	if now-unqueuedAt > t.timeouts.PeerAckTimeout && t.timeouts.IsOnSchedule(sealAge) {
		t.backlogAt = now
	}
}

// ApplyStatuses passes the results of RecordStatus to the watchdog. It must follow the RecordPause of the same step.
func (t *Timer) ApplyStatuses() {
	t.watchdog.RecordReportedSeal(t.reportedSealAt)
	t.watchdog.RecordBacklog(t.backlogAt)
}

// GetProof returns the watchdog's newest proof, which is zero if there is none.
func (t *Timer) GetProof() watchdog.Proof { return t.watchdog.GetProof() }

// FindExpiredHeight returns the greatest height on any chain, and true, if the deadline for a greater one has passed.
func (t *Timer) FindExpiredHeight(now monotime.Time) (greatestHeight uint64, isExpired bool) {
	height, age := t.pacer.GetGreatestHeight(now)
	return height, t.pacer.IsNewHeightOverdue(now) && t.watchdog.IsHeightExpired(now, height, now-age)
}
