package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newWatchdogScenario returns a cluster in which only the watchdogs of the two survivors seal, because no write ends.
func newWatchdogScenario(t *testing.T, seed uint64) (s scenario, survivors nodeSet) {
	s = newScenario(t, seed, func(parameters *settings) { parameters.paymentPeriod = 50 * millisecond })
	leader := s.findLeader()
	s.applyToEach(s.producers, (*node).hangDisk)
	leader.stop()
	return s, s.producers &^ leader.toSet()
}

// The bound of the simulator's own check counts from the end of a pause.
func TestPauseAddsLittleToTheDeadline(t *testing.T) {
	t.Parallel()
	for seed, duration := range listMilliseconds(300, 600, 900, 3000) {
		s, survivors := newWatchdogScenario(t, uint64(seed))
		sealedAt := s.history.sealedAt
		s.advanceToSeal(-200 * millisecond)
		resume := s.applyToEach(survivors, (*node).pause)
		s.advance(duration)
		resume()
		limit := max(sealedAt+promisedSealGap, s.now+300*millisecond)
		s.waitUntil("a block is sealed", limit-s.now, func() bool { return s.history.sealedAt > sealedAt })
	}
}

// The seals of the pause give the follower no recent proof.
func TestFollowerSealsNothingAfterAPauseOfItsOwn(t *testing.T) {
	t.Parallel()
	for seed, duration := range listMilliseconds(300, 700, 950, 1400, 2480, 5000) {
		for _, delay := range listMilliseconds(0, 60) {
			s := newScenario(t, uint64(seed), func(parameters *settings) { parameters.paymentPeriod = 50 * millisecond })
			s.addLinkFault("delay", linkFault{from: s.producers, to: s.producers, delay: delay})
			s.advanceToSeal(500 * millisecond)
			resume := s.findFollower().pause()
			s.advance(duration)
			resume()
			s.advance(3 * time.Second)
			require.Zero(t, s.history.soloOpenCount, "pause of %s, delay of %s", duration, delay)
		}
	}
}

// To revert one block of these loads takes over 50 ms, the margin of the watchdog.
func TestDeadlineSealOnAPrefixRevertsLittle(t *testing.T) {
	t.Parallel()
	for seed, rate := range []int{700_000, 750_000, 800_000} {
		s := newScenario(t, uint64(seed), func(parameters *settings) {
			parameters.allowsVoids, parameters.allowsWithdrawnBlocks = true, true
			parameters.turnLength, parameters.paymentPeriod = 1000, 5*millisecond
			parameters.setPaymentRate(rate)
		})
		sealer, survivor, third := s.listByRole()
		s.applyToEach(s.gateways|third.toSet(), (*node).stop)
		s.clients.avoided = (s.producers | s.gateways) &^ sealer.toSet()
		resume := survivor.pause()
		s.advance(8 * time.Second)
		resume()
		s.advance(5 * millisecond)
		sealer.stop()
		soloOpenCount := s.history.soloOpenCount
		s.waitUntil("the survivor seals", promisedSealGap, func() bool {
			require.Less(t, survivor.linkProcess.busyUntil-s.now, 50*millisecond, "duration of a step at %d/s", rate)
			return s.history.soloOpenCount > soloOpenCount
		})
	}
}
