// Package simulator runs the real producer, broker and gateway state machines on a virtual clock,
// network and disk, injects faults, and checks the invariants against the ground truth.
//
// A run uses one goroutine and one random generator, so its seed reproduces it exactly. It ends with all
// faults healed, and the cluster must then finalize, preconfirm, and resolve every accepted payment.
// Sockets, files and the archive are models. So are signatures, below FirstChangeSeed.
package simulator

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/gateway/replica"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// Check names an invariant of the design, and the promise that it keeps.
type Check string

// The checks.
const (
	CheckSealIsolation   Check = "I1 seal isolation"
	CheckFinality        Check = "I2 finality"
	CheckDurability      Check = "I3 durability (promise 2)"
	CheckPosition        Check = "I4 position (promise 3)"
	CheckVoidReport      Check = "I4 void report (promise 3)"
	CheckCadence         Check = "I5 cadence (promise 1)"
	CheckOutcome         Check = "I6 outcome (promise 4)"
	CheckFreshness       Check = "I7 freshness (promise 5)"
	CheckRecovery        Check = "I8 recovery"
	CheckBounds          Check = "I9 bounds"
	CheckGoodput         Check = "I10 goodput"
	CheckAnswer          Check = "wrong answer"
	CheckRepeat          Check = "wrong repeat mark"
	CheckStatus          Check = "wrong status"
	CheckProof           Check = "lost proof"
	CheckLinearizability Check = "linearizability"
	CheckLedger          Check = "ledger"
	CheckConfiguration   Check = "configuration change"
	CheckRotation        Check = "rotation"
	CheckProgress        Check = "progress"
	CheckPanic           Check = "panic"
)

// Violation is the first failed check of a run.
type Violation struct {
	Check  Check
	At     time.Duration
	Detail string
}

func (v *Violation) Error() string { return fmt.Sprintf("[%s] at %s: %s", v.Check, v.At, v.Detail) }

const (
	// logFaultSealGap bounds the seal gap when only the log fails, and singleLossSealGap when a minority of the producers does too.
	logFaultSealGap   = 1050 * time.Millisecond
	singleLossSealGap = 1300 * time.Millisecond
	// recoveryTimeout bounds the time from the last fault to finality and preconfirmations at every node.
	// It includes the delivery of messages that a fault has delayed.
	recoveryTimeout = 15 * time.Second
	// deliveredRecoveryTimeout bounds the time from that delivery, if overlapping faults have delayed it for longer.
	deliveredRecoveryTimeout = time.Second
)

// Counts are the sums that show what runs have exercised.
type Counts struct {
	VirtualTime                                             time.Duration
	Events, FinalBlocks, Payments, Reads, Statuses          int
	QuorumEpochs, SoloEpochs, Voids, Rejections, OldAnswers int
	// Recoveries counts the plans for a lost majority that lost nothing, and from which the chain continued.
	Recoveries int
}

// Result describes one run.
type Result struct {
	Counts
	Seed uint64
	// Violation is nil if all checks passed.
	Violation *Violation
	// Digest depends on the time and the order of all events.
	Digest       uint64
	WorstSealGap time.Duration
}

