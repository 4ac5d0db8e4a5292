// Package sealtimer says when a producer must seal. It feeds the pacer and the watchdog from the producer's seals and
// its peers' statuses, and adds the causes of an early seal: a longer abandoned chain, a height that a follower has
// published, and a block that a previous leader may seal too.
package sealtimer

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/pacer"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/timing"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/tracker"
	"github.com/zamora-pay/zanzibar/internal/producer/watchdog"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// Options are the inputs of New.
type Options struct {
	Genesis  *chain.Genesis
	Peers    *tracker.Tracker
	Timeouts *timing.Timeouts
	// Height is that of the newest seal in the head's chain. Unless a peer knows better, the next is due at DueAt.
	Height uint64
	DueAt  monotime.Time
	// GreatestHeight is that of the seals on disk, with those of abandoned chains.
	GreatestHeight uint64
	// IsBehind reports whether the producer knows of a final block that it lacks.
	IsBehind func() bool
	// HasPendingChange reports whether a configuration change waits for its height.
	HasPendingChange func() bool
}

// Timer times the seal after the newest one in the chain of a producer's head.
type Timer struct {
	genesis                    *chain.Genesis
	peers                      *tracker.Tracker
	timeouts                   *timing.Timeouts
	isBehind, hasPendingChange func() bool

	pacer    pacer.Pacer
	watchdog *watchdog.Watchdog
	// lastSealDeadline is the watchdog's deadline just before this producer wrote that seal, or 0 if it adopted it.
	lastSealDeadline monotime.Time
	// publishedHeight is the greatest height that this process has published, on any chain.
	publishedHeight uint64
	// contestedBlock is the greatest result of findContestedBlock.
	contestedBlock uint64
	// reportedSealAt is the newest time of a seal by the peers' statuses, and backlogAt the last arrival of a queued one.
	reportedSealAt, backlogAt monotime.Time
}

// New returns the timer of a producer that starts at now.
func New(now monotime.Time, options Options) *Timer {
	interval := options.Timeouts.Interval
	pacerConfig := pacer.Config{Interval: interval, MaxScheduleSlip: options.Timeouts.MaxScheduleSlip}
	t := &Timer{
		genesis: options.Genesis, peers: options.Peers, timeouts: options.Timeouts, isBehind: options.IsBehind,
		hasPendingChange: options.HasPendingChange,
		pacer:            pacer.New(pacerConfig, options.Height, options.DueAt-interval),
		watchdog:         watchdog.New(now, options.Genesis, options.Peers.Members().GetRank(options.Peers.Self())),
	}
	t.pacer.RecordHeight(options.GreatestHeight, now)
	t.watchdog.RecordStoredHeight(options.GreatestHeight)
	return t
}

// AdoptSeal records that the head has moved to a chain whose newest seal has that height.
func (t *Timer) AdoptSeal(now monotime.Time, height uint64) {
	t.lastSealDeadline = 0
	t.pacer.AdoptSeal(now, height)
}

// RecordOwnSeal records that this producer has written the seal of that height.
func (t *Timer) RecordOwnSeal(now monotime.Time, height uint64) {
	t.lastSealDeadline = t.watchdog.GetDeadline()
	t.pacer.RecordOwnSeal(now, height)
}

// RecordReceivedSeal records a seal of that height on any chain.
func (t *Timer) RecordReceivedSeal(now monotime.Time, height uint64) {
	t.pacer.RecordHeight(height, now)
}

// SetAssumedTime makes the next seal due one interval after assumedAt, unless a sealer has timed the newest one.
func (t *Timer) SetAssumedTime(assumedAt monotime.Time) { t.pacer.SetAssumedTime(assumedAt) }

// ObserveGreatestHeights passes the greatest height in each peer's last status, of any age, to the pacer. Only a quorum
// leader calls it, because a solo leader that matched a peer's longer chain would not yield to it.
func (t *Timer) ObserveGreatestHeights() {
	for _, p := range t.peers.List() {
		if p.Status != nil {
			sealedAt := p.GetStatusTime() - monotime.FromMicroseconds(p.Status.GreatestAge)
			t.pacer.RecordHeight(p.Status.GreatestHeight, sealedAt)
		}
	}
}

// ObserveSealTimes passes the peers' times of their last seals to the pacer.
func (t *Timer) ObserveSealTimes(now monotime.Time) {
	for _, p := range t.peers.List() {
		if !t.peers.IsReachable(now, p) || !p.HasAnswered() {
			continue
		}
		sealedAt := p.GetStatusTime() - monotime.FromMicroseconds(p.Status.SealAge)
		if p.Status.IsSealTimed {
			t.pacer.RecordReport(p.Status.HeadSeal.Block, sealedAt, t.peers.Detector.EstimateTransit(&p.Link))
		} else {
			t.pacer.RecordAssumption(p.Status.HeadSeal.Block, sealedAt)
		}
	}
}

