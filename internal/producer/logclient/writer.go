package logclient

import (
	"math/bits"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/breaker"
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// stallTimeout is the wait for a majority of acks before appends are sent again. It scales with the interval.
	stallTimeout = 100 * time.Millisecond
	// A round of resent entries ends at minResendBytes, and each acknowledged round doubles that, up to maxResendBytes.
	// Most stalls are an overload, in which nothing was lost and every resent byte delays the acks further.
	minResendBytes = 64 << 10
	maxResendBytes = 4 << 20
)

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

	// announcedSeal is wire.Heartbeat.Sealed of the last heartbeat that was sent.
	announcedSeal chain.Position

	mustResend  bool
	resentAt    monotime.Time
	activatedAt monotime.Time
	// resumeAfter is the sequence number at which a capped resend stopped, or 0.
	resumeAfter uint64
	// resendBytes is the size of the last round.
	resendBytes int

	// refusedEntries are never sent again. refusingBrokers is a bit set. Both belong to refusedBlock.
	refusedBlock    uint64
	refusedEntries  []common.Hash
	refusingBrokers uint32
}

// Append sends a new entry of this producer to the log.
func (c *Client) Append(now monotime.Time, message *wire.Append) {
	switch {
	case c.isBlockRefused(message.Entry.Block):
	case len(message.Entry.Encoded) >= minStripedBytes && !c.isHedging(now):
		c.Sender.Send(c.selectStripe(now).address, message)
	default:
		c.sendHedged(now, message)
	}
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
	var buffer [chain.MaxBrokerCount]uint64
	sequences := buffer[:len(c.writer.acked)]
	for broker, position := range c.writer.acked {
		if position.Block+1 >= tip.Block && c.Tree.Contains(tip, position) {
			sequences[broker] = position.Sequence
		}
	}
	slices.Sort(sequences)
	return sequences[len(sequences)-c.Genesis.BrokerQuorum()]
}

// GetPacingSequence returns the sequence number up to which the log has taken the entries of tip, or that of tip if
// the log is down. A log that is merely late still counts, because more large entries would keep it late.
func (c *Client) GetPacingSequence(now monotime.Time, tip *chain.Entry) uint64 {
	if c.isLogDown(now) {
		return tip.Sequence
	}
	return max(c.getQuorumSequence(tip), tip.Sequence-uint64(tip.Offset)-1)
}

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
	if w.awaited != 0 && acked >= w.awaited && w.resentAt < w.awaitedAt {
		w.latency.record(now, now-w.awaitedAt)
	}
	if tip == nil || acked == tip.Sequence {
		w.awaited, w.resumeAfter, w.mustResend = 0, 0, false
		w.sent = w.sent[:0]
		w.breaker.Observe(now, now)
		return
	}
	w.sent.record(now, tip.Sequence, c.progressBound)
	w.breaker.Observe(now, w.sent.dropAcknowledged(acked))
	if acked >= w.awaited || w.awaited > tip.Sequence {
		w.awaited, w.awaitedAt = tip.Sequence, now
	}
	if w.resumeAfter != 0 && acked >= w.resumeAfter {
		w.mustResend = true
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

// resendIfStalled sends the unacknowledged entries of the open block again, if a gateway can deliver them.
func (c *Client) resendIfStalled(now monotime.Time, tip *chain.Entry) {
	w := &c.writer
	// The pause between rounds grows with the stall, so that resending cannot sustain an overload.
	pause := min(now-w.awaitedAt, 2*c.progressBound) / 2
	isDue := w.mustResend || c.isStalled(now) && now-w.resentAt > max(pause, c.getStallTimeout())
	if !isDue || !c.hasClosedGateway(now) || c.isBlockRefused(tip.Block) {
		return
	}
	w.mustResend, w.resentAt = false, now
	c.resend(tip, c.sendToActive)
}

// resend passes the unacknowledged entries of the open block to send.
func (c *Client) resend(tip *chain.Entry, send func(wire.Message)) {
	w := &c.writer
	acked, byteCount := c.getQuorumSequence(tip), 0
	if w.resumeAfter == 0 || acked < w.resumeAfter {
		w.resendBytes = 0
	}
	w.resumeAfter, w.resendBytes = 0, min(max(2*w.resendBytes, minResendBytes), maxResendBytes)
	for _, entry := range c.Tree.GetBlockEntries(tip) {
		if entry.Sequence <= acked || slices.Contains(w.refusedEntries, entry.Hash) {
			continue
		}
		send(&wire.Append{Entry: entry})
		if byteCount += len(entry.Encoded); byteCount >= w.resendBytes && entry.Producer == c.Index {
			w.resumeAfter = entry.Sequence
			return
		}
	}
}
