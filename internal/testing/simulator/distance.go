package simulator

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// FirstDistanceSeed plus a lower seed has the kind of run of that seed, with a random maximum round trip and random
// leader priorities. At its end, the links of a minority of the producers become slow.
const FirstDistanceSeed = 1_000_000_000_000

const (
	// maxSlowLeadDuration is the time after which a producer with slow links must have lost its turns.
	maxSlowLeadDuration = time.Second
	// fitnessTimeout exceeds the longest probation.
	fitnessTimeout = 100 * time.Second
)

func drawMaxRoundTrip(random *rand.Rand) time.Duration {
	return time.Duration(drawElement(random, 0, 150, 200, 300)) * time.Millisecond
}

// drawLeaderPriorities returns one of three values for each producer.
func drawLeaderPriorities(random *rand.Rand, producerCount int) (priorities []uint64) {
	for range producerCount {
		priorities = append(priorities, drawElement[uint64](random, 0, 0, 1, chain.MaxLeaderPriority))
	}
	return priorities
}

func (s *settings) drawDistance(random *rand.Rand) {
	s.changesDistance = true
	s.maxRoundTrip = drawMaxRoundTrip(random)
	if random.IntN(2) == 0 {
		s.leaderPriorities = drawLeaderPriorities(random, s.producerCount)
	}
}

// draftDistanceChange returns a change of the maximum round trip or of the leader priorities.
func (o *operator) draftDistanceChange(schedule chain.Schedule, height uint64) *chain.ConfigChange {
	milliseconds := uint64(drawMaxRoundTrip(o.random).Milliseconds())
	priorities := must(o.genesis.EncodeLeaderPriorities(drawLeaderPriorities(o.random, o.producerCount)))
	return drawElement(o.random,
		schedule.NewChange(height, chain.SettingMaxRoundTrip, 0, chain.EncodeInteger(milliseconds)),
		schedule.NewChange(height, chain.SettingLeaderPriority, 0, priorities))
}

// getMaxProofAge returns the bound of promise 5 for the block after finalHeight, with room for the skew of a clock.
// It does not ask package chain for the factor.
func (c *cluster) getMaxProofAge(finalHeight uint64) time.Duration {
	roundTrip := c.history.finalState.GetSchedule().GetMaxRoundTrip(finalHeight + 1)
	return max(defaultMaxProofAge, roundTrip*306/100)
}

// listPreferred returns those of candidates that have the greatest leader priority.
func (c *cluster) listPreferred(candidates nodeSet) (preferred nodeSet) {
	schedule, greatest := c.history.finalState.GetSchedule(), uint8(0)
	for n := range c.iterate(candidates) {
		priority := schedule.GetLeaderPriority(uint8(n.id.Index), c.history.getFinalHeight()+1)
		if priority > greatest {
			greatest = priority
			preferred = 0
		}
		if priority == greatest {
			preferred |= n.toSet()
		}
	}
	return preferred
}

// requireTurns demands that within two rotations each of expected leads, and no other producer does.
func (c *cluster) requireTurns(expected nodeSet) {
	var leaders nodeSet
	duration := 2 * time.Duration(c.turnLength) * time.Duration(c.producerCount) * c.genesis.Interval()
	for endAt := c.now + duration; c.violation == nil && c.now < endAt; c.runFor(monitorPeriod) {
		if leader := c.findLeader(); leader != nil {
			leaders |= leader.toSet()
		}
		if leaders&^expected != 0 || leaders == expected && c.now >= endAt-duration/2 {
			break
		}
	}
	if leaders != expected {
		c.fail(CheckRotation, "the leaders were [%s], expected [%s]", c.formatSet(leaders), c.formatSet(expected))
	}
}

// requireRotation demands of a healed cluster that the producers of the greatest priority take the turns, and that a
// minority loses them once its links are slow.
func (c *cluster) requireRotation() {
	c.requireRecovery()
	// The verdict on the last fault, such as a pause, follows its end.
	c.runFor(maxSlowLeadDuration)
	c.require(CheckRotation, fitnessTimeout, func() string {
		isUnfit := func(n *node) bool { return !n.getProducerStatus().IsFit }
		if index := slices.IndexFunc(c.nodes[:c.producerCount], isUnfit); index >= 0 {
			return fmt.Sprintf("%s is unfit to lead", c.nodes[index])
		}
		return ""
	})
	c.runFor(maxSlowLeadDuration)
	slow := c.drawMinority()
	if c.drawPercent(25) {
		c.requireTurns(c.listPreferred(c.producers))
		return
	}
	// The profiles with a lower limit have no slow producers.
	c.maxSealGap = promisedSealGap
	others := (c.producers | c.gateways) &^ slow
	delay := c.drawDuration(80*time.Millisecond, 150*time.Millisecond)
	heal := c.addLinkFault("delay", linkFault{from: slow, to: others, isTwoWay: true, delay: delay})
	c.runFor(maxSlowLeadDuration)
	// The first successor may lack the greatest priority, if no other had caught up.
	for endAt := c.now + maxSlowLeadDuration; c.violation == nil && c.now < endAt; c.runFor(monitorPeriod) {
		if leader := c.findLeader(); leader != nil && slow.contains(leader) {
			c.fail(CheckRotation, "%s leads with a delay of %s", leader, delay)
		}
	}
	c.requireTurns(c.listPreferred(c.producers &^ slow))
	heal()
}
