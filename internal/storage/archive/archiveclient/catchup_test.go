package archiveclient

import (
	"errors"
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
)

func TestCatchUpSharesOneDownloadAndResumesElsewhere(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	readAll := func(catchUp *CatchUp) {
		for number := uint64(1); number <= 30; number++ {
			for range 2 {
				block, err := catchUp.GetBlock(t.Context(), number)
				require.NoError(t, err)
				require.Equal(t, chain.MustEncodeRLP(final.Blocks[number]), chain.MustEncodeRLP(block))
			}
		}
	}
	intact := archivetest.StartCountingServer(t, final.Serve(t, 30, 1).Handler, math.MaxInt)
	readAll(newTestClient(final, intact.Endpoint).NewCatchUp(t.Context()))
	require.EqualValues(t, 1, intact.RangeCount.Load())

	broken := archivetest.StartCountingServer(t, final.Serve(t, 30, 1).Handler, 100)
	client := newTestClient(final, broken.Endpoint, intact.Endpoint)
	client.producers[1].suspect()
	catchUp := client.NewCatchUp(t.Context())
	readAll(catchUp)
	require.EqualValues(t, 2, intact.RangeCount.Load())
	_, err := catchUp.GetBlock(t.Context(), 31)
	require.ErrorIs(t, err, chainview.ErrUnavailable)

	pruned := final.Serve(t, 30, 26)
	_, err = newTestClient(final, pruned.Endpoint).NewCatchUp(t.Context()).GetBlock(t.Context(), 3)
	require.ErrorIs(t, err, chainview.ErrPruned)
}

func TestCatchUpDoesNotWaitForAProducerThatIsDown(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	down := archivetest.StartServer(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	client := newTestClient(final, final.Serve(t, 30, 26).Endpoint, down)
	catchUp := client.NewCatchUp(t.Context())
	_, err := catchUp.GetBlock(t.Context(), 3)
	require.ErrorIs(t, err, chainview.ErrUnavailable, "one failure of the other producer must not cause a snapshot")
	require.Eventually(t, func() bool {
		_, err := catchUp.GetBlock(t.Context(), 3)
		return errors.Is(err, chainview.ErrPruned)
	}, 10*partlyPrunedTimeout, 100*time.Millisecond)

	_, err = client.GetBlock(t.Context(), 3)
	require.ErrorIs(t, err, chainview.ErrUnavailable, "a client's read must not call pruned what the other producer may retain")
	require.NotErrorIs(t, err, chainview.ErrPruned)
}
