package gateway

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/flow"
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
)

// The durations scale with the interval.
const (
	// minGapDelay is the time for which a missing entry may still arrive from the source. The delay doubles,
	// up to maxGapDelay, after each fetch that brought nothing new, so fetching cannot feed an overload.
	minGapDelay = 10 * time.Millisecond
	maxGapDelay = 160 * time.Millisecond
	// fetchTimeout is the wait for entries before the next node is asked.
	fetchTimeout = 30 * time.Millisecond
	// deliveryTimeout is the time after its last new entry for which a source counts as delivering.
	deliveryTimeout = 100 * time.Millisecond
	// maxLogLag is the time by which a heavy stream of the log may trail the commits before a producer is asked.
	maxLogLag = 150 * time.Millisecond
)

// stream chooses the node whose entries the gateway follows, and fills the gaps that it leaves.
//
//  1. selectSource chooses the node that pushes the entries: see source.go.
//  2. insertEntry adds each received entry to the replica's tree.
//  3. fillGap fetches an entry that stays missing, from one source after another. While the source delivers, the
//     entry is probably queued behind others, so its copy needs the budget.
//  4. If another node had entries beyond those that the source has delivered, the stream leaves that source.
//
// Invariant: the stream only adds entries. Heartbeats and final blocks decide which of them the view shows.
type stream struct {
	*localNode
	upstream *upstream

	source wire.NodeID
	// newestPushed is the entry of highest rank that source has pushed, connected or not.
	newestPushed chain.Position
	// deliveredAt is when source pushed its last entry, or 0 if that lacked its parent.
	deliveredAt monotime.Time
	preference  sourcePreference
	// budget pays for the results that repeat entries, and for those that overtake a delivering source.
	budget flow.Budget
	// rate measures the entries that arrive.
	rate flow.RateMeter
	// lastConnected is the hash of the received entry that joined the tree last. A gap in the stream starts after it.
	lastConnected common.Hash

	// gapTarget has been missing since gapSince. attemptCount is the number of fetches for it.
	gapTarget    chain.Position
	gapSince     monotime.Time
	attemptCount int
	// failedRoundCount is the number of times that every source was asked in vain. Each moves on to another missing
	// position: a committed entry may exist only on stopped nodes, while a solo leader has blocks to show.
	failedRoundCount int
	extraDelay       time.Duration
	fetcher          entrytree.Fetcher
	catchUp          entrytree.CatchUp
}

// restartFetch permits the next fetch at once, and from the first source.
func (s *stream) restartFetch(now monotime.Time) {
	s.attemptCount = 0
	s.fetcher.SkipWait(now)
}

// fillGap fetches an entry that has been missing for too long, from the brokers first and from the
// leader last. It returns when it next has something to do.
func (s *stream) fillGap(now monotime.Time) monotime.Time {
	tree := s.replica.Tree()
	head := s.replica.View().Head()
	if s.id.Role == wire.RoleProducer {
		// An embedded gateway reads its own producer's archive.
		head = tree.Final()
	}
	s.catchUp.Step(now, tree, s.replica.GetReachableFinalHeight(), head)
	target, isMissing := s.replica.GetMissing(s.failedRoundCount)
	if !isMissing {
		s.gapTarget, s.failedRoundCount = chain.Position{}, 0
		return now + s.genesis.Interval()
	}
	if !tree.Lacks(s.gapTarget) {
		if s.attemptCount == 0 || s.isDelivering(now) {
			s.gapSince, s.extraDelay = now, s.extraDelay-s.extraDelay/64
		}
		s.gapTarget, s.attemptCount = target, 0
	}
	if dueAt := s.gapSince + s.genesis.Scale(minGapDelay) + s.extraDelay; now < dueAt {
		return dueAt
	}
	if s.isDelivering(now) && !s.budget.IsAvailable(now) {
		return now + s.genesis.Interval()
	}
	s.fetcher.Step(now, tree, s.environment, func() (entrytree.Attempt, bool) { return s.selectFetch(now, target) })
	return now + s.genesis.Interval()
}

