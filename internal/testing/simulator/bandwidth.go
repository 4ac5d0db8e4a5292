package simulator

import (
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// segmentBytes is what one connection sends before the next one has its turn.
	segmentBytes = 64 << 10
	// maxQueuedBytes is the transport's bound on the messages that wait for one connection.
	maxQueuedBytes = 64 << 20
	// archiveLane stands for the connections of the archive.
	archiveLane = wire.LaneClient + 1
)

// egress is the outgoing link of one node. Its connections share its rate equally, as those of TCP do. The zero value
// has no limit.
type egress struct {
	bytesPerSecond int
	// connections holds those with queued messages, in the order of their turns.
	connections []*connection
	isSending   bool
}

type connection struct {
	receiver    *node
	lane        wire.Lane
	queue       []queuedMessage
	queuedBytes int
}

type queuedMessage struct {
	remainingBytes int
	// incarnation is the sender's. A message that has not left is lost with its process.
	incarnation *incarnation
	depart      func()
}

// setEgressRate limits the outgoing link of each of nodes. 0 removes the limit.
func (c *cluster) setEgressRate(nodes nodeSet, bytesPerSecond int) {
	c.trace("%s send %d bytes/s", c.formatSet(nodes), bytesPerSecond)
	for n := range c.iterate(nodes) {
		n.egress.bytesPerSecond = bytesPerSecond
	}
}

// sendBytes calls depart when byteCount bytes for receiver have left the node, unless their connection's queue is full.
func (n *node) sendBytes(receiver *node, lane wire.Lane, byteCount int, depart func()) {
	e := &n.egress
	if receiver == n || !n.isEgressLimited() {
		depart()
		return
	}
	index := slices.IndexFunc(e.connections, func(c *connection) bool { return c.receiver == receiver && c.lane == lane })
	if index < 0 {
		index = len(e.connections)
		e.connections = append(e.connections, &connection{receiver: receiver, lane: lane})
	}
	if target := e.connections[index]; lane == archiveLane || target.queuedBytes+byteCount <= maxQueuedBytes {
		target.queue = append(target.queue, queuedMessage{byteCount, n.incarnation, depart})
		target.queuedBytes += byteCount
	}
	if !e.isSending {
		n.sendSegment()
	}
}

// sendSegment sends the next part of the first connection's oldest message, and then goes on with the next connection.
func (n *node) sendSegment() {
	e := &n.egress
	e.isSending = len(e.connections) > 0
	if !e.isSending {
		return
	}
	current := e.connections[0]
	byteCount, messageCount := 0, 0
	for index := 0; index < len(current.queue) && byteCount < segmentBytes; index++ {
		message := &current.queue[index]
		partBytes := min(message.remainingBytes, segmentBytes-byteCount)
		message.remainingBytes -= partBytes
		byteCount += partBytes
		if message.remainingBytes == 0 {
			messageCount++
		}
	}
	var duration time.Duration
	if e.bytesPerSecond != 0 {
		duration = time.Duration(byteCount) * time.Second / time.Duration(e.bytesPerSecond)
	}
	n.cluster.runAfter(duration, func() {
		departed := current.queue[:messageCount]
		current.queue = current.queue[messageCount:]
		current.queuedBytes -= byteCount
		e.connections = e.connections[1:]
		if len(current.queue) > 0 {
			e.connections = append(e.connections, current)
		}
		for _, message := range departed {
			// The client of the archive gets an answer in any case.
			if message.incarnation == n.incarnation || current.lane == archiveLane {
				message.depart()
			}
		}
		n.sendSegment()
	})
}

// isEgressLimited reports whether the node's messages take the queue of its link.
func (n *node) isEgressLimited() bool { return n.egress.bytesPerSecond != 0 || n.egress.isSending }

// GetSendQueueBytes implements producer.Environment. It omits the bytes that are on their way.
func (s *sealer) GetSendQueueBytes(to wire.Address) int {
	for _, c := range s.egress.connections {
		if c.receiver.id == to.Node && c.lane == to.Lane {
			return c.queuedBytes
		}
	}
	return 0
}
