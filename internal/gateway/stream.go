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
)

// stream chooses the node whose entries the gateway follows, and fills the gaps that it leaves.
type stream struct {
	source wire.NodeID
	// brokerOffset rotates the choice of broker.
	brokerOffset  int
	avoidLogUntil monotime.Time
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
func (m *Machine) findBroker(now monotime.Time, skipCount int) (wire.NodeID, bool) {
	u := &m.upstream
	if now > m.getBrokerQuorumExpiry(0) || now < m.stream.avoidLogUntil || !u.authority.isPreconfirming {
		return wire.NodeID{}, false
	}
	for offset := int(m.id.Index) + m.stream.brokerOffset; ; offset++ {
		if index := offset % len(u.brokers); u.brokers[index].breaker.IsClosed(now) {
			if skipCount == 0 {
				return wire.Broker(uint8(index)), true
			}
			skipCount--
		}
	}
}

// listProducers returns the producers in reach, the followers of the leader first.
func (m *Machine) listProducers(now monotime.Time) []wire.NodeID {
	leader, _ := m.getLeader(now)
	var followers, others []wire.NodeID
	for offset := range chain.ProducerCount {
		index := uint8((int(m.id.Index) + offset) % chain.ProducerCount)
		switch {
		case !m.isHeard(now, index):
		case index != leader && m.upstream.producers[index].leader == leader && m.upstream.liveLeader.IsClosed(now):
			followers = append(followers, wire.Producer(index))
		case index == leader:
			others = append([]wire.NodeID{wire.Producer(index)}, others...)
		default:
			others = append(others, wire.Producer(index))
		}
	}
	return append(followers, others...)
}

func (m *Machine) selectSource(now monotime.Time) {
	source := m.stream.source
	if m.id.Role == wire.RoleProducer {
		source = m.id
	} else if broker, isFound := m.findBroker(now, 0); isFound {
		source = broker
	} else if producers := m.listProducers(now); len(producers) > 0 {
		source = producers[0]
	}
	if source == m.stream.source {
		return
	}
	if source.Role != m.stream.source.Role {
		m.logger.Info("stream source changed", "source", source, "leader_preconfirming", m.upstream.authority.isPreconfirming)
	}
	m.stream.source = source
	if source.Role == wire.RoleBroker {
		m.upstream.brokers[source.Index].probedAt = 0
	} else {
		m.upstream.producers[source.Index].probedAt = 0
	}
}

// fillGap fetches an entry that has been missing for too long, from the brokers first and from the
// leader last. It returns when it next has something to do.
func (m *Machine) fillGap(now monotime.Time) monotime.Time {
	s, tree := &m.stream, m.replica.Tree()
	s.catchUp.Step(now, tree, m.replica.KnownFinal().Block)
	target, isMissing := m.replica.GetMissing(s.failedRoundCount)
	if !isMissing {
		s.gapTarget, s.failedRoundCount = chain.Position{}, 0
		return now + m.genesis.Interval()
	}
	if !tree.Lacks(s.gapTarget) {
		if s.attemptCount == 0 {
			s.gapSince, s.extraDelay = now, s.extraDelay-s.extraDelay/64
		}
		s.gapTarget, s.attemptCount = target, 0
	}
	if dueAt := s.gapSince + m.genesis.Scale(minGapDelay) + s.extraDelay; now < dueAt {
		return dueAt
	}
	if s.fetcher.IsReady(now) {
		var sources []wire.NodeID
		if broker, isFound := m.findBroker(now, 1+s.attemptCount); isFound {
			sources = append(sources, broker)
		}
		if sources = append(sources, m.listProducers(now)...); len(sources) > 0 {
			if s.attemptCount > 0 && s.attemptCount%len(sources) == 0 {
				s.failedRoundCount++
				target, _ = m.replica.GetMissing(s.failedRoundCount)
			}
			timeout := m.genesis.Scale(fetchTimeout) << min(s.attemptCount/len(sources), 3)
			m.environment.Send(getClientAddress(sources[s.attemptCount%len(sources)]), m.buildFetch(now, timeout+s.extraDelay, target))
			s.attemptCount++
		}
	}
	return now + m.genesis.Interval()
}

// buildFetch returns the request for target. The view of a solo chain ends at a seal, so without
// lastConnected the answers would repeat the block from its start, which is several MiB under load.
func (m *Machine) buildFetch(now monotime.Time, timeout time.Duration, target chain.Position) *wire.Fetch {
	tree := m.replica.Tree()
	request := m.stream.fetcher.NewRequest(now, timeout, tree, target, m.replica.View().Head())
	if entry := tree.Get(m.stream.lastConnected); entry != nil {
		request.Known = append(request.Known, entry.Position())
	}
	return request
}

// insertEntry adds a received entry to the tree, and returns the number of entries that became connected.
func (m *Machine) insertEntry(entry *chain.Entry) int {
	connected := m.replica.Tree().Insert(entry)
	if len(connected) > 0 {
		m.stream.lastConnected = connected[len(connected)-1].Hash
	}
	return len(connected)
}

func (m *Machine) handleFetchResult(now monotime.Time, from wire.Address, result *wire.FetchResult) {
	s, connectedCount := &m.stream, 0
	for _, entry := range result.Entries {
		connectedCount += m.insertEntry(entry)
	}
	isCurrent := s.fetcher.HandleResult(now, result)
	switch {
	case len(result.Entries) == 0:
		if isCurrent && s.attemptCount <= chain.ProducerCount {
			s.fetcher.Skip(now)
		}
	case connectedCount == 0:
		s.extraDelay = min(2*s.extraDelay+m.genesis.Scale(minGapDelay), m.genesis.Scale(maxGapDelay))
	default:
		s.attemptCount = 0
		if s.source.Role != wire.RoleBroker || from.Node == s.source {
			return
		}
		// Another node had entries that the source did not deliver, so the source is behind.
		if from.Node.Role == wire.RoleBroker {
			s.brokerOffset = int(from.Node.Index) + len(m.upstream.brokers) - int(m.id.Index)%len(m.upstream.brokers)
		} else {
			s.brokerOffset, s.avoidLogUntil = s.brokerOffset+1, now+m.genesis.Scale(logPenalty)
		}
	}
}

// HandleBlock records the answer to Environment.RequestBlock, which is nil on failure.
func (m *Machine) HandleBlock(now monotime.Time, block *chain.Block) {
	m.stream.catchUp.Finish(now, block != nil)
	if block == nil {
		return
	}
	for _, entry := range block.Entries {
		m.insertEntry(entry)
	}
	m.advance(now, m.replica.Tree().Get(block.SealEntry().Hash))
}
