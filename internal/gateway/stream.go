package gateway

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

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
	// logPenalty is how long the gateway follows a producer after the brokers lacked an entry that the producer had.
	logPenalty = time.Second
	// brokerPenalty is how long it avoids a broker that was behind. Without a return, the gateways would gather at the
	// broker that happened to be first, and make it the slowest.
	brokerPenalty = 30 * time.Second
)

// stream chooses the node whose entries the gateway follows, and fills the gaps that it leaves.
//
//  1. selectSource prefers a broker, then a follower, then the leader. An embedded gateway follows its own producer.
//  2. insertEntry adds each received entry to the replica's tree.
//  3. fillGap fetches an entry that stays missing, from one source after another.
//  4. If another node had entries beyond those that the source broker has delivered, the stream leaves that broker.
//
// Invariant: the stream only adds entries. Heartbeats and final blocks decide which of them the view shows.
type stream struct {
	*localNode
	upstream *upstream

	source wire.NodeID
	// newestPushed is the entry of highest rank that source has pushed, connected or not.
	newestPushed chain.Position
	// brokerOffset rotates the choice of broker, until brokerOffsetUntil.
	brokerOffset      int
	brokerOffsetUntil monotime.Time
	avoidLogUntil     monotime.Time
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

// findBroker returns the healthy broker that comes skipCount healthy brokers after the preferred one.
func (s *stream) findBroker(now monotime.Time, skipCount int) (wire.NodeID, bool) {
	u := s.upstream
	if now > s.upstream.getBrokerQuorumExpiry(0) || now < s.avoidLogUntil || !u.viewLeader.isPreconfirming {
		return wire.NodeID{}, false
	}
	for offset := int(s.id.Index) + s.brokerOffset; ; offset++ {
		if index := offset % len(u.brokers); u.isBrokerCurrent(now, index) {
			if skipCount == 0 {
				return wire.Broker(uint8(index)), true
			}
			skipCount--
		}
	}
}

func (s *stream) selectSource(now monotime.Time) {
	if now >= s.brokerOffsetUntil {
		s.brokerOffset = 0
	}
	source := s.source
	if s.id.Role == wire.RoleProducer {
		source = s.id
	} else if broker, isFound := s.findBroker(now, 0); isFound {
		source = broker
	} else if producers := s.upstream.listProducers(now); len(producers) > 0 {
		source = producers[0]
	}
	if source == s.source {
		return
	}
	if source.Role != s.source.Role {
		s.logger.Info("stream source changed", "source", source, "leader_preconfirming", s.upstream.viewLeader.isPreconfirming)
	}
	s.source, s.newestPushed = source, chain.Position{}
	s.upstream.requestProbe(source)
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
	s.catchUp.Step(now, tree, s.replica.GetReachableFinalHeight())
	target, isMissing := s.replica.GetMissing(s.failedRoundCount)
	if !isMissing {
		s.gapTarget, s.failedRoundCount = chain.Position{}, 0
		return now + s.genesis.Interval()
	}
	if !tree.Lacks(s.gapTarget) {
		if s.attemptCount == 0 {
			s.gapSince, s.extraDelay = now, s.extraDelay-s.extraDelay/64
		}
		s.gapTarget, s.attemptCount = target, 0
	}
	if dueAt := s.gapSince + s.genesis.Scale(minGapDelay) + s.extraDelay; now < dueAt {
		return dueAt
	}
	s.fetcher.Step(now, tree, s.environment, func() (entrytree.Attempt, bool) { return s.selectFetch(now, target) })
	return now + s.genesis.Interval()
}

func (s *stream) listFetchSources(now monotime.Time) (sources []wire.NodeID) {
	if s.id.Role == wire.RoleProducer {
		// An embedded gateway can show only what its sealer has, and so holds no more than that.
		return []wire.NodeID{s.id}
	}
	if broker, isFound := s.findBroker(now, 1+s.attemptCount); isFound {
		sources = append(sources, broker)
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

func (s *stream) handleAppend(from wire.Address, entry *chain.Entry) {
	if from.Node == s.source {
		s.newestPushed = chain.MaxPosition(s.newestPushed, entry.Position())
	}
	s.insertEntry(entry)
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
	switch outcome := s.fetcher.HandleResult(now, result, s.insertEntry); {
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
		if s.source.Role != wire.RoleBroker || from.Node == s.source || isSourceAhead {
			return
		}
		// Another node had entries that the source did not deliver, so the source is behind.
		s.brokerOffsetUntil = now + s.genesis.Scale(brokerPenalty)
		if from.Node.Role == wire.RoleBroker {
			s.brokerOffset = int(from.Node.Index) + len(s.upstream.brokers) - int(s.id.Index)%len(s.upstream.brokers)
		} else {
			s.brokerOffset, s.avoidLogUntil = s.brokerOffset+1, now+s.genesis.Scale(logPenalty)
		}
	}
}

// HandleBlock records the answer to Environment.RequestBlock, which is nil on failure.
func (m *Machine) HandleBlock(now monotime.Time, block *chain.Block) {
	if seal := m.stream.catchUp.HandleBlock(now, m.replica.Tree(), block, m.stream.insertEntry); block != nil {
		m.advance(now, seal)
	}
}
