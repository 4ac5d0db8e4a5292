package logclient

import (
	"time"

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
	primary     *gateway
	until       monotime.Time
	heartbeatAt monotime.Time
	// stripe carried the last large entry.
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

// selectStripe returns the gateway for the next large entry.
func (c *Client) selectStripe(now monotime.Time) *gateway {
	next := c.hedge.primary
	for _, g := range c.gateways {
		if g.isActive && g != c.hedge.stripe && g.breaker.IsClosed(now) && g.roundTrip < c.hedge.primary.roundTrip+c.Genesis.Scale(hedgeDelay) {
			next = g
		}
	}
	c.hedge.stripe = next
	return next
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
			c.resend(tip, func(message wire.Message) { c.Sender.Send(g.address, message) })
		}
	}
}
