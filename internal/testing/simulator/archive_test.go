package simulator

import (
	"math"
	"testing"
	"time"
)

func slowPayments(parameters *settings) { parameters.paymentPeriod = 200 * millisecond }

// The entry stores hold the only copies of the blocks, and each embedded gateway needs all of them for its archive.
func TestRestartWithManyUnarchivedBlocks(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, slowPayments)
	heal := s.applyToEach(s.producers, func(n *node) func() { return n.stallArchive(math.MaxUint32) })
	s.waitUntil("block 100 is final", 2*time.Minute, func() bool { return s.history.getFinalHeight() >= 100 })
	start := s.applyToEach(s.producers|s.gateways, (*node).stop)
	heal()
	start()
	for n := range s.iterate(s.producers) {
		s.waitUntil("the archive has block 100", 5*time.Second, func() bool { return n.disk.archivedHeight >= 100 })
	}
	s.waitForPreconfirmation(5 * time.Second)
	s.end()
}

func TestFollowerWithAFullArchiveTakesNoEntries(t *testing.T) {
	t.Parallel()
	const maxQueuedBlockCount = 3
	s := newScenario(t, 1, nil)
	stalled := s.findFollower()
	s.clients.avoided = stalled.toSet()
	heal, since := stalled.stallArchive(maxQueuedBlockCount), s.now
	s.advance(20 * time.Second)
	if final := stalled.getProducerStatus().Final.Block; final > stalled.disk.archivedHeight+maxQueuedBlockCount+1 {
		t.Errorf("%s holds the final blocks up to %d, and has archived those up to %d", stalled, final, stalled.disk.archivedHeight)
	}
	until, height := s.now, s.history.getFinalHeight()
	heal()
	s.waitUntil("the archive has caught up", 3*time.Second, func() bool { return stalled.disk.archivedHeight >= height })
	s.end()
	s.requireP99(s.gateways, since, until, 100*millisecond)
}

// Finality stops, but no seal waits for an archive.
func TestFullArchivesDelayNoSeal(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		s := newScenario(t, seed, func(parameters *settings) { slowPayments(parameters); allowVoids(parameters) })
		heal := s.applyToEach(s.drawSubset(s.producers, 2+int(seed%2)), func(n *node) func() { return n.stallArchive(3) })
		s.advance(15 * time.Second)
		heal()
		s.waitForPreconfirmation(5 * time.Second)
		s.end()
	}
}
