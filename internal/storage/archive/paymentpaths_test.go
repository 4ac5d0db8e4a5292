package archive

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestPaymentPathsBesideAProducerThatLacksTheMethod(t *testing.T) {
	t.Parallel()
	chainfixture.RunFromVersion2(t, checkPaymentPathsBesideAProducerThatLacksTheMethod)
}

func checkPaymentPathsBesideAProducerThatLacksTheMethod(t *testing.T, version chain.ProtocolVersion) {
	t.Parallel()
	final, slot := archivetest.NewChainWithSplits(t, 2, version), chain.Slot{Block: 1}
	earlier := archivetest.StartServer(t, http.NotFound)
	client := newClient(final, earlier, startProducer(t, final, Options{}).advance(2).endpoint)
	// The client starts with each producer in turn.
	for range 2 {
		final.CheckPaymentPaths(t, client, slot)
	}
	_, err := newClient(final, earlier).GetPaymentPaths(t.Context(), slot, []uint32{1})
	require.ErrorIs(t, err, chainview.ErrUnknownArchiveMethod)
	require.ErrorIs(t, err, chainview.ErrUnavailable)
}
