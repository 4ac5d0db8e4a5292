package simulator

import (
	"testing"
	"time"
)

// A replay that ends before a corrupt block leaves the stored entries without their ancestors. No vote is lost by that.
func TestCorruptOldBlocksNeedNoOperator(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := newScenario(t, seed, slowPayments)
		s.waitUntil("block 10 is final", 10*time.Second, func() bool { return s.history.getFinalHeight() >= 10 })
		s.advance(500 * millisecond)
		corrupt := s.drawSubset(s.producers, 2)
		s.applyToEach(s.producers, (*node).stop)
		// The second start has only the state record that the first one wrote.
		for range 1 + seed%2 {
			for n := range s.iterate(corrupt) {
				n.crash()
				n.disk.archivedHeight = 2
				n.start()
			}
			s.advance(100 * millisecond)
		}
		s.applyToEach(s.producers&^corrupt, func(n *node) func() { return n.start })()
		height := s.history.getFinalHeight()
		s.waitUntil("finality resumes", 5*time.Second, func() bool { return s.history.getFinalHeight() > height })
		s.end()
	}
}
