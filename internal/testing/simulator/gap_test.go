package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// TestUnobtainableEntryDoesNotHideSoloBlocks leaves a producer alone that has heard of a committed entry which no
// running node holds. After its pause, its embedded gateway also lacks the start of the solo epoch.
func TestUnobtainableEntryDoesNotHideSoloBlocks(t *testing.T) {
	t.Parallel()
	for seed, lossDuration := range listMilliseconds(50, 100, 600) {
		t.Run(fmt.Sprint(lossDuration), func(t *testing.T) {
			s := newScenario(t, uint64(seed), allowVoids)
			survivor := s.findFollower()
			others := (s.producers | s.gateways) &^ survivor.toSet()
			healEntries := s.addLinkFault("entries lost", linkFault{from: others, to: survivor.toSet(), lossPercent: 100, matches: func(message wire.Message) bool {
				_, isAppend := message.(*wire.Append)
				_, isFetchResult := message.(*wire.FetchResult)
				return isAppend || isFetchResult
			}})
			s.advance(lossDuration)
			// The survivor's first step after the pause then has no input, as in a process whose timers fire before its links are read.
			resume, healLinks := survivor.pause(), s.cut(others, survivor.toSet(), false)
			s.advance(730 * millisecond)
			startProducers, resumeGateways := s.applyToEach(s.producers&others, (*node).stop), s.applyToEach(s.gateways, (*node).pause)
			s.clients.avoided = s.gateways
			healEntries()
			healLinks()
			resume()
			for range 4 {
				height := survivor.follower.view.Sealed().Block
				s.waitUntil("the survivor shows a new block", promisedSealGap, func() bool { return survivor.follower.view.Sealed().Block > height })
			}
			resumeGateways()
			startProducers()
			s.advance(time.Second)
			s.end()
		})
	}
}
