package tracker

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/detector"
	"github.com/zamora-pay/zanzibar/internal/producer/watchdog"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// Peer is what a producer knows about one other producer. Only its Tracker modifies it.
type Peer struct {
	Index uint8
	// Status is the newest admitted status, or nil.
	Status *wire.PeerStatus
	Link   detector.Link

	token uint64
	// clocks maps the peer's clock to the local one.
	clocks watchdog.ClockMap
	// provenClock is a reading of the peer's clock before the local time provenAt.
	provenAt, provenClock monotime.Time
	// echoClock is the newest EchoClock, also of a status that was not admitted.
	echoClock uint64
	// echoSentAt is the peer's clock in the first status with echoClock.
	echoSentAt monotime.Time
	// recoveredEpoch is an epoch to which a recovery may have raised the peer's promise without a vote.
	recoveredEpoch uint64
	// seenPromise and seenAck outlive the peer's incarnation, to detect a rollback of its disk.
	seenPromise uint64
	seenAck     chain.Position
	// lastSent is the newest status to the peer, or nil.
	lastSent *wire.PeerStatus
}

// HasAnswered reports whether the peer's status echoes the current token.
func (p *Peer) HasAnswered() bool { return p.Status != nil && p.Status.EchoToken == p.token }

// IsVoter reports whether the peer has answered as a voter.
func (p *Peer) IsVoter() bool { return p.HasAnswered() && p.Status.Voter }

// HasDurableVote reports whether the peer is a voter that has voted in this incarnation. Status.Voter alone does not
// show that the result of its recovery is on its disk, and so in Status.Accepted.
func (p *Peer) HasDurableVote() bool {
	return p.IsVoter() && (p.Status.Promise != 0 || !p.Status.Ack.IsZero())
}

// HasValidVotes reports whether the votes in the peer's status count toward a quorum. They do not if they come from a
// disk that has been replaced since. knownDiskVersion is the greatest version of the peer that anybody has shown.
func (p *Peer) HasValidVotes(knownDiskVersion uint64) bool {
	return p.IsVoter() && p.Status.DiskVersions[p.Index] >= knownDiskVersion
}

// CanGrant reports whether the peer has promised epoch, or has not adopted it in a recovery, which is no promise.
func (p *Peer) CanGrant(epoch uint64) bool {
	return p.recoveredEpoch != epoch || p.Status.Promise == epoch
}

// GetDiskLatency returns the write latency in the peer's status.
func (p *Peer) GetDiskLatency() time.Duration { return monotime.FromMicroseconds(p.Status.DiskLatency) }

// GetStatusTime returns when the peer's status would have arrived without queueing.
func (p *Peer) GetStatusTime() monotime.Time {
	return p.Link.GetUnqueuedArrival(monotime.Time(p.Status.Clock))
}

// GetEchoTime returns the same for the first status that echoed the newest one which the peer has received.
func (p *Peer) GetEchoTime() monotime.Time { return p.Link.GetUnqueuedArrival(p.echoSentAt) }

// TranslateProof returns the time of proof on the peer's clock, or 0. It keeps the result, which outlasts the samples.
func (p *Peer) TranslateProof(proof watchdog.Proof) uint64 {
	if p.provenAt != proof.At {
		p.provenAt = proof.At
		p.provenClock = p.clocks.FindEarlierReading(proof.At)
	}
	return uint64(p.provenClock)
}
