package simulator

import (
	"fmt"
	"sync"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// fault begins at once and returns the function that ends it.
type fault func(c *cluster) (heal func())

// Faults of the brokers, the gateways and their links. None of them may delay a seal.
var logFaults = []fault{
	func(c *cluster) func() { return c.freeze(c.drawSome(c.gateways)) },
	func(c *cluster) func() { return c.freeze(c.gateways) },
	func(c *cluster) func() { return c.applyToEach(c.drawSome(c.gateways), (*node).stop) },
	func(c *cluster) func() { return c.applyToEach(c.drawSome(c.brokers), (*node).stop) },
	func(c *cluster) func() {
		return c.applyToEach(c.drawSome(c.brokers|c.gateways), (*node).pauseOrSuspend)
	},
	func(c *cluster) func() { return c.applyToEach(c.drawSubset(c.brokers, 1), (*node).loseDisk) },
	func(c *cluster) func() { return c.applyToEach(c.drawSome(c.brokers), (*node).impairDisk) },
	func(c *cluster) func() { return c.impairLinks(c.drawSome(c.gateways), c.drawSome(c.brokers)) },
	func(c *cluster) func() { return c.impairLinks(c.drawSome(c.gateways), c.drawSome(c.producers)) },
	func(c *cluster) func() { return c.impairLinks(c.drawSome(c.brokers), c.brokers) },
	func(c *cluster) func() {
		return c.addLinkFault("drip", linkFault{from: c.brokers, to: c.drawSome(c.gateways), isDripping: true})
	},
	func(c *cluster) func() {
		kind := drawElement(c.random, messageWrite, messageRead, messageAck)
		return c.dropMessages(c.drawSome(c.gateways), kind)
	},
	func(c *cluster) func() {
		byteLimit := drawElement(c.random, 300, 2000)
		return c.applyToEach(c.drawSome(c.brokers), func(n *node) func() { return n.refuseRecords(byteLimit) })
	},
}

// Faults that remove one producer completely.
var producerLosses = []fault{
	func(c *cluster) func() { return c.drawProducer().stopOrReboot() },
	func(c *cluster) func() { return c.drawProducer().pauseOrSuspend() },
	func(c *cluster) func() { return c.drawProducer().loseDisk() },
	func(c *cluster) func() { return c.drawProducer().stopGracefully() },
	func(c *cluster) func() { return c.cut(c.drawProducer().toSet(), c.producers, c.drawPercent(50)) },
	func(c *cluster) func() { return c.cutOneWay(c.drawProducer(), c.drawPercent(70)) },
	func(c *cluster) func() {
		return c.cut(c.drawProducer().toSet(), c.producers|drawElement(c.random, c.gateways, c.drawSome(c.gateways)), c.drawPercent(50))
	},
}

// The other faults of the producers.
var producerFaults = []fault{
	func(c *cluster) func() { return c.applyToEach(c.drawQuorum(), (*node).stopOrReboot) },
	func(c *cluster) func() { return c.applyToEach(c.drawQuorum(), (*node).pauseOrSuspend) },
	func(c *cluster) func() {
		return c.applyToEach(drawElement(c.random, c.producers, c.producers|c.brokers|c.gateways), (*node).stopOrReboot)
	},
	func(c *cluster) func() { return c.drawProducer().impairDisk() },
	func(c *cluster) func() { return c.applyToEach(c.drawSome(c.producers), (*node).impairDisk) },
	func(c *cluster) func() { return c.impairLinks(c.producers, c.producers) },
	func(c *cluster) func() { return c.impairLinks(c.drawProducer().toSet(), c.producers) },
	func(c *cluster) func() {
		first := c.drawProducer().toSet()
		return c.impairLinks(first, c.drawSubset(c.producers&^first, 1))
	},
	func(c *cluster) func() {
		// A partition with gateways and brokers on both sides.
		side := c.drawProducer().toSet() | c.drawSome(c.gateways) | c.drawSome(c.brokers)
		return c.cut(side, (c.producers|c.brokers|c.gateways)&^side, c.drawPercent(50))
	},
	(*cluster).strandProducer,
	func(c *cluster) func() {
		c.drawProducer().wallClockOffset += drawElement(c.random, -time.Hour, time.Hour)
		return func() {}
	},
}

// strandProducer lets a minority fall behind, and then stops the other producers, which leads to voids.
func (c *cluster) strandProducer() (heal func()) {
	survivor := c.drawMinority()
	healPeers, healLog, healNodes := c.cut(survivor, c.producers&^survivor, c.drawPercent(30)), func() {}, func() {}
	if c.drawPercent(80) {
		healLog = c.cut(survivor, c.gateways, false)
	}
	isHealed := false
	c.runAfter(c.drawDuration(0, 600*time.Millisecond), func() {
		if !isHealed {
			healNodes = c.applyToEach(c.producers&^survivor, drawElement(c.random, (*node).stop, (*node).stop, (*node).pauseOrSuspend))
		}
	})
	c.runAfter(c.drawDuration(500*time.Millisecond, 3*time.Second), healLog)
	return func() {
		isHealed = true
		healPeers()
		healLog()
		healNodes()
	}
}

// cutOneWay withholds what a producer sends to its peers, or else what it receives from them. The end of a link
// that hears nothing closes it, so the other direction of each link fails too, after a time of its own.
func (c *cluster) cutOneWay(producer *node, isOutbound bool) (heal func()) {
	isHealed := false
	var heals []func()
	for peer := range c.iterate(c.producers &^ producer.toSet()) {
		from, to := producer.toSet(), peer.toSet()
		if !isOutbound {
			from, to = to, from
		}
		heals = append(heals, c.addLinkFault("one-way cut", linkFault{from: from, to: to, isWithholding: true}))
		c.runAfter(c.drawDuration(0, 4*time.Second), func() {
			if !isHealed {
				heals = append(heals, c.addLinkFault("link closed", linkFault{from: to, to: from, lossPercent: 100}))
			}
		})
	}
	return func() {
		isHealed = true
		for _, heal := range heals {
			heal()
		}
	}
}

// drawSome returns a subset of set that is not empty.
func (c *cluster) drawSome(set nodeSet) nodeSet {
	return c.drawSubset(set, 1+c.random.IntN(set.count()))
}

func (c *cluster) drawQuorum() nodeSet { return c.drawSubset(c.producers, c.getQuorumSize()) }

// drawMinority returns at least one producer, and fewer than a quorum.
func (c *cluster) drawMinority() nodeSet {
	size := c.getMaxFailureCount()
	if size > 1 {
		size = 1 + c.random.IntN(size)
	}
	return c.drawSubset(c.producers, size)
}

// drawProducer prefers the leader.
func (c *cluster) drawProducer() *node {
	if leader := c.findLeader(); leader != nil && c.drawPercent(50) {
		return leader
	}
	return c.drawNode(c.producers)
}

func (c *cluster) applyToEach(set nodeSet, inject func(*node) func()) (heal func()) {
	var heals []func()
	for n := range c.iterate(set) {
		heals = append(heals, inject(n))
	}
	return combineHeals(heals...)
}

// stop crashes the node. The result starts it.
func (n *node) stop() (start func()) {
	n.crash()
	return n.start
}

func (n *node) stopGracefully() (start func()) {
	stopping, isHealed := n.incarnation, false
	n.resign()
	n.cluster.runAfter(n.cluster.drawDuration(100*time.Millisecond, 500*time.Millisecond), func() {
		if n.incarnation == stopping {
			n.crash()
		}
		if isHealed {
			n.start()
		}
	})
	return func() {
		isHealed = true
		n.start()
	}
}

// loseDisk crashes the node and wipes, restores or rolls back its disk. Finality needs an operator after
// the loss of a quorum's disks, so a producer keeps its disk while getMaxFailureCount others have not recovered.
func (n *node) loseDisk() (start func()) {
	c := n.cluster
	lostCount := 0
	for other := range c.iterate(c.producers &^ n.toSet()) {
		if other.disk.isLost {
			lostCount++
		}
	}
	if c.producers.contains(n) && lostCount >= c.getMaxFailureCount() {
		return n.stop()
	}
	if c.drawPercent(40) {
		n.wipe()
	} else {
		n.rollBack(c.drawPercent(40))
	}
	n.rebootSometimes()
	return n.start
}

// rebootSometimes drops the vote note of a stopped node in half of the cases. It draws no random number, so a seed keeps its faults.
func (n *node) rebootSometimes() {
	if n.cluster.eventCount%2 == 0 {
		n.cluster.trace("%s reboots", n)
		n.voteNote = nil
	}
}

// stopOrReboot is stop for the random faults.
func (n *node) stopOrReboot() (start func()) {
	start = n.stop()
	n.rebootSometimes()
	return start
}

func (n *node) impairDisk() (heal func()) {
	if n.cluster.drawPercent(35) {
		return n.hangDisk()
	}
	return n.slowDisk(n.cluster.drawMilliseconds(20, 100, 200, 400, 900))
}

// impairLinks applies a random link fault, in one direction or in both.
func (c *cluster) impairLinks(first, second nodeSet) (heal func()) {
	impairment := linkFault{from: first, to: second, isTwoWay: c.drawPercent(60)}
	if c.drawPercent(50) {
		impairment.from, impairment.to = second, first
	}
	switch c.random.IntN(5) {
	case 0:
		impairment.lossPercent = 100
	case 1:
		impairment.isWithholding = true
	case 2:
		impairment.lossPercent = drawElement(c.random, 1, 5, 30, 70)
	case 3:
		impairment.delay = c.drawMilliseconds(20, 45, 70, 100, 120, 240, 600, 2000)
	default:
		impairment.duplicatePercent, impairment.reorderPercent = drawElement(c.random, 0, 20), drawElement(c.random, 5, 50)
		impairment.maxReorderDelay = c.drawMilliseconds(5, 100, 1500)
	}
	return c.addLinkFault(fmt.Sprintf("loss %d%%, withholding %t, delay %s, reordering %d%% by %s", impairment.lossPercent,
		impairment.isWithholding, impairment.delay, impairment.reorderPercent, impairment.maxReorderDelay), impairment)
}

// messageKind is a class of the log's messages.
type messageKind string

const (
	messageWrite messageKind = "writes"
	messageRead  messageKind = "reads"
	messageAck   messageKind = "acks"
)

// dropMessages makes gateways drop one kind of the messages between the producers and the brokers.
func (c *cluster) dropMessages(gateways nodeSet, kind messageKind) (heal func()) {
	return c.addLinkFault("drop "+string(kind), linkFault{from: gateways, to: c.producers | c.brokers, lossPercent: 100, matches: func(message wire.Message) bool {
		switch message.(type) {
		case *wire.Append, *wire.Heartbeat:
			return kind == messageWrite
		case *wire.LogRead, *wire.Fetch:
			return kind == messageRead
		case *wire.AppendAck:
			return kind == messageAck
		default:
			return false
		}
	}})
}

// faultPlan injects faults until it ends, and then heals those that remain.
type faultPlan struct {
	cluster *cluster
	heals   []func()
	isEnded bool
	// lossCount is the number of producers that the faults so far may have removed from the quorum.
	lossCount int
}

// countLosses returns faults that also add lossCount to the plan's count when they begin.
func (p *faultPlan) countLosses(lossCount int, faults ...fault) (counted []fault) {
	for _, begin := range faults {
		counted = append(counted, func(c *cluster) func() {
			p.lossCount += lossCount
			if p.lossCount > c.getMaxFailureCount() {
				c.forbidsHeightExemptions, c.allowsWithdrawnBlocks = false, true
			}
			return begin(c)
		})
	}
	return counted
}

func (p *faultPlan) inject(begin fault, duration time.Duration) {
	if !p.isEnded {
		heal := sync.OnceFunc(begin(p.cluster))
		p.heals = append(p.heals, heal)
		p.cluster.runAfter(duration, heal)
	}
}

// schedule injects one of choices within window from now, for a random duration. Some faults are aimed
// at a seal or at an election.
func (p *faultPlan) schedule(window time.Duration, choices []fault) {
	c := p.cluster
	inject := func() {
		p.inject(drawElement(c.random, choices...), c.drawDuration(0, c.drawMilliseconds(30, 400, 1500, 4000, 8000)))
	}
	c.runAfter(c.drawDuration(0, window), func() {
		switch c.random.IntN(4) {
		case 0:
			c.onElection = append(c.onElection, inject)
		case 1:
			margin := 3 * (c.linkDelay + c.fsyncDuration)
			c.runAfter(max(0, c.history.sealedAt+c.genesis.Interval()-c.now+c.drawDuration(-margin, 2*margin)), inject)
		default:
			inject()
		}
	})
}

func (p *faultPlan) end() {
	p.isEnded = true
	for _, heal := range p.heals {
		heal()
	}
}
