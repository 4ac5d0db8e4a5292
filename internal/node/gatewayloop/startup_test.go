package gatewayloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

func TestStartingGatewayThatStaysBehindStopsLoading(t *testing.T) {
	progress := catchUpProgress{stallTimeout: 10 * time.Second}
	newView := func(finalHeight uint64) *chainview.View {
		return &chainview.View{Final: &chain.Entry{EntryHeader: chain.EntryHeader{Block: finalHeight}}}
	}
	require.True(t, progress.isLoading(60*time.Second, nil, false), "the state may take any time to load")
	require.True(t, progress.isLoading(69*time.Second, newView(0), true))
	require.True(t, progress.isLoading(78*time.Second, newView(2), true), "a final block renews the timeout")
	require.False(t, progress.isLoading(79*time.Second, newView(2), false), "it is not behind")
	require.True(t, progress.isLoading(87*time.Second, newView(2), true))
	require.False(t, progress.isLoading(88*time.Second, newView(2), true), "no producer in reach has the next block")
}
