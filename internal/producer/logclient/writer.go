package logclient

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/breaker"
	"github.com/zamora-pay/zanzibar/internal/base/flow"
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// stallTimeout is the wait for a majority of acks before a gateway is replaced. It scales with the interval.
const stallTimeout = 100 * time.Millisecond

// distantRoundTrip is the round trip of the reads and of unqueued appends from which the log counts as distant.
const distantRoundTrip = 40 * time.Millisecond

// writer tracks the progress of the appends. After an outage it resumes from the start of the open
// block, so the recovery time does not depend on the length of the outage.
type writer struct {
	// breaker sees progress up to the time of the oldest entry that a majority has not acknowledged.
	breaker breaker.Breaker
	sent    sendTimes
	// acked holds each broker's newest acknowledged position.
	acked []chain.Position
	// awaited is the sequence number of the oldest entry that is timed, or 0 if all are acknowledged.
	awaited   uint64
	awaitedAt monotime.Time
	latency   ackLatency
	// quorumSequence is the last result of getQuorumSequence, which it has been since advancedAt.
	quorumSequence uint64
	advancedAt     monotime.Time
	// idleAt is the last time at which all entries were acknowledged.
	idleAt monotime.Time
	// window holds the unacknowledged entries of the epoch. It only advises the owner.
	window flow.Window

	// announcedSeal is wire.Heartbeat.Sealed of the last heartbeat that was sent.
	announcedSeal chain.Position

	activatedAt monotime.Time

	// refusedEntries are never sent again. refusingBrokers is a bit set. Both belong to refusedBlock.
	refusedBlock    uint64
	refusedEntries  []common.Hash
	refusingBrokers uint32
}

// Append sends a new entry of this producer to the log.
func (c *Client) Append(now monotime.Time, message *wire.Append) {
	if c.isBlockRefused(message.Entry.Block) {
		return
	}
	byteCount := len(message.Entry.Encoded)
	c.hedge.budget.Deposit(now, byteCount)
	c.resends.budget.Deposit(now, byteCount)
	if message.Entry.Kind == chain.KindOpen || c.isLogDown(now) {
		c.writer.window.Clear()
	}
	c.writer.window.RecordSent(now, message.Entry.Sequence, byteCount)
	carrier := c.selectCarrier(now, byteCount)
	if carrier == nil {
		return
	}
	c.sendAppend(carrier, message)
	if spare := c.findOtherActive(carrier); spare != nil && c.isHedging(now) && c.mayCopy(now, &c.hedge.budget) {
		c.hedge.budget.Withdraw(now, byteCount)
		c.sendAppend(spare, message)
	}
}

func (c *Client) sendAppend(g *gateway, message *wire.Append) {
	g.sentSequence = max(g.sentSequence, message.Entry.Sequence)
	c.Sender.Send(g.address, message)
}

// SendHeartbeat sends a signed heartbeat to the log. No ack shows a lost heartbeat, so some take both paths.
func (c *Client) SendHeartbeat(now monotime.Time, heartbeat *wire.Heartbeat) {
	isRepeated := heartbeat.Sealed == c.writer.announcedSeal && now-c.hedge.heartbeatAt < c.progressBound
	if isRepeated && !slices.ContainsFunc(c.gateways, func(g *gateway) bool { return !c.isSilent(now, g) }) {
		// The heartbeats would queue on the stalled links, and every broker would verify them all when those resume.
		return
	}
	c.writer.announcedSeal = heartbeat.Sealed
	if now-c.hedge.heartbeatAt < c.Genesis.Scale(hedgedHeartbeatSpacing) {
		c.sendHedged(now, heartbeat)
		return
	}
	c.hedge.heartbeatAt = now
	c.sendToActive(heartbeat)
}

// HandleAck records a broker's ack whose signature is valid, and the gateway that delivered it.
func (c *Client) HandleAck(from wire.NodeID, ack *chain.BrokerAck) {
	entry := c.Tree.Get(ack.Prefix.Position.Hash)
	if entry == nil || entry.Prefix() != ack.Prefix || entry.Producer != c.Index ||
		int(ack.Broker) >= len(c.writer.acked) {
		return
	}
	previous := c.Tree.Get(c.writer.acked[ack.Broker].Hash)
	if previous != nil && c.Tree.Contains(previous, entry.Position()) && previous.Block == entry.Block {
		return
	}
	if previous == nil || !c.Tree.Contains(previous, entry.Position()) {
		c.writer.acked[ack.Broker] = entry.Position()
		c.recordFirstAck(from)
	}
	if !entry.Solo {
		c.acks.add(ack)
	}
}

