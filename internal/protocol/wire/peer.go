package wire

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
)

const (
	// MaxFinalityVoteCount bounds the newest of PeerStatus.FinalityVotes, which every status repeats.
	MaxFinalityVoteCount = 256
	// MaxOlderFinalityVoteCount bounds the votes before those, which one status in a block interval adds.
	MaxOlderFinalityVoteCount = 7168
)

// FinalityVote is the sender's finality signature of a block that may not be final yet.
type FinalityVote struct {
	Block     chain.BlockSummary `proto:"1"`
	Signature chain.Signature    `proto:"2"`
}

// Fitness is a producer's verdict on its own latency as a leader. One with a lower value is preferred.
type Fitness uint8

// The verdicts.
const (
	FitnessFit Fitness = iota
	// FitnessProbation is that of a producer that has recently been slow.
	FitnessProbation
	FitnessSlow
)

func (f Fitness) String() string { return [...]string{"fit", "probation", "slow"}[min(f, FitnessSlow)] }

// PlannedHandover announces the handover that a leader expects after its next seal. It affects only the routes of
// payments. The zero value means "none".
type PlannedHandover struct {
	Successor uint8 `proto:"1"`
	// TimeLeft is the time for which the leader still sequences new payments. It is at least 1.
	TimeLeft Microseconds `proto:"2"`
}

// CountFromEarlier returns the plan with a TimeLeft that counts from elapsed earlier.
func (p PlannedHandover) CountFromEarlier(elapsed time.Duration) PlannedHandover {
	if p.TimeLeft != 0 {
		p.TimeLeft += monotime.ToMicroseconds(elapsed)
	}
	return p
}

// PeerStatus is the whole state that one producer shows to another. It is the promise request, the
// promise, the ack, the recovery request and the recovery answer: each is a field that stays set for
// as long as it holds, so a lost status needs no retransmission logic.
type PeerStatus struct {
	// Incarnation is drawn at random at each start.
	Incarnation uint64 `proto:"1"`
	// Clock is the sender's monotonic time in nanoseconds. It rises with every status.
	Clock uint64 `proto:"2"`
	// Token is the sender's token for the receiver. It changes with either side's incarnation.
	Token uint64 `proto:"3"`
	// EchoToken and EchoClock repeat the newest status from the receiver. A status counts as a
	// promise, an ack or a recovery answer only if EchoToken is the receiver's current token.
	EchoToken uint64 `proto:"4"`
	EchoClock uint64 `proto:"5"`
	// BarrierRound rises when a leader needs an echo for a read barrier. EchoBarrierRound repeats the receiver's.
	BarrierRound     uint64 `proto:"6"`
	EchoBarrierRound uint64 `proto:"7"`
	// HearsReceiver is set if that status arrived recently.
	HearsReceiver bool `proto:"8"`

	// Voter is clear during recovery. NeedsRecovery is the disk's recovery flag.
	Voter         bool `proto:"9"`
	NeedsRecovery bool `proto:"10"`
	// Resigned is set by a producer that must get no handover: it is shutting down.
	Resigned bool `proto:"11"`
	// DiskLatency is the duration of the last write, or the age of the pending one if that is greater.
	DiskLatency Microseconds `proto:"12"`
	// Delay is the mean wait of the sender's work, and QuorumRoundTrip its round trip to the nearest quorum. The
	// receiver compares its own with both. See package fitness.
	Delay           Microseconds `proto:"13"`
	Fitness         Fitness      `proto:"14"`
	QuorumRoundTrip Microseconds `proto:"45"`
	// IsOverloaded is set by a producer that has recently been too slow for a heavy load as the leader.
	IsOverloaded bool `proto:"49"`
	// LacksQuorum is set by one of more than three producers that has no working links to a quorum of voters.
	LacksQuorum bool `proto:"50"`
	// LeaderPriority is the sender's chain.SettingLeaderPriority, so that producers at different heights agree on it.
	LeaderPriority uint8 `proto:"46"`
	// EchoDelay is the time since the status with EchoClock arrived.
	EchoDelay Microseconds `proto:"47"`
	// NextHandover is set by a leader.
	NextHandover PlannedHandover `proto:"48"`

	// HighestEpoch is the greatest epoch that the sender has promised or proposed, on disk or not.
	HighestEpoch uint64 `proto:"15"`
	// Promised is the greatest epoch that the sender has promised, on disk or not.
	Promised uint64 `proto:"16"`
	// Accepted and Solo are the tips on the sender's disk.
	Accepted chain.Position `proto:"17"`
	Solo     chain.Position `proto:"18"`
	// Promise is an epoch that the sender promised in this incarnation, once that is on disk.
	Promise uint64 `proto:"19"`
	// Ack is the newest entry that the sender accepted in this incarnation, once that is on disk.
	Ack chain.Position `proto:"20"`
	// SeenPromise and SeenAck are the greatest Promise and Ack that the receiver has ever sent.
	SeenPromise uint64         `proto:"21"`
	SeenAck     chain.Position `proto:"22"`

	// Proposal is the epoch for which the sender asks for promises, or 0.
	Proposal uint64 `proto:"23"`
	// Handover is the epoch that the sender's successor is to open, or 0.
	Handover uint64 `proto:"24"`
	// LeadingEpoch is the quorum epoch that the sender leads, or 0.
	LeadingEpoch uint64 `proto:"25"`
	LeadingSolo  bool   `proto:"26"`
	// Takeover is described at Heartbeat.
	Takeover uint64 `proto:"27"`
	// Leader is the live quorum leader that the sender hears directly, itself included, or NoProducer.
	Leader uint8 `proto:"28"`
	// Subscribe asks the receiver to relay the entries and heartbeats of its leader.
	Subscribe bool `proto:"29"`

	// Head is the tip of the chain that the sender writes or follows.
	Head      chain.Position `proto:"30"`
	Committed chain.Position `proto:"31"`
	Final     chain.Position `proto:"32"`
	// HeadSeal is the newest seal in the chain of Head, and SealAge the time since its height was first sealed.
	// Unless IsSealTimed is set, SealAge is an estimate, or counts from the sender's start.
	HeadSeal    chain.Position `proto:"33"`
	SealAge     Microseconds   `proto:"34"`
	IsSealTimed bool           `proto:"35"`
	// GreatestHeight is the greatest height of a seal on any chain that the sender knows, and GreatestAge the time since that seal.
	GreatestHeight uint64       `proto:"36"`
	GreatestAge    Microseconds `proto:"37"`
	// ProvenClock is a Clock of the receiver that happened before a seal of block ProvenHeight was published, or 0.
	ProvenHeight uint64 `proto:"38"`
	ProvenClock  uint64 `proto:"39"`
	// UnixTime is the sender's wall clock in seconds. It affects only block timestamps.
	UnixTime uint64 `proto:"40"`

	// DiskVersions holds the greatest disk version that the sender knows of each producer, and
	// StoredDiskVersion that of the receiver on the sender's disk.
	DiskVersions      [membership.IndexLimit]uint64 `proto:"41"`
	StoredDiskVersion uint64                        `proto:"42"`
	// FinalityVotes ascends by block. It covers the accepted seals that the receiver has not reported as final.
	FinalityVotes []FinalityVote `proto:"43"`
	// MaxProtocolVersion is the newest that the sender supports.
	MaxProtocolVersion chain.ProtocolVersion `proto:"44"`
}
