package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
)

// newLimitedScenario returns a cluster on links of 100 Mbit/s, of which its load takes loadPercent at the leader.
func newLimitedScenario(t *testing.T, loadPercent int) scenario {
	return newScenario(t, 1, func(parameters *settings) {
		*parameters = newCongestionSettings(defaultProducerCount, 100, loadPercent, 3900)
	})
}

func TestGoodputReturnsOnLimitedLinks(t *testing.T) {
	t.Parallel()
	for _, trigger := range congestionTriggers {
		t.Run(trigger.name, func(t *testing.T) {
			t.Parallel()
			s := newLimitedScenario(t, 50)
			s.runTrigger(trigger)
			s.requireNoViolation()
		})
	}
}

func TestLargeBurstOnLimitedLinksDelaysNoSmallPayment(t *testing.T) {
	t.Parallel()
	s := newLimitedScenario(t, 15)
	since, soloOpenCount := s.now, s.history.soloOpenCount
	var burst []*payment
	for range 64 {
		burst = append(burst, s.submitLargeBurst(s.drawNode(s.gateways), 1)...)
	}
	// A small payment of the same sender would wait for its nonce.
	s.clients.wallets = slices.DeleteFunc(s.clients.wallets, func(w *wallet) bool {
		return slices.ContainsFunc(burst, func(p *payment) bool { return p.sender == w })
	})
	s.advance(6 * time.Second)
	require.Equal(t, soloOpenCount, s.history.soloOpenCount, "solo epochs")
	latencies := s.listLatencies(s.gateways, since, since+4*time.Second, chainview.StatusPreconfirmed, chainview.StatusFinal)
	require.Less(t, latencies[len(latencies)*99/100], 500*millisecond, "p99 of the small payments")
	for _, p := range burst {
		require.True(t, p.isFinal(), "large payment %s", p)
	}
	s.end()
}

// newSlowLogScenario keeps so many small payments in transit that the log's window never has room.
func newSlowLogScenario(t *testing.T) scenario {
	s := newScenario(t, 1, func(parameters *settings) {
		*parameters = newCongestionSettings(defaultProducerCount, 100, 30, 3900)
		parameters.linkBytesPerSecond, parameters.turnLength = 0, 100
	})
	s.advance(2 * time.Second)
	s.addLinkFault("delay", linkFault{from: s.gateways, to: s.brokers, isTwoWay: true, delay: 50 * millisecond})
	s.advance(time.Second)
	return s
}

// findLateLargePayments returns an error unless a burst of count large payments is final after 3 s.
func (s scenario) findLateLargePayments(count int) error {
	burst := s.submitLargeBurst(s.drawNode(s.gateways), count)
	s.advance(3 * time.Second)
	if late := slices.DeleteFunc(burst, (*payment).isFinal); len(late) > 0 {
		return fmt.Errorf("%d of %d large payments are not final after 3 s", len(late), count)
	}
	return nil
}

func TestLogThatBecomesSlowStarvesNoLargePayment(t *testing.T) {
	t.Parallel()
	s := newSlowLogScenario(t)
	for range 4 {
		require.NoError(t, s.findLateLargePayments(2))
	}
}

func TestKnownIssueLogThatBecomesSlowTakesOneLargePaymentPerRoundTrip(t *testing.T) {
	t.Parallel()
	s := newSlowLogScenario(t)
	knownbug.ExpectFailure(t, "promise-72", func() error { return s.findLateLargePayments(48) })
}

func TestSoloChainMergesAtTheRateOfItsLink(t *testing.T) {
	t.Parallel()
	const outage = 10 * time.Second
	s := newLimitedScenario(t, 30)
	survivor := s.findLeader()
	s.runFault(outage, s.applyToEach(s.producers&^survivor.toSet(), (*node).stop))
	s.requireNoViolation()
	head, byteCount := survivor.getSealedHead(), 0
	for _, entry := range survivor.disk.entries {
		if entry.Solo {
			byteCount += len(entry.Encoded)
		}
	}
	require.Greater(t, byteCount, 4<<20, "bytes of the solo chain")
	// Both peers need a copy.
	copyDuration := 2 * time.Duration(byteCount) * time.Second / time.Duration(s.linkBytesPerSecond)
	s.waitUntil("the solo chain is final", 2*copyDuration+2*time.Second, func() bool {
		return s.history.getFinalHeight() >= head.Block
	})
	require.Equal(t, head.Hash, s.history.blocks[head.Block].SealEntry().Hash)
	s.end()
}

func TestKnownIssueBacklogOfLargePaymentsDrainsSlowly(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) {
		*parameters = newCongestionSettings(defaultProducerCount, 70, 50, 12_000)
	})
	s.runTrigger(burstTrigger)
	knownbug.ExpectFailure(t, "promise-71", func() error { return s.findViolation(0, "payments were confirmed within") })
}

func TestKnownIssueBacklogOutlastsASlowdownOfTheLinks(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) {
		*parameters = newCongestionSettings(defaultProducerCount, 70, 50, 12_000)
	})
	s.runTrigger(slowLinksTrigger)
	knownbug.ExpectFailure(t, "promise-74", func() error { return s.findViolation(0, "payments were confirmed within") })
}

// The isolated producer takes large payments faster than the links can later carry them to the others and to the log.
func TestKnownIssueAbandonedBacklogOutlastsItsPromise(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) {
		parameters.paymentPeriod, parameters.linkBytesPerSecond = 100*millisecond, 70*bytesPerMegabit
	})
	sender, isolated := s.newFundedWallet(), s.findFollower()
	s.clients.avoided = isolated.toSet()
	heal := s.cut(isolated.toSet(), (s.producers|s.gateways)&^isolated.toSet(), false)
	s.advance(3 * time.Second)
	var abandoned []*payment
	for range 10 {
		transfers := s.newTransfers(sender, 64, largeMemoBytes)
		s.submit(isolated, chainview.GoalSealed, 5*time.Second, transfers...)
		abandoned = append(abandoned, transfers...)
		s.advance(time.Second)
	}
	s.advance(2 * time.Second)
	require.False(t, slices.ContainsFunc(abandoned, func(p *payment) bool { return !p.hasProvisionalReceipt }))
	heal()
	s.advance(outcomeTimeout)
	knownbug.ExpectFailure(t, "promise-68", func() error {
		abandoned = slices.DeleteFunc(abandoned, func(p *payment) bool { return p.resolvedAt != 0 })
		if len(abandoned) == 0 {
			return nil
		}
		return fmt.Errorf("%d payments have no outcome %s after the partition", len(abandoned), outcomeTimeout)
	})
}

func TestCongestionSeeds(t *testing.T) {
	if isRaceEnabled || testing.Short() {
		t.Skip("a seed takes about 10 s")
	}
	runSeedsUntilViolation(t, FirstCongestionSeed, 24)
}
