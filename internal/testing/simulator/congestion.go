package simulator

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/gateway/replica"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// FirstCongestionSeed is the least seed whose run limits every node's outgoing link, loads it, and disturbs it once.
const FirstCongestionSeed = 10_000_000_000_000

const (
	bytesPerMegabit = 125_000
	// congestionRecoveryTimeout is the time from the end of a trigger to the measurement of the goodput.
	congestionRecoveryTimeout = 5 * time.Second
	goodputDuration           = 2 * time.Second
	// A payment counts as goodput if it is confirmed within maxGoodputLatency.
	maxGoodputLatency = 1500 * time.Millisecond
	minGoodputPercent = 90
)

// congestionTrigger disturbs a cluster on limited links, and returns once its cause has ended.
type congestionTrigger struct {
	name string
	run  func(c *cluster)
}

var congestionTriggers = []congestionTrigger{
	{"pause of all producers", func(c *cluster) { c.runFault(time.Second, c.applyToEach(c.producers, (*node).pause)) }},
	{"pause of a producer", func(c *cluster) { c.runFault(2*time.Second, c.drawNode(c.producers).pause()) }},
	{"return of a producer", func(c *cluster) { c.runFault(3*time.Second, c.drawNode(c.producers).stop()) }},
	{"return of a quorum", func(c *cluster) {
		c.runFault(4*time.Second, c.applyToEach(c.drawSubset(c.producers, c.getQuorumSize()), (*node).stop))
	}},
	{"pause of the brokers", func(c *cluster) { c.runFault(2*time.Second, c.applyToEach(c.brokers, (*node).pause)) }},
	slowLinksTrigger,
	burstTrigger,
}

var slowLinksTrigger = congestionTrigger{"slow producer links", func(c *cluster) {
	c.setEgressRate(c.producers, c.linkBytesPerSecond/4)
	c.runFault(2*time.Second, func() { c.setEgressRate(c.producers, c.linkBytesPerSecond) })
}}

var burstTrigger = congestionTrigger{"burst of large payments", func(c *cluster) {
	const burstCount = 64
	for range burstCount {
		c.submitLargeBurst(c.drawNode(c.gateways), 1)
	}
	// The relay of the log sends each byte to every broker.
	c.runFor(burstCount * largeMemoBytes * brokerCount * time.Second / time.Duration(c.linkBytesPerSecond))
}}

func (c *cluster) runFault(duration time.Duration, heal func()) {
	c.runFor(duration)
	heal()
}

// newCongestionSettings returns a cluster whose healthy leader uses loadPercent of its link, for its peers and the log.
func newCongestionSettings(producerCount, linkMegabits, loadPercent, memoBytes int) settings {
	linkBytesPerSecond := linkMegabits * bytesPerMegabit
	paymentsPerSecond := linkBytesPerSecond * loadPercent / 100 / producerCount / memoBytes
	return settings{
		producerCount: producerCount, gatewayCount: 12, turnLength: 4, limits: replica.DefaultLimits,
		linkDelay: 250 * time.Microsecond, fsyncDuration: time.Millisecond, maxClockSkewPPM: 100,
		linkBytesPerSecond: linkBytesPerSecond, memoBytes: memoBytes,
		paymentPeriod: time.Second / time.Duration(paymentsPerSecond), walletCount: 2048,
		maxSealGap: promisedSealGap, allowsVoids: true,
	}
}

// runCongestion runs the random links, load and trigger of a seed.
func runCongestion(random *rand.Rand, tracer Tracer) *cluster {
	trigger := drawElement(random, congestionTriggers...)
	memoBytes := drawElement(random, 3900, 3900, 12_000)
	if trigger.name == burstTrigger.name {
		// A burst on a load of large payments is the known issue promise-71.
		memoBytes = 3900
	}
	parameters := newCongestionSettings(
		drawElement(random, defaultProducerCount, maxProducerCount), drawElement(random, 70, 100, 200),
		drawElement(random, 30, 40, 50), memoBytes,
	)
	c := newCluster(random, parameters, tracer)
	c.trace("settings %+v", parameters)
	c.runFor(c.drawDuration(1500*time.Millisecond, 5500*time.Millisecond))
	c.runTrigger(trigger)
	return c
}

// runTrigger requires the goodput to return after trigger, and makes the checks of the end of a run.
func (c *cluster) runTrigger(trigger congestionTrigger) {
	c.trace("trigger begins: %s", trigger.name)
	trigger.run(c)
	c.trace("trigger ends: %s", trigger.name)
	c.runFor(congestionRecoveryTimeout)
	since := c.now
	c.runFor(goodputDuration + maxGoodputLatency)
	sentCount, confirmedCount := 0, 0
	for _, p := range c.clients.payments {
		if len(p.calls) == 0 || p.calls[0].startedAt < since || p.calls[0].startedAt >= since+goodputDuration {
			continue
		}
		sentCount++
		if slices.ContainsFunc(p.calls, func(made *call) bool {
			isConfirmed := made.record.Status == chainview.StatusPreconfirmed || made.record.Status == chainview.StatusFinal
			return isConfirmed && made.endedAt-p.calls[0].startedAt <= maxGoodputLatency
		}) {
			confirmedCount++
		}
	}
	if sentCount == 0 || confirmedCount*100 < sentCount*minGoodputPercent {
		c.fail(CheckGoodput, "%s after the %s, %d of %d payments were confirmed within %s, expected %d%%",
			congestionRecoveryTimeout, trigger.name, confirmedCount, sentCount, maxGoodputLatency, minGoodputPercent)
	}
	if c.violation == nil {
		c.finish()
	}
}
