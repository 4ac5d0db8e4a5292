package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/producer"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// beginGenerationAfterTwoLosses stops all producers, wipes two, and gives each the final blocks and the state
// record of a new generation. The survivor has finalized all that was committed.
func beginGenerationAfterTwoLosses(s scenario) (survivor, second, third *node, generation uint64) {
	s.t.Helper()
	survivor, second, third = s.listByRole()
	// The survivor must know of an earlier replacement, whose disk version the new disks lack.
	second.wipe()
	second.start()
	s.advance(2 * time.Second)
	s.clients.isStopped = true
	s.advance(1500 * millisecond)
	status := survivor.getProducerStatus()
	survivor.crash()
	second.wipe()
	third.wipe()
	generation = survivor.GetUnixTime()
	for n := range s.iterate(s.producers) {
		var accepted chain.Position
		if n == survivor {
			accepted = status.State.Accepted
		}
		state, err := (&producer.Stored{State: n.disk.state}).BuildRecoveredState(generation, accepted, status.Final)
		require.NoError(s.t, err)
		n.disk.state, n.disk.needsRecovery, n.disk.isLost = state, false, false
		n.disk.archivedHeight = status.Final.Block
	}
	s.clients.isStopped = false
	return survivor, second, third, generation
}

// The log still shows votes of the lost disks, and the survivor may be heard long before the other replacement.
func TestNewGenerationSurvivesEvidenceOfLostVotes(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	survivor, second, third, generation := beginGenerationAfterTwoLosses(s)
	survivor.start()
	second.start()
	s.requireNoFinality(3 * time.Second)
	third.start()
	s.end()

	_, err := (&producer.Stored{State: third.disk.state}).BuildRecoveredState(generation, chain.Position{}, chain.Position{})
	require.ErrorIs(t, err, producer.ErrGenerationStarted)
}

func TestTwoNewDisksFormNoQuorumWithoutTheSurvivor(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	survivor, second, third, _ := beginGenerationAfterTwoLosses(s)
	second.start()
	third.start()
	s.requireNoFinality(4 * time.Second)
	requireConfirmResult(t, second, rotation.ErrNeverVoted)
	survivor.start()
	s.end()
}
