package sealtimer

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/watchdog"
)

// GetDeadline returns when the watchdog expires.
func (t *Timer) GetDeadline() monotime.Time { return t.watchdog.GetDeadline() }

// HandlePublished records that the owner has published its seal of that height to its clients.
func (t *Timer) HandlePublished(now monotime.Time, height uint64) {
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

// GetProof returns the watchdog's newest proof, which is zero if there is none.
func (t *Timer) GetProof() watchdog.Proof { return t.watchdog.GetProof() }

// FindExpiredHeight returns the greatest height on any chain, and true, if the deadline for a greater one has passed.
func (t *Timer) FindExpiredHeight(now monotime.Time) (greatestHeight uint64, isExpired bool) {
	height, age := t.pacer.GetGreatestHeight(now)
	return height, t.pacer.IsNewHeightOverdue(now) && t.watchdog.IsHeightExpired(now, height, now-age)
}
