package broker

import (
	"cmp"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/invariant"
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
)

const (
	// ackRepeatDelay is the age of an ack from which a repeated append shows that it was lost. It scales with the interval.
	ackRepeatDelay = 50 * time.Millisecond
	// maxUnackedCount is the number of blocks of one producer that one write acknowledges.
	maxUnackedCount = 2
	// maxIncarnationCount bounds the earlier incarnations of one producer that the broker remembers.
	maxIncarnationCount = 4096
)

// author is what the broker knows about one producer.
type author struct {
	// paths are the gateways that the producer's recent appends came through.
	paths         leases
	appendedBlock uint64
	appendedAt    monotime.Time
	heartbeat     *wire.Heartbeat
	// heartbeatAt is the arrival of heartbeat, and heartbeatSentAt the result of dateHeartbeat.
	heartbeatAt, heartbeatSentAt monotime.Time
	// lastCounters holds, for each incarnation that another has replaced, the counter of its newest heartbeat.
	lastCounters map[uint64]uint64

	// newest is the last entry for which an ack was requested. unacked waits for the next write, and
	// writing for the one in progress. Each holds one entry per block, in ascending order, as an ack is cumulative within its block.
	newest           *chain.Entry
	unacked, writing []*chain.Entry
	lastAck          *wire.AppendAck
	lastAckAt        monotime.Time
}

// recordHeartbeat keeps heartbeat if it is new, and reports whether it is. Incarnations have no order, so
// without lastCounters a gateway could alternate two old heartbeats to make a dead producer look live.
func (a *author) recordHeartbeat(now monotime.Time, heartbeat *wire.Heartbeat) bool {
	previous := a.heartbeat
	if !heartbeat.Supersedes(previous) {
		return false
	}
	if previous != nil && previous.Incarnation != heartbeat.Incarnation {
		if counter, isKnown := a.lastCounters[heartbeat.Incarnation]; isKnown && heartbeat.Counter <= counter {
			return false
		}
		if a.lastCounters == nil || len(a.lastCounters) >= maxIncarnationCount {
			a.lastCounters = map[uint64]uint64{}
		}
		a.lastCounters[previous.Incarnation] = previous.Counter
	}
	a.heartbeat, a.heartbeatAt = heartbeat, now
	return true
}

// requestAck arranges an ack for entry, unless an earlier request covers it. A replay of an old entry
// displaces no request for a later one.
func (a *author) requestAck(tree *entrytree.Tree, entry *chain.Entry) {
	isCoveredBy := func(other *chain.Entry) bool {
		return other != nil && other.Sequence >= entry.Sequence && tree.Contains(other, entry.Position())
	}
	index, hasBlock := slices.BinarySearchFunc(a.unacked, entry.Block, func(other *chain.Entry, block uint64) int { return cmp.Compare(other.Block, block) })
	switch {
	case isCoveredBy(a.newest), hasBlock && isCoveredBy(a.unacked[index]), !hasBlock && index == 0 && len(a.unacked) == maxUnackedCount:
		return
	case hasBlock:
		a.unacked[index] = entry
	default:
		a.unacked = slices.Insert(a.unacked, index, entry)
		a.unacked = a.unacked[max(0, len(a.unacked)-maxUnackedCount):]
	}
	a.newest = entry
}

func (m *Machine) repeatAck(now monotime.Time, source *author) {
	if source.lastAck != nil && source.newest != nil && source.lastAck.Ack.Prefix.Position.Hash == source.newest.Hash && now-source.lastAckAt > m.Genesis.Scale(ackRepeatDelay) {
		source.lastAckAt = now
		source.paths.send(now, m.Environment, source.lastAck)
	}
}

func (m *Machine) canAck(entry *chain.Entry) bool {
	return !m.isRecovering && !m.isFenced(entry) && !m.solo.isVolatile(entry)
}

// startWrite begins the next write if the disk is idle. The first ack needs a write even if the broker already held
// its entry, because the page cache may have supplied that at the start. Later ones do not, so replayed appends
// cannot fill the retention with empty records.
func (m *Machine) startWrite(now monotime.Time) {
	if m.queue.IsWriting() {
		return
	}
	hasNewData := m.queue.HasPending() || m.needsStateWrite
	isNeeded := hasNewData
	m.requiredDurableCount = m.queue.CountAdded()
	for index := range m.Genesis.Members().All() {
		source := &m.authors[index]
		source.writing, source.unacked = source.unacked, source.writing[:0]
		isNeeded = isNeeded || len(source.writing) > 0
	}
	if !isNeeded {
		return
	}
	if m.hasWritten && !hasNewData {
		m.sendAcks(now)
		return
	}
	m.needsStateWrite = false
	m.state.Tip = m.getTip().Hash
	m.diskUsage.addRecord()
	m.queue.StartWrite(now, m.state.encode())
}

// HandleWritten records that the write in progress is durable, and acknowledges it.
func (m *Machine) HandleWritten(now monotime.Time) {
	m.queue.FinishWrite(now)
	m.hasWritten = true
	m.sendAcks(now)
}

func (m *Machine) sendAcks(now monotime.Time) {
	for index := range m.Genesis.Members().All() {
		source := &m.authors[index]
		for _, entry := range source.writing {
			// The fence may have risen since the request.
			if !m.isFenced(entry) {
				m.sendAck(now, source, entry)
			}
		}
		source.writing = source.writing[:0]
	}
}

func (m *Machine) sendAck(now monotime.Time, source *author, entry *chain.Entry) {
	isDurable := m.hasWritten && m.queue.CountDurable() >= m.requiredDurableCount
	if !isDurable || m.isRecovering || m.isFenced(entry) {
		invariant.Fail("broker %d acknowledges %s with %d of %d entries on disk; has written %t, recovering %t, fenced %t",
			m.Index, entry.Position(), m.queue.CountDurable(), m.requiredDurableCount,
			m.hasWritten, m.isRecovering, m.isFenced(entry))
	}
	prefix := entry.Prefix()
	ack := chain.BrokerAck{Broker: m.Index, Prefix: prefix}
	if !m.trySign(&ack.Signature, chain.DomainBrokerAck, entry.Block, prefix.Statement(m.Index)) {
		// The leader's next append asks again.
		source.newest, source.lastAck = nil, nil
		return
	}
	source.lastAck, source.lastAckAt = &wire.AppendAck{Producer: entry.Producer, Ack: ack}, now
	source.paths.send(now, m.Environment, source.lastAck)
	m.counters.AckCount++
}
