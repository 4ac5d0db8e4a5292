package simulator

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/zamora-pay/zanzibar/internal/gateway/replica"
	"github.com/zamora-pay/zanzibar/internal/tools/recovery/planner"
)

// FirstRecoverySeed is the least seed whose run loses two producers for good, and recovers with the real planner.
const FirstRecoverySeed = 3_000_000_000

// disaster is the loss of a majority of the producers, and of any number of brokers.
type disaster struct {
	*cluster
	lost     nodeSet
	evidence *survivingEvidence
}

// loseProducers destroys the disks of every producer but survivor, and those of lostBrokers.
func (c *cluster) loseProducers(survivor *node, lostBrokers nodeSet) *disaster {
	return c.loseNodes(c.producers&^survivor.toSet() | lostBrokers)
}

func (c *cluster) loseNodes(lost nodeSet) *disaster {
	d := &disaster{cluster: c, lost: lost}
	for n := range c.iterate(d.lost) {
		n.wipe()
		n.voteNote = nil
		n.keys = nil
	}
	d.evidence = c.recordSurvivingEvidence(d.lost)
	return d
}

// planRecovery collects, fences and plans. The operator trusts the gateways, and then accepts a loss, only if the
// planner refuses otherwise.
func (d *disaster) planRecovery() (*recovery, *planner.Plan, error) {
	r := d.collectEvidence(d.lost)
	r.fence()
	plan, err := planner.Build(&r.input)
	if errors.Is(err, planner.ErrUncertified) {
		d.trace("the operator trusts the gateways after this refusal: %v", err)
		r.input.Trusted = d.listIDs(d.gateways &^ r.lost)
		plan, err = planner.Build(&r.input)
	}
	if errors.Is(err, planner.ErrGap) {
		d.trace("the operator accepts the loss after this refusal: %v", err)
		r.input.AcceptLossAfter = new(uint64)
		plan, err = planner.Build(&r.input)
	}
	return r, plan, err
}

func drawDisasterSettings(random *rand.Rand, producerCount int) settings {
	return settings{
		producerCount: producerCount,
		gatewayCount:  drawElement(random, 2, 3), turnLength: drawElement[uint64](random, 1, 2, 4),
		limits:          replica.DefaultLimits,
		linkDelay:       drawElement(random, 250*time.Microsecond, 2*time.Millisecond),
		fsyncDuration:   drawElement(random, time.Millisecond, 4*time.Millisecond),
		maxClockSkewPPM: 100, paymentPeriod: 100 * time.Millisecond, irregularPercent: 30, walletCount: 24,
		maxSealGap: promisedSealGap, allowsVoids: true, allowsWithdrawnBlocks: true,
		hasRealSignatures: true, changeCount: drawElement(random, 0, 0, 2),
	}
}

// injectDisaster lets a minority fall behind under faults of the log, and then loses the others, perhaps in a power
// loss. Any subset of the nodes then runs under more faults, the empty replacements among them.
func (c *cluster) injectDisaster() *disaster {
	before := faultPlan{cluster: c}
	survivors := c.drawNode(c.producers).toSet()
	lagging := survivors
	if c.getMaxFailureCount() > 1 && c.drawPercent(75) {
		survivors |= c.drawNode(c.producers &^ survivors).toSet()
		lagging = drawElement(c.random, lagging, survivors, survivors)
	}
	window := c.drawMilliseconds(300, 2000, 6000)
	for range c.random.IntN(3) {
		before.schedule(window, logFaults)
	}
	c.runAfter(c.drawDuration(0, window), func() {
		before.inject(drawElement[fault](c.random,
			func(*cluster) func() { return c.applyToEach(lagging, (*node).stop) },
			func(*cluster) func() { return c.cut(lagging, c.producers, false) },
			func(*cluster) func() { return c.cut(lagging, c.producers|c.gateways, false) },
			func(*cluster) func() { return c.impairLinks(c.producers, c.producers) },
		), time.Hour)
	})
	c.runFor(window)
	if c.drawPercent(50) {
		c.runFor(max(0, c.history.sealedAt+c.genesis.Interval()-c.now) + c.drawDuration(0, 20*time.Millisecond))
	}
	// The heals start nodes, so they precede the power loss. No event runs between the two.
	before.end()
	everyNode := c.producers | c.brokers | c.gateways
	stopped := drawElement(c.random, everyNode, everyNode, c.drawSome(everyNode), 0)
	c.applyToEach(stopped, (*node).stopOrReboot)
	d := c.loseNodes(c.producers&^survivors | c.drawSubset(c.brokers, drawElement(c.random, 0, 0, 0, 2, 3, 5)))
	if c.drawPercent(30) {
		c.revokeTLSKeys(c.drawSome(d.lost & c.producers))
	}

	after, duration := faultPlan{cluster: c}, c.drawMilliseconds(100, 3000, 8000)
	for n := range c.iterate(c.drawSome(everyNode) | survivors) {
		c.runAfter(c.drawDuration(0, duration), n.start)
	}
	for range c.random.IntN(3) {
		after.schedule(duration, []fault{
			func(*cluster) func() { return c.applyToEach(c.drawSome(everyNode), (*node).stopOrReboot) },
			func(*cluster) func() { return c.impairLinks(c.drawSome(everyNode), c.drawSome(everyNode)) },
		})
	}
	c.runFor(duration)
	after.end()
	return d
}

// runDisaster ends early if the plan loses what no surviving disk held, because the ground truth has one final chain.
func runDisaster(random *rand.Rand, variant settings, tracer Tracer) *cluster {
	parameters := drawDisasterSettings(random, variant.producerCount)
	parameters.hasPaymentTypes = variant.hasPaymentTypes
	parameters.hasLightGateways = variant.hasLightGateways
	c := newCluster(random, parameters, tracer)
	c.trace("settings %+v", c.settings)
	c.runFor(c.drawDuration(1500*time.Millisecond, 3*time.Second))
	if c.drawPercent(30) {
		c.runFaults(faultMix{logFaultCount: 1, producerFaultCount: 1, strandsProducer: c.drawPercent(50)})
		c.requireRecovery()
	}
	if c.changeCount > 0 {
		// The disaster meets the recording of the changes, or the blocks at which they take effect.
		c.runFor(c.drawMilliseconds(0, 9000))
	}
	d := c.injectDisaster()
	if c.violation != nil {
		return c
	}
	r, plan, err := d.planRecovery()
	if err != nil {
		c.fail(CheckRecovery, "the planner refuses: %v", err)
		return c
	}
	if !c.checkPlan(plan, d.evidence) {
		return c
	}
	c.history.recoveryCount++
	r.apply(plan)
	for _, n := range c.nodes {
		c.runAfter(c.drawDuration(0, c.drawMilliseconds(20, 2000)), n.start)
	}
	c.runFaults(faultMix{logFaultCount: random.IntN(3), lossCount: random.IntN(2), producerFaultCount: random.IntN(2)})
	c.finish()
	return c
}
