package rotation

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

// barrier lets a leader prove, without any clock, that no later epoch existed when a request arrived.
//
//  1. The request takes a round number above every round that a status has carried.
//  2. The next statuses carry that round, and a peer echoes it at once, together with its promise.
//  3. An echo from a voter that has promised no later epoch confirms the round and all earlier ones.
//
// A later epoch needs the promises of two producers, so of the leader or of that voter, and both still had the
// leader's epoch after the request arrived. A lease would save the round trip, but it is wrong after a pause
// that the monotonic clock does not see, such as that of a suspended virtual machine.
//
// A round waits for the one before it, or for StatusPeriod, so busy readers cost about one status per round trip.
type barrier struct {
	// confirmedRound <= sentRound <= requestedRound <= sentRound+1.
	confirmedRound, sentRound, requestedRound uint64
	// sentAt is when sentRound last rose. It only paces the rounds.
	sentAt monotime.Time
}

func (b *barrier) request() (round uint64) {
	b.requestedRound = b.sentRound + 1
	return b.requestedRound
}

// advance returns the round for the next statuses. If a status or its echo is lost, the periodic statuses repeat it.
func (b *barrier) advance(now monotime.Time, maxWait time.Duration) (round uint64) {
	if b.requestedRound > b.sentRound && (b.confirmedRound == b.sentRound || now-b.sentAt >= maxWait) {
		b.sentRound, b.sentAt = b.requestedRound, now
	}
	return b.sentRound
}

func (b *barrier) confirm(round uint64) { b.confirmedRound = max(b.confirmedRound, round) }

// RequestBarrier returns the round that IsConfirmed needs for a request that has just arrived.
func (m *Machine) RequestBarrier() (round uint64) { return m.barrier.request() }

// IsConfirmed reports whether this live leader knows that no later epoch existed when RequestBarrier returned round.
func (m *Machine) IsConfirmed(now monotime.Time, round uint64) bool {
	return m.IsLive(now) && round <= m.barrier.confirmedRound
}
