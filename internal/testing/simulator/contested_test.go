package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// isolateLeaderAndCheckSeals cuts the leader off, and lets the other two take over. Its seals become final if both then lose their disks.
func (s scenario) isolateLeaderAndCheckSeals() error {
	s.t.Helper()
	leader, cutAt := s.findLeader(), s.now
	s.isolate(leader)
	s.advance(2 * time.Second)
	return s.checkSeals(leader, cutAt)
}

// checkSeals returns an error unless each seal that leader has written since that time honors or voids every preconfirmation of its block.
func (s scenario) checkSeals(leader *node, since time.Duration) error {
	s.t.Helper()
	comparedCount := 0
	for _, batch := range s.history.certified {
		for _, seal := range s.history.seals[batch.Block] {
			if int(seal.Producer) != leader.index || seal.writtenAt < since {
				continue
			}
			comparedCount++
			mark, isMarked := chain.GetVoidMark(seal.Seal().Header)
			if isVoided := isMarked && mark.Index <= batch.FirstIndex; !isVoided && !s.history.isAncestor(batch.Position(), seal.Position()) {
				return fmt.Errorf("%s neither honors nor voids the preconfirmed %s", formatEntry(seal.Entry), formatEntry(batch.Entry))
			}
		}
	}
	if comparedCount == 0 {
		s.t.Fatalf("%s has sealed no block with a preconfirmation", leader)
	}
	return nil
}

func TestSealOfALeaderThatIsCutOffHonorsOrVoids(t *testing.T) {
	t.Parallel()
	for offset := -480 * millisecond; offset < 0; offset += 60 * millisecond {
		s := newScenario(t, 1, func(parameters *settings) { parameters.turnLength, parameters.allowsVoids = 1000, true })
		s.advanceToSeal(offset)
		if err := s.isolateLeaderAndCheckSeals(); err != nil {
			t.Errorf("cut %s before the seal: %v", -offset, err)
		}
	}
}

// A leader that repeats the heights of an abandoned chain seals many blocks before it notices the cut.
func TestSealsOfALeaderThatIsCutOffInABurstHonorOrVoid(t *testing.T) {
	t.Parallel()
	for _, age := range listMilliseconds(0, 500) {
		s := rejoinWithAbandonedChain(t, 0, age)
		s.advance(80 * millisecond)
		if err := s.isolateLeaderAndCheckSeals(); err != nil {
			t.Errorf("age %s: %v", age, err)
		}
	}
}

// The last seal of a turn does not reach the successor, which then seals that block again.
func TestSealThatAHandoverLosesHonorsEveryPreconfirmation(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) {
		parameters.turnLength, parameters.paymentPeriod = 1, millisecond
		parameters.fsyncDuration = 100 * time.Microsecond
	})
	leader, startedAt := s.findLeader(), s.now
	s.addLinkFault("loss", linkFault{from: leader.toSet(), to: s.producers | s.gateways, lossPercent: 100, matches: func(message wire.Message) bool {
		appended, isAppend := message.(*wire.Append)
		_, isFetchResult := message.(*wire.FetchResult)
		return isFetchResult || isAppend && appended.Entry.Kind == chain.KindSeal
	}})
	// The successor's seal commits after its last batch has been certified.
	s.applyToEach(s.producers, func(n *node) func() { return n.slowDisk(5 * millisecond) })
	s.advance(time.Second)
	if err := s.checkSeals(leader, startedAt); err != nil {
		t.Error(err)
	}
}

// The peers' statuses arrive after the leader's silence has begun: they wait for the end of its pause, or only its own direction fails.
// They must not extend the time in which it seals without a void mark.
func TestSealOfALeaderThatFellSilentHonorsOrVoids(t *testing.T) {
	t.Parallel()
	for name, silence := range map[string]func(s scenario, leader *node){
		"pause": func(s scenario, leader *node) {
			resume := leader.pause()
			s.advance(140 * millisecond)
			s.isolate(leader)
			s.advance(100 * millisecond)
			resume()
		},
		"outbound cut": func(s scenario, leader *node) {
			s.addLinkFault("one-way cut", linkFault{from: leader.toSet(), to: s.producers | s.gateways, lossPercent: 100})
			s.advance(140 * millisecond)
			s.isolate(leader)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for offset := -540 * millisecond; offset <= -420*millisecond; offset += 40 * millisecond {
				s := newScenario(t, 1, func(parameters *settings) {
					parameters.turnLength, parameters.allowsVoids, parameters.paymentPeriod = 1000, true, 20*millisecond
				})
				leader, second, third := s.listByRole()
				// A leader hands over after a pause, unless both followers are unfit.
				for _, follower := range []*node{second, third} {
					heal := follower.hangDisk()
					s.advance(240 * millisecond)
					heal()
					s.advance(500 * millisecond)
				}
				// A short silence of a follower raises the leader's timeout to its maximum.
				s.advanceToSeal(50 * millisecond)
				heal := s.addLinkFault("one-way cut", linkFault{from: third.toSet(), to: leader.toSet(), lossPercent: 100})
				s.advance(270 * millisecond)
				heal()
				s.advanceToSeal(offset)
				silentAt := s.now
				silence(s, leader)
				s.advance(2 * time.Second)
				if err := s.checkSeals(leader, silentAt); err != nil {
					t.Errorf("silent from %s before the seal: %v", -offset, err)
				}
			}
		})
	}
}
