package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// The download takes many round trips, and with the longer delay it outlasts the survivor's first deadline.
func TestSurvivorWaitsForALogThatIsDelivering(t *testing.T) {
	t.Parallel()
	delays, seedCount := listMilliseconds(20, 30, 60, 100), 64
	if testing.Short() {
		seedCount = len(delays)
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runSurvivorBehindASlowLog(t, uint64(seed), delays[seed%len(delays)])
		})
	}
}

func runSurvivorBehindASlowLog(t *testing.T, seed uint64, delay time.Duration) {
	s := newScenario(t, seed, nil)
	survivor := s.findFollower()
	resume := survivor.pause()
	healCut := s.cut(survivor.toSet(), s.producers|s.gateways, false)
	s.clients.avoided = survivor.toSet()
	s.advance(1200 * millisecond)
	s.advanceToSeal(50 * millisecond)
	s.submitLargeBurst(s.drawNode(s.gateways), 80)
	s.advance(700 * millisecond)
	start := s.applyToEach(s.producers&^survivor.toSet(), (*node).stop)
	s.clients.avoided = s.producers &^ survivor.toSet()
	healCut()
	healDelay := s.addLinkFault("delay", linkFault{from: survivor.toSet(), to: s.gateways, isTwoWay: true, delay: delay})
	resume()
	s.advance(5 * time.Second)
	if lacked := s.history.certified[len(s.history.certified)-1]; !s.history.isAncestor(lacked.Position(), survivor.getProducerStatus().Head) {
		t.Errorf("delay %s: the chain of %s lacks %s", delay, survivor, lacked.Position())
	}
	healDelay()
	start()
	s.end()
}

// The other two replace the uncommitted entries of a leader that is cut off, and preconfirm other payments at their positions.
func TestVoidMarkCoversUncommittedEntries(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) { parameters.turnLength = 1000 })
	leader, _, _ := s.listByRole()
	s.advanceToSeal(200 * millisecond)
	heal := s.isolate(leader)
	s.submitLargeBurst(leader, 1)
	s.waitUntil("the former leader shows a solo block", 2*time.Second, func() bool { return leader.getSealedHead().Solo })
	seal, conflictCount := leader.getSealedHead(), 0
	mark, _ := chain.GetVoidMark(seal.Seal().Header)
	for _, batch := range s.history.certified {
		if batch.Block == seal.Block && !s.history.isAncestor(batch.Position(), seal.Position()) {
			if conflictCount++; batch.FirstIndex < mark.Index {
				t.Errorf("the mark %v does not cover the preconfirmed %s", mark, formatEntry(batch.Entry))
			}
		}
	}
	if conflictCount == 0 || mark.Index == 0 {
		t.Errorf("%d batches conflict and the mark is %v, expected a conflict, and a mark after the committed payments", conflictCount, mark)
	}
	heal()
	s.end()
}