func (s *stream) listFetchSources(now monotime.Time) (sources []wire.NodeID) {
	if s.id.Role == wire.RoleProducer {
		// An embedded gateway can show only what its sealer has, and so holds no more than that.
		return []wire.NodeID{s.id}
	}
	hasLogFailed := s.source.Role != wire.RoleBroker || now < s.preference.producerUntil && !s.isDelivering(now)
	if broker, isFound := s.findBroker(now, 1+s.attemptCount); isFound && !hasLogFailed {
		sources = append(sources, broker)
	}
	// On slow links the two further hops of the log take that long, and a producer would win each fetch.
	if s.source.Role == wire.RoleBroker && s.isHeavy(now) && s.isDelivering(now) && now-s.gapSince < s.genesis.Scale(maxLogLag) {
		return sources
	}
	return append(sources, s.upstream.listProducers(now)...)
}

// selectFetch returns the request to the next source. After a round over all sources, it moves on from target.
func (s *stream) selectFetch(now monotime.Time, target chain.Position) (entrytree.Attempt, bool) {
	sources := s.listFetchSources(now)
	if len(sources) == 0 {
		return entrytree.Attempt{}, false
	}
	roundCount, sourceIndex := s.attemptCount/len(sources), s.attemptCount%len(sources)
	if s.attemptCount++; roundCount > 0 && sourceIndex == 0 {
		s.failedRoundCount++
		target, _ = s.replica.GetMissing(s.failedRoundCount)
	}
	return entrytree.Attempt{
		Source: getClientAddress(sources[sourceIndex]), Target: target, Timeout: s.genesis.Scale(fetchTimeout)<<min(roundCount, 3) + s.extraDelay,
		// The view of a solo chain ends at a seal, so with Head alone each answer would repeat the block from its start.
		Head: s.replica.View().Head(), LastConnected: s.replica.Tree().Get(s.lastConnected),
	}, true
}

// isDelivering reports whether the source has recently pushed the next entry, so that any later one is behind it in the link.
func (s *stream) isDelivering(now monotime.Time) bool {
	// The messages of an embedded gateway take no link.
	return s.source != s.id && now-s.deliveredAt < s.genesis.Scale(deliveryTimeout)
}

func (s *stream) handleAppend(now monotime.Time, from wire.Address, entry *chain.Entry) {
	isNext := s.replica.Tree().Get(entry.Parent) != nil
	s.rate.Add(now, len(entry.Encoded))
	s.insertEntry(entry)
	if from.Node != s.source {
		return
	}
	s.newestPushed = chain.MaxPosition(s.newestPushed, entry.Position())
	s.budget.Deposit(now, len(entry.Encoded))
	s.deliveredAt = 0
	if isNext {
		s.deliveredAt = now
	}
}

// insertEntry adds a received entry to the tree, and returns the number of entries that became connected.
func (s *stream) insertEntry(entry *chain.Entry) int {
	connected := s.replica.Tree().Insert(entry)
	if len(connected) > 0 {
		s.lastConnected = connected[len(connected)-1].Hash
	}
	return len(connected)
}

func (s *stream) handleFetchResult(now monotime.Time, from wire.Address, result *wire.FetchResult) {
	s.replica.Tree().AddFinalityCertificates(result.FinalityCertificates...)
	outcome := s.fetcher.HandleResult(now, result, s.insertEntry)
	s.rate.Add(now, outcome.ByteCount)
	if s.isDelivering(now) || outcome.ConnectedCount == 0 {
		s.budget.Withdraw(now, outcome.ByteCount)
	}
	switch {
	case outcome.IsEmpty:
		if outcome.IsCurrent && s.attemptCount <= s.genesis.Members().Size() {
			s.fetcher.SkipWait(now)
		}
	case outcome.ConnectedCount == 0:
		s.extraDelay = min(2*s.extraDelay+s.genesis.Scale(minGapDelay), s.genesis.Scale(maxGapDelay))
	default:
		s.attemptCount = 0
		// A gap before the source's newest entry is no fault of the source, and a change of source would open another.
		isSourceAhead := s.newestPushed.Outranks(result.Entries[len(result.Entries)-1].Position())
		if from.Node != s.source && !isSourceAhead {
			s.leaveSource(now, from.Node)
		}
	}
}

// HandleBlock records the answer to Environment.RequestBlock, which is nil on failure.
func (m *Machine) HandleBlock(now monotime.Time, block *chain.Block) {
	if seal := m.stream.catchUp.HandleBlock(now, m.replica.Tree(), block, m.stream.insertEntry); block != nil {
		m.advance(now, seal)
	}
}