// HandleRefusal records that a broker will never store an entry. The signature of refusal is valid.
func (c *Client) HandleRefusal(refusal *wire.AppendRefusal) {
	w, entry := &c.writer, c.Tree.Get(refusal.Position.Hash)
	if entry == nil || entry.Block < w.refusedBlock || int(refusal.Broker) >= len(w.acked) {
		return
	}
	if entry.Block > w.refusedBlock {
		w.refusedBlock, w.refusedEntries, w.refusingBrokers = entry.Block, nil, 0
	}
	w.refusingBrokers |= 1 << refusal.Broker
	if !slices.Contains(w.refusedEntries, entry.Hash) {
		w.refusedEntries = append(w.refusedEntries, entry.Hash)
		c.Logger.Warn("a broker refused an entry", "broker", wire.Broker(refusal.Broker), "entry", refusal.Position, "byte_count", len(entry.Encoded))
	}
}

// isBlockRefused reports whether so many brokers refused an entry of block that its rest cannot be preconfirmed.
func (c *Client) isBlockRefused(block uint64) bool {
	return block == c.writer.refusedBlock && bits.OnesCount32(c.writer.refusingBrokers) > len(c.writer.acked)-c.Genesis.BrokerQuorum()
}

// getQuorumSequence returns the greatest sequence number in the chain of tip that a majority has acknowledged.
func (c *Client) getQuorumSequence(tip *chain.Entry) uint64 {
	return c.getMajoritySequence(tip, func(broker int) chain.Position { return c.writer.acked[broker] })
}

// getMajoritySequence returns the greatest sequence number in the chain of tip that the positions of a majority reach.
func (c *Client) getMajoritySequence(tip *chain.Entry, getPosition func(broker int) chain.Position) uint64 {
	var buffer [chain.MaxBrokerCount]uint64
	sequences := buffer[:len(c.writer.acked)]
	for broker := range sequences {
		position := getPosition(broker)
		if position.Block+1 >= tip.Block && c.Tree.Contains(tip, position) {
			sequences[broker] = position.Sequence
		}
	}
	slices.Sort(sequences)
	return sequences[len(sequences)-c.Genesis.BrokerQuorum()]
}

// GetRoom returns the bytes that the log can take without delaying the entries after them. A log that is distant, or
// whose acks stand still, has room for any, because a wait would relieve nothing.
func (c *Client) GetRoom(now monotime.Time) int {
	w := &c.writer
	isDistant := min(c.GetLeastRoundTrip(), w.window.GetRoundTrip()) >= distantRoundTrip
	if isDistant || w.awaited != 0 && now-max(w.advancedAt, w.idleAt) > c.progressBound {
		return math.MaxInt
	}
	return w.window.GetLowPriorityRoom(now)
}

// GetAckedSequence returns the sequence number up to which a majority of the brokers has acknowledged the entries.
func (c *Client) GetAckedSequence() uint64 { return c.writer.quorumSequence }

// IsLate reports whether the log answers, but too slowly for preconfirmations.
func (c *Client) IsLate(now monotime.Time) bool { return !c.IsPreconfirming(now) && !c.isLogDown(now) }

// isLogDown reports whether a majority of the brokers has left the reads, or an append, unanswered for one interval.
func (c *Client) isLogDown(now monotime.Time) bool {
	timeout := c.Genesis.Interval()
	return now-c.reader.provenAt > timeout || c.writer.hasWaited(now, timeout)
}

func (c *Client) trackAcks(now monotime.Time, tip *chain.Entry) {
	w := &c.writer
	var acked uint64
	if tip != nil {
		acked = c.getQuorumSequence(tip)
	}
	// An ack after a resend measures the outage, not the queues.
	if w.awaited != 0 && acked >= w.awaited && c.resends.sentAt < w.awaitedAt {
		w.latency.record(now, now-w.awaitedAt)
	}
	if acked != w.quorumSequence {
		w.quorumSequence, w.advancedAt = acked, now
		w.window.RecordDelivered(now, acked)
	}
	if tip == nil || acked == tip.Sequence {
		w.awaited, c.resends.resumeAfter, c.resends.isDue = 0, 0, false
		w.sent, w.idleAt = w.sent[:0], now
		w.breaker.Observe(now, now)
		return
	}
	w.sent.record(now, tip.Sequence, c.progressBound)
	w.breaker.Observe(now, w.sent.dropAcknowledged(acked))
	if acked >= w.awaited || w.awaited > tip.Sequence {
		w.awaited, w.awaitedAt = tip.Sequence, now
	}
}

func (c *Client) getStallTimeout() time.Duration {
	timeout := c.Genesis.Scale(stallTimeout)
	for _, g := range c.gateways {
		if g.isActive {
			timeout = max(timeout, min(2*g.roundTrip, c.progressBound))
		}
	}
	return timeout
}

func (c *Client) isStalled(now monotime.Time) bool {
	return c.writer.hasWaited(now, c.getStallTimeout())
}

// hasWaited reports whether an entry has lacked a majority of acks for longer than timeout.
func (w *writer) hasWaited(now monotime.Time, timeout time.Duration) bool {
	return w.awaited != 0 && now-w.awaitedAt > timeout
}
