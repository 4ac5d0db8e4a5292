package eventloop

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMailboxSpreadsABacklogOverSteps(t *testing.T) {
	loop := New(NewClock(), slog.New(slog.DiscardHandler))
	items := NewMailbox[int](loop, 40)
	for item := range 4 {
		require.True(t, items.TryPut(item, 10))
	}
	require.False(t, items.TryPut(4, 10))
	require.Equal(t, []int{0, 1}, items.TakeUpTo(15))
	require.Len(t, loop.wake, 1, "the rest needs another step")
	<-loop.wake

	require.True(t, items.TryPut(4, 10))
	require.Equal(t, []int{2, 3, 4}, items.Take())
	require.Empty(t, loop.wake)
	require.Empty(t, items.Take())
}
