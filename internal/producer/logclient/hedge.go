package logclient

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/flow"
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// The durations scale with the interval.
const (
	// hedgeDelay, plus the least round trip, is the wait for a majority of acks before the second gateway is used too.
	hedgeDelay = 10 * time.Millisecond
	// hedgeDuration is how long both gateways carry the appends after the last late one.
	hedgeDuration          = 250 * time.Millisecond
	hedgedHeartbeatSpacing = 20 * time.Millisecond
)

// minStripedBytes is the size from which entries take the healthy gateways in turn. A gateway sends each byte once
// per broker, so under a heavy load one link would carry five times the chain's traffic.
const minStripedBytes = 64 << 10

// hedge sends the appends through one gateway while that is fast, and through both after a late ack.
// The gateway that then delivers more acks first becomes the primary.
type hedge struct {
	// budget pays for the second copies. While it is empty, the single copies take the gateways in turn.
	budget      flow.Budget
	primary     *gateway
	until       monotime.Time
	heartbeatAt monotime.Time
	// stripe carried the last entry that took the gateways in turn.
	stripe *gateway
}

func (c *Client) isHedging(now monotime.Time) bool {
	primary := c.hedge.primary
	return now < c.hedge.until || primary == nil || !primary.isActive || !primary.breaker.IsClosed(now)
}

func (c *Client) sendHedged(now monotime.Time, message wire.Message) {
	if c.isHedging(now) {
		c.sendToActive(message)
	} else {
		c.Sender.Send(c.hedge.primary.address, message)
	}
}

// selectCarrier returns the gateway for the first copy of a new entry of byteCount bytes, or nil if none is active.
func (c *Client) selectCarrier(now monotime.Time, byteCount int) *gateway {
	carrier := c.hedge.primary
	if carrier == nil || !carrier.isActive {
		carrier = c.findOtherActive(nil)
	}
	spare := c.findOtherActive(carrier)
	switch {
	case spare == nil || !spare.breaker.IsClosed(now):
		return carrier
	case !carrier.breaker.IsClosed(now):
		return spare
	}
	isStriped := byteCount >= minStripedBytes || c.isHedging(now)
	isSpareNear := spare.roundTrip < carrier.roundTrip+c.Genesis.Scale(hedgeDelay)
	switch {
	case !isStriped || c.isHedging(now) && c.mayCopy(now, &c.hedge.budget):
		return carrier
	case c.isReadOverdue(now, carrier) && !c.isReadOverdue(now, spare):
		return spare
	case isSpareNear && spare != c.hedge.stripe && !c.isReadOverdue(now, spare):
		carrier = spare
	}
	c.hedge.stripe = carrier
	return carrier
}

// isReadOverdue reports whether a read through g is unanswered for longer than its round trip explains.
func (c *Client) isReadOverdue(now monotime.Time, g *gateway) bool {
	return g.breaker.GetProgressAge(now) > c.Genesis.Scale(readPeriod+2*hedgeDelay)+2*g.roundTrip
}

func (c *Client) recordFirstAck(from wire.NodeID) {
	g, primary := c.findGateway(from), c.hedge.primary
	if g == nil || !g.isActive {
		return
	}
	if g.firstAckCount++; primary == nil || !primary.isActive || g.firstAckCount > primary.firstAckCount {
		c.hedge.primary = g
	}
}

// selectNearestPrimary prepares the next turn of a follower, which has no acks to judge the gateways by.
func (c *Client) selectNearestPrimary(now monotime.Time) {
	for _, g := range c.gateways {
		primary := c.hedge.primary
		if primary != nil && g.isActive && g.breaker.IsClosed(now) && isMuchShorter(g.roundTrip, primary.roundTrip) {
			c.hedge.primary = g
		}
	}
}

// hedgeIfLate starts or extends the hedging when the oldest timed entry lacks a majority for too long.
func (c *Client) hedgeIfLate(now monotime.Time, tip *chain.Entry) {
	primary := c.hedge.primary
	// Under load every ack is slow, and a second copy of each entry would make it slower. The round trip is not the
	// primary's own, or a distant primary would never lose to a nearer gateway.
	timeout := c.Genesis.Scale(hedgeDelay) + c.GetLeastRoundTrip() + 2*c.writer.latency.getQueueingDelay()
	if primary == nil || !c.writer.hasWaited(now, timeout) {
		return
	}
	wasHedging := now < c.hedge.until
	c.hedge.until = now + c.Genesis.Scale(hedgeDuration)
	for _, g := range c.gateways {
		// A gateway's earlier speed says nothing about the present delay.
		g.firstAckCount = 0
		if !wasHedging && g.isActive && g != primary && !c.isBlockRefused(tip.Block) {
			c.resendRound(now, tip, &c.hedge.budget, g, nil)
		}
	}
}
