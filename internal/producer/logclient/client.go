// Package logclient is a producer's side of the sequence log: it chooses gateways by their proven
// progress, appends through them, turns the brokers' acks into certificates, and reads the log's tips.
//
// No method waits. The client only sends messages and is told of answers, so whatever the log does,
// the caller's next seal is not delayed. The package has no goroutine, clock, socket or file.
package logclient

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/breaker"
	"github.com/zamora-pay/zanzibar/internal/base/flow"
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
)

// The durations are for a 1 s block interval and scale with it.
const (
	// activeGatewayCount is the number of gateways that carry the appends: a primary, and one for hedging.
	activeGatewayCount = 2
	// maxCandidateCount is the number of answering gateways that a search reads often. The views of one read have about
	// 30 kB, so the reads of all gateways would fill a link that is already too slow for the active ones.
	maxCandidateCount = activeGatewayCount
	// closingRunLength is the number of consecutive proofs that close a gateway's breaker.
	closingRunLength = 2
	// readPeriod is the time between reads of an active gateway, and followPeriod that while the producer
	// needs the log. While a replacement is sought, searchPeriod is that of any other gateway that answers,
	// and the last two are those of one that has not. A follower uses the last for a slow gateway too.
	readPeriod               = 80 * time.Millisecond
	searchPeriod             = 60 * time.Millisecond
	followPeriod             = 25 * time.Millisecond
	unansweredPeriod         = 150 * time.Millisecond
	followerUnansweredPeriod = 600 * time.Millisecond
	// silentPeriod replaces all of these while nothing arrives from the gateway.
	silentPeriod = time.Second
	// surveyPeriod is the time between searches for a nearer gateway, each of which lasts surveyDuration, and
	// between distant sites two round trips more.
	surveyPeriod   = 10 * time.Second
	surveyDuration = 200 * time.Millisecond
	// A healthy gateway is replaced for a gain of minRoundTripGain and a quarter. Across sites, a local
	// gateway gains just under half: one round trip to a majority instead of two.
	minRoundTripGain = 3 * time.Millisecond
	// gatewayExpiry is the silence after which a gateway is forgotten.
	gatewayExpiry = time.Minute
)

// gateway is one path to the brokers.
type gateway struct {
	address wire.Address
	heardAt monotime.Time
	// breaker sees progress when a majority of the brokers have signed a nonce sent through the gateway.
	breaker breaker.Breaker
	// roundTrip is the least recent time to that proof.
	roundTrip time.Duration
	isActive  bool
	// droppedAt is when the gateway was last replaced.
	droppedAt monotime.Time
	// firstAckCount is the number of acks that came through this gateway first, since hedging last began.
	firstAckCount int
	wasClosed     bool
	reads         [maxPendingReadCount]pendingRead
	readCount     int
	readAt        monotime.Time
	// sentSequence is the newest entry that was sent through the gateway, and drainedSequence its value at the newest
	// read that a majority has answered. A link keeps its order, so only the entries between the two can be in transit.
	sentSequence, drainedSequence uint64
}

func (g *gateway) getLastContactTime() monotime.Time {
	return max(g.heardAt, g.breaker.GetProgressTime())
}

// Options are the inputs of New.
type Options struct {
	Genesis *chain.Genesis
	Index   uint8
	// Tree holds the producer's entries. The client only reads it.
	Tree   *entrytree.Tree
	Signer chain.Signer
	Sender wire.Sender
	Random *rand.Rand
	Logger *slog.Logger
}

// Client is one producer's writer and reader of the log.
type Client struct {
	Options
	// progressBound is the age of proven progress at which a breaker opens.
	progressBound time.Duration
	isDistant     bool
	arePeersLate  bool
	gateways      []*gateway
	surveyAt      monotime.Time
	// surveyedRoundTrip is the least round trip of an active gateway at surveyAt.
	surveyedRoundTrip time.Duration
	writer            writer
	hedge             hedge
	resends           resends
	reader            reader
	proofs            proofRelay
	acks              certifier
}

