package rotation

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/producer/detector"
	"github.com/zamora-pay/zanzibar/internal/producer/pacer"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// Timing holds the timeouts of the rotation, scaled to the block interval.
type Timing struct {
	Interval time.Duration
	// StatusPeriod is the greatest time between two statuses to a peer.
	StatusPeriod time.Duration
	// PeerAckTimeout is the age of the newest peer ack at which a leader stops being live.
	PeerAckTimeout time.Duration
	// TakeoverTimeout is the wait for a live leader. Each later producer in order adds TakeoverStagger.
	TakeoverTimeout time.Duration
	TakeoverStagger time.Duration
	// MaxBackoff bounds what failed proposals and short silences add to the timeouts. BackoffReset is the time without one that clears it.
	MaxBackoff   time.Duration
	BackoffReset time.Duration
	// SoloTimeout is the wait for a promise before a candidate goes solo.
	SoloTimeout time.Duration
	// MaxStepDownDelay is how long after a takeover a leader that is cut off may still seal as a quorum leader, without the transit
	// of its last ack. It exceeds SoloTimeout plus MaxBackoff.
	MaxStepDownDelay time.Duration
	// ProvisionalDelay is how long after it was due an uncommitted seal is shown as provisional.
	ProvisionalDelay time.Duration
	// MaxSealLateness is the lateness of its seal at which a leader stops being live.
	MaxSealLateness time.Duration
	// SlowRoundTrip is the round trip at which a peer's watchdog would expire before the proof of a punctual seal arrives.
	SlowRoundTrip time.Duration
	// MinPauseDuration is the time between two steps from which the process counts as paused, and so as not up.
	MinPauseDuration time.Duration
	// MaxScheduleSlip is the lateness beyond which a seal restarts the schedule instead of shortening the next block.
	MaxScheduleSlip time.Duration
	// MinListenDuration is the least wait for the peers after a start, however long the state took to load.
	MinListenDuration time.Duration
	// MaxFirstSealDelay is the time from the start of the process after which a producer that has heard no peer goes solo once that wait ends.
	MaxFirstSealDelay time.Duration
	// CopyTimeout is the wait for a copy of a peer's chain that has stopped advancing.
	CopyTimeout time.Duration
	// LogCopyTimeout is the same for the log, whose first entries take a round trip to find and another to fetch.
	LogCopyTimeout time.Duration
	// MaxStatusDelay is the time in transit beyond which a status is ignored.
	MaxStatusDelay time.Duration
	// SlowDisk is the write latency at which a producer leaves the lead to a peer that needs less than half of it.
	SlowDisk time.Duration
}

// NewTiming returns the timeouts for the chain's interval.
func NewTiming(genesis *chain.Genesis) Timing {
	scale := func(milliseconds int) time.Duration {
		return genesis.Scale(time.Duration(milliseconds) * time.Millisecond)
	}
	return Timing{
		Interval: genesis.Interval(), StatusPeriod: scale(25), PeerAckTimeout: scale(100),
		TakeoverTimeout: scale(150), TakeoverStagger: scale(75), MaxBackoff: scale(150), BackoffReset: scale(5000),
		SoloTimeout: scale(100), MaxStepDownDelay: scale(300), ProvisionalDelay: scale(200), MaxSealLateness: scale(250),
		SlowRoundTrip: scale(350), MinPauseDuration: scale(250), MaxScheduleSlip: scale(50),
		MinListenDuration: scale(500), MaxFirstSealDelay: scale(1400),
		CopyTimeout: scale(300), LogCopyTimeout: scale(600), MaxStatusDelay: scale(500), SlowDisk: scale(250),
	}
}

func (t *Timing) getDetectorConfig() detector.Config {
	return detector.Config{
		StatusPeriod: t.StatusPeriod, Timeout: t.TakeoverTimeout, MaxBackoff: t.MaxBackoff,
		BackoffReset: t.BackoffReset, MaxStatusDelay: t.MaxStatusDelay,
	}
}

func (t *Timing) getPacerConfig() pacer.Config {
	return pacer.Config{Interval: t.Interval, MaxScheduleSlip: t.MaxScheduleSlip}
}
