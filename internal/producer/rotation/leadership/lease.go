package leadership

import (
	"cmp"
	"math"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
)

// Lease tells a leader when a quorum last followed it. It decides who seals and which results are marked as stale, and
// never what is committed or current.
type Lease struct {
	members membership.Configuration
	leader  uint8
	// ackedAt advances with each status of a voter that follows the leader. That includes statuses which were queued
	// during a pause, and those of a peer that has stopped receiving. heardAt advances only when a voter reports a
	// newly received status of the leader, and leaves out the time for which the report was queued.
	ackedAt, heardAt quorumTime
	// provenAt is the leader's own clock reading that a voter has echoed. No delay of a message can advance it.
	provenAt quorumTime
}

// quorumTime is a time for each peer, and the newest one that enough of them for a quorum have reached.
type quorumTime struct {
	byMember [membership.IndexLimit]monotime.Time
	quorum   monotime.Time
}

// NewLease returns the lease of the producer with index leader.
func NewLease(members membership.Configuration, leader uint8) Lease {
	return Lease{members: members, leader: leader}
}

// Start records that the leader opens an epoch at now, on the promises of a quorum.
func (l *Lease) Start(now monotime.Time) {
	l.ackedAt = quorumTime{quorum: now}
	l.ackedAt.byMember[l.leader] = math.MaxInt64
	l.heardAt = l.ackedAt
	l.provenAt = quorumTime{byMember: l.ackedAt.byMember}
}

// RecordAck records a status of a voter that follows the leader. The voter last heard the leader at heardAt.
func (l *Lease) RecordAck(now monotime.Time, peer uint8, heardAt monotime.Time) {
	l.advance(&l.ackedAt, peer, now)
	l.advance(&l.heardAt, peer, heardAt)
}

// RecordEcho records that a voter still followed the leader after it had received the status sent at sentAt.
func (l *Lease) RecordEcho(peer uint8, sentAt monotime.Time) { l.advance(&l.provenAt, peer, sentAt) }

// GetProvenTime returns a time at which no later epoch had a quorum, or 0.
func (l *Lease) GetProvenTime() monotime.Time { return l.provenAt.quorum }

func (l *Lease) advance(times *quorumTime, peer uint8, at monotime.Time) {
	times.byMember[peer] = max(times.byMember[peer], at)
	getTime := func(member uint8) monotime.Time { return times.byMember[member] }
	times.quorum = max(times.quorum, membership.GetQuorumValue(l.members, getTime, cmp.Compare))
}

// GetAckTime returns when a quorum last showed that it follows the leader.
func (l *Lease) GetAckTime() monotime.Time { return l.ackedAt.quorum }

// GetHeardTime returns when a quorum last received a status of the leader.
func (l *Lease) GetHeardTime() monotime.Time { return l.heardAt.quorum }