// New returns a client that knows no gateway yet.
func New(options Options) *Client {
	brokerCount := len(options.Genesis.BrokerKeys)
	bound := chain.Schedule{Genesis: options.Genesis}.GetFreshnessBound(0)
	return &Client{
		Options: options, progressBound: bound,
		writer: writer{breaker: breaker.New(bound, 1), acked: make([]chain.Position, brokerCount)},
		reader: reader{views: make([]brokerView, brokerCount), fetcher: entrytree.NewUrgentFetcher()},
		proofs: newProofRelay(&options),
		acks:   certifier{waiting: make([][]chain.BrokerAck, brokerCount)},
	}
}

// SetProgressBound replaces the bound of all breakers.
func (c *Client) SetProgressBound(bound time.Duration) {
	c.progressBound = bound
	c.writer.breaker.SetBound(bound)
	for _, g := range c.gateways {
		g.breaker.SetBound(bound)
	}
}

// ObserveGateway records that a gateway exists. That says nothing about its health.
func (c *Client) ObserveGateway(now monotime.Time, node wire.NodeID) {
	known := c.findGateway(node)
	if known == nil {
		known = &gateway{
			address: wire.Address{Node: node, Lane: wire.LaneLog},
			breaker: breaker.New(c.progressBound, closingRunLength),
		}
		c.gateways = append(c.gateways, known)
	}
	known.heardAt = now
}

func (c *Client) findGateway(node wire.NodeID) *gateway {
	for _, known := range c.gateways {
		if known.address.Node == node {
			return known
		}
	}
	return nil
}

// Step advances the client. tip is the producer's own tip if it leads, and otherwise nil. needsLog
// makes the client read the log often and fetch what the tree lacks.
func (c *Client) Step(now monotime.Time, tip *chain.Entry, needsLog bool) {
	c.gateways = slices.DeleteFunc(c.gateways, func(g *gateway) bool { return now-g.getLastContactTime() > gatewayExpiry })
	c.trackAcks(now, tip)
	isSearching := c.selectGateways(now)
	// A route that has become much longer must not stay in use until the next periodic survey.
	if roundTrip := c.GetLeastRoundTrip(); now-c.surveyAt > surveyPeriod || isMuchShorter(c.surveyedRoundTrip, roundTrip) {
		c.surveyAt, c.surveyedRoundTrip = now, roundTrip
	}
	isSurveying := now-c.surveyAt < c.getSurveyDuration()
	for _, g := range c.gateways {
		period := readPeriod
		switch {
		case c.isSilent(now, g):
			// The reads would queue on the link, and every broker would sign them all at once when it resumes.
			period = silentPeriod
		case g.isActive && needsLog && g.roundTrip <= c.progressBound:
			period = followPeriod
		case g.isActive:
		case !isSearching && !isSurveying:
			continue
		case !isSurveying && c.countBetterCandidates(now, g) >= maxCandidateCount:
			period = followerUnansweredPeriod
		case tip == nil && !needsLog && !c.isDistant && c.isSlow(g):
			// A read after each answer would take all the time that slow brokers have left.
			period = followerUnansweredPeriod
		case g.readAt > g.breaker.GetProgressTime() && !c.needsOverlappingReads(now, g):
			// Each read costs every broker a signature. Slow brokers must not get more of them for being slow.
			period = unansweredPeriod
			if tip == nil && !needsLog {
				period = followerUnansweredPeriod
			}
		default:
			period = searchPeriod
		}
		period = c.Genesis.Scale(period)
		if c.needsOverlappingReads(now, g) {
			period = min(period, max((c.progressBound-g.roundTrip)/2, c.Genesis.Scale(followPeriod)))
		}
		if now-g.readAt >= period {
			c.sendRead(now, g)
		}
	}
	if tip != nil {
		c.hedgeIfLate(now, tip)
		c.resendIfStalled(now, tip)
	} else {
		c.selectNearestPrimary(now)
	}
	if needsLog {
		c.reader.fetcher.Step(now, c.Tree, c.Sender, func() (entrytree.Attempt, bool) { return c.selectFetch(now) })
	}
}

