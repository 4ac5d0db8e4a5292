package broker

import (
	"cmp"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
)

// The durations scale with the interval.
const (
	// gapDelay is the time for which a missing entry may still arrive through another gateway.
	gapDelay            = 10 * time.Millisecond
	repairTimeout       = 150 * time.Millisecond
	recoveryProbePeriod = 50 * time.Millisecond
	// peerReportTimeout is how long a starting broker waits for more tips than those that form a majority with its own.
	peerReportTimeout = 500 * time.Millisecond
	// maxGapCount bounds the blocks with a known gap.
	maxGapCount = 256
)

// gap is an entry that the broker lacks, with its ancestors in its block.
type gap struct {
	target   chain.Position
	repairAt monotime.Time
	// failureCount is the number of requests for the gap that brought nothing.
	failureCount int
}

// repair fills gaps from the other brokers, newest block first. The start of a repaired block reveals
// whether the previous seal is missing too, so one mechanism also refills a wiped broker.
type repair struct {
	// gaps holds at most one gap per block, in ascending order.
	gaps    []gap
	fetcher entrytree.Fetcher
	// peerOffset selects the broker that last helped, and requestedOffset the one that was last asked.
	// Each failure for a gap moves that gap on to the next broker.
	peerOffset, requestedOffset int
	// requestedBlock is the block of the request without an answer, or 0.
	requestedBlock uint64

	// reportedTips holds the tip that each other broker first reported after this broker's start, or nil.
	reportedTips []*chain.Position
	// greatestPeerTip is the tip of highest rank that another broker has reported since the last round of probes but one.
	greatestPeerTip, roundPeerTip chain.Position
	// firstProbedAt and probedAt are the times of the first and the last request for them.
	firstProbedAt, probedAt monotime.Time
}

func (r *repair) find(block uint64) (int, bool) {
	return slices.BinarySearchFunc(r.gaps, block, func(known gap, block uint64) int { return int(int64(known.target.Block - block)) })
}

func (r *repair) add(repairAt monotime.Time, target chain.Position) {
	if index, isKnown := r.find(target.Block); !isKnown && target.Block > 0 {
		r.gaps = slices.Insert(r.gaps, index, gap{target: target, repairAt: repairAt})
		r.gaps = r.gaps[max(0, len(r.gaps)-maxGapCount):]
	}
}

func (r *repair) recordFailure() {
	if index, isKnown := r.find(r.requestedBlock); isKnown {
		r.gaps[index].failureCount++
	}
	r.requestedBlock = 0
}

func (m *Machine) stepRepair(now monotime.Time) {
	r, brokerCount := &m.repair, len(m.Genesis.BrokerKeys)
	r.gaps = slices.DeleteFunc(r.gaps, func(known gap) bool {
		return m.tree.Get(known.target.Hash) != nil || known.failureCount >= 2*(brokerCount-1) ||
			known.target.Block < m.retainedFrom && m.getRetainedBytes() > m.RetentionBytes/2
	})
	m.stepRecovery(now)
	if !m.queue.IsFull() {
		r.fetcher.Step(now, m.tree, m.Environment, func() (entrytree.Attempt, bool) { return m.selectFetch(now) })
	}
}

// selectFetch counts a request that has timed out as a failure, and returns the request for the next gap.
func (m *Machine) selectFetch(now monotime.Time) (entrytree.Attempt, bool) {
	r, brokerCount := &m.repair, len(m.Genesis.BrokerKeys)
	if r.requestedBlock != 0 {
		r.recordFailure()
	}
	next := r.findNext(now)
	if next == nil || brokerCount == 1 {
		return entrytree.Attempt{}, false
	}
	r.requestedBlock, r.requestedOffset = next.target.Block, (r.peerOffset+next.failureCount)%(brokerCount-1)
	peer := wire.Broker(uint8((int(m.Index) + 1 + r.requestedOffset) % brokerCount))
	return entrytree.Attempt{
		Source: wire.Address{Node: peer, Lane: wire.LanePeer}, Target: next.target,
		Timeout: m.Genesis.Scale(repairTimeout), Head: m.tree.GetNewestInBlock(next.target.Block),
	}, true
}

// findNext returns the newest due gap among those with the fewest failures, or nil. So a gap that no
// broker can fill does not starve the others.
func (r *repair) findNext(now monotime.Time) (next *gap) {
	for index := range r.gaps {
		if known := &r.gaps[index]; now >= known.repairAt && (next == nil || known.failureCount <= next.failureCount) {
			next = known
		}
	}
	return next
}

