package gatewayloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

func TestStartingGatewayThatStaysBehindStopsLoading(t *testing.T) {
	const second = monotime.Time(time.Second)
	progress := catchUpProgress{stallTimeout: 10 * time.Second}
	newView := func(finalHeight uint64) *chainview.View {
		return &chainview.View{Final: &chain.Entry{EntryHeader: chain.EntryHeader{Block: finalHeight}}}
	}
	require.True(t, progress.isLoading(60*second, nil, false), "the state may take any time to load")
	require.True(t, progress.isLoading(69*second, newView(0), true))
	require.True(t, progress.isLoading(78*second, newView(2), true), "a final block renews the timeout")
	require.False(t, progress.isLoading(79*second, newView(2), false), "it is not behind")
	require.True(t, progress.isLoading(87*second, newView(2), true))
	require.False(t, progress.isLoading(88*second, newView(2), true), "no producer in reach has the next block")
}
