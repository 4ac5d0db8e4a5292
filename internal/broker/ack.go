package broker

import (
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/entrytree"
	"github.com/zamora-pay/zanzibar/internal/monotime"
	"github.com/zamora-pay/zanzibar/internal/wire"
)

const (
	// ackRepeatDelay is the age of an ack from which a repeated append shows that it was lost. It scales with the interval.
	ackRepeatDelay = 50 * time.Millisecond
	// maxUnackedCount is the number of blocks of one producer that one write acknowledges.
	maxUnackedCount = 2
)

// author is what the broker knows about one producer.
type author struct {
	// paths are the gateways that the producer's recent appends came through.
	paths         leases
	appendedBlock uint64
	appendedAt    monotime.Time
	heartbeat     *wire.Heartbeat
	heartbeatAt   monotime.Time

	// newest is the last entry for which an ack was requested. unacked waits for the next write, and
	// writing for the one in progress. Each holds one entry per block, as an ack is cumulative within its block.
	newest           *chain.Entry
	unacked, writing []*chain.Entry
	lastAck          *wire.AppendAck
	lastAckAt        monotime.Time
}

// requestAck arranges an ack for entry, unless an earlier request covers it.
func (a *author) requestAck(tree *entrytree.Tree, entry *chain.Entry) {
	if a.newest != nil && a.newest.Sequence >= entry.Sequence && tree.Contains(a.newest, entry.Position()) {
		return
	}
	a.newest = entry
	a.unacked = slices.DeleteFunc(a.unacked, func(other *chain.Entry) bool { return other.Block == entry.Block })
	a.unacked = append(a.unacked[max(0, len(a.unacked)+1-maxUnackedCount):], entry)
}

func (m *Machine) repeatAck(now monotime.Time, source *author) {
	if source.lastAck != nil && source.lastAck.Ack.Prefix.Position.Hash == source.newest.Hash && now-source.lastAckAt > m.Genesis.Scale(ackRepeatDelay) {
		source.lastAckAt = now
		source.paths.send(now, m.Environment, source.lastAck)
	}
}

// startWrite begins the next write if the disk is idle. An entry that the broker already held is
// acknowledged through a write too, because the page cache may have supplied it at the start.
func (m *Machine) startWrite(now monotime.Time) {
	if m.queue.IsWriting() {
		return
	}
	isNeeded := m.queue.HasPending()
	for index := range m.authors {
		source := &m.authors[index]
		source.writing, source.unacked = source.unacked, source.writing[:0]
		isNeeded = isNeeded || len(source.writing) > 0
	}
	if isNeeded {
		m.queue.StartWrite(now, nil)
	}
}

// HandleWritten records that the write in progress is durable, and acknowledges it.
func (m *Machine) HandleWritten(now monotime.Time) {
	m.queue.FinishWrite(now)
	for index := range m.authors {
		source := &m.authors[index]
		for _, entry := range source.writing {
			m.sendAck(now, source, entry)
		}
		source.writing = source.writing[:0]
	}
}

func (m *Machine) sendAck(now monotime.Time, source *author, entry *chain.Entry) {
	prefix := entry.Prefix()
	ack := chain.BrokerAck{Broker: m.Index, Prefix: prefix, Signature: m.Signer.Sign(chain.DomainBrokerAck, prefix.Statement())}
	source.lastAck, source.lastAckAt = &wire.AppendAck{Producer: entry.Producer, Ack: ack}, now
	source.paths.send(now, m.Environment, source.lastAck)
	m.counters.AckCount++
}
