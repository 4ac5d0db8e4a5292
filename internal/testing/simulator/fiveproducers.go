package simulator

import (
	"slices"
	"time"
)

const (
	// FirstFiveProducerSeed is the least seed whose run has five producers.
	FirstFiveProducerSeed = 4_000_000_000
	// FirstFiveProducerChangeSeed is the least such seed whose run has configuration changes and real signatures.
	FirstFiveProducerChangeSeed = 5_000_000_000
	// FirstFiveProducerRecoverySeed is the least such seed whose run loses a majority of the producers for good.
	FirstFiveProducerRecoverySeed = 6_000_000_000
)

// GetProducerCount returns the number of producers in the run of seed.
func GetProducerCount(seed uint64) int {
	if seed%FirstPaymentTypesSeed >= FirstFiveProducerSeed {
		return maxProducerCount
	}
	return defaultProducerCount
}

// Faults that remove two of five producers.
var doubleLosses = []fault{
	func(c *cluster) func() { return c.applyToEach(c.drawProducerPair(), (*node).stopOrReboot) },
	func(c *cluster) func() { return c.applyToEach(c.drawProducerPair(), (*node).pauseOrSuspend) },
	func(c *cluster) func() { return c.applyToEach(c.drawProducerPair(), (*node).loseDisk) },
	func(c *cluster) func() { return c.partition(c.drawProducerPair()) },
	func(c *cluster) func() {
		pair := c.drawProducerPair()
		first := c.drawSubset(pair, 1)
		return c.partition(first, pair&^first)
	},
	func(c *cluster) func() {
		// Two independent losses, which may hit the same producer.
		return combineHeals(drawElement(c.random, producerLosses...)(c), drawElement(c.random, producerLosses...)(c))
	},
}

// Faults of five producers that may leave no quorum.
var quorumLosses = []fault{
	(*cluster).loseDiskBehindCut,
	func(c *cluster) func() { return c.partition(c.drawTwoMinorities()...) },
	func(c *cluster) func() { return c.partitionSites(c.drawTwoMinorities()...) },
	func(c *cluster) func() { return c.partitionSites(c.drawProducerPair()) },
	func(c *cluster) func() {
		// A quorum remains only through producers that reach both sides.
		first := c.drawProducerPair()
		return c.cut(first, c.drawSubset(c.producers&^first, 2), c.drawPercent(50))
	},
	func(c *cluster) func() {
		first := c.drawProducerPair()
		return c.impairLinks(first, c.producers&^first)
	},
}

// drawProducerPair prefers the leader, and the producer that follows the first one in the rotation.
func (c *cluster) drawProducerPair() nodeSet {
	first := c.drawProducer()
	if c.drawPercent(50) {
		return first.toSet() | c.nodes[(first.index+1)%c.producerCount].toSet()
	}
	return first.toSet() | c.drawSubset(c.producers&^first.toSet(), 1)
}

// drawTwoMinorities returns two disjoint pairs of producers.
func (c *cluster) drawTwoMinorities() []nodeSet {
	first := c.drawProducerPair()
	return []nodeSet{first, c.drawSubset(c.producers&^first, 2)}
}

// partition cuts the links between the producers of different parts. The producers in no part form the last one.
func (c *cluster) partition(parts ...nodeSet) (heal func()) { return c.splitNodes(c.producers, parts) }

// partitionSites is partition with each broker and gateway in a random part.
func (c *cluster) partitionSites(parts ...nodeSet) (heal func()) {
	parts = slices.Clone(parts)
	for n := range c.iterate(c.brokers | c.gateways) {
		if index := c.random.IntN(len(parts) + 1); index < len(parts) {
			parts[index] |= n.toSet()
		}
	}
	return c.splitNodes(c.producers|c.brokers|c.gateways, parts)
}

func (c *cluster) splitNodes(remaining nodeSet, parts []nodeSet) (heal func()) {
	var heals []func()
	for _, part := range parts {
		remaining &^= part
		heals = append(heals, c.cut(part, remaining, c.drawPercent(50)))
	}
	return combineHeals(heals...)
}

// loseDiskBehindCut lets a producer and one peer commit with a third, whose disk is then lost. That one restarts at
// once, and reaches only the two producers that lack the newest entries.
func (c *cluster) loseDiskBehindCut() (heal func()) {
	holders := c.drawProducerPair()
	witness := c.drawNode(c.producers &^ holders)
	heals := []func(){c.cut(c.producers&^holders&^witness.toSet(), holders|witness.toSet()|c.gateways, false)}
	isHealed := false
	c.runAfter(c.drawDuration(0, 300*time.Millisecond), func() {
		if isHealed {
			return
		}
		heals[0]()
		heals = append(heals, c.cut(holders, c.producers&^holders, c.drawPercent(50)))
		heals = append(heals, c.cut(c.producers&^holders, c.gateways, false))
		witness.loseDisk()()
	})
	return func() {
		isHealed = true
		combineHeals(heals...)()
	}
}

func combineHeals(heals ...func()) (heal func()) {
	return func() {
		for _, heal := range heals {
			heal()
		}
	}
}
