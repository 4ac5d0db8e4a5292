package simulator

import (
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
)

// newViewScenario returns a cluster with all exemptions of a random run that has lost several producers.
func newViewScenario(t *testing.T) scenario {
	s := newHeightScenario(t)
	s.forbidsHeightExemptions, s.allowsWithdrawnBlocks = false, true
	return s
}

const noNewView = "no view has had a new block"

func dropMessagesOfType[Message wire.Message](s scenario, from, to nodeSet) (heal func()) {
	return s.addLinkFault("loss", linkFault{from: from, to: to, lossPercent: 100, matches: func(message wire.Message) bool {
		_, isMatch := message.(Message)
		return isMatch
	}})
}

// connectBeforeDeadline restarts a producer that lacks one final block. Shortly before its deadline, it reaches its peers for
// connectionDuration. They have restarted too, so they hold that block only in their archives.
func (s scenario) connectBeforeDeadline(connectionDuration time.Duration) (lagging *node) {
	s.t.Helper()
	_, _, lagging = s.listByRole()
	lagging.crash()
	s.advanceToSeal(500 * millisecond)
	startOthers := s.applyToEach((s.producers|s.gateways|s.brokers)&^lagging.toSet(), (*node).stop)
	lagging.voteNote = nil
	lagging.start()
	s.advance(950 * millisecond)
	startOthers()
	s.advance(connectionDuration)
	s.cut(lagging.toSet(), s.producers, false)
	return lagging
}

func TestFinalBlockThatPeersHoldOnlyInArchivesIsDownloadedAtOnce(t *testing.T) {
	t.Parallel()
	s := newViewScenario(t)
	lagging := s.connectBeforeDeadline(100 * millisecond)
	if height := lagging.getProducerStatus().Final.Block; height != s.history.getFinalHeight() {
		t.Errorf("%s has final block %d, expected %d", lagging, height, s.history.getFinalHeight())
	}
	s.advance(3 * time.Second)
}

// The producer still waits for the log at its deadline. A view that took its seal would void payments that are final.
func TestKnownIssueNoViewShowsASealOfAFinalHeight(t *testing.T) {
	t.Parallel()
	s := newViewScenario(t)
	dropMessagesOfType[*wire.FetchResult](s, s.gateways, s.producers)
	s.connectBeforeDeadline(0)
	knownbug.ExpectFailure(t, "promise-11", func() error { return s.findViolation(2*time.Second, noNewView) })
}

// interruptCatchUp stops the peers of a solo leader that is several final blocks behind. It has heard of them from
// its embedded gateway, has downloaded the first of them, and still waits for the next.
func (s scenario) interruptCatchUp(solo *node, healIsolation func()) {
	s.t.Helper()
	s.applyToEach(s.gateways|s.brokers, (*node).stop)
	height := solo.follower.getFinalHeight()
	s.addLinkFault("delay", linkFault{from: solo.toSet(), to: s.producers, delay: 100 * millisecond})
	// Without statuses, the solo leader keeps its role.
	dropMessagesOfType[*wire.PeerStatus](s, s.producers, solo.toSet())
	healLoss := dropMessagesOfType[*wire.Heartbeat](s, s.producers, solo.toSet())
	healIsolation()
	s.waitUntil("the sealer requests a block", time.Second, func() bool { return solo.sealer.downloadedHeight > height })
	s.addLinkFault("delay", linkFault{from: solo.toSet(), to: s.producers, delay: 2 * time.Second})
	healLoss()
	s.waitUntil("the embedded gateway shows that block", time.Second, func() bool { return solo.follower.getFinalHeight() > height })
	s.applyToEach(s.producers&^solo.toSet(), (*node).stop)
	if s.advance(300 * millisecond); solo.follower.getFinalHeight() == s.history.getFinalHeight() {
		s.t.Fatalf("%s has all %d final blocks, expected fewer", solo, s.history.getFinalHeight())
	}
}

func TestSealerThatKnowsOfLaterFinalBlocksTakesThoseThatItDownloaded(t *testing.T) {
	t.Parallel()
	s := newViewScenario(t)
	_, _, solo := s.listByRole()
	heal, start := s.isolate(solo), solo.stop()
	s.advance(10 * time.Second)
	start()
	s.advance(1500 * millisecond)
	s.interruptCatchUp(solo, heal)
	s.advance(3 * time.Second)
	if height := solo.getProducerStatus().Final.Block; height != solo.follower.getFinalHeight() {
		t.Errorf("the sealer has final block %d, expected %d", height, solo.follower.getFinalHeight())
	}
}

// The survivor holds a seal, and knows only of later positions of its epoch, which it lacks. Its embedded gateway
// infers that the seal is final, and shows nothing more until the sealer has finalized it.
func TestSealerFinalizesTheSealThatItsViewWaitsFor(t *testing.T) {
	t.Parallel()
	for _, isInSoloChain := range []bool{true, false} {
		s := newScenario(t, 1, func(parameters *settings) {
			parameters.allowsVoids = true
			parameters.turnLength = 100
			parameters.paymentPeriod = 50 * millisecond
		})
		_, _, solo := s.listByRole()
		s.applyToEach(s.gateways|s.brokers, (*node).stop)
		if isInSoloChain {
			s.advanceToSeal(-5 * millisecond)
		}
		isDelivered := func(message wire.Message) bool {
			appended, isAppend := message.(*wire.Append)
			return isAppend && appended.Entry.Block == 2
		}
		s.addLinkFault("loss", linkFault{
			from: s.producers &^ solo.toSet(), to: solo.toSet(), isTwoWay: true, lossPercent: 100,
			matches: func(message wire.Message) bool { return !isDelivered(message) },
		})
		s.waitUntil("block 3 is final", 2*time.Second, func() bool { return s.history.getFinalHeight() == 3 })
		s.advance(100 * millisecond)
		isDelivered = func(message wire.Message) bool {
			_, isHeartbeat := message.(*wire.Heartbeat)
			return isHeartbeat
		}
		s.advance(100 * millisecond)
		s.applyToEach(s.producers&^solo.toSet(), (*node).stop)
		s.advance(5 * time.Second)
		if height := solo.follower.getFinalHeight(); height != 2 {
			t.Errorf("in the solo chain %t: the view has final block %d, expected 2", isInSoloChain, height)
		}
	}
}

// The first final block abandons the solo chain. The new one lacks the other final blocks.
func TestChainThatLacksAFinalBlockPassesItsPublishedHeights(t *testing.T) {
	t.Parallel()
	s := newViewScenario(t)
	_, _, solo := s.listByRole()
	heal := s.isolate(solo)
	s.advance(10 * time.Second)
	s.interruptCatchUp(solo, heal)
	s.advance(4 * time.Second)
}
