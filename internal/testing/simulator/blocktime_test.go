package simulator

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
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

const (
	fortyDays = 40 * 24 * time.Hour
	// maxPaymentDateLag bounds the time from a block's timestamp to each of its batches.
	maxPaymentDateLag = 3 * time.Second
)

// loneStart describes a producer that restarts while its peers are down, with a wall clock that is ahead of the last block.
type loneStart struct {
	// lead is by how much, or 0 for 40 days.
	lead time.Duration
	// isClockRight makes that time a real outage.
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
	lone.wallClockOffset = cmp.Or(l.lead, fortyDays)
	if l.isClockRight {
		offset = lone.wallClockOffset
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
	wasSoloPaymentWritten := lone.getProducerStatus().PaymentCount > 0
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
		// The first entry dates the block, so one that began before the start has an old date, and must take no new payment.
		first := s.history.entries[block.Entries[0].Hash]
		getLead := func(entry *entryRecord) time.Duration {
			return time.Duration(seal.Seal().Header.Time)*time.Second - simulatedEpoch - offset - entry.writtenAt
		}
		if lead := getLead(first); lead > 3*time.Second || mustBeExact && first.writtenAt >= startedAt && lead < -3*time.Second {
			return fmt.Errorf("block %d is dated %s ahead", seal.Block, lead)
		}
		for _, entry := range block.Entries {
			batch := s.history.entries[entry.Hash]
			if batch.Kind == chain.KindBatch && batch.writtenAt >= startedAt && getLead(batch) < -maxPaymentDateLag {
				return fmt.Errorf("%s is dated %s ahead", formatEntry(entry), getLead(batch))
			}
		}
	}
	isDateKnown := l.isClockRight || !l.isLogDown
	if l.hasPayments && isDateKnown && !hasSoloPayment {
		t.Fatal("no solo block with a payment is final")
	}
	if l.hasPayments && !wasSoloPaymentWritten {
		t.Fatal("the producer sequenced no payment alone")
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

// The producer has the same inputs as in the last case of TestPaymentsAfterALongOutageHaveTheirDate, so it dates its
// solo blocks by its own clock. The first quorum must abandon them, and their payments must become final in others.
func TestSoloChainWithADateInTheFutureIsAbandoned(t *testing.T) {
	t.Parallel()
	for _, lead := range []time.Duration{fortyDays, 45 * time.Second} {
		if err := (loneStart{lead: lead, isLogDown: true, hasPayments: true}).run(t); err != nil {
			t.Errorf("with a clock that is %s ahead: %v", lead, err)
		}
	}
}

// Of two clocks the earlier one counts, but not if the chain shows it to be late.
func TestLateClockOfAPeerAbandonsNoSoloChain(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, allowVoids)
	lone, second, third := s.listByRole()
	startOthers := s.applyToEach(third.toSet()|s.brokers, (*node).stop)
	startSecond := second.stop()
	second.wallClockOffset = -fortyDays
	s.advance(3 * time.Second)
	lone.crash()
	lone.start()
	s.advance(2 * time.Second)
	soloTip := lone.getProducerStatus().Head
	startSecond()
	s.waitUntil("the solo blocks are final", 5*time.Second, func() bool { return s.history.getFinalHeight() >= soloTip.Block })
	if !slices.ContainsFunc(s.history.blocks[soloTip.Block].Entries, func(entry *chain.Entry) bool { return entry.Hash == soloTip.Hash }) {
		t.Errorf("the final chain lacks the solo tip %s", soloTip)
	}
	startOthers()
	s.end()
}