// Run runs the random faults and workload of fullSeed.
func Run(fullSeed uint64, tracer Tracer) Result {
	random := rand.New(rand.NewPCG(fullSeed, 0x5eed))
	if fullSeed >= FirstCongestionSeed {
		return runCongestion(random, tracer).buildResult(fullSeed)
	}
	seed, hasPaymentTypes := fullSeed%FirstPaymentTypesSeed, fullSeed%FirstLightGatewaySeed >= FirstPaymentTypesSeed
	hasLightGateways := fullSeed%FirstDistanceSeed >= FirstLightGatewaySeed
	producerCount := GetProducerCount(seed)
	if seed >= FirstRecoverySeed && seed < FirstFiveProducerSeed || seed >= FirstFiveProducerRecoverySeed {
		variant := settings{
			producerCount: producerCount, hasPaymentTypes: hasPaymentTypes, hasLightGateways: hasLightGateways,
		}
		return runDisaster(random, variant, tracer).buildResult(fullSeed)
	}
	parameters := settings{
		producerCount: producerCount, hasPaymentTypes: hasPaymentTypes, hasLightGateways: hasLightGateways,
		gatewayCount: drawElement(random, 2, 3, 3), turnLength: drawElement[uint64](random, 1, 1, 2, 4),
		limits:          replica.Limits{WindowBytes: drawElement(random, 1, replica.DefaultLimits.WindowBytes), StepPaymentCount: drawElement(random, 1, 1, 100)},
		linkDelay:       drawElement(random, 50*time.Microsecond, 250*time.Microsecond, 2*time.Millisecond),
		fsyncDuration:   drawElement(random, 100*time.Microsecond, time.Millisecond, 4*time.Millisecond),
		maxClockSkewPPM: drawElement[int64](random, 100, 10_000),
		paymentPeriod:   drawElement(random, 30*time.Millisecond, 60*time.Millisecond), irregularPercent: 30, walletCount: 24,
		maxSealGap: promisedSealGap, allowsVoids: true, forbidsHeightExemptions: true,
		loadDuration: drawElement(random, 0, 200*time.Millisecond, time.Second),
	}
	if seed/8%2 == 1 {
		parameters.setPaymentRate(loadedPaymentRate)
	}
	mix := faultMix{logFaultCount: random.IntN(4), lossCount: random.IntN(5), producerFaultCount: 1 + random.IntN(4), strandsProducer: seed%8 == 2}
	switch seed % 8 {
	case 0:
		mix = faultMix{logFaultCount: 2 + random.IntN(6)}
		parameters.maxSealGap, parameters.allowsVoids = logFaultSealGap, false
	case 1:
		mix.lossCount, mix.producerFaultCount = 1, 0
		parameters.maxSealGap, parameters.allowsVoids = singleLossSealGap, false
		if producerCount > defaultProducerCount && seed/16%2 == 1 {
			// The second loss may hit the takeover after the first, which delays a seal but must void nothing.
			mix.lossCount = 2
			mix.excludesDoubleLosses = true
			parameters.maxSealGap = promisedSealGap
		}
	}
	if seed >= FirstChangeSeed && seed < FirstFiveProducerSeed || seed >= FirstFiveProducerChangeSeed {
		parameters.changeCount = 2 + random.IntN(5)
	}
	if seed >= FirstActivationSeed && seed < FirstFiveProducerSeed {
		parameters.protocolVersion, parameters.activatesVersion = chain.MinProtocolVersion, true
	}
	if fullSeed >= FirstDistanceSeed {
		parameters.drawDistance(random)
	}
	c := newCluster(random, parameters, tracer)
	c.trace("settings %+v", parameters)
	c.runFor(c.drawDuration(300*time.Millisecond, 1300*time.Millisecond))

	c.runFaults(mix)
	var lastChangeHeight uint64
	if c.changeCount > 0 && c.violation == nil {
		// The first faults met the recording of the changes. The second meet the blocks at which they take effect.
		c.requireRecovery()
		lastChangeHeight = c.waitForChanges()
		c.waitForFinalHeight(lastChangeHeight - 2 - random.Uint64N(4))
		c.runFaults(mix)
	}
	if c.violation == nil {
		if seed%8 >= 5 {
			c.requireSmallestQuorum()
		}
		if seed%8 == 4 && c.getMaxFailureCount() > 1 {
			c.requireProgressInLinkGraphs()
		}
		c.waitForFinalHeight(lastChangeHeight)
		if c.changesDistance {
			c.requireRotation()
		}
		c.finish()
	}
	return c.buildResult(fullSeed)
}

func (c *cluster) buildResult(seed uint64) Result {
	h := &c.history
	return Result{Seed: seed, Violation: c.violation, Digest: c.digest, WorstSealGap: h.worstSealGap, Counts: Counts{
		VirtualTime: c.now, Events: int(c.eventCount), FinalBlocks: int(h.getFinalHeight()), Payments: len(c.clients.payments), Reads: c.clients.readCount,
		Statuses:     c.clients.statusCount,
		QuorumEpochs: h.openCount, SoloEpochs: h.soloOpenCount, Voids: len(h.voids), Rejections: h.rejectionCount, OldAnswers: h.replayCount,
		Recoveries: h.recoveryCount,
	}}
}

// faultMix says how many faults of each class runFaults draws.
type faultMix struct {
	logFaultCount, lossCount, producerFaultCount int
	strandsProducer                              bool
	// excludesDoubleLosses limits each of the lossCount faults to one of five producers.
	excludesDoubleLosses bool
}

// runFaults injects random faults for a few seconds, and heals them.
func (c *cluster) runFaults(mix faultMix) {
	plan, window := faultPlan{cluster: c}, drawElement(c.random, time.Second, 3*time.Second, 5*time.Second)
	if mix.strandsProducer {
		c.runAfter(c.drawDuration(0, window), func() {
			plan.inject(plan.countLosses(c.getQuorumSize(), (*cluster).strandProducer)[0], c.drawDuration(2*time.Second, 4*time.Second))
		})
		window, mix.lossCount, mix.producerFaultCount = window+2*time.Second, mix.lossCount/2, mix.producerFaultCount/2
	}
	for range mix.logFaultCount {
		plan.schedule(window, logFaults)
	}
	losses := plan.countLosses(1, producerLosses...)
	others := plan.countLosses(c.getQuorumSize(), producerFaults...)
	if c.getMaxFailureCount() > 1 && !mix.excludesDoubleLosses {
		losses = append(losses, plan.countLosses(2, doubleLosses...)...)
	}
	if c.getMaxFailureCount() > 1 {
		others = append(others, plan.countLosses(c.getQuorumSize(), quorumLosses...)...)
	}
	for range mix.lossCount {
		plan.schedule(window, losses)
	}
	for range mix.producerFaultCount {
		plan.schedule(window, others)
	}
	c.runFor(window + c.drawDuration(500*time.Millisecond, 3500*time.Millisecond))
	if c.violation == nil {
		plan.end()
	}
}

