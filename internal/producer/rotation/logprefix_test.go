package rotation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

func TestCheckOfFetchedEntriesCountsAsADelivery(t *testing.T) {
	m, _ := newMachine()
	now := monotime.Origin
	m.HandleCheckProgress(now, 0)
	require.False(t, m.isCopyingLog(now), "block 0 is final")
	m.HandleCheckProgress(now, 1)
	require.True(t, m.isCopyingLog(now+m.timing.LogCopyTimeout-1))
	require.False(t, m.isCopyingLog(now+m.timing.LogCopyTimeout))
}
