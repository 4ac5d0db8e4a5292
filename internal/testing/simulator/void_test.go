package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/producer/rotation"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// strandSurvivor kills two producers while the third lacks preconfirmed batches, and returns the last of those.
func (s scenario) strandSurvivor(survivorCut nodeSet) (survivor *node, lacked *entryRecord, start func()) {
	survivor = s.findFollower()
	heal := s.cut(survivor.toSet(), s.producers|survivorCut, false)
	s.advance(100 * millisecond)
	start = s.applyToEach(s.producers&^survivor.toSet(), (*node).stop)
	heal()
	s.clients.avoided = s.producers &^ survivor.toSet()
	lacked = s.history.certified[len(s.history.certified)-1]
	if lacked.durableOn.contains(survivor) {
		s.t.Fatalf("%s holds %s", survivor, lacked.Position())
	}
	return survivor, lacked, start
}

func TestSurvivorHonorsTheLog(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		s := newScenario(t, seed, nil)
		_, _, start := s.strandSurvivor(s.gateways)
		// Only the brokers hold the batches now.
		s.applyToEach(s.gateways, (*node).stop)()
		s.advance(3 * time.Second)
		start()
		s.end()
	}
}

// The survivor is two blocks behind, so the mark of its open does not cover the newest preconfirmations.
func TestSurvivorThatIsBehindMarksEveryBlock(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := newScenario(t, seed, allowVoids)
		survivor := s.findFollower()
		resume := survivor.pause()
		heal := s.cut(survivor.toSet(), s.producers|s.gateways, false)
		s.advance(2 * time.Second)
		start, lostAt := s.applyToEach(s.producers&^survivor.toSet(), (*node).stop), s.now
		lacked := s.history.certified[len(s.history.certified)-1]
		resume()
		s.waitUntil("the survivor seals the preconfirmed block", lostAt+voidTimeout-s.now, func() bool { return survivor.getSealedHead().Block >= lacked.Block })
		entries := survivor.follower.view.GetEntries(lacked.Block)
		if mark, _ := chain.GetVoidMark(entries[len(entries)-1].Seal().Header); mark != (chain.VoidMark{Block: lacked.Block}) {
			t.Errorf("seed %d: block %d lacks %s and has the mark %v, expected index 0", seed, lacked.Block, lacked.Position(), mark)
		}
		heal()
		start()
		s.end()
	}
}

func TestSurvivorVoidsWithTheLogDown(t *testing.T) {
	t.Parallel()
	figures := newWorst(t)
	for seed := range uint64(8) {
		s := newScenario(t, seed, allowVoids)
		s.advance(time.Duration(seed) * 125 * millisecond)
		survivor, lacked, start := s.strandSurvivor(s.gateways)
		healLog := s.cut(survivor.toSet(), s.gateways, false)
		startBrokers, lostAt := s.applyToEach(s.brokers, (*node).stop), s.now
		s.waitUntil("the survivor goes solo", time.Second, func() bool { return survivor.getProducerStatus().Role == rotation.RoleSolo })
		healLog()
		for n := range s.iterate(s.gateways) {
			s.waitUntil(n.String()+" shows the void mark", lostAt+2*time.Second-s.now, func() bool {
				mark, isMarked := chain.GetVoidMark(n.getSealedHead().Seal().Header)
				return isMarked && mark.Block == lacked.Block && mark.Index <= lacked.FirstIndex
			})
		}
		var voided []*payment
		for _, p := range s.clients.payments {
			if len(p.calls) > 0 && s.gateways.contains(p.calls[0].node) && p.calls[0].record.Status == chainview.StatusPreconfirmed && !s.history.isAncestor(p.batches[0].Position(), survivor.getProducerStatus().Head) {
				voided = append(voided, p)
				if record, _ := p.calls[0].node.follower.machine.Replica().GetPayment(p.Hash, false); !slices.Contains(record.Voided, p.calls[0].record.Slot) {
					s.fail(CheckVoidReport, "seed %d: %s does not report the void of payment %s", seed, p.calls[0].node, p)
				}
			}
		}
		if len(voided) == 0 {
			t.Errorf("seed %d: no gateway preconfirmed a payment that the survivor lacks", seed)
		}
		for n := range s.iterate(s.gateways) {
			replica := n.follower.machine.Replica()
			for _, p := range voided {
				if record, _ := replica.GetPayment(p.Hash, false); replica.Tree().Get(p.batches[0].Hash) != nil && !slices.Contains(record.Voided, p.calls[0].record.Slot) {
					t.Errorf("seed %d: %s holds the batch of payment %s, and does not report its void", seed, n, p)
				}
			}
		}
		figures.record("void visible", s.now-lostAt)
		s.advance(3 * time.Second)
		// A gateway that starts after the void must report it too, which the checks of the end require.
		s.drawNode(s.gateways).stop()()
		start()
		startBrokers()
		s.end()
		if len(s.history.voids) == 0 || slices.ContainsFunc(voided, func(p *payment) bool { return !p.isFinal() }) {
			t.Errorf("seed %d: %d voids, expected some, and all their payments to be final", seed, len(s.history.voids))
		}
		figures.record("seal gap", s.history.worstSealGap)
	}
}

// The leader whose open made a void final may stop before its notices are stored anywhere else.
func TestVoidNoticesOutliveTheirLeader(t *testing.T) {
	t.Parallel()
	runLostNotices(t, func(scenario, nodeSet) {})
}

// The other producers restart too. All have archived the marked block, so no final block abandons the batch again.
func TestVoidNoticesOutliveARestartOfAllHolders(t *testing.T) {
	t.Parallel()
	runLostNotices(t, func(s scenario, others nodeSet) {
		start := s.applyToEach(others, (*node).stop)
		for n := range s.iterate(s.producers) {
			n.disk.archivedHeight = s.history.getFinalHeight()
		}
		start()
	})
}

// runLostNotices stops the leader that made a void final, whose notices reached no peer, and then calls addFault with those peers.
func runLostNotices(t *testing.T, addFault func(s scenario, others nodeSet)) {
	s := newScenario(t, 1, allowVoids)
	survivor, _, start := s.strandSurvivor(s.gateways)
	healLog := s.cut(survivor.toSet(), s.gateways, false)
	s.advance(3 * time.Second)
	healNotices := s.addLinkFault("drop notices", linkFault{from: survivor.toSet(), to: s.producers, lossPercent: 100, matches: func(message wire.Message) bool {
		switch message := message.(type) {
		case *wire.Append:
			return message.Entry.Kind == chain.KindNotice
		case *wire.FetchResult:
			return slices.ContainsFunc(message.Entries, func(entry *chain.Entry) bool { return entry.Kind == chain.KindNotice })
		default:
			return false
		}
	}})
	height := s.history.getFinalHeight()
	start()
	s.waitUntil("the solo blocks are final", time.Second, func() bool { return s.history.getFinalHeight() > height })
	startSurvivor := survivor.stop()
	addFault(s, s.producers&^survivor.toSet())
	healNotices()
	healLog()
	s.advance(2 * time.Second)
	startSurvivor()
	if s.end(); len(s.history.voids) == 0 {
		t.Error("no preconfirmation was voided")
	}
}