// isCandidate reports whether g is not in use, and answers the reads of a search.
func (c *Client) isCandidate(now monotime.Time, g *gateway) bool {
	return !g.isActive && g.roundTrip != 0 && g.breaker.GetProgressAge(now) <= g.roundTrip+c.progressBound
}

// countBetterCandidates returns the number of candidates that a search prefers to g, or 0 if g is yet to answer.
// Those that were dropped come last, because a gateway that drops only appends answers the reads as well as any.
func (c *Client) countBetterCandidates(now monotime.Time, g *gateway) (count int) {
	if g.breaker.GetProgressAge(now) > g.roundTrip+c.Genesis.Scale(silentPeriod) {
		return 0
	}
	for _, other := range c.gateways {
		order := cmp.Or(cmp.Compare(other.droppedAt, g.droppedAt), cmp.Compare(other.roundTrip, g.roundTrip))
		if order < 0 && c.isCandidate(now, other) {
			count++
		}
	}
	return count
}

// isSilent reports whether the link to g is stalled. A gateway probes each producer several times in progressBound.
func (c *Client) isSilent(now monotime.Time, g *gateway) bool {
	return now-g.getLastContactTime() > c.progressBound
}

// SetDistant says whether the producer's peers are far away, which makes distance the likely cause of a slow log.
// Otherwise it is load, and more reads would prolong it.
func (c *Client) SetDistant(isDistant bool) { c.isDistant = isDistant }

// SetPeersLate says whether the entries for the peers are late too. The cause of a late ack is then the producer's own
// link or machine, which every gateway shares, so only proven losses are sent again.
func (c *Client) SetPeersLate(arePeersLate bool) { c.arePeersLate = arePeersLate }

// mayCopy reports whether budget may pay for another copy.
func (c *Client) mayCopy(now monotime.Time, budget *flow.Budget) bool {
	return !c.arePeersLate && budget.IsAvailable(now)
}

// needsOverlappingReads reports whether g has a current proof, which the answer to a read that is sent after the
// previous answer would renew too late.
func (c *Client) needsOverlappingReads(now monotime.Time, g *gateway) bool {
	return c.isDistant && c.isSlow(g) && g.breaker.GetProgressAge(now) <= c.progressBound
}

func (c *Client) isSlow(g *gateway) bool { return g.roundTrip > c.progressBound/3 }

func (c *Client) getSurveyDuration() time.Duration {
	if !c.isDistant {
		return c.Genesis.Scale(surveyDuration)
	}
	return c.Genesis.Scale(surveyDuration) + 2*min(c.surveyedRoundTrip, c.progressBound)
}

// selectGateways replaces unhealthy active gateways, and reports whether a replacement is still sought.
// An unhealthy gateway stays in use until a better one has proven itself.
func (c *Client) selectGateways(now monotime.Time) (isSearching bool) {
	var worst, best *gateway
	activeCount := 0
	for _, g := range c.gateways {
		isClosed := g.breaker.IsClosed(now)
		if g.isActive && isClosed != g.wasClosed {
			c.Logger.Info("log gateway breaker changed", "gateway", g.address.Node, "closed", isClosed, "progress_age", g.breaker.GetProgressAge(now))
			c.resends.isDue = c.resends.isDue || isClosed
		}
		g.wasClosed = isClosed
		if g.isActive {
			activeCount++
			if worst == nil || c.compareGateways(now, g, worst) > 0 {
				worst = g
			}
		} else if c.isHealthy(now, g) && (best == nil || c.compareGateways(now, g, best) < 0) {
			best = g
		}
	}
	isSearching = activeCount < min(activeGatewayCount, len(c.gateways)) || worst != nil && !c.isHealthy(now, worst)
	if best == nil || !isSearching && !c.isMuchNearer(now, best, worst) {
		return isSearching
	}
	if activeCount == activeGatewayCount {
		worst.isActive, worst.droppedAt = false, now
		c.Logger.Info("log gateway dropped", "gateway", worst.address.Node, "progress_age", worst.breaker.GetProgressAge(now), "round_trip", worst.roundTrip)
	}
	best.isActive, c.writer.activatedAt = true, now
	// The appends from before the first gateway was selected were sent nowhere.
	c.resends.isDue = c.resends.isDue || c.isStalled(now) || activeCount == 0
	c.Logger.Info("log gateway selected", "gateway", best.address.Node, "round_trip", best.roundTrip)
	return isSearching
}

