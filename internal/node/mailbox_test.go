package node

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMailboxSpreadsABacklogOverSteps(t *testing.T) {
	loop := newEventLoop(newClock(), slog.New(slog.DiscardHandler))
	items := newMailbox[int](loop, 40)
	for item := range 4 {
		require.True(t, items.tryPut(item, 10))
	}
	require.False(t, items.tryPut(4, 10))
	require.Equal(t, []int{0, 1}, items.takeUpTo(15))
	require.Len(t, loop.wake, 1, "the rest needs another step")
	<-loop.wake

	require.True(t, items.tryPut(4, 10))
	require.Equal(t, []int{2, 3, 4}, items.take())
	require.Empty(t, loop.wake)
	require.Empty(t, items.take())
}
