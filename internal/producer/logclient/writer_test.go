package logclient

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// progressBound is that of the default genesis.
const progressBound = 250 * time.Millisecond

func TestStalledWriterResendsOnlyUnacknowledgedEntriesOfTheOpenBlock(t *testing.T) {
	l := newTestLog()
	l.appendBatch(1)
	l.appendEntry(l.branch.Seal())
	acknowledged, lost := l.appendBatch(1), l.appendBatch(1)
	l.acknowledge(0, acknowledged, 0, 1, 2)
	l.advance(stallTimeout)
	l.takeAppends()
	l.advance(stallTimeout / 2)
	require.Equal(t, appendsByGateway{0: {lost.Sequence}, 1: {lost.Sequence}}, l.takeAppends())
}

func TestResendRoundDoublesOnceItIsAcknowledged(t *testing.T) {
	l := newTestLog()
	first := l.appendBatch(largePaymentCount)
	for range 3 {
		l.appendBatch(largePaymentCount)
	}
	l.advance(stallTimeout)
	l.takeAppends()
	l.advance(stallTimeout / 2)
	require.Equal(t, []uint64{first.Sequence}, l.takeAppends()[0])
	l.acknowledge(0, first, 0, 1, 2)
	l.advance(time.Millisecond)
	require.Equal(t, []uint64{first.Sequence + 1, first.Sequence + 2}, l.takeAppends()[0])
}

func TestPreconfirmingNeedsAcksOfAMajority(t *testing.T) {
	l := newTestLog()
	require.True(t, l.IsPreconfirming(l.now))
	entry := l.appendBatch(1)
	l.acknowledge(0, entry, 0, 1, 1)
	l.advance(2 * progressBound)
	require.False(t, l.IsPreconfirming(l.now))
	l.acknowledge(0, entry, 4)
	l.advance(time.Millisecond)
	require.True(t, l.IsPreconfirming(l.now))
}

func TestBlockThatAMajorityRefusedIsNotAppendedFurther(t *testing.T) {
	l := newTestLog()
	refused := l.appendBatch(1)
	for broker := range uint8(3) {
		require.NotEmpty(t, l.takeAppends(), "after %d refusals", broker)
		l.HandleRefusal(&wire.AppendRefusal{Broker: broker, Position: refused.Position()})
		l.appendBatch(1)
	}
	l.advance(2 * stallTimeout)
	l.appendEntry(l.branch.Seal())
	require.Empty(t, l.takeAppends())
	l.appendBatch(1)
	require.NotEmpty(t, l.takeAppends(), "the next block")
}

func TestLateLogPacesTheLeaderOnlyWhileItsAcksAdvance(t *testing.T) {
	l := newTestLog()
	first := l.appendPaddedBatch()
	for range 3 {
		l.appendPaddedBatch()
	}
	l.advance(progressBound / 2)
	l.acknowledge(0, first, 0, 1, 2)
	l.advance(progressBound)
	require.Negative(t, l.GetRoom(l.now))
	l.advance(time.Millisecond)
	require.Equal(t, math.MaxInt, l.GetRoom(l.now))
}
