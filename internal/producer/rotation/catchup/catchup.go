// Package catchup tells a producer whether entries are still arriving that it should have before it leads.
// Each such wait ends when the entries stop arriving.
package catchup

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/election"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/timing"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/tracker"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
)

// Monitor times the arrival of entries in a producer's tree.
type Monitor struct {
	tree     *entrytree.Tree
	peers    *tracker.Tracker
	timeouts *timing.Timeouts
	// receivedAt is when an entry of another producer was last connected.
	receivedAt monotime.Time
	// unauthenticatedAt is when an entry last arrived that waits for its authentication, or 0.
	unauthenticatedAt monotime.Time
	// logGapAt is since when the log has had a tip that the tree lacks, or 0. logTip is the greatest such tip.
	logGapAt monotime.Time
	logTip   chain.Position
	// resumedAt is the end of the last pause of the process, or 0 once the log has answered a read from after it.
	resumedAt monotime.Time
}

// New returns the monitor of tree.
func New(tree *entrytree.Tree, peers *tracker.Tracker, timeouts *timing.Timeouts) Monitor {
	return Monitor{tree: tree, peers: peers, timeouts: timeouts}
}

// RecordEntry records that the tree has connected an entry of another producer.
func (m *Monitor) RecordEntry(now monotime.Time) { m.receivedAt = now }

// RecordUnauthenticatedEntry counts an entry of block that waits for its authentication as a delivery by the log.
// A replay of a final block does not count.
func (m *Monitor) RecordUnauthenticatedEntry(now monotime.Time, block uint64) {
	if block > m.tree.Final().Block {
		m.unauthenticatedAt = now
	}
}

// ObserveLogTip takes the greatest quorum entry that a broker has reported recently, or the zero position.
// The brokers' views wait behind the entries that they deliver, so a tip counts until those entries stop arriving.
func (m *Monitor) ObserveLogTip(now monotime.Time, tip chain.Position) {
	if m.isClosingLogGap(now) {
		tip = chain.MaxPosition(tip, m.logTip)
	}
	m.logTip = tip
	switch {
	case !m.tree.Lacks(tip) || !tip.Outranks(m.tree.Best().Position()):
		m.logGapAt = 0
	case m.logGapAt == 0:
		m.logGapAt = now
	}
}

// RecordPause records a pause of the process that ended at now.
func (m *Monitor) RecordPause(now monotime.Time) { m.resumedAt = now }

// ObserveLogRead takes the send time of the newest read that a majority of the brokers have answered.
func (m *Monitor) ObserveLogRead(sentAt monotime.Time) {
	if sentAt >= m.resumedAt {
		m.resumedAt = 0
	}
}

// IsAwaitingLog is IsCopyingLog, and also holds after a pause until the log has reported what was preconfirmed
// meanwhile, for at most MaxSealLateness.
func (m *Monitor) IsAwaitingLog(now monotime.Time) bool {
	isReadPending := m.resumedAt != 0 && now-m.resumedAt < m.timeouts.MaxSealLateness
	return isReadPending || m.IsCopyingLog(now)
}

// IsCopyingLog reports whether the log is delivering entries that may be preconfirmed, which a solo epoch would void.
// It delays only that epoch: the election ignores it, and the watchdog seals an empty block that the entries replace.
func (m *Monitor) IsCopyingLog(now monotime.Time) bool {
	isAuthenticating := m.unauthenticatedAt != 0 && now-m.unauthenticatedAt < m.timeouts.LogCopyTimeout
	return m.isClosingLogGap(now) || isAuthenticating
}

func (m *Monitor) isClosingLogGap(now monotime.Time) bool {
	return m.logGapAt != 0 && now-max(m.logGapAt, m.receivedAt) < m.timeouts.LogCopyTimeout
}

// IsCopying reports whether the producer is still receiving final blocks up to knownFinal, or the solo chain of a peer.
// headBlock is the block of the tip that it writes or follows.
func (m *Monitor) IsCopying(now monotime.Time, headBlock uint64, knownFinal chain.Position) bool {
	// Final blocks come from any source, also while no peer's status is recent.
	if m.lacksFinalBlocks(knownFinal) && now-m.receivedAt < m.timeouts.CopyTimeout {
		return true
	}
	return m.peers.HasAny(func(p *tracker.Peer) bool { return m.isCopyingFrom(now, p, headBlock) })
}

func (m *Monitor) isCopyingFrom(now monotime.Time, p *tracker.Peer, headBlock uint64) bool {
	if m.HasLongerSoloChain(p, headBlock) {
		// Whole blocks are in transit, and the peer's statuses wait behind them, so the timeout is one interval.
		return now-min(p.Link.GetLastArrival(), m.getProgressTime(p)) < m.timeouts.Interval
	}
	return m.peers.IsReachable(now, p) && now-m.getProgressTime(p) < m.timeouts.CopyTimeout &&
		(m.tree.Lacks(p.Status.Solo) || m.lacksFinalBlocks(p.Status.Final))
}

// lacksFinalBlocks reports whether the tree is more than one block behind the seal final.
func (m *Monitor) lacksFinalBlocks(final chain.Position) bool {
	return final.Block > m.tree.Final().Block+1 && m.tree.Lacks(final)
}

// getProgressTime returns when a copy from p last advanced or became possible.
func (m *Monitor) getProgressTime(p *tracker.Peer) monotime.Time {
	return max(m.receivedAt, p.Link.GetReachableSince())
}

// HasLongerSoloChain reports whether p can supply a solo chain that is more than a block ahead of headBlock.
func (m *Monitor) HasLongerSoloChain(p *tracker.Peer, headBlock uint64) bool {
	return p.Status != nil && p.Status.HearsReceiver && p.Status.Solo.Block > headBlock+1 && m.tree.Lacks(p.Status.Solo)
}

// IsFetchingSoloTips reports whether a candidate still waits for the solo tip of a peer that has promised its proposal.
// Several minorities may each have one, and the open would abandon those that the tree lacks. Of three members, the one
// promiser's tip is fetched before the proposal.
func (m *Monitor) IsFetchingSoloTips(now monotime.Time, proposal election.Proposal) bool {
	isTimedOut := now-proposal.At >= m.timeouts.CopyTimeout
	if !m.peers.Members().ToleratesSeveralFailures() || proposal.IsHandover || isTimedOut {
		return false
	}
	return m.peers.HasAny(func(p *tracker.Peer) bool {
		return m.peers.IsResponsiveVoter(now, p) && p.Status.Promise == proposal.Epoch && m.tree.Lacks(p.Status.Solo)
	})
}

// FindMissing returns a position that p, a reachable peer, holds and that this producer needs, if there is one.
// leader is the live leader or nil, and accepted is this producer's accepted tip.
func (m *Monitor) FindMissing(
	now monotime.Time, p, leader *tracker.Peer, accepted chain.Position,
) (chain.Position, bool) {
	isMissing := func(position chain.Position) bool {
		return m.tree.Lacks(position) && position != accepted
	}
	if leader != nil {
		return p.Status.Head, leader == p && isMissing(p.Status.Head)
	}
	// A peer whose head conflicts with the final seal has nothing to offer until it has moved.
	isHeadAbandoned := p.Status.LeadingSolo && p.Status.Final.Block < m.tree.Final().Block &&
		now-m.getProgressTime(p) > m.timeouts.CopyTimeout
	if !isHeadAbandoned && isMissing(p.Status.Head) {
		return p.Status.Head, true
	}
	return p.Status.Accepted, isMissing(p.Status.Accepted)
}
