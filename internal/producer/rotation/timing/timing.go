// Package timing holds the timeouts of the rotation. Each has one meaning, and none affects safety.
package timing

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// Timeouts are scaled to the block interval.
type Timeouts struct {
	Interval time.Duration

	// StatusPeriod is the greatest time between two statuses to a peer.
	StatusPeriod time.Duration
	// MaxStatusDelay is the time in transit beyond which a status is ignored.
	MaxStatusDelay time.Duration
	// TakeoverTimeout is the wait for a live leader. Each later producer in order adds TakeoverStagger.
	TakeoverTimeout time.Duration
	TakeoverStagger time.Duration
	// MaxBackoff bounds what failed proposals and short silences add to the timeouts.
	MaxBackoff time.Duration
	// BackoffReset is the time without either after which the backoff is removed.
	BackoffReset time.Duration

	// PeerAckTimeout is the age of the newest ack of a quorum at which a leader stops being live.
	PeerAckTimeout time.Duration
	// StepDownGrace is how long after the takeover timeout a leader without the acks of a quorum keeps its role.
	StepDownGrace time.Duration
	// LeaseGrace is how long after the takeover timeout a leader that no quorum has heard may write a quorum seal.
	LeaseGrace time.Duration
	// MaxStepDownDelay is how long after a takeover a leader that is cut off may still write a quorum seal, without the
	// transit of its last ack. It exceeds LeaseGrace plus MaxBackoff.
	MaxStepDownDelay time.Duration

	// PromiseTimeout is the wait for the promises of a quorum before a candidate goes solo.
	PromiseTimeout time.Duration
	// MaxCandidacy bounds the wait for a candidate that holds promises to open its epoch.
	MaxCandidacy time.Duration
	// HandoverTimeout is the wait of a successor for the last entries of the leader that has handed over.
	HandoverTimeout time.Duration
	// YieldDuration is how long a producer that has yielded to a leader in the log opens no solo epoch. It bridges
	// a handover between other producers, during which the log shows no leader.
	YieldDuration time.Duration

	// ProvisionalDelay is how long after it was due an uncommitted seal is shown as provisional.
	ProvisionalDelay time.Duration
	// MaxSealLateness is the lateness of its seal at which a leader stops being live.
	MaxSealLateness time.Duration
	// MaxScheduleSlip is the lateness beyond which a seal restarts the schedule instead of shortening the next block.
	MaxScheduleSlip time.Duration
	// SlowRoundTrip is the round trip at which a peer's watchdog would expire before it hears of a punctual seal.
	SlowRoundTrip time.Duration
	// DistantRoundTrip is the round trip between producers from which a leader plans the end of its blocks and turns.
	DistantRoundTrip time.Duration
	// MaxHandoverDetour is the excess of a successor's round trips from which a leader does not wait for its verdict.
	MaxHandoverDetour time.Duration
	// SealCutoff is how long before a seal a leader with a distant quorum leaves new payments to the next block. A
	// certificate takes one write more than the finality of a seal, so they would get no preconfirmation.
	SealCutoff time.Duration
	// SlowDisk is the write latency at which a producer counts as failed for a peer that needs less than half of it.
	SlowDisk time.Duration

	// MinPauseDuration is the time between the end of a step and the next from which the process counts as paused.
	MinPauseDuration time.Duration
	// MinListenDuration is the least wait for the peers after a start, however long the state took to load.
	MinListenDuration time.Duration
	// NewChainListenDuration is how long the producers of a new chain wait for each other.
	NewChainListenDuration time.Duration
	// MaxFirstSealDelay is the time from the start of the process after which a producer that has heard no quorum goes
	// solo as soon as its wait for the peers ends.
	MaxFirstSealDelay time.Duration

	// CopyTimeout is the wait for a copy of a peer's chain that has stopped advancing.
	CopyTimeout time.Duration
	// LogCopyTimeout is the same for the log, whose first entries take a round trip to find and another to fetch.
	LogCopyTimeout time.Duration
	// DeadlineFetchLead is how long before its seal deadline a follower reads the log, although it hears a leader.
	DeadlineFetchLead time.Duration
}

// New returns the timeouts for the chain's interval.
func New(genesis *chain.Genesis) *Timeouts {
	scale := func(milliseconds int) time.Duration {
		return genesis.Scale(time.Duration(milliseconds) * time.Millisecond)
	}
	return &Timeouts{
		Interval: genesis.Interval(),

		StatusPeriod:    scale(25),
		MaxStatusDelay:  scale(500),
		TakeoverTimeout: scale(150),
		TakeoverStagger: scale(75),
		MaxBackoff:      scale(150),
		BackoffReset:    scale(5000),

		PeerAckTimeout:   scale(100),
		StepDownGrace:    scale(100),
		LeaseGrace:       scale(100),
		MaxStepDownDelay: scale(300),

		PromiseTimeout:  scale(100),
		MaxCandidacy:    scale(2000),
		HandoverTimeout: scale(100),
		YieldDuration:   scale(100),

		ProvisionalDelay:  getProvisionalDelay(chain.Schedule{Genesis: genesis}, 0),
		MaxSealLateness:   scale(250),
		MaxScheduleSlip:   scale(50),
		SlowRoundTrip:     scale(350),
		DistantRoundTrip:  scale(20),
		MaxHandoverDetour: scale(100),
		SealCutoff:        scale(8),
		SlowDisk:          scale(250),

		MinPauseDuration:       scale(250),
		MinListenDuration:      scale(500),
		NewChainListenDuration: scale(10_000),
		MaxFirstSealDelay:      scale(1400),

		CopyTimeout:       scale(300),
		LogCopyTimeout:    scale(600),
		DeadlineFetchLead: scale(150),
	}
}

// ApplySchedule sets the timeouts that depend on the maximum round trip of block.
func (t *Timeouts) ApplySchedule(schedule chain.Schedule, block uint64) {
	t.ProvisionalDelay = getProvisionalDelay(schedule, block)
}

// getProvisionalDelay leaves the followers the time to learn that a seal is final, because a provisional block shows no
// preconfirmation. Its upper bound keeps a seal whose leader has stopped within promise 1.
func getProvisionalDelay(schedule chain.Schedule, block uint64) time.Duration {
	const least, margin, greatest = 200 * time.Millisecond, 40 * time.Millisecond, 340 * time.Millisecond
	scale := schedule.Genesis.Scale
	return min(max(schedule.GetMaxRoundTrip(block)*3/2+scale(margin), scale(least)), scale(greatest))
}

// IsOnSchedule reports whether a leader whose newest seal has that age is not yet late.
func (t *Timeouts) IsOnSchedule(sealAge time.Duration) bool {
	return sealAge < t.Interval+t.MaxSealLateness
}