// isMuchNearer reports whether candidate should replace the healthy gateway active. That waits while an ack is late: the
// shorter round trip would shorten the stall timeout, and the stall would then undo the replacement, in every step.
func (c *Client) isMuchNearer(now monotime.Time, candidate, active *gateway) bool {
	return isMuchShorter(candidate.roundTrip, active.roundTrip) && !c.writer.hasWaited(now, c.Genesis.Scale(stallTimeout))
}

func isMuchShorter(roundTrip, other time.Duration) bool {
	return roundTrip <= other*3/4 && other-roundTrip >= minRoundTripGain
}

// GetLeastRoundTrip returns the round trip of the nearest active gateway, or 0 if none is active.
func (c *Client) GetLeastRoundTrip() (least time.Duration) {
	for _, g := range c.gateways {
		if g.isActive && (least == 0 || g.roundTrip < least) {
			least = g.roundTrip
		}
	}
	return least
}

// isHealthy reports whether the gateway's breaker is closed. While appends are stalled it demands a
// proof from after the stall began, and distrusts the gateways that have been carrying them.
func (c *Client) isHealthy(now monotime.Time, g *gateway) bool {
	if !g.breaker.IsClosed(now) {
		return false
	}
	if !c.isStalled(now) {
		return true
	}
	return g.breaker.GetProgressTime() > c.writer.awaitedAt &&
		(!g.isActive || now-c.writer.activatedAt < c.progressBound)
}

// compareGateways returns a negative value if first is the better gateway.
func (c *Client) compareGateways(now monotime.Time, first, second *gateway) int {
	isFirstHealthy, isSecondHealthy := c.isHealthy(now, first), c.isHealthy(now, second)
	switch {
	case isFirstHealthy && isSecondHealthy && !c.isStalled(now):
		return cmp.Compare(first.roundTrip, second.roundTrip)
	case isFirstHealthy && !isSecondHealthy:
		return -1
	case isSecondHealthy && !isFirstHealthy:
		return 1
	case first.isActive && second.isActive && first.breaker.IsClosed(now) != second.breaker.IsClosed(now):
		return cmp.Compare(second.breaker.GetProgressTime(), first.breaker.GetProgressTime())
	default:
		// Nothing tells a gateway that drops only appends from a good one, so the choice is random.
		return c.Random.IntN(2)*2 - 1
	}
}

func (c *Client) sendToActive(message wire.Message) {
	for _, g := range c.gateways {
		if g.isActive {
			c.Sender.Send(g.address, message)
		}
	}
}

// findOtherActive returns the active gateway that is not g, or nil.
func (c *Client) findOtherActive(g *gateway) *gateway {
	for _, other := range c.gateways {
		if other.isActive && other != g {
			return other
		}
	}
	return nil
}

// IsPreconfirming reports whether a majority of the brokers are reachable and keep up with the appends.
func (c *Client) IsPreconfirming(now monotime.Time) bool {
	return c.writer.breaker.IsClosed(now) && c.hasClosedGateway(now)
}

func (c *Client) hasClosedGateway(now monotime.Time) bool {
	return slices.ContainsFunc(c.gateways, func(g *gateway) bool { return g.isActive && g.breaker.IsClosed(now) })
}

// GatewayStatus describes one active gateway.
type GatewayStatus struct {
	Node        wire.NodeID
	IsClosed    bool
	ProgressAge time.Duration
}

// ListActiveGateways returns the gateways that carry the appends.
func (c *Client) ListActiveGateways(now monotime.Time) []GatewayStatus {
	var statuses []GatewayStatus
	for _, g := range c.gateways {
		if g.isActive {
			statuses = append(statuses, GatewayStatus{g.address.Node, g.breaker.IsClosed(now), g.breaker.GetProgressAge(now)})
		}
	}
	return statuses
}
