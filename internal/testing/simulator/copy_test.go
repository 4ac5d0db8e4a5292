package simulator

import (
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// A large result takes long to arrive, and the survivor's statuses wait behind it.
func TestSlowCopyKeepsTheSoloChain(t *testing.T) {
	t.Parallel()
	for seed, delay := range listMilliseconds(200, 200, 400, 400, 600, 600) {
		s := newScenario(t, uint64(seed), func(parameters *settings) { parameters.allowsVoids, parameters.paymentPeriod = true, 25*millisecond })
		survivor := s.findFollower()
		s.applyToEach(s.gateways, (*node).stop)
		startPeers := s.applyToEach(s.producers&^survivor.toSet(), (*node).stop)
		s.advance(8*time.Second + s.drawDuration(0, time.Second))
		seal := survivor.getSealedHead()
		s.addLinkFault("slow results", linkFault{from: survivor.toSet(), to: s.producers, delay: delay, matches: func(message wire.Message) bool {
			_, isResult := message.(*wire.FetchResult)
			return isResult
		}})
		startPeers()
		s.waitUntil("that height is final", 15*time.Second, func() bool { return s.history.getFinalHeight() >= seal.Block })
		s.requireFinal(seal)
	}
}

// The survivor answers no fetch, and each burst of its statuses looks like a new start of the copy.
func TestSurvivorThatCannotReceiveDoesNotDelayTheQuorum(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) { parameters.allowsVoids, parameters.paymentPeriod = true, 25*millisecond })
	survivor := s.findFollower().toSet()
	s.applyToEach(s.gateways, (*node).stop)
	startPeers := s.applyToEach(s.producers&^survivor, (*node).stop)
	s.advance(8 * time.Second)
	s.addLinkFault("one-way cut", linkFault{from: s.producers, to: survivor, lossPercent: 100})
	s.addLinkFault("bursts", linkFault{from: survivor, to: s.producers, lossPercent: 100, matches: func(wire.Message) bool {
		return s.now%(600*millisecond) >= 100*millisecond
	}})
	height := s.history.getFinalHeight()
	startPeers()
	s.waitUntil("the other two finalize a block", 3*time.Second, func() bool { return s.history.getFinalHeight() > height })
}
