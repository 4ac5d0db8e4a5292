package leadership

import (
	"cmp"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
)

// Barrier lets a leader prove, without any clock, that no later epoch existed when a request arrived.
//
//  1. The request takes a round number above every round that a status has carried.
//  2. The next statuses carry that round, and a peer echoes it at once, together with its promise.
//  3. Echoes of voters that have promised no later epoch, and form a quorum with the leader, confirm the round and all
//     earlier ones.
//
// A later epoch needs the promises of a quorum, so of one of those producers, and each still had the leader's epoch
// after the request arrived. A lease would save the round trip, but it is wrong after a pause that the monotonic clock
// does not see, such as that of a suspended virtual machine.
//
// A round waits for the one before it, or for one status period, so busy readers cost about one status per round trip.
type Barrier struct {
	members membership.Configuration
	leader  uint8
	// confirmedRound <= sentRound <= requestedRound <= sentRound+1.
	confirmedRound, sentRound, requestedRound uint64
	// sentAt is when sentRound last rose. It only paces the rounds.
	sentAt monotime.Time
	// rounds holds sentRound for the leader, and the greatest echo of each peer.
	rounds [membership.IndexLimit]uint64
}

// NewBarrier returns the barrier of the producer with index leader.
func NewBarrier(members membership.Configuration, leader uint8) Barrier {
	return Barrier{members: members, leader: leader}
}

// Request returns the round that a request needs which has just arrived.
func (b *Barrier) Request() (round uint64) {
	b.requestedRound = b.sentRound + 1
	return b.requestedRound
}

// Advance returns the round for the next statuses. If a status or its echo is lost, the periodic statuses repeat it.
func (b *Barrier) Advance(now monotime.Time, maxWait time.Duration) (round uint64) {
	mayStartRound := b.confirmedRound == b.sentRound || now-b.sentAt >= maxWait
	if b.requestedRound > b.sentRound && mayStartRound {
		b.sentRound = b.requestedRound
		b.rounds[b.leader] = b.sentRound
		b.sentAt = now
	}
	return b.sentRound
}

// RecordEcho records the round that a voter has echoed while it had promised no epoch after the leader's.
func (b *Barrier) RecordEcho(peer uint8, round uint64) {
	if round <= b.rounds[peer] || round > b.sentRound {
		return
	}
	b.rounds[peer] = round
	getRound := func(member uint8) uint64 { return b.rounds[member] }
	echoedRound := membership.GetCommittedPosition(b.members, b.leader, getRound, cmp.Compare)
	b.confirmedRound = max(b.confirmedRound, echoedRound)
}

// Forget drops the echo of a peer that has a newer disk.
func (b *Barrier) Forget(peer uint8) { b.rounds[peer] = 0 }

// IsConfirmed reports whether a quorum has confirmed round.
func (b *Barrier) IsConfirmed(round uint64) bool { return round <= b.confirmedRound }
