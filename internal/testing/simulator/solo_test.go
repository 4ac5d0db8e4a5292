package simulator

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/producer/rotation"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
)

// getSealedHead returns the newest seal that the node's gateway shows.
func (n *node) getSealedHead() *chain.Entry { return n.follower.view.Sealed() }

// requireFinal checks that seal has become final unchanged.
func (s scenario) requireFinal(seal *chain.Entry) {
	s.t.Helper()
	if seal.Block > s.history.getFinalHeight() || s.history.blocks[seal.Block].SealEntry() != seal {
		s.t.Errorf("the solo seal %s did not become final", seal.Position())
	}
}

func TestTwoProducersLost(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 50 * millisecond, 150 * millisecond, 160 * millisecond, 300 * millisecond} {
		t.Run(fmt.Sprintf("%s apart", delay), func(t *testing.T) {
			t.Parallel()
			figures := newWorst(t)
			for seed, offset := range listInstants() {
				s := newScenario(t, uint64(seed), nil)
				first := s.findLeader()
				s.advanceToSeal(offset)
				lose := []func(*node) func(){(*node).stop, (*node).pause}[seed%2]
				heals := []func(){lose(first)}
				s.advance(delay)
				second := s.cluster.findLeader()
				if second == nil {
					second = s.drawNode(s.producers &^ first.toSet())
				}
				heals = append(heals, lose(second))
				survivor := s.drawNode(s.producers &^ first.toSet() &^ second.toSet())
				s.advance(3500 * millisecond)
				seal := survivor.getSealedHead()
				if !seal.Solo {
					t.Fatalf("seed %d: the survivor shows %s, expected a solo seal", seed, seal.Position())
				}
				heals[seed/2%2]()
				s.advance(time.Duration(seed%3) * 700 * millisecond)
				heals[1-seed/2%2]()
				s.end()
				s.requireFinal(seal)
				figures.record("seal gap", s.history.worstSealGap)
			}
		})
	}
}

func TestSoloBlocksBecomeFinalAfterMinutes(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) { parameters.paymentPeriod = 50 * millisecond })
	survivor := s.findFollower()
	start := s.applyToEach(s.producers&^survivor.toSet(), (*node).stop)
	s.advance(3 * time.Minute)
	seal := survivor.getSealedHead()
	start()
	t.Logf("block %d is final after %s", seal.Block, s.waitUntil("finality resumes", 2*time.Second, func() bool { return s.history.getFinalHeight() >= seal.Block }))
	s.end()
	s.requireFinal(seal)
}

// The checks of every run require that clients see the seals on time, and that no payment gets a receipt before it is on disk.
func TestSoloProducerWithAHungDisk(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		s := newScenario(t, seed, nil)
		s.advance(time.Duration(seed) * 125 * millisecond)
		survivor := s.findFollower()
		start := s.applyToEach(s.producers&^survivor.toSet(), (*node).stop)
		s.advance(time.Duration(seed%2) * 2 * time.Second)
		heal, height := survivor.hangDisk(), survivor.getSealedHead().Block
		s.advance(5 * time.Second)
		if shown := survivor.getSealedHead().Block; shown < height+4 {
			t.Errorf("seed %d: the survivor shows block %d, 5 s after block %d", seed, shown, height)
		}
		heal()
		start()
		s.end()
	}
}

func TestBothFollowersLostAtAHandover(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := newScenario(t, seed, func(parameters *settings) { parameters.turnLength = 1 })
		leader := s.findLeader()
		s.advanceToSeal(-10 * millisecond)
		start := s.applyToEach(s.producers&^leader.toSet(), (*node).stop)
		s.waitUntil("the leader hands over", 20*millisecond, func() bool { return leader.getProducerStatus().Role == rotation.RoleFollower })
		s.waitUntil("its seal is shown", 350*millisecond, func() bool { return leader.follower.view.SealedLength > 0 })
		start()
		s.end()
	}
}

func TestSoloProducerGivesNoVerdict(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	survivor := s.findFollower()
	start := s.applyToEach(s.producers&^survivor.toSet(), (*node).stop)
	s.advance(2 * time.Second)
	unfunded := s.newPayment(s.newWallet(), 0, s.genesis.FeeAccount, 1, 0)
	s.submit(survivor, chainview.GoalSealed, 5*time.Second, unfunded)
	s.waitUntil("the call ends", 5*time.Second, func() bool { return unfunded.calls[0].endedAt != 0 })
	if err := unfunded.calls[0].err; !errors.Is(err, chainview.ErrUnavailable) {
		t.Errorf("the call ended with %v, expected %v", err, chainview.ErrUnavailable)
	}
	start()
	s.end()
}

// A survivor that gets the last seal from a gateway learns nothing about its time.
func TestSurvivorDoesNotSealEarlyAfterAnUntimedSeal(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		s := newScenario(t, seed, func(parameters *settings) { parameters.allowsVoids, parameters.turnLength = true, 1000 })
		survivor := s.findFollower()
		s.freeze(s.gateways)
		s.advance(time.Second)
		s.advanceToSeal(-50 * millisecond)
		height := survivor.getSealedHead().Block
		s.cut(survivor.toSet(), s.producers, true)
		s.advance(100 * millisecond)
		for _, other := range s.nodes[:membership.DefaultSize] {
			if other != survivor {
				other.stop()
			}
		}
		s.advance(800 * millisecond)
		if actual := survivor.getSealedHead().Block; actual != height+1 {
			t.Errorf("seed %d: the survivor shows block %d at 850 ms after block %d was due", seed, actual, height+1)
		}
		s.waitUntil("the survivor seals the next block", 300*millisecond, func() bool { return survivor.getSealedHead().Block >= height+2 })
	}
}
