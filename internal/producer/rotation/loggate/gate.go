// Package loggate applies the pre-seal gate to the heartbeats in the log, and remembers its verdicts.
package loggate

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/gate"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/timing"
	"github.com/zamora-pay/zanzibar/internal/producer/watchdog"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// Evidence is what the background reader of the log knows. The zero value means "nothing".
type Evidence struct {
	// IsFresh is set if a majority of the brokers signed a recent nonce.
	IsFresh bool
	// ProvenAt is when the newest nonce that a majority of the brokers signed was sent, or 0.
	ProvenAt monotime.Time
	// Heartbeats holds each producer's newest heartbeat in the log, or nil, and SentAt its local date.
	Heartbeats [membership.IndexLimit]*wire.Heartbeat
	SentAt     [membership.IndexLimit]monotime.Time
	// Tip is the greatest quorum entry that a broker has reported recently, or the zero position.
	Tip chain.Position
	// Proofs holds the newest proof of a published seal in each producer's heartbeats.
	Proofs [membership.IndexLimit]watchdog.Proof
}

// Producer is the state of the producer that is about to seal, or to open a solo epoch.
type Producer struct {
	HasRecentQuorumAck bool
	AcceptedEpoch      uint64
	// IsSoloChainPreferred reports whether the parent rules would keep the solo chain of that peer.
	IsSoloChainPreferred func(now monotime.Time, peer uint8) bool
}

// Gate is the gate of one producer.
type Gate struct {
	members  membership.Configuration
	self     uint8
	timeouts *timing.Timeouts
	// yieldedAt is when the verdict was last gate.Yield.
	yieldedAt     monotime.Time
	verdictCounts [gate.VerdictCount]uint64
}

// New returns the gate of the producer with index self.
func New(members membership.Configuration, self uint8, timeouts *timing.Timeouts) *Gate {
	return &Gate{members: members, self: self, timeouts: timeouts}
}

// Evaluate asks whether the log shows another producer to which this one must yield.
func (g *Gate) Evaluate(now monotime.Time, evidence *Evidence, own Producer) gate.Verdict {
	view := gate.View{IsFresh: evidence.IsFresh}
	for producer := range g.members.Peers(g.self) {
		heartbeat := evidence.Heartbeats[producer]
		if heartbeat == nil || (!heartbeat.Live && !heartbeat.Solo) {
			continue
		}
		view.HasClaim = true
		age := now - evidence.SentAt[producer]
		isOnSchedule := g.timeouts.IsOnSchedule(monotime.FromMicroseconds(heartbeat.SealAge) + age)
		if heartbeat.Preconfirming && age < g.timeouts.TakeoverTimeout && isOnSchedule {
			leadsCurrentEpoch := heartbeat.Live && heartbeat.Epoch >= own.AcceptedEpoch
			view.IsAdvancing = true
			view.IsPreferred = view.IsPreferred || leadsCurrentEpoch || own.IsSoloChainPreferred(now, producer)
		}
	}
	verdict := gate.Evaluate(gate.Input{HasRecentPeerAck: own.HasRecentQuorumAck, View: view})
	g.verdictCounts[verdict]++
	if verdict == gate.Yield {
		g.yieldedAt = now
	}
	return verdict
}

// HasRecentlyYielded reports whether Evaluate has returned gate.Yield within YieldDuration.
func (g *Gate) HasRecentlyYielded(now monotime.Time) bool {
	return now-g.yieldedAt < g.timeouts.YieldDuration
}

// CountDeadlineSeal counts a seal that the watchdog has forced, about which the gate is not asked.
func (g *Gate) CountDeadlineSeal() { g.verdictCounts[gate.ProceedDeadline]++ }

// VerdictCounts returns how often the gate gave each verdict.
func (g *Gate) VerdictCounts() [gate.VerdictCount]uint64 { return g.verdictCounts }
