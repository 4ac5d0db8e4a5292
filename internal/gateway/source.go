package gateway

import (
	"math"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/flow"
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// The durations scale with the interval.
const (
	// logPenalty is how long the gateway follows a producer after that had an entry which the source lacked.
	logPenalty = time.Second
	// brokerPenalty is how long it avoids a broker that was behind. Without a return, the gateways would gather at the
	// broker that happened to be first, and make it the slowest.
	brokerPenalty = 30 * time.Second
	// A producer whose link has queued the stream pushes none for minQueuePenalty. Each repeat doubles that.
	minQueuePenalty = time.Second
	maxQueuePenalty = 8 * time.Second
)

// lightStreamBytesPerSecond is a stream that fills no link. Its delay comes from a longer route or a slow machine.
const lightStreamBytesPerSecond = 2 * flow.FloorBytesPerSecond

// sourcePreference is what the stream has learned about its sources.
//
// Each gateway that follows a producer costs that producer's link one more copy of the chain, and the votes share that
// link. So the order of the sources is:
//
//  1. A broker, while the leader preconfirms or that broker delivers on time.
//  2. A follower, and the leader only if it is solo or the followers lacked an entry. Neither may have a queue.
//  3. A broker that is late.
//  4. None. The fetches then bring all entries, in parts that keep the producers' queues short.
//
// An embedded gateway follows its own producer.
type sourcePreference struct {
	// brokerOffset rotates the choice of broker, until brokerOffsetUntil.
	brokerOffset      int
	brokerOffsetUntil monotime.Time
	// producer had an entry that the source lacked, and is preferred until producerUntil or the end of leader's turn.
	producer      wire.NodeID
	leader        uint8
	producerUntil monotime.Time
	// No producer is followed before queuedUntil, which queuePenalty has set.
	queuedUntil  monotime.Time
	queuePenalty time.Duration
}

// findBroker returns the healthy broker that comes skipCount healthy brokers after the preferred one.
func (s *stream) findBroker(now monotime.Time, skipCount int) (wire.NodeID, bool) {
	u := s.upstream
	if now > u.getBrokerQuorumExpiry(0) {
		return wire.NodeID{}, false
	}
	for offset := int(s.id.Index) + s.preference.brokerOffset; ; offset++ {
		if index := offset % len(u.brokers); u.isBrokerCurrent(now, index) {
			if skipCount == 0 {
				return wire.Broker(uint8(index)), true
			}
			skipCount--
		}
	}
}

// findProducer returns the producer to follow, if its link has room for the stream.
func (s *stream) findProducer(now monotime.Time) (wire.NodeID, bool) {
	p, producers := &s.preference, s.upstream.listProducers(now)
	if len(producers) == 0 || now < p.queuedUntil {
		return wire.NodeID{}, false
	}
	producer := producers[0]
	leader, _ := s.upstream.findRoutingLeader(now)
	if now < p.producerUntil && leader == p.leader && slices.Contains(producers, p.producer) {
		producer = p.producer
	}
	if !s.isQueued(now, producer) {
		return producer, true
	}
	if producer == s.source {
		if now-p.queuedUntil > s.genesis.Scale(maxQueuePenalty) {
			p.queuePenalty = 0
		}
		p.queuePenalty = min(max(2*p.queuePenalty, s.genesis.Scale(minQueuePenalty)), s.genesis.Scale(maxQueuePenalty))
		p.queuedUntil = now + p.queuePenalty
	}
	return wire.NodeID{}, false
}

// isLogTimely reports whether a broker's stream is as good as a producer's.
func (s *stream) isLogTimely(now monotime.Time) bool {
	if now < s.preference.producerUntil {
		return false
	}
	// Late acks do not make the entries late. A source that is behind loses a fetch, which ends in leaveSource.
	return s.upstream.viewLeader.isPreconfirming || s.source.Role == wire.RoleBroker && s.isDelivering(now)
}

func (s *stream) findSource(now monotime.Time) wire.NodeID {
	if s.id.Role == wire.RoleProducer {
		return s.id
	}
	broker, hasBroker := s.findBroker(now, 0)
	if hasBroker && s.isLogTimely(now) {
		return broker
	}
	if producer, isFound := s.findProducer(now); isFound {
		return producer
	}
	if !hasBroker && (s.source.Role == wire.RoleBroker || len(s.upstream.listProducers(now)) == 0) {
		return s.source
	}
	return broker
}

func (s *stream) selectSource(now monotime.Time) {
	if now >= s.preference.brokerOffsetUntil {
		s.preference.brokerOffset = 0
	}
	previous, source := s.source, s.findSource(now)
	if source == previous {
		return
	}
	if source.Role != previous.Role {
		s.logger.Info("stream source changed", "source", source, "leader_preconfirming", s.upstream.viewLeader.isPreconfirming)
	}
	s.source, s.newestPushed, s.deliveredAt = source, chain.Position{}, 0
	if source.Role != 0 {
		s.upstream.requestProbe(source)
	}
}

// leaveSource records that the node supplier had entries that the source has not delivered.
func (s *stream) leaveSource(now monotime.Time, supplier wire.NodeID) {
	p, brokerCount := &s.preference, len(s.upstream.brokers)
	if supplier.Role == wire.RoleProducer {
		p.producer, p.producerUntil = supplier, now+s.genesis.Scale(logPenalty)
		p.leader, _ = s.upstream.findRoutingLeader(now)
	}
	if s.source.Role != wire.RoleBroker {
		return
	}
	p.brokerOffset, p.brokerOffsetUntil = p.brokerOffset+1, now+s.genesis.Scale(brokerPenalty)
	if supplier.Role == wire.RoleBroker {
		p.brokerOffset = int(supplier.Index) + brokerCount - int(s.id.Index)%brokerCount
	}
}

// isQueued reports whether the answers of producer wait behind other data, and the stream would add to that.
func (s *stream) isQueued(now monotime.Time, producer wire.NodeID) bool {
	delay := s.upstream.producers[producer.Index].queue.GetDelay()
	if delay <= flow.MaxQueueingDelay || !s.isHeavy(now) {
		return false
	}
	// A delay that the links of all brokers have too is that of the gateway's own route.
	sharedDelay := time.Duration(math.MaxInt64)
	for index := range s.upstream.brokers {
		sharedDelay = min(sharedDelay, s.upstream.brokers[index].queue.GetDelay())
	}
	return delay-sharedDelay > flow.MaxQueueingDelay
}

func (s *stream) isHeavy(now monotime.Time) bool {
	return s.rate.GetBytesPerSecond(now) > lightStreamBytesPerSecond
}
