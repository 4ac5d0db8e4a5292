package logclient

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/monotime"
	"github.com/zamora-pay/zanzibar/internal/wire"
)

// The durations scale with the interval.
const (
	// hedgeDelay, plus the primary's round trip, is the wait for a majority of acks before the second gateway is used too.
	hedgeDelay = 10 * time.Millisecond
	// hedgeDuration is how long both gateways carry the appends after the last late one.
	hedgeDuration          = 250 * time.Millisecond
	hedgedHeartbeatSpacing = 20 * time.Millisecond
)

// hedge sends the appends through one gateway while that is fast, and through both after a late ack.
// The gateway that then delivers more acks first becomes the primary.
type hedge struct {
	primary     *gateway
	until       monotime.Time
	heartbeatAt monotime.Time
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

func (c *Client) recordFirstAck(from wire.NodeID) {
	g, primary := c.findGateway(from), c.hedge.primary
	if g == nil || !g.isActive {
		return
	}
	if g.firstAckCount++; primary == nil || !primary.isActive || g.firstAckCount > primary.firstAckCount {
		c.hedge.primary = g
	}
}

// hedgeIfLate starts or extends the hedging when the oldest timed entry lacks a majority for too long.
func (c *Client) hedgeIfLate(now monotime.Time, tip *chain.Entry) {
	primary := c.hedge.primary
	if primary == nil || c.writer.awaited == 0 || now-c.writer.awaitedAt < c.Genesis.Scale(hedgeDelay)+primary.roundTrip {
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