// requireSmallestQuorum stops getMaxFailureCount producers as the faults end, and demands that the others finalize a
// block which every node then shows. A lost disk needs a quorum of peers for its recovery, so its producer is among
// those that stop. An operator confirms the disks of the others, which may have rebooted.
func (c *cluster) requireSmallestQuorum() {
	healedAt := c.now
	stopped := c.drawSubset(c.producers, c.getMaxFailureCount())
	var lost nodeSet
	for n := range c.iterate(c.producers) {
		if n.disk.isLost || n.disk.decodeState().NeedsRecovery {
			lost |= n.toSet()
		}
	}
	stopped |= lost
	for _, spared := range []nodeSet{stopped &^ lost, lost} {
		for n := range c.iterate(spared) {
			if stopped.count() > c.getMaxFailureCount() {
				stopped &^= n.toSet()
			}
		}
	}
	start := c.applyToEach(stopped, (*node).stop)
	c.require(CheckProgress, recoveryTimeout, func() string {
		// A graceful stop may end the process that got an earlier confirmation.
		for n := range c.iterate(c.producers &^ stopped) {
			n.confirmDisk()
		}
		for n := range c.iterate((c.producers | c.gateways) &^ stopped) {
			if n.incarnation == nil || n.follower == nil || c.history.finalAt[n.follower.getFinalHeight()] < healedAt {
				return fmt.Sprintf("%s has no new final block while only [%s] are down", n, c.formatSet(stopped))
			}
		}
		return ""
	})
	start()
}

// requireRecovery demands finality and preconfirmations at every node of a healed cluster.
func (c *cluster) requireRecovery() {
	healedAt := c.now
	c.trace("all faults are healed")
	timeout := max(recoveryTimeout, c.network.latestArrival-healedAt+deliveredRecoveryTimeout)
	c.require(CheckProgress, timeout, func() string { return c.findUnrecovered(healedAt) })
}

// finish demands progress of a healed cluster, stops the load, and makes the checks that need the end of the run.
func (c *cluster) finish() {
	c.requireRecovery()
	c.clients.isStopped = true
	c.require(CheckOutcome, outcomeTimeout, func() string { return cmp.Or(c.findUnresolved(), c.findOpenHold()) })
	if c.violation == nil {
		c.checkCertifiedBatches()
		for _, p := range c.clients.payments {
			c.checkOutcome(p)
		}
		// The public mark is there already. A notice whose leader stopped waits for the turn of a producer that held the batch.
		c.require(CheckVoidReport, min(time.Duration(2*c.turnLength)*c.genesis.Interval(), voidTimeout), c.findUnreportedVoid)
	}
}

// require runs until findObstacle returns "", and fails if that takes longer than timeout.
func (c *cluster) require(check Check, timeout time.Duration, findObstacle func() string) {
	for deadline := c.now + timeout; c.violation == nil && findObstacle() != ""; c.runFor(monitorPeriod) {
		if c.now >= deadline {
			c.fail(check, "after %s without faults, %s", timeout, findObstacle())
		}
	}
}

// findUnrecovered describes a node that has not shown since healedAt that it works, or returns "".
func (c *cluster) findUnrecovered(healedAt time.Duration) string {
	isPreconfirmed := false
	for _, n := range c.nodes {
		switch {
		case !n.isRunning() || n.broker == nil && n.follower == nil:
			return n.String() + " has not started"
		case n.broker != nil && n.broker.GetStatus(n.readClock()).IsRecovering, n.sealer != nil && !n.votes.isVoter:
			return n.String() + " is recovering"
		case n.broker != nil:
		case c.history.finalAt[n.follower.getFinalHeight()] < healedAt:
			return n.String() + " has no new final block"
		case !n.follower.machine.GetProofs().Evaluate(n.readClock()).Preconfirming:
			return n.String() + " is not preconfirming"
		default:
			isPreconfirmed = isPreconfirmed || n.follower.preconfirmedAt > healedAt
		}
	}
	if !isPreconfirmed {
		return "no payment was preconfirmed"
	}
	return ""
}

// findUnresolved describes a payment that still lacks its outcome, or returns "".
func (c *cluster) findUnresolved() string {
	h := &c.history
	if index := slices.IndexFunc(c.clients.payments, c.isOutcomeDue); index >= 0 {
		return fmt.Sprintf("the accepted payment %s is neither final nor rejected", c.clients.payments[index])
	}
	for n := range c.iterate(c.producers | c.gateways) {
		if n.incarnation == nil || n.follower == nil {
			return n.String() + " has not started"
		}
		switch status := n.follower.machine.GetStatus(n.readClock()); {
		case status.TrackedCount > 0:
			return fmt.Sprintf("%s tracks %d payments", n, status.TrackedCount)
		case n.sealer != nil && n.getProducerStatus().UnresolvedBatchCount > 0:
			return n.String() + " holds abandoned batches"
		case slices.ContainsFunc(h.certified, func(batch *entryRecord) bool { return batch.Block > status.FinalHeight }):
			return n.String() + " lacks the final block of a preconfirmed payment"
		}
	}
	return ""
}