// GetSealAge returns the estimated time since the height of the newest seal of the head was first sealed.
func (t *Timer) GetSealAge(now monotime.Time) time.Duration { return now - t.pacer.GetSealedTime() }

// GetSealTime returns when the next seal is due.
func (t *Timer) GetSealTime() monotime.Time { return t.pacer.GetDueTime() }

// GetRepeatTime returns when a quorum leader may seal the next height that another chain has sealed already.
func (t *Timer) GetRepeatTime() monotime.Time { return t.pacer.GetRepeatTime() }

// IsNewHeightOverdue reports whether another chain is ahead, so that the next seal is due at once.
// A chain that lacks a final block is abandoned already, however fast it grows.
func (t *Timer) IsNewHeightOverdue(now monotime.Time) bool {
	// The repetition of a far longer chain would use up the whole notice of a change.
	isOverdue := t.pacer.IsNewHeightOverdue(now) || t.pacer.IsFarBehind() && !t.hasPendingChange()
	return isOverdue && !t.isBehind()
}

// GetAdoptionTime returns when the producer wrote or adopted the newest seal.
func (t *Timer) GetAdoptionTime() monotime.Time { return t.pacer.GetAdoptionTime() }

// IsLeaderSealDue reports whether a quorum leader should seal now.
func (t *Timer) IsLeaderSealDue(now monotime.Time) bool {
	isRepeatDue := t.IsNewHeightOverdue(now) && now >= t.GetRepeatTime()
	return now >= t.GetSealTime() || isRepeatDue || t.mustSealAtOnce()
}

// IsSoloSealDue reports whether a solo leader should seal now.
func (t *Timer) IsSoloSealDue(now monotime.Time) bool {
	// The clients of a producer that lacks a final block have seen its own heights, so it passes those at least.
	isWorthRepeating := !t.isBehind() || t.pacer.GetHeight() <= t.publishedHeight && t.isOwnHeightGreatest(now)
	return now >= t.GetSealTime() || t.pacer.IsNewHeightOverdue(now) && isWorthRepeating
}

func (t *Timer) isOwnHeightGreatest(now monotime.Time) bool {
	greatestHeight, _ := t.pacer.GetGreatestHeight(now)
	return greatestHeight == t.publishedHeight
}

// mustSealAtOnce reports whether this leader's open height is contested, or a follower has published it, so that
// clients wait for its final block. GetEarliestSealTime must predict each such cause.
func (t *Timer) mustSealAtOnce() bool {
	openHeight := t.pacer.GetHeight() + 1
	return t.watchdog.GetProof().Height == openHeight || t.contestedBlock == openHeight
}

// RecordTakeover records that this producer opens a quorum epoch without the last entries of the previous leader.
func (t *Timer) RecordTakeover(now monotime.Time) {
	t.contestedBlock = max(t.contestedBlock, t.findContestedBlock(now))
}

// GetContestedBlock returns the newest block that a previous leader may seal too, or 0.
func (t *Timer) GetContestedBlock() uint64 { return t.contestedBlock }

// findContestedBlock returns the newest block that a previous leader, which may be cut off, can seal before it notices
// a takeover at now, or 0. Such a seal has no void mark, and lacks all later payments. So the new leader preconfirms
// none up to that block, and seals it without waiting for its time.
func (t *Timer) findContestedBlock(now monotime.Time) uint64 {
	t.ObserveGreatestHeights()
	if t.IsNewHeightOverdue(now) {
		greatestHeight, _ := t.pacer.GetGreatestHeight(now)
		return greatestHeight + 1
	}
	if t.GetSealTime()-now < t.timeouts.MaxStepDownDelay+t.peers.GetMaxRoundTrip() {
		return t.pacer.GetHeight() + 1
	}
	return 0
}

// IsFinalityOverdue reports whether the newest seal, unless it is final, must be shown as provisional. That is so from
// ProvisionalDelay after it was due, or from the deadline that it had to meet.
func (t *Timer) IsFinalityOverdue(now monotime.Time) bool {
	isPastDeadline := t.lastSealDeadline != 0 && now >= t.lastSealDeadline
	return isPastDeadline || now-t.pacer.GetExpectedTime() >= t.timeouts.ProvisionalDelay
}

// FillStatus sets the fields of status that are the same for each peer, and from which it times its own seals.
func (t *Timer) FillStatus(now monotime.Time, status *wire.PeerStatus) {
	status.SealAge = monotime.ToMicroseconds(t.GetSealAge(now))
	status.IsSealTimed = t.pacer.IsTimed()
	status.ProvenHeight = t.watchdog.GetProof().Height
	greatestHeight, greatestAge := t.pacer.GetGreatestHeight(now)
	status.GreatestHeight = greatestHeight
	status.GreatestAge = monotime.ToMicroseconds(greatestAge)
}
