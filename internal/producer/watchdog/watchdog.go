// Package watchdog keeps promise 1: while a producer runs, a new seal is published at least every 1.5 intervals.
//
// The argument, for an interval of 1 s:
//
//  1. A producer publishes each of its seals in the step that writes it.
//  2. A Proof is a reading of this producer's clock that happened before a publication: it was taken in that
//     step, or it travelled in messages to the sealer before that step. A proof therefore rests on causality
//     alone. Delay, loss, replay and the clocks of other nodes can make it older, but never too recent.
//  3. The deadline is at most 1.45 s after a proof, or after the moment at which this producer began to run.
//     The end of a pause adds pauseGrace, and more only while the peers report seals. No step counts as a pause.
//  4. The producer tests the deadline first in every step, and no step is long. From the deadline on it seals
//     on the head that it has applied, whatever its role, its disk, its peers and the log say.
//
// So within 1.45 s and one step of any publication, this producer has a proof of a later one, or publishes one.
// Pacing, failure detection and the gate make blocks even and solo epochs rare. They may be wrong.
//
// The package has no goroutine, clock, socket or file.
package watchdog

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// The durations are for an interval of 1 s and scale with it.
const (
	// minTimeout is the time from a proof to the deadline. Each producer adds timeoutStagger per rank, so
	// that the seal of one can be proven to the next before that one seals too.
	minTimeout     = 1350 * time.Millisecond
	timeoutStagger = 15 * time.Millisecond
	// A proof that was long in transit makes the next one likely to be. The timeout then allows for a block
	// of maxBlockDuration and the same transit, up to maxTimeout.
	maxBlockDuration = 1050 * time.Millisecond
	maxTimeout       = 1450 * time.Millisecond
	// pauseGrace is the time for a producer that was paused to receive its peers' next statuses.
	pauseGrace = 100 * time.Millisecond
)

// Proof says that a seal of block Height was published after the local time At.
type Proof struct {
	Height uint64
	At     monotime.Time
}

// Watchdog holds one producer's deadline.
type Watchdog struct {
	minTimeout, maxTimeout, maxBlockDuration, pauseGrace time.Duration
	// proof is the newest proof. Its time and the deadline never decrease.
	proof    Proof
	deadline monotime.Time
	// restartedAt is the argument of the last Restart, or the end of the last pause that has counted.
	restartedAt monotime.Time
	// ownHeight is the height of the newest proof if this producer published that seal, or else 0. A peer's seal of
	// the same height is no progress to a client, so its proof is ignored. That only makes the deadline earlier.
	ownHeight uint64
	// storedHeight is the argument of RecordStoredHeight.
	storedHeight uint64
}

// New returns the watchdog of the producer with that rank among the members, which begins to run at now.
func New(now monotime.Time, genesis *chain.Genesis, rank int) *Watchdog {
	w := &Watchdog{
		minTimeout: genesis.Scale(minTimeout + time.Duration(rank)*timeoutStagger),
		maxTimeout: genesis.Scale(maxTimeout), maxBlockDuration: genesis.Scale(maxBlockDuration),
		pauseGrace: genesis.Scale(pauseGrace),
	}
	w.Restart(now)
	return w
}

// Restart records that the producer could not seal until now, so that the promise counts from now.
func (w *Watchdog) Restart(now monotime.Time) {
	w.restartedAt, w.deadline = now, max(w.deadline, now+w.minTimeout)
}

// RecordStoredHeight records the greatest height on the disk at the start. Clients have seen it, so a proof of another seal of it is ignored.
func (w *Watchdog) RecordStoredHeight(height uint64) { w.storedHeight = height }

// RecordPause records a pause that ended at now. It moves only a deadline that a proof has set, because a process that
// is starved of CPU pauses before every step, and must still seal.
func (w *Watchdog) RecordPause(now monotime.Time) {
	if w.deadline <= w.proof.At+w.maxTimeout {
		w.restartedAt = now
		w.deadline = max(w.deadline, now+w.pauseGrace)
	}
}

// Postpone moves the deadline to until, but at most to one timeout after the end of the last pause. A seal that was
// published during a pause yields no recent proof, because the producer sent no reading of its clock meanwhile.
func (w *Watchdog) Postpone(until monotime.Time) {
	w.deadline = max(w.deadline, min(until, w.restartedAt+w.minTimeout))
}

// RecordReportedSeal calls Postpone for a seal that a peer dates at sealedAt, an estimate and no proof.
func (w *Watchdog) RecordReportedSeal(sealedAt monotime.Time) {
	if w.proof.At < w.restartedAt {
		w.Postpone(sealedAt + w.minTimeout)
	}
}

// RecordBacklog calls Postpone for a status that was queued, and has arrived at now. Newer ones follow it.
func (w *Watchdog) RecordBacklog(now monotime.Time) {
	if w.proof.At < w.restartedAt {
		w.Postpone(now + w.pauseGrace)
	}
}

// RecordPublication records that this producer has published a seal of that height in the step that began at now.
// A second seal of one height is no progress to a client, so it counts only if the deadline has forced it.
func (w *Watchdog) RecordPublication(now monotime.Time, height uint64) {
	if height == w.ownHeight && !w.IsExpired(now) {
		return
	}
	w.proof, w.ownHeight = Proof{height, now}, height
	w.deadline = max(w.deadline, now+w.minTimeout)
}

// RecordProof records a proof that arrived at now. It ignores one that is not newer than the last, or lies in the future.
// Each start of a producer draws a random origin for its clock, so a proof for an earlier start has no effect.
func (w *Watchdog) RecordProof(now monotime.Time, proof Proof) {
	if proof.At > w.proof.At && proof.At <= now && proof.Height != w.ownHeight && proof.Height != w.storedHeight {
		timeout := min(max(w.minTimeout, w.maxBlockDuration+now-proof.At), w.maxTimeout)
		w.proof, w.ownHeight, w.deadline = proof, 0, max(w.deadline, proof.At+timeout)
	}
}

// GetProof returns the newest proof, which the producer passes on to its peers. It is zero if there is none.
func (w *Watchdog) GetProof() Proof { return w.proof }

// GetDeadline returns the time from which IsExpired holds, unless a proof arrives.
func (w *Watchdog) GetDeadline() monotime.Time { return w.deadline }

// GetEarliestDeadline returns a time before which no watchdog expires that holds a proof from provenAt or later.
func GetEarliestDeadline(genesis *chain.Genesis, provenAt monotime.Time) monotime.Time {
	return provenAt + genesis.Scale(minTimeout)
}

// IsExpired reports whether the producer must seal now.
func (w *Watchdog) IsExpired(now monotime.Time) bool { return now >= w.deadline }

// IsHeightExpired reports whether a whole timeout has passed since the first seal of height, at sealedAt, without a proof of a greater height.
func (w *Watchdog) IsHeightExpired(now monotime.Time, height uint64, sealedAt monotime.Time) bool {
	return w.proof.Height <= height && now >= max(sealedAt, w.restartedAt)+w.minTimeout
}
