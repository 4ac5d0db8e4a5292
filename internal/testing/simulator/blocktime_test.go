package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
)

func TestOneWrongWallClockDatesNoBlock(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{40 * 24 * time.Hour, -40 * 24 * time.Hour} {
		s := newScenario(t, 1, func(parameters *settings) { parameters.turnLength, parameters.allowsVoids = 1, true })
		wrong, second, third := s.listByRole()
		wrong.wallClockOffset = offset
		s.advance(4 * time.Second)
		// It seals alone, and then restarts with one peer.
		start := s.applyToEach(second.toSet()|third.toSet(), (*node).stop)
		s.advance(2 * time.Second)
		wrong.crash()
		second.start()
		wrong.start()
		s.advance(5 * time.Second)
		start()
		s.end()
		for _, block := range s.history.blocks[1:] {
			seal := s.history.entries[block.SealEntry().Hash]
			if actual := time.Duration(seal.Seal().Header.Time) * time.Second; (actual - simulatedEpoch - seal.writtenAt).Abs() > 3*time.Second {
				t.Fatalf("offset %s: block %d was sealed at %s and has the time %s", offset, seal.Block, seal.writtenAt, actual-simulatedEpoch)
			}
		}
	}
}

const fortyDays = 40 * 24 * time.Hour

// loneStart describes a producer that restarts while its peers are down, with a wall clock that is 40 days ahead of the last block.
type loneStart struct {
	// isClockRight makes those 40 days a real outage.
	isClockRight, isLogDown, hasPayments bool
}

// run returns an error if a block is dated in the future, or if one with payments from after the start has a wrong date.
func (l loneStart) run(t *testing.T) error {
	s := newScenario(t, 1, allowVoids)
	lone, _, _ := s.listByRole()
	stopped, offset := s.producers, time.Duration(0)
	if l.isLogDown {
		stopped |= s.brokers
	}
	if !l.hasPayments {
		stopped |= s.gateways
		s.clients.isStopped = true
	}
	startAll := s.applyToEach(stopped, (*node).stop)
	s.advance(time.Second)
	if lone.wallClockOffset = fortyDays; l.isClockRight {
		offset = fortyDays
	}
	setClocks := func(nodes nodeSet) {
		for n := range s.iterate(nodes) {
			n.wallClockOffset = offset
		}
	}
	setClocks((s.producers | s.brokers) &^ lone.toSet())
	startedAt := s.now
	lone.start()
	s.advance(4 * time.Second)
	setClocks(lone.toSet())
	startAll()
	s.clients.isStopped = false
	s.advance(4 * time.Second)
	s.end()
	hasSoloPayment := false
	for _, block := range s.history.blocks[1:] {
		seal := s.history.entries[block.SealEntry().Hash]
		if seal.writtenAt < startedAt {
			continue
		}
		hasNewBatch := slices.ContainsFunc(block.Entries, func(entry *chain.Entry) bool {
			return entry.Kind == chain.KindBatch && s.history.entries[entry.Hash].writtenAt >= startedAt
		})
		hasSoloPayment = hasSoloPayment || seal.Solo && hasNewBatch
		mustBeExact := !seal.Solo || hasNewBatch || !l.isLogDown
		if lead := time.Duration(seal.Seal().Header.Time)*time.Second - simulatedEpoch - offset - seal.writtenAt; lead > 3*time.Second || mustBeExact && lead < -3*time.Second {
			return fmt.Errorf("block %d is dated %s ahead", seal.Block, lead)
		}
	}
	if l.hasPayments && !hasSoloPayment {
		t.Fatal("no solo block with a payment is final")
	}
	return nil
}

func TestFastClockOfAProducerThatStartsAloneDatesNoLaterBlock(t *testing.T) {
	t.Parallel()
	for _, start := range []loneStart{{hasPayments: true}, {isLogDown: true}} {
		if err := start.run(t); err != nil {
			t.Errorf("%+v: %v", start, err)
		}
	}
}

func TestPaymentsAfterALongOutageHaveTheirDate(t *testing.T) {
	t.Parallel()
	for _, start := range []loneStart{{hasPayments: true}, {isLogDown: true}, {isLogDown: true, hasPayments: true}} {
		start.isClockRight = true
		if err := start.run(t); err != nil {
			t.Errorf("%+v: %v", start, err)
		}
	}
}

// The producer has the same inputs as in the last case of TestPaymentsAfterALongOutageHaveTheirDate.
func TestKnownIssueFastClockDatesPaymentsWithoutTheLog(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "promise-12", func() error { return loneStart{isLogDown: true, hasPayments: true}.run(t) })
}
