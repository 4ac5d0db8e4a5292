package logclient

import (
	"math/bits"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
)

const (
	// maxPendingReadCount is the number of nonces per gateway that can still be answered.
	maxPendingReadCount = 24
	// fetchTimeout is the wait for entries from one broker. It scales with the interval.
	fetchTimeout = 40 * time.Millisecond
)

type pendingRead struct {
	nonce  uint64
	sentAt monotime.Time
	// sentSequence is that of the gateway when the read was sent.
	sentSequence uint64
	// brokers is the bit set of the brokers that have signed nonce, and confirmingCount the number of them with this producer's keys.
	brokers         uint32
	confirmingCount int
}

// brokerView is one broker's newest answer.
type brokerView struct {
	// tips holds the broker's tip and those of the heartbeats in its answer.
	tips []chain.Position
	// tip is the broker's own. Unlike tips, it stays after a fetch.
	tip      chain.Position
	clock    uint64
	unixTime uint64
	sentAt   monotime.Time
	gateway  wire.Address
}

// reader is the producer's view of the log. Only answers to its own recent nonces change it.
type reader struct {
	views    []brokerView
	evidence rotation.LogEvidence
	// provenAt is when the newest nonce that a majority signed was sent.
	provenAt monotime.Time
	// keysConfirmedAt is the same for the views without wire.LogView.HasOtherKeys.
	keysConfirmedAt monotime.Time
	fetcher         entrytree.Fetcher
	// nextBroker spreads the fetches, so that one bad broker or tip cannot block the others.
	nextBroker int
}

func (c *Client) sendRead(now monotime.Time, g *gateway) {
	read := pendingRead{nonce: c.Random.Uint64(), sentAt: now, sentSequence: g.sentSequence}
	g.reads[g.readCount%maxPendingReadCount], g.readAt = read, now
	g.readCount++
	c.Sender.Send(g.address, &wire.LogRead{Producer: c.Index, Nonce: read.nonce, Block: c.Tree.Final().Block + 1})
}

// HandleView records a broker's view whose signature is valid. A view that repeats no pending nonce of
// that gateway is a replay, however quickly it came, and is ignored.
func (c *Client) HandleView(now monotime.Time, from wire.NodeID, view *wire.LogView) {
	g := c.findGateway(from)
	if g == nil || int(view.Broker) >= len(c.reader.views) {
		return
	}
	for index := range g.reads {
		read := &g.reads[index]
		if read.sentAt == 0 || read.nonce != view.Nonce || read.brokers&(1<<view.Broker) != 0 {
			continue
		}
		read.brokers |= 1 << view.Broker
		if !view.HasOtherKeys {
			if read.confirmingCount++; read.confirmingCount == c.Genesis.BrokerQuorum() {
				c.reader.keysConfirmedAt = max(c.reader.keysConfirmedAt, read.sentAt)
			}
		}
		c.reader.record(view, read.sentAt, g.address)
		c.reader.fetcher.ObserveEcho(now, g.address, view.Broker, read.sentAt)
		c.recordProofs(now, read.sentAt, view)
		if bits.OnesCount32(read.brokers) == c.Genesis.BrokerQuorum() {
			if roundTrip := now - read.sentAt; g.breaker.IsClosed(now) {
				// The estimate falls at once and rises slowly, so that jitter does not cause a replacement.
				g.roundTrip = min(roundTrip, g.roundTrip+(roundTrip-g.roundTrip)/16)
			} else {
				g.roundTrip = roundTrip
			}
			g.breaker.Observe(now, read.sentAt)
			g.drainedSequence = max(g.drainedSequence, read.sentSequence)
			c.reader.provenAt = max(c.reader.provenAt, read.sentAt)
		}
	}
}

