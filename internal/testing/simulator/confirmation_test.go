package simulator

import (
	"testing"
	"time"
)

func TestGatewaysConfirmTheKeysOfBrokersThatAreCutFromEachOther(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	s.cut(s.brokers, s.brokers, false)
	s.advance(7 * time.Second)
	s.waitForPreconfirmation(time.Second)
}

func TestGatewaysConfirmTheKeysOfASurvivorThatStartsWithTheLogDown(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, allowVoids)
	leader, second, third := s.listByRole()
	third.crash()
	s.advance(3 * time.Second)
	s.applyToEach(s.brokers|leader.toSet()|second.toSet(), (*node).stop)
	final := s.history.blocks[s.history.getFinalHeight()].SealEntry()
	third.start()
	s.advance(3 * time.Second)
	if !s.history.isAncestor(final.Position(), third.getSealedHead().Position()) {
		t.Errorf("the survivor's chain lacks the final block %d", final.Block)
	}
}
