package simulator

import (
	"testing"
	"time"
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