func (r *reader) record(view *wire.LogView, sentAt monotime.Time, gateway wire.Address) {
	current := &r.views[view.Broker]
	if sentAt < current.sentAt {
		return
	}
	*current = brokerView{tips: append(current.tips[:0], view.Tip), tip: view.Tip, clock: view.Clock, unixTime: view.UnixTime, sentAt: sentAt, gateway: gateway}
	for _, aged := range view.Heartbeats {
		heartbeat, heartbeatSentAt := aged.Heartbeat, sentAt-monotime.FromMicroseconds(aged.Age)
		if int(heartbeat.Producer) >= len(r.evidence.Heartbeats) {
			continue
		}
		current.tips = append(current.tips, heartbeat.Tip)
		held, heldSentAt := &r.evidence.Heartbeats[heartbeat.Producer], &r.evidence.SentAt[heartbeat.Producer]
		switch {
		case *held != nil && (*held).Incarnation == heartbeat.Incarnation:
			// A broker that has no recent clock reading in a heartbeat dates it too early.
			if *heldSentAt = max(*heldSentAt, heartbeatSentAt); heartbeat.Supersedes(*held) {
				*held = heartbeat
			}
		case *held == nil || heartbeatSentAt > *heldSentAt:
			*held, *heldSentAt = heartbeat, heartbeatSentAt
		}
	}
}

// ListNewestBrokerClocks returns the value of wire.Heartbeat.BrokerClocks.
func (c *Client) ListNewestBrokerClocks() []uint64 {
	clocks := make([]uint64, len(c.reader.views))
	for broker := range clocks {
		clocks[broker] = c.reader.views[broker].clock
	}
	return clocks
}

// EstimateUnixTime returns the median of the wall clocks of the brokers that have answered since the start, or 0 if none has.
func (c *Client) EstimateUnixTime(now monotime.Time) uint64 {
	clocks := make([]uint64, 0, chain.MaxBrokerCount)
	for index := range c.reader.views {
		if view := &c.reader.views[index]; view.sentAt != 0 {
			clocks = append(clocks, view.unixTime+uint64((now-view.sentAt)/time.Second))
		}
	}
	if len(clocks) == 0 {
		return 0
	}
	slices.Sort(clocks)
	return clocks[len(clocks)/2]
}

// GetEvidence returns the view of the log for the gate. The result is valid until the next call of any method.
func (c *Client) GetEvidence(now monotime.Time) *rotation.LogEvidence {
	c.reader.evidence.IsFresh = now-c.reader.provenAt <= c.progressBound
	c.reader.evidence.ProvenAt = c.reader.provenAt
	c.reader.evidence.Tip = chain.Position{}
	for index := range c.reader.views {
		if view := &c.reader.views[index]; now-view.sentAt <= c.progressBound {
			c.reader.evidence.Tip = chain.MaxPosition(c.reader.evidence.Tip, view.tip)
		}
	}
	return &c.reader.evidence
}

// GetKeyConfirmationTime returns the newest time at which a majority of the brokers knew no other keys than this producer, or 0.
func (c *Client) GetKeyConfirmationTime() monotime.Time { return c.reader.keysConfirmedAt }

// selectFetch returns a request to one broker for a tip that it has reported recently and that the tree lacks.
func (c *Client) selectFetch(now monotime.Time) (entrytree.Attempt, bool) {
	r := &c.reader
	for range r.views {
		r.nextBroker++
		broker := r.nextBroker % len(r.views)
		view := &r.views[broker]
		if now-view.sentAt > c.progressBound {
			continue
		}
		for index, tip := range view.tips {
			if c.Tree.Lacks(tip) {
				// Each tip is requested once per view, as the broker may be unable to connect it.
				view.tips = view.tips[index+1:]
				return entrytree.Attempt{Source: view.gateway, Target: tip, Timeout: c.Genesis.Scale(fetchTimeout), Broker: uint8(broker), Producer: c.Index}, true
			}
		}
	}
	return entrytree.Attempt{}, false
}

// HandleFetchResult takes an answer from the log. insertEntry is described at entrytree.Fetcher.HandleResult.
func (c *Client) HandleFetchResult(now monotime.Time, result *wire.FetchResult, insertEntry func(*chain.Entry) int) {
	if c.reader.fetcher.HandleResult(now, result, insertEntry).IsEmpty {
		c.reader.fetcher.SkipWait(now)
	}
}
