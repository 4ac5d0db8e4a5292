package chain

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownPositionsNeverDecrease(t *testing.T) {
	longer, laterEpoch := Position{Epoch: 1, Sequence: 9, Block: 3}, Position{Epoch: 2, Sequence: 7, Block: 3}
	firstSeal, secondSeal := Position{Epoch: 1, Sequence: 2, Block: 1}, Position{Epoch: 1, Sequence: 5, Block: 2}
	var known KnownPositions
	known.Observe(longer, secondSeal)
	known.Observe(laterEpoch, firstSeal)
	known.Observe(longer, Position{})
	require.Equal(t, KnownPositions{Committed: laterEpoch, Final: secondSeal}, known)
}

func TestLaterGenerationReplacesKnownPositions(t *testing.T) {
	const unixTime = 1_800_000_000
	epoch := GetNextGenerationEpoch(2, unixTime) + 1
	require.Greater(t, GetNextGenerationEpoch(epoch, 0), epoch, "a clock that is behind must not repeat a generation")
	require.Greater(t, GetNextGenerationEpoch(2, unixTime+1), epoch, "a later restore of the same backup")

	lost := KnownPositions{Position{Epoch: 9, Sequence: 90, Block: 31}, Position{Epoch: 9, Sequence: 80, Block: 30}}
	current := KnownPositions{Position{Epoch: epoch, Sequence: 21, Block: 8}, Position{Epoch: 2, Sequence: 20, Block: 7}}
	known := lost
	known.Observe(current.Committed, current.Final)
	known.Observe(lost.Committed, lost.Final)
	known.Observe(Position{}, lost.Final)
	require.Equal(t, current, known)

	known = lost
	known.EnterGeneration(epoch, current.Final)
	known.Observe(lost.Committed, lost.Final)
	require.Equal(t, current.Final, known.Final)
	require.True(t, known.Committed.IsZero())
	require.Less(t, known.Committed.Epoch, epoch)
}
