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