func (m *Machine) handleFetchResult(now monotime.Time, result *wire.FetchResult) {
	m.recordFinality(result.FinalityCertificates)
	r := &m.repair
	outcome := r.fetcher.HandleResult(now, result, func(entry *chain.Entry) int { return m.insert(now, entry) })
	m.counters.RepairedEntryCount += uint64(outcome.ConnectedCount)
	if !outcome.IsCurrent {
		return
	}
	if outcome.ConnectedCount == 0 {
		r.recordFailure()
		return
	}
	if index, isKnown := r.find(r.requestedBlock); isKnown {
		r.gaps[index].failureCount = 0
	}
	r.requestedBlock, r.peerOffset = 0, r.requestedOffset
}

// stepRecovery ends the recovery once the broker holds the tips of enough other brokers to include one
// of every majority that it was part of. If so many do not answer, those that form a majority with it suffice, or the
// log would stay down although a majority runs.
func (m *Machine) stepRecovery(now monotime.Time) {
	r, brokerCount := &m.repair, len(m.Genesis.BrokerKeys)
	if !m.isRecovering {
		// The answers confirm the broker's keys: see linkauth.KeyState.
		if now-r.probedAt >= m.Genesis.Interval() {
			r.greatestPeerTip, r.roundPeerTip = r.roundPeerTip, chain.Position{}
			for broker := range r.reportedTips {
				m.probePeer(now, broker)
			}
		}
		return
	}
	isProbeDue := now-r.probedAt >= m.Genesis.Scale(recoveryProbePeriod)
	heldCount := 0
	for broker, tip := range r.reportedTips {
		// A tip below the retention is never fetched.
		isHeld := tip != nil && (!m.tree.Lacks(*tip) || tip.Block < m.retainedFrom)
		if isHeld {
			heldCount++
		}
		if isProbeDue && (!isHeld || m.state.IsFenceUnknown) {
			m.probePeer(now, broker)
		}
	}
	if m.state.IsFenceUnknown {
		return
	}
	if heldCount >= min(brokerCount-m.Genesis.BrokerQuorum()+1, brokerCount-1) {
		m.finishRecovery("caught up from the other brokers")
	} else if heldCount >= m.Genesis.BrokerQuorum()-1 && now-r.firstProbedAt >= m.Genesis.Scale(peerReportTimeout) {
		m.finishRecovery("caught up from the brokers that answer")
	}
}

func (m *Machine) probePeer(now monotime.Time, broker int) {
	if r := &m.repair; broker != int(m.Index) {
		r.firstProbedAt, r.probedAt = cmp.Or(r.firstProbedAt, now), now
		m.Environment.Send(wire.Address{Node: wire.Broker(uint8(broker)), Lane: wire.LanePeer}, &wire.Probe{Nonce: uint64(now)})
	}
}

// isPlausibleOpenBlock reports whether the other brokers' tips permit block to be the open one. An append has no
// date, so it may be a gateway's replay of an old one.
func (m *Machine) isPlausibleOpenBlock(block uint64) bool {
	r, reportCount := &m.repair, 0
	for _, tip := range r.reportedTips {
		if tip == nil {
			continue
		}
		if reportCount++; tip.Block >= block && m.tree.Lacks(*tip) {
			return false
		}
	}
	return reportCount >= m.Genesis.BrokerQuorum()-1
}

func (m *Machine) handlePeerReport(now monotime.Time, from wire.NodeID, report *wire.BrokerReport) {
	m.learnFence(from.Index, report)
	r := &m.repair
	if sentAt := monotime.Time(report.Nonce); r.firstProbedAt <= sentAt && sentAt <= r.probedAt {
		r.fetcher.ObserveEcho(now, wire.Address{Node: from, Lane: wire.LanePeer}, 0, sentAt)
	}
	r.greatestPeerTip, r.roundPeerTip = chain.MaxPosition(r.greatestPeerTip, report.Tip), chain.MaxPosition(r.roundPeerTip, report.Tip)
	if _, isKnown := r.find(report.Tip.Block); m.isRecovering && int(from.Index) < len(r.reportedTips) && (r.reportedTips[from.Index] == nil || !isKnown) {
		r.reportedTips[from.Index] = &report.Tip
		r.add(now, report.Tip)
	}
}
