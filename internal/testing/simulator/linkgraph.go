package simulator

import (
	"fmt"
	"time"
)

const (
	// linkGraphTimeout bounds the time from a change of the links to a new final block.
	linkGraphTimeout = 3 * time.Second
	// linkGraphBlockCount is the number of blocks that must then become final on schedule.
	linkGraphBlockCount = 6
)

// linkGraph holds, for each producer, the peers that its messages reach.
type linkGraph [maxProducerCount]nodeSet

// hasQuorumCenter reports whether some producer has links in both directions to enough peers for a quorum.
func (c *cluster) hasQuorumCenter(graph *linkGraph) bool {
	for center := range c.iterate(c.producers) {
		memberCount := 1
		for peer := range c.iterate(graph[center.index]) {
			if graph[peer.index].contains(center) {
				memberCount++
			}
		}
		if memberCount >= c.getQuorumSize() {
			return true
		}
	}
	return false
}

// drawLinkGraph returns a graph in which about half of the links work, and some others in one direction.
func (c *cluster) drawLinkGraph() (graph linkGraph) {
	for first := range c.iterate(c.producers) {
		for _, second := range c.nodes[:first.index] {
			isTwoWay := c.drawPercent(40)
			if isTwoWay || c.drawPercent(10) {
				graph[first.index] |= second.toSet()
			}
			if isTwoWay || c.drawPercent(10) {
				graph[second.index] |= first.toSet()
			}
		}
	}
	return graph
}

// applyLinkGraph cuts the links between producers that graph lacks.
func (c *cluster) applyLinkGraph(graph *linkGraph) (heal func()) {
	var heals []func()
	for n := range c.iterate(c.producers) {
		unreachable := c.producers &^ n.toSet() &^ graph[n.index]
		if unreachable != 0 {
			heals = append(heals, c.addLinkFault("cut", linkFault{from: n.toSet(), to: unreachable, lossPercent: 100}))
		}
	}
	return combineHeals(heals...)
}

// requireSteadyFinality demands a new final block, and then one in each interval from a quorum whose leader changes
// only with the turns. Some producer must reach a quorum of voters.
func (c *cluster) requireSteadyFinality() {
	h := &c.history
	requireFinalHeight := func(height uint64, timeout time.Duration) {
		c.require(CheckProgress, timeout, func() string {
			if h.getFinalHeight() < height {
				return fmt.Sprintf("block %d is not final, although a producer reaches a quorum", height)
			}
			return ""
		})
	}
	requireFinalHeight(h.sealedHeight+1, linkGraphTimeout)
	c.runFor(c.genesis.Interval())
	openCount := h.openCount
	for range linkGraphBlockCount {
		requireFinalHeight(h.getFinalHeight()+1, promisedSealGap)
	}
	// The end of a probation causes a handover too.
	maxEpochCount := linkGraphBlockCount/int(c.turnLength) + 1 + c.producerCount
	if epochCount := h.openCount - openCount; epochCount > maxEpochCount {
		c.fail(CheckRotation, "%d epochs began in %d blocks, expected at most %d",
			epochCount, linkGraphBlockCount, maxEpochCount)
	}
}

// requireProgressInLinkGraphs demands steady finality of a healed cluster in a random graph of links in which some
// producer reaches a quorum. A graph of any kind precedes it.
func (c *cluster) requireProgressInLinkGraphs() {
	c.requireRecovery()
	c.forbidsHeightExemptions, c.allowsWithdrawnBlocks = false, true
	graph := c.drawLinkGraph()
	heal := c.applyLinkGraph(&graph)
	c.runFor(c.drawDuration(0, 2*time.Second))
	graph = c.drawLinkGraph()
	for !c.hasQuorumCenter(&graph) {
		graph = c.drawLinkGraph()
	}
	heal()
	heal = c.applyLinkGraph(&graph)
	c.requireSteadyFinality()
	heal()
}
